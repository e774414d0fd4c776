#include "cli/metadata_health.h"

#include <fmt/format.h>

namespace exnode::cli {
namespace {

constexpr int kMaxListedShardCount = 32;

std::string format_shards(const google::protobuf::RepeatedField<uint32_t>& shards) {
  const int listed_count = std::min(shards.size(), kMaxListedShardCount);
  std::string text = fmt::format("{} {}", shards.size() == 1 ? "shard" : "shards",
                                 fmt::join(shards.begin(), shards.begin() + listed_count, ", "));
  if (listed_count < shards.size())
    text += fmt::format(" and {} more", shards.size() - listed_count);
  return text;
}

}  // namespace

Diagnosis diagnose_unavailable_shards(const pb::MetadataHealth& health) {
  const std::string summary =
      fmt::format("metadata {} {} not answer", format_shards(health.unavailable_shards()),
                  health.unavailable_shards_size() == 1 ? "does" : "do");
  const char* last_resort =
      "If a majority of the replicas is lost for good, see `exnode meta "
      "recover --help`.";
  if (health.unreachable_nodes().empty()) {
    return {summary + "; the nodes are reachable, but no leader serves this mount",
            fmt::format("Read the logs of the metadata nodes. A node that was restored from an old "
                        "copy counts as lost. {}",
                        last_resort)};
  }
  return {fmt::format("{}; unreachable nodes: {}", summary,
                      fmt::join(health.unreachable_nodes(), ", ")),
          fmt::format("Start or reconnect these nodes. {}", last_resort)};
}

Diagnosis diagnose_rolled_back_shards(const pb::MetadataHealth& health) {
  return {fmt::format("metadata rollback in {}: the metadata is older than what depots have seen, "
                      "so they keep all data and reclaim no space",
                      format_shards(health.rolled_back_shards())),
          "If the newer metadata exists, stop the cluster and restore it. If it is lost, restart "
          "the mounts and migrators, and run `exnode fsck` and `exnode meta "
          "resume-reclamation --accept-data-loss`."};
}

}  // namespace exnode::cli
