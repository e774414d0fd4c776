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

/// Appends to `diagnosis` why the witnesses keep shards from electing a leader.
Diagnosis add_witness_causes(Diagnosis diagnosis, const pb::MetadataHealth& health) {
  if (!health.outdated_shards().empty()) {
    diagnosis.summary +=
        fmt::format("; the reachable replicas of {} lack changes that a witness knows of",
                    format_shards(health.outdated_shards()));
  }
  if (health.unverified_shards().empty()) return diagnosis;
  diagnosis.summary += fmt::format("; restarted replicas of {} wait for all of their nodes",
                                   format_shards(health.unverified_shards()));
  if (health.awaited_witnesses().empty()) return diagnosis;
  diagnosis.summary += fmt::format(", or for a majority and the witness depots {}",
                                   fmt::join(health.awaited_witnesses(), ", "));
  diagnosis.action += " If a majority runs, starting the witness depots is enough.";
  return diagnosis;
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
    return add_witness_causes(
        {summary + "; the nodes are reachable, but no leader serves this mount",
         fmt::format("Read the logs of the metadata nodes. A node that was restored from an old "
                     "copy counts as lost. {}",
                     last_resort)},
        health);
  }
  return add_witness_causes({fmt::format("{}; unreachable nodes: {}", summary,
                                         fmt::join(health.unreachable_nodes(), ", ")),
                             fmt::format("Start or reconnect these nodes. {}", last_resort)},
                            health);
}

Diagnosis diagnose_unconfirmed_shards(const pb::MetadataHealth& health) {
  return {
      fmt::format("changes to metadata {} wait, as a replica is absent and the witness depots {} "
                  "do not answer",
                  format_shards(health.unconfirmed_shards()),
                  fmt::join(health.awaited_witnesses(), ", ")),
      "Start the absent metadata node or these depots. If they are all lost, replace the node."};
}

Diagnosis diagnose_rolled_back_shards(const pb::MetadataHealth& health) {
  return {fmt::format("metadata rollback in {}: the metadata is older than what depots have seen, "
                      "so they keep all data and reclaim no space",
                      format_shards(health.rolled_back_shards())),
          "If the newer metadata exists, stop the cluster and restore it. If it is lost, restart "
          "the mounts and migrators, and run `exnode fsck` and `exnode meta "
          "resume-reclamation --accept-data-loss`."};
}

std::vector<ShardId> list_available_shards(uint32_t shard_count,
                                           const pb::MetadataHealth& metadata) {
  std::vector<ShardId> shards;
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    if (!std::ranges::binary_search(metadata.unavailable_shards(), shard)) shards.push_back(shard);
  }
  return shards;
}

}  // namespace exnode::cli
