#include "depot/identity.h"

#include <unistd.h>

#include "common/crc32c.h"
#include "common/random.h"

namespace exnode::depot {
namespace {

constexpr uint32_t kMagic = 0x54504458;  // "XDPT"

struct StoredIdentity {
  uint32_t magic = 0;
  uint32_t version = 0;
  uint64_t disk_id = 0;
  uint64_t cluster_id = 0;
  uint32_t depot_id = 0;
  uint32_t checksum = 0;

  uint32_t compute_checksum() const {
    return compute_crc32c({reinterpret_cast<const char*>(this), sizeof *this - sizeof checksum});
  }
};

}  // namespace

Result<DiskIdentity> load_or_create_identity(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kIdentityFileName;
  const Result<std::string> contents = read_file(path);
  if (!contents) {
    if (contents.error().code != ErrorCode::kNotFound) return std::unexpected(contents.error());
    if (access((directory / "allocations").c_str(), F_OK) == 0) {
      return make_error(ErrorCode::kCorrupt,
                        "{} is missing; empty the directory to start as a new depot",
                        path.native());
    }
    const DiskIdentity identity{.disk_id = generate_random_id()};
    TRY(save_identity(directory, identity));
    return identity;
  }
  StoredIdentity stored;
  contents->copy(reinterpret_cast<char*>(&stored), sizeof stored);
  if (stored.magic == kMagic && stored.version > kDirectoryFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} has format version {}; this program supports {}", directory.native(),
                      stored.version, kDirectoryFormatVersion);
  }
  if (stored.magic != kMagic || stored.checksum != stored.compute_checksum()) {
    return make_error(ErrorCode::kCorrupt,
                      "{} is corrupt; empty the directory to start as a new depot", path.native());
  }
  return DiskIdentity{stored.disk_id, stored.cluster_id, stored.depot_id, stored.version};
}

Status save_identity(const std::filesystem::path& directory, const DiskIdentity& identity) {
  StoredIdentity stored{kMagic, identity.format_version, identity.disk_id, identity.cluster_id,
                        identity.depot_id};
  stored.checksum = stored.compute_checksum();
  return replace_file(directory / kIdentityFileName,
                      {reinterpret_cast<const char*>(&stored), sizeof stored});
}

}  // namespace exnode::depot
