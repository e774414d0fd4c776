// Preloaded into a depot on tmpfs, this makes its file I/O as slow as a disk's. I/O through other
// calls than those below, such as io_uring, is not slowed.
//
// EXNODE_EMULATED_DISK is "MODEL SWITCH_PATH". MODEL is "rotating" or "quota"; see devices.h. The
// disk is slow only while SWITCH_PATH exists.
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <span>
#include <sstream>

#include "file_system.h"

namespace {

disk_shim::FileSystem* file_system = nullptr;  // Null in any process but a depot.

[[gnu::constructor]] void initialize_file_system(int argument_count, char** arguments) {
  const char* description = std::getenv("EXNODE_EMULATED_DISK");
  if (description == nullptr || argument_count < 2 || std::string_view(arguments[1]) != "depot") {
    return;
  }
  std::string model;
  std::string switch_path;
  std::istringstream(description) >> model >> switch_path;
  std::unique_ptr<disk_shim::Device> device;
  if (model == "rotating") device = std::make_unique<disk_shim::RotatingDisk>();
  if (model == "quota") device = std::make_unique<disk_shim::QuotaVolume>();
  if (!device || switch_path.empty()) {
    std::fprintf(stderr, "EXNODE_EMULATED_DISK='%s', expected 'rotating|quota PATH'\n",
                 description);
    std::abort();
  }
  file_system = new disk_shim::FileSystem(std::move(device), switch_path);
}

bool is_emulated(int descriptor) {
  struct statfs status{};
  return file_system != nullptr && fstatfs(descriptor, &status) == 0 &&
         status.f_type != PROC_SUPER_MAGIC;
}

size_t sum_sizes(const iovec* parts, int part_count) {
  size_t size = 0;
  for (const iovec& part : std::span(parts, part_count)) size += part.iov_len;
  return size;
}

}  // namespace

extern "C" {

ssize_t preadv2(int descriptor, const iovec* parts, int part_count, off_t offset, int flags) {
  if (is_emulated(descriptor)) {
    const size_t size = sum_sizes(parts, part_count);
    if ((flags & RWF_NOWAIT) != 0 && !file_system->is_cached(descriptor, size, offset)) {
      errno = EAGAIN;
      return -1;
    }
    flags &= ~RWF_NOWAIT;  // tmpfs refuses it.
    file_system->charge_read(descriptor, size, offset);
  }
  return syscall(SYS_preadv2, descriptor, parts, part_count, offset, 0, flags);
}

ssize_t preadv(int descriptor, const iovec* parts, int part_count, off_t offset) {
  return preadv2(descriptor, parts, part_count, offset, 0);
}

ssize_t pread(int descriptor, void* output, size_t size, off_t offset) {
  const iovec part{output, size};
  return preadv(descriptor, &part, 1, offset);
}

ssize_t pwritev2(int descriptor, const iovec* parts, int part_count, off_t offset, int flags) {
  const auto write_parts = [&] {
    return syscall(SYS_pwritev2, descriptor, parts, part_count, offset, 0, flags);
  };
  if (!is_emulated(descriptor)) return write_parts();
  ssize_t result = 0;
  file_system->charge_write(descriptor, sum_sizes(parts, part_count), offset,
                            (flags & (RWF_DSYNC | RWF_SYNC)) != 0, [&] { result = write_parts(); });
  return result;
}

ssize_t pwritev(int descriptor, const iovec* parts, int part_count, off_t offset) {
  return pwritev2(descriptor, parts, part_count, offset, 0);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  const iovec part{const_cast<void*>(bytes), size};
  return pwritev(descriptor, &part, 1, offset);
}

int sync_file_range(int descriptor, off_t offset, off_t size, unsigned flags) {
  if (is_emulated(descriptor)) file_system->charge_writeback(descriptor, size, offset);
  return static_cast<int>(syscall(SYS_sync_file_range, descriptor, offset, size, flags));
}

int fsync(int descriptor) {
  if (is_emulated(descriptor)) file_system->charge_sync(descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

int fdatasync(int descriptor) { return fsync(descriptor); }

}  // extern "C"
