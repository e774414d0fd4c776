#include "archiver/restore_point.h"

#include <fmt/chrono.h>

#include <sstream>

#include "common/crc32c.h"
#include "common/file.h"
#include "common/units.h"

namespace exnode::archiver {
namespace {

constexpr const char* kFileName = "restore_point";
constexpr std::string_view kMagic = "exnode-archive";
constexpr uint32_t kArchiveVersion = 1;

std::string make_header(uint32_t version, std::string_view body) {
  return fmt::format("{} {} {:08x}\n", kMagic, version, compute_crc32c(body, version));
}

}  // namespace

Status save_restore_point(const std::filesystem::path& archive_directory,
                          const pb::RestorePoint& point) {
  const std::string body = point.SerializeAsString();
  return replace_file(archive_directory / kFileName, make_header(kArchiveVersion, body) + body);
}

Result<pb::RestorePoint> load_restore_point(const std::filesystem::path& archive_directory) {
  const std::filesystem::path path = archive_directory / kFileName;
  const Result<std::string> contents = read_file(path);
  if (!contents && contents.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound, "{} holds no backup: it has no file '{}'",
                      archive_directory.native(), kFileName);
  }
  std::string magic;
  uint32_t version = 0;
  std::istringstream(TRY(contents)) >> magic >> version;
  const std::string body = contents->substr(contents->find('\n') + 1);
  const bool is_intact = contents->starts_with(make_header(version, body));
  if (is_intact && version > kArchiveVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} has format version {}; this program supports {}", path.native(), version,
                      kArchiveVersion);
  }
  pb::RestorePoint point;
  if (is_intact && point.ParseFromString(body) && !point.shards().empty()) return point;
  return make_error(ErrorCode::kCorrupt, "{} is corrupt", path.native());
}

std::string format_restore_time(const pb::RestorePoint& point) {
  const Duration age(std::max<int64_t>(get_wall_time_ns() - point.time_ns(), 0));
  return fmt::format("{:%F %T} UTC ({} ago)", fmt::gmtime(Duration(point.time_ns()) / 1s),
                     format_duration(age));
}

}  // namespace exnode::archiver
