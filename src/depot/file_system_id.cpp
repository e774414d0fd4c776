#include "depot/file_system_id.h"

#include <sys/stat.h>

#include "common/crc32c.h"
#include "common/file.h"
#include "common/hash.h"

namespace exnode::depot {

Result<uint64_t> get_file_system_id(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return make_system_error("stat", path.native());
  const uint64_t boot_hash = compute_crc32c(TRY(read_file("/proc/sys/kernel/random/boot_id")));
  // Virtual machines that resume from one snapshot have the same boot ID.
  const uint64_t host_hash = compute_crc32c(TRY(read_file("/proc/sys/kernel/hostname")));
  return (mix_bits(boot_hash << 32 | host_hash) ^ mix_bits(status.st_dev)) | 1;
}

}  // namespace exnode::depot
