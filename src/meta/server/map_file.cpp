#include "meta/server/map_file.h"

#include <sstream>

#include "common/crc32c.h"
#include "common/file.h"
#include "protocol/operations/operation.h"

namespace exnode::meta {
namespace {

constexpr std::string_view kMagic = "exnode-map";

std::string make_header(uint32_t version, NodeId node_id, std::string_view body) {
  return fmt::format("{} {} {} {:08x}\n", kMagic, version, node_id, compute_crc32c(body));
}

}  // namespace

Status save_node_file(const std::filesystem::path& path, NodeId node_id, uint32_t format_version,
                      const google::protobuf::MessageLite& record) {
  const std::string body = record.SerializeAsString();
  return replace_file(path, make_header(format_version, node_id, body) + body);
}

Result<bool> load_node_file(const std::filesystem::path& path, NodeId node_id,
                            google::protobuf::MessageLite& record) {
  const Result<std::string> contents = read_file(path);
  if (!contents && contents.error().code == ErrorCode::kNotFound) return false;
  if (!contents) return std::unexpected(contents.error());
  std::string magic;
  uint32_t version = 0;
  NodeId owner_id = 0;
  std::istringstream(*contents) >> magic >> version >> owner_id;
  if (magic == kMagic && version > op::kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} has format version {}; this program supports {}", path.native(), version,
                      op::kFormatVersion);
  }
  const std::string body = contents->substr(contents->find('\n') + 1);
  if (!contents->starts_with(make_header(version, owner_id, body)) ||
      !record.ParseFromString(body)) {
    return make_error(ErrorCode::kCorrupt, "{} is corrupt; delete it to fetch the map from a peer",
                      path.native());
  }
  if (owner_id != node_id) {
    return make_error(ErrorCode::kConflict, "{} belongs to node_id={}, not to node_id={}",
                      path.native(), owner_id, node_id);
  }
  return true;
}

Status save_map_file(const std::filesystem::path& path, NodeId node_id, const pb::ClusterMap& map) {
  return save_node_file(path, node_id, std::max(map.format_version(), 1U), map);
}

Result<std::optional<pb::ClusterMap>> load_map_file(const std::filesystem::path& path,
                                                    NodeId node_id) {
  pb::ClusterMap map;
  if (!TRY(load_node_file(path, node_id, map))) return std::nullopt;
  return map;
}

}  // namespace exnode::meta
