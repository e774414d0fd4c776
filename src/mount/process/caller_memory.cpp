#include "mount/process/caller_memory.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <fstream>
#include <sstream>

#include "common/file.h"

namespace exnode::mount {
namespace {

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

iovec make_buffer(uint64_t address, uint64_t length) {
  return {reinterpret_cast<void*>(address), length};  // NOLINT(performance-no-int-to-ptr)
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

bool is_unreadable(pid_t thread, std::span<const iovec> buffers, uint64_t position) {
  for (const iovec& buffer : buffers) {
    if (position < buffer.iov_len) {
      char byte = 0;
      const iovec target{&byte, 1};
      const iovec source{static_cast<char*>(buffer.iov_base) + position, 1};
      return process_vm_readv(thread, &target, 1, &source, 1, 0) < 0 && errno == EFAULT;
    }
    position -= buffer.iov_len;
  }
  return false;
}

std::optional<std::string> read_memory(pid_t thread, uint64_t address, size_t length) {
  const iovec buffer = make_buffer(address, length);
  return read_buffers(thread, {&buffer, 1});
}

std::vector<uint64_t> read_words(pid_t thread, uint64_t address, size_t count, bool is_32_bit) {
  const size_t word_size = is_32_bit ? sizeof(uint32_t) : sizeof(uint64_t);
  const auto bytes = read_memory(thread, address, count * word_size);
  if (!bytes) return {};
  std::vector<uint64_t> words(count);
  // i386, the only 32-bit ABI that is decoded, is little-endian.
  for (size_t index = 0; index < count; ++index)
    std::memcpy(&words[index], bytes->data() + index * word_size, word_size);
  return words;
}

std::optional<std::string> read_path(pid_t thread, uint64_t address) {
  const uint64_t page_size = sysconf(_SC_PAGESIZE);
  std::string path;
  while (path.size() < PATH_MAX) {
    const uint64_t position = address + path.size();
    const auto part = read_memory(thread, position, page_size - position % page_size);
    if (!part) break;
    path += *part;
    if (const size_t end = path.find('\0'); end != std::string::npos) return path.substr(0, end);
  }
  return std::nullopt;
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
