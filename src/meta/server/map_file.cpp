#include "meta/server/map_file.h"

#include "common/crc32c.h"
#include "common/file.h"

namespace exnode::meta {
namespace {

constexpr const char* kFileName = "cluster_map";
constexpr std::string_view kMagic = "exnode cluster map ";
constexpr std::string_view kVersion = "1 ";

std::string make_header(std::string_view body) {
  return fmt::format("{}{}{:08x}\n", kMagic, kVersion, compute_crc32c(body));
}

}  // namespace

Status save_map_file(const std::filesystem::path& data_directory, const pb::ClusterMap& map) {
  const std::string body = map.SerializeAsString();
  return replace_file(data_directory / kFileName, make_header(body) + body);
}

Result<std::optional<pb::ClusterMap>> load_map_file(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kFileName;
  const Result<std::string> contents = read_file(path);
  if (!contents && contents.error().code == ErrorCode::kNotFound) return std::nullopt;
  if (!contents) return std::unexpected(contents.error());
  if (contents->starts_with(kMagic) && !contents->substr(kMagic.size()).starts_with(kVersion)) {
    return make_error(ErrorCode::kUnsupportedVersion, "{} has a newer format than this build",
                      path.string());
  }
  const std::string body = contents->substr(contents->find('\n') + 1);
  pb::ClusterMap map;
  if (!contents->starts_with(make_header(body)) || !map.ParseFromString(body)) {
    return make_error(ErrorCode::kCorrupt, "{} is corrupt; delete it to fetch the map from a peer",
                      path.string());
  }
  return map;
}

}  // namespace exnode::meta
