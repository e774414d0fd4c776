#include "mount/caller_memory.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <fstream>
#include <sstream>

#include "common/file.h"

namespace exnode::mount {
namespace {

constexpr std::array kPlainCalls{SYS_read, SYS_pread64, SYS_write, SYS_pwrite64};
constexpr std::array kSequentialCalls{SYS_read, SYS_readv, SYS_write, SYS_writev};
constexpr std::array kVectorCalls{SYS_readv,  SYS_preadv,  SYS_preadv2,
                                  SYS_writev, SYS_pwritev, SYS_pwritev2};

/// The argument of PROCMAP_QUERY (linux/fs.h of Linux 6.11), which Debian 12's headers lack.
struct MappingQuery {
  static constexpr uint64_t kWritable = 0x02;
  static constexpr uint64_t kShared = 0x08;
  static constexpr uint64_t kCoveringOrNext = 0x10;

  uint64_t size = sizeof(MappingQuery);
  uint64_t query_flags = kCoveringOrNext;
  uint64_t query_address = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t flags = 0;
  uint64_t page_size = 0;
  uint64_t file_offset = 0;
  uint64_t inode = 0;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  std::array<uint64_t, 3> unused{};
};
constexpr auto kQueryMapping = _IOWR('f', 17, MappingQuery);
constexpr uint64_t kWritableShared = MappingQuery::kWritable | MappingQuery::kShared;

/// Finds the mappings of one process by address.
class MappingTable {
 public:
  explicit MappingTable(pid_t thread)
      : path_(fmt::format("/proc/{}/maps", thread)), file_(open_file(path_, O_RDONLY)) {}

  /// Returns a mapping that ends after `address`, and skips none that is writable and shared.
  std::optional<MappingQuery> find_mapping(uint64_t address) {
    if (!file_) return std::nullopt;
    if (!parsed_mappings_) {
      MappingQuery query{.query_address = address};
      if (ioctl(file_->get(), kQueryMapping, &query) == 0) return query;
      if (errno != ENOTTY) return std::nullopt;
      parsed_mappings_ = parse_writable_shared_mappings();
    }
    const auto mapping =
        std::ranges::upper_bound(*parsed_mappings_, address, {}, &MappingQuery::end);
    return mapping == parsed_mappings_->end() ? std::nullopt : std::optional(*mapping);
  }

 private:
  std::vector<MappingQuery> parse_writable_shared_mappings() const {
    std::vector<MappingQuery> mappings;
    std::ifstream file(path_);
    for (std::string line; std::getline(file, line);) {
      std::istringstream fields(line);
      MappingQuery mapping{.flags = kWritableShared};
      std::string permissions;
      char separator = 0;
      fields >> std::hex >> mapping.start >> separator >> mapping.end >> permissions >>
          mapping.file_offset >> mapping.device_major >> separator >> mapping.device_minor >>
          std::dec >> mapping.inode;
      if (permissions.contains('w') && permissions.contains('s')) mappings.push_back(mapping);
    }
    return mappings;
  }

  const std::string path_;
  const Result<FileDescriptor> file_;
  std::optional<std::vector<MappingQuery>> parsed_mappings_;  ///< Before Linux 6.11.
};

}  // namespace

std::vector<iovec> list_buffers(pid_t thread, const SystemCall& call) {
  void* address = reinterpret_cast<void*>(call.arguments[1]);  // NOLINT(performance-no-int-to-ptr)
  const uint64_t count = call.arguments[2];
  if (call.is_kernel_worker) return {};
  if (std::ranges::count(kPlainCalls, call.number) > 0) return {{address, count}};
  if (std::ranges::count(kVectorCalls, call.number) == 0 || count == 0 || count > IOV_MAX)
    return {};
  const iovec array{address, count * sizeof(iovec)};
  const auto bytes = read_buffers(thread, {&array, 1});
  if (!bytes) return {};
  std::vector<iovec> buffers(count);
  std::memcpy(buffers.data(), bytes->data(), bytes->size());
  return buffers;
}

std::optional<uint64_t> find_start_offset(pid_t thread, const SystemCall& call, InodeId inode) {
  const auto position = find_file_position(thread, static_cast<int>(call.arguments[0]), inode);
  if (!position || std::ranges::count(kSequentialCalls, call.number) > 0) return position;
  if (std::ranges::count(kPlainCalls, call.number) +
          std::ranges::count(kVectorCalls, call.number) ==
      0)
    return std::nullopt;
  return call.arguments[3] == UINT64_MAX ? *position : call.arguments[3];
}

uint64_t get_total_length(std::span<const iovec> buffers) {
  uint64_t length = 0;
  // The kernel transfers at most INT_MAX bytes in one call.
  for (const iovec& buffer : buffers) length += std::min<uint64_t>(buffer.iov_len, INT_MAX);
  return length;
}

std::optional<std::string> read_buffers(pid_t thread, std::span<const iovec> buffers) {
  std::string bytes(get_total_length(buffers), '\0');
  const iovec target{bytes.data(), bytes.size()};
  if (process_vm_readv(thread, &target, 1, buffers.data(), buffers.size(), 0) != std::ssize(bytes))
    return std::nullopt;
  return bytes;
}

std::optional<std::string> read_memory(pid_t thread, uint64_t address, size_t length) {
  const iovec buffer{reinterpret_cast<void*>(address), length};  // NOLINT(*-no-int-to-ptr)
  return read_buffers(thread, {&buffer, 1});
}

std::vector<iocb> list_aio_requests(pid_t thread, const SystemCall& call) {
  const uint64_t count = call.arguments[1];
  if (call.is_kernel_worker || call.number != SYS_io_submit || count == 0 || count > IOV_MAX)
    return {};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec array{reinterpret_cast<void*>(call.arguments[2]), count * sizeof(void*)};
  const auto pointers = read_buffers(thread, {&array, 1});
  if (!pointers) return {};
  std::vector<iovec> buffers(count, {nullptr, sizeof(iocb)});
  for (size_t index = 0; index < count; ++index) {
    pointers->copy(reinterpret_cast<char*>(&buffers[index].iov_base), sizeof(void*),
                   index * sizeof(void*));
  }
  const auto bytes = read_buffers(thread, buffers);
  if (!bytes) return {};
  std::vector<iocb> requests(count);
  std::memcpy(requests.data(), bytes->data(), bytes->size());
  return requests;
}

std::vector<MappedPart> find_mapped_parts(pid_t thread, std::span<const iovec> buffers,
                                          dev_t device) {
  std::vector<MappedPart> parts;
  MappingTable mappings(thread);
  uint64_t position = 0;
  for (const iovec& buffer : buffers) {
    const auto begin = reinterpret_cast<uint64_t>(buffer.iov_base);
    const uint64_t end = begin + get_total_length({&buffer, 1});
    for (uint64_t address = begin; address < end;) {
      const std::optional<MappingQuery> mapping = mappings.find_mapping(address);
      if (!mapping || mapping->start >= end) break;
      const MappingQuery& query = *mapping;
      address = std::max(address, query.start);
      if ((query.flags & kWritableShared) == kWritableShared &&
          makedev(query.device_major, query.device_minor) == device) {
        parts.push_back({position + (address - begin), std::min(end, query.end) - address,
                         query.inode, query.file_offset + (address - query.start)});
      }
      address = query.end;
    }
    position += end - begin;
  }
  return parts;
}

}  // namespace exnode::mount
