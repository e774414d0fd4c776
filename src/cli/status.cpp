#include <fmt/ranges.h>

#include <map>
#include <set>
#include <thread>

#include "cli/backup_health.h"
#include "cli/bottleneck.h"
#include "cli/command.h"
#include "cli/depot_health.h"
#include "cli/metadata_health.h"
#include "cli/outage_preview.h"
#include "cli/output.h"
#include "cli/rule_report.h"
#include "common/text.h"
#include "common/units.h"
#include "exnode/capacity.h"
#include "exnode/placement.h"
#include "exnode/policy.h"
#include "exnode/rules.h"
#include "exnode/segment_health.h"
#include "exnode/wait_profile.h"
#include "mount/control/control_client.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/quota.h"
#include "protocol/operations/snapshots.h"
#include "protocol/operations/work.h"

namespace exnode::cli {
namespace {

constexpr double kNearlyFullFraction = 0.9;
constexpr Duration kUnfinishedCountTimeout = 1s;
constexpr Duration kDepotCheckTimeout = 4s;
constexpr int kLagSampleCount = 3;
constexpr Duration kLagSampleInterval = 200ms;

struct StatusOptions {
  std::string mount_path;
  bool should_list_depots = false;
  bool is_json = false;
};

struct Problem {
  std::string summary;
  std::string action;
  bool is_critical = false;  ///< Some data or service is unavailable.
};

struct TierUsage : TierCapacity {
  uint32_t depot_count = 0;
  uint32_t up_count = 0;
};

struct ClusterStatus {
  std::shared_ptr<const ClusterView> cluster;
  pb::MetadataHealth metadata;
  std::vector<pb::DepotInfo> depots;  ///< Without replaced disks.
  std::map<std::string, TierUsage> tiers;
  RuleBacklogReport rule_backlog;
  pb::WorkStatus work;  ///< Summed over the shards that answered.
  uint64_t unfinished_file_count = 0;
  uint64_t underprotected_file_count = 0;  ///< Of the unfinished ones.
  bool is_unfinished_count_exact = false;  ///< Otherwise the count is a lower bound.
  std::set<std::string> migrators;
  std::map<NodeId, std::vector<ShardId>> lagging_shards;
  std::map<NodeId, std::vector<ShardId>> fenced_shards;
  std::map<NodeId, std::vector<ShardId>> corrupt_shards;
  std::set<NodeId> slow_nodes;
  std::set<ShardId> answering_shards;
  bool is_repairing_namespace = false;
  BackupHealth backup;
  std::vector<Problem> problems;
};

std::string get_state_name(const pb::DepotInfo& depot) {
  if (depot.state() == pb::DEPOT_STATE_UP) return depot.is_draining() ? "draining" : "up";
  return depot.state() == pb::DEPOT_STATE_DOWN ? "down" : "lost";
}

std::string_view get_depot_condition(const pb::DepotInfo& depot) {
  const bool is_silent = depot.state() != pb::DEPOT_STATE_UP && !depot.has_health();
  return is_silent ? "silent" : get_condition_name(depot.health());
}

std::string get_state_name(const pb::MetaNodeInfo& node, const ClusterStatus& status) {
  if (node.is_down()) return "down";
  if (status.fenced_shards.contains(node.id())) return "fenced";
  return status.lagging_shards.contains(node.id()) ? "lagging" : "up";
}

std::vector<Problem> list_metadata_problems(const pb::MetadataHealth& metadata) {
  std::vector<Problem> problems;
  const auto add_problem = [&](const Diagnosis& diagnosis) {
    problems.push_back({diagnosis.summary, diagnosis.action, true});
  };
  if (!metadata.unavailable_shards().empty()) add_problem(diagnose_unavailable_shards(metadata));
  if (!metadata.unconfirmed_shards().empty()) add_problem(diagnose_unconfirmed_shards(metadata));
  if (!metadata.rolled_back_shards().empty()) add_problem(diagnose_rolled_back_shards(metadata));
  for (const std::string& marker : metadata.deleted_replicas()) {
    problems.push_back(
        {fmt::format("a saved replica was deleted before its three days had passed: {}",
                     escape_text(marker)),
         "It held unconfirmed changes, unless a majority was restored from old disks. Check that "
         "disk's free space, and remove this empty directory."});
  }
  return problems;
}

void check_segments(ClusterStatus& status) {
  const pb::WorkStatus& total = status.work;
  if (total.unavailable_segments() != 0) {
    status.problems.push_back(
        {fmt::format("{} segments have too few fragments to be read", total.unavailable_segments()),
         "Bring back any depots that are down. `exnode fsck` lists the files to restore otherwise.",
         true});
  }
  if (total.degraded_segments() != 0) {
    status.problems.push_back(
        {fmt::format("{} segments lack a fragment", total.degraded_segments()),
         "Migrators rebuild lost and damaged ones. If the count does not fall, add depots."});
  }
  if (total.misplaced_segments() != 0) {
    status.problems.push_back(
        {fmt::format("{} segments break their policy's tier, host or room rule",
                     total.misplaced_segments()),
         "Migrators move them. If the count does not fall, check the depots' labels."});
  }
  if (total.is_health_unknown()) {
    status.problems.push_back(
        {"a shard leader is still counting its segments", "Repeat this command."});
  }
}

/// diagnose_depots omits replaced and draining depots, so only the counts show their outage.
bool has_uncounted_outage(const pb::WorkStatus& work, const pb::ClusterMap& map) {
  if (!work.has_counted_outages()) return false;  // The shard has not counted yet.
  return std::ranges::any_of(map.depots(), [&](const pb::DepotInfo& depot) {
    return (depot.state() == pb::DEPOT_STATE_REPLACED ||
            (depot.is_draining() && depot.state() != pb::DEPOT_STATE_UP)) &&
           std::ranges::count(work.counted_outages().ids(), depot.id()) == 0;
  });
}

/// Keeps only the replicas that lag in each of several samples, as a burst of entries or one late
/// reply makes a healthy replica lag for a moment.
std::vector<Result<pb::LaggingReplicas>> fetch_lagging_replicas(
    mount::ControlClient& client, const ClusterView& cluster, const std::vector<ShardId>& shards) {
  const auto is_up = [&](NodeId id) {
    return std::ranges::any_of(cluster.get_map().meta_nodes(), [&](const pb::MetaNodeInfo& node) {
      return node.id() == id && !node.is_down();
    });
  };
  const auto has_doubt = [&](const Result<pb::LaggingReplicas>& reply) {
    return reply && std::ranges::any_of(reply->nodes(), is_up);
  };
  auto replies = client.call_shards(op::kListLaggingReplicas, shards, {}, 2s);
  for (int count = 1; count < kLagSampleCount && std::ranges::any_of(replies, has_doubt); ++count) {
    std::this_thread::sleep_for(kLagSampleInterval);
    const auto samples = client.call_shards(op::kListLaggingReplicas, shards, {}, 2s);
    for (size_t index = 0; index < shards.size(); ++index) {
      if (!replies[index] || !samples[index]) continue;
      auto& nodes = *replies[index]->mutable_nodes();
      const auto recovered = std::ranges::remove_if(nodes, [&](NodeId node) {
        return std::ranges::count(samples[index]->nodes(), node) == 0;
      });
      nodes.erase(recovered.begin(), recovered.end());
    }
  }
  return replies;
}

void check_shards(mount::ControlClient& client, ClusterStatus& status) {
  std::set<std::string> delay_reasons;
  WaitProfile bottlenecks;
  pb::WorkStatus& total = status.work;
  const std::vector<ShardId> shards =
      list_available_shards(status.cluster->get_shard_count(), status.metadata);
  const auto work_replies = client.call_shards(op::kGetWorkStatus, shards, {}, 2s);
  const auto lagging_replies = fetch_lagging_replicas(client, *status.cluster, shards);
  for (size_t index = 0; index < shards.size(); ++index) {
    const pb::ShardInfo& shard =
        *std::ranges::find(status.cluster->get_map().shards(), shards[index], &pb::ShardInfo::id);
    const auto& work = work_replies[index];
    const auto& lagging = lagging_replies[index];
    if (!work || !lagging) {
      status.problems.push_back({fmt::format("metadata shard {} does not answer", shard.id()),
                                 fmt::format("Start or reconnect a majority of nodes {}.",
                                             fmt::join(shard.nodes(), ", ")),
                                 true});
      continue;
    }
    status.answering_shards.insert(shard.id());
    for (const NodeId node : lagging->nodes()) status.lagging_shards[node].push_back(shard.id());
    status.slow_nodes.insert(lagging->slow_nodes().begin(), lagging->slow_nodes().end());
    status.is_repairing_namespace |= lagging->is_repairing_namespace();
    for (const auto& corrupt : lagging->corrupt_nodes()) {
      status.corrupt_shards[corrupt.node()].assign(corrupt.shards().begin(),
                                                   corrupt.shards().end());
    }
    for (const auto& fenced : lagging->fenced_nodes()) {
      status.fenced_shards[fenced.node()].assign(fenced.shards().begin(), fenced.shards().end());
    }
    total.set_pending_files(total.pending_files() + work->pending_files());
    total.set_pending_bytes(total.pending_bytes() + work->pending_bytes());
    total.set_staged_files(total.staged_files() + work->staged_files());
    total.set_degraded_segments(total.degraded_segments() + work->degraded_segments());
    total.set_unavailable_segments(total.unavailable_segments() + work->unavailable_segments());
    total.set_draining_segments(total.draining_segments() + work->draining_segments());
    total.set_misplaced_segments(total.misplaced_segments() + work->misplaced_segments());
    if (work->is_health_unknown() || has_uncounted_outage(*work, status.cluster->get_map()))
      total.set_is_health_unknown(true);
    status.migrators.insert(work->migrators().begin(), work->migrators().end());
    if (!work->delay_reason().empty()) delay_reasons.insert(escape_text(work->delay_reason()));
    bottlenecks.add_wait(work->bottleneck());
  }
  if (auto bottleneck = bottlenecks.find_bottleneck()) *total.mutable_bottleneck() = *bottleneck;
  if (status.metadata.unavailable_shards().empty())
    status.rule_backlog = fetch_rule_backlog(client, *status.cluster);
  check_segments(status);
  if (status.migrators.empty()) {
    status.problems.push_back(
        {"no migrator is running, so nothing migrates or is repaired", "Start `exnode migrator`."});
  }
  for (const std::string& reason : delay_reasons) {
    status.problems.push_back(
        {"background work is delayed: " + reason, "It resumes once the cause is removed."});
  }
}

void count_unfinished_files(mount::ControlClient& client, ClusterStatus& status) {
  const TimePoint deadline = Clock::now() + kUnfinishedCountTimeout;
  bool is_exact = status.metadata.unavailable_shards().empty();
  const std::vector<ShardId> shards =
      list_available_shards(status.cluster->get_shard_count(), status.metadata);
  auto first_pages = client.call_shards(op::kCountUnfinishedFiles, shards, {}, 2s);
  for (size_t index = 0; index < shards.size(); ++index) {
    for (auto& page = first_pages[index];;
         page = client.call(op::kCountUnfinishedFiles, shards[index], page->next(), 2s)) {
      if (!page) return;  // The count stays inexact.
      status.unfinished_file_count += page->file_count();
      status.underprotected_file_count += page->underprotected_count();
      if (page->has_next() && Clock::now() < deadline) continue;
      is_exact &= !page->has_next();
      break;
    }
  }
  status.is_unfinished_count_exact = is_exact;
}

std::string describe_unfinished_files(const ClusterStatus& status) {
  if (status.unfinished_file_count == 0)
    return status.is_unfinished_count_exact ? "0 files" : "unknown";
  return fmt::format(
      "{}{} files of cancelled or failed jobs are not compliant; run `exnode migrate` again",
      status.is_unfinished_count_exact ? "" : "at least ", status.unfinished_file_count);
}

void check_meta_rooms(ClusterStatus& status) {
  const pb::ClusterMap& map = status.cluster->get_map();
  std::set<std::string> rooms;
  for (const auto& node : map.meta_nodes()) {
    if (!node.is_draining()) rooms.insert(node.room());
  }
  // Earlier versions move no replica for this, and an upgrade waits for the health `ok`.
  if (map.format_version() < 3 || rooms.size() < 3 || does_metadata_survive_room_loss(map)) return;
  status.problems.push_back(
      {"a metadata shard has a majority of its replicas in one room",
       "Replicas move by themselves once a metadata node runs in each room."});
}

void check_shard_changes(ClusterStatus& status) {
  const pb::ClusterMap& map = status.cluster->get_map();
  for (const auto& node : map.meta_nodes()) {
    if (!node.is_draining()) continue;
    status.problems.push_back(
        {fmt::format("the removed metadata node {} still holds replicas", node.name()),
         "Keep it running, if it can run, until it is no longer listed."});
  }
  const bool has_moves = std::ranges::any_of(map.shards(), [](const pb::ShardInfo& shard) {
    return shard.joining_node() != 0 || shard.leaving_node() != 0;
  });
  if (has_moves) {
    status.problems.push_back(
        {"metadata replicas are moving", "Wait, and stop no metadata node meanwhile."});
  }
  if (map.target_shard_count() > status.cluster->get_shard_count()) {
    status.problems.push_back(
        {fmt::format("only {} of {} metadata shards exist", map.shards_size(),
                     map.target_shard_count()),
         "Wait. After a rollback of shard 0, add and start the nodes that hold the others."});
  }
}

bool has_shard(const std::map<NodeId, std::vector<ShardId>>& shards_by_node, NodeId node,
               ShardId shard) {
  return shards_by_node.contains(node) && std::ranges::count(shards_by_node.at(node), shard) != 0;
}

/// Returns the shards that would lose their majority or their last intact replica with the data_dir
/// of `node`, or that do not answer and so may.
std::vector<ShardId> list_dependent_shards(const ClusterStatus& status, NodeId node) {
  std::vector<ShardId> shards;
  for (const pb::ShardInfo& shard : status.cluster->get_map().shards()) {
    if (std::ranges::count(shard.nodes(), node) == 0 && shard.joining_node() != node) continue;
    int voter_count = 0;
    bool has_intact_replica = false;
    for (const NodeId other : shard.nodes()) {
      if (other == node || has_shard(status.lagging_shards, other, shard.id())) continue;
      ++voter_count;
      has_intact_replica |= !has_shard(status.corrupt_shards, other, shard.id());
    }
    const bool has_majority = has_shard(status.fenced_shards, node, shard.id()) ||
                              2 * voter_count > shard.nodes_size() + int{shard.joining_node() != 0};
    if (!status.answering_shards.contains(shard.id()) || !has_majority || !has_intact_replica)
      shards.push_back(shard.id());
  }
  return shards;
}

/// Returns `action`, which empties the data_dir of `node`, or `alternative` if a shard needs that.
std::string select_remedy(const ClusterStatus& status, NodeId node, std::string action,
                          std::string_view alternative) {
  const std::vector<ShardId> shards = list_dependent_shards(status, node);
  if (shards.empty()) return action;
  return fmt::format("Keep its data_dir, which shards {} depend on. {}", fmt::join(shards, ", "),
                     alternative);
}

void check_meta_nodes(ClusterStatus& status) {
  check_shard_changes(status);
  check_meta_rooms(status);
  if (const auto shards = list_missing_shards(status.cluster->get_map()); !shards.empty()) {
    status.problems.push_back(
        {fmt::format("depots keep the data of shards {}, which the cluster map has lost",
                     fmt::join(shards, ",")),
         "Repeat the lost `exnode meta add` and `exnode meta shards` commands. If those shards' "
         "replicas are gone, run `exnode meta resume-reclamation --accept-data-loss "
         "--abandon-missing-shards`."});
  }
  if (status.is_repairing_namespace) {
    status.problems.push_back(
        {"the namespace is being repaired after a recovery or rollback, so link, unlink and rename "
         "wait",
         "Wait. The repair needs every shard, and shard 0's leader logs it."});
  }
  for (const auto& node : status.cluster->get_map().meta_nodes()) {
    if (status.corrupt_shards.contains(node.id())) {
      status.problems.push_back(
          {fmt::format("metadata node {} has a corrupt store of shards {}", node.name(),
                       fmt::join(status.corrupt_shards.at(node.id()), ", ")),
           select_remedy(status, node.id(),
                         "While the other metadata nodes are up, stop it, move its data_dir away "
                         "and start it on an empty one.",
                         "Bring back their other nodes first. If no intact replica of a shard "
                         "remains, restore it with `exnode meta restore --shards`.")});
    }
    if (node.is_down()) {
      status.problems.push_back(
          {fmt::format("metadata node {} is down", node.name()),
           "Restart it, on an empty data_dir if its disk failed; or run `exnode meta add` and "
           "`exnode meta remove` to replace it."});
    } else if (status.fenced_shards.contains(node.id())) {
      status.problems.push_back(
          {fmt::format("metadata node {} is fenced on shards {}: a forced recovery left these "
                       "replicas out, and they never catch up",
                       node.name(), fmt::join(status.fenced_shards.at(node.id()), ", ")),
           select_remedy(status, node.id(),
                         "Stop the node, move its data_dir away (it may hold changes that the "
                         "recovery lost), and start it on an empty one. Do so for one node at a "
                         "time.",
                         "Stop the node, run `exnode meta discard-fenced CONFIG` and start it "
                         "again. Do so for one node at a time.")});
    } else if (status.slow_nodes.contains(node.id())) {
      status.problems.push_back(
          {fmt::format("metadata node {} is slow: it answers much later than its peers",
                       node.name()),
           "Its peers take over its shards. Check its host's CPU load, memory, disk and network."});
    } else if (status.lagging_shards.contains(node.id())) {
      status.problems.push_back(
          {fmt::format("metadata node {} has not caught up on shards {}", node.name(),
                       fmt::join(status.lagging_shards.at(node.id()), ", ")),
           "Wait, and stop no other metadata node meanwhile."});
    }
  }
}

void check_snapshots(mount::ControlClient& client, ClusterStatus& status) {
  const auto catalog = client.call(op::kListSnapshots, kRootShard, {}, 2s);
  if (!catalog) return;  // As in check_clients.
  for (const pb::SnapshotInfo& snapshot : catalog->snapshots()) {
    if (!snapshot.is_damaged()) continue;
    status.problems.push_back(
        {fmt::format("snapshot '{}' is damaged: a shard has lost it in a recovery or rollback, so "
                     "its files there give EIO",
                     snapshot.name()),
         "Restore what you still need from it, and run `exnode snapshot delete`."});
  }
}

void check_clients(mount::ControlClient& client, ClusterStatus& status) {
  // check_shards reports an unavailable shard, and an older program lacks the operation.
  const auto reply = client.call(op::kListFaultyClients, kRootShard, {}, 2s);
  if (!reply) return;
  for (const auto& faulty : reply->clients()) {
    status.problems.push_back(
        {fmt::format("client {}: {}", escape_text(faulty.name()), escape_text(faulty.cause())),
         "Check that host's network, CPU load and memory. It delays changes to the files that it "
         "uses."});
  }
}

void check_depots(ClusterStatus& status) {
  for (const auto& depot : status.cluster->get_map().depots()) {
    if (depot.state() == pb::DEPOT_STATE_REPLACED) continue;
    status.depots.push_back(depot);
    TierUsage& tier = status.tiers[depot.tier()];
    if (tier.depot_count == 0) tier = {get_tier_capacity(*status.cluster, depot.tier())};
    ++tier.depot_count;
    if (depot.state() == pb::DEPOT_STATE_UP) ++tier.up_count;
  }
  for (const auto& [summary, action] : diagnose_depots(status.cluster->get_map())) {
    status.problems.push_back({summary, action});
  }
  for (const auto& [name, tier] : status.tiers) {
    if (tier.up_count == 0 ||
        tier.used_bytes <= kNearlyFullFraction * (tier.used_bytes + tier.free_bytes)) {
      continue;
    }
    status.problems.push_back(
        {fmt::format("tier '{}' has only {} free", name, format_byte_count(tier.free_bytes)),
         "Add depots, delete files, or move data to another tier with `exnode migrate`. Only "
         "`exnode snapshot delete` frees the bytes of snapshots, which `exnode usage` lists, and "
         "`exnode trash purge` those in the trash."});
  }
}

struct UsedPolicies {
  std::set<PolicyId> ids;   ///< Of at least one inode.
  bool is_complete = true;  ///< Every shard has answered.
};

UsedPolicies fetch_used_policies(mount::ControlClient& client, const ClusterStatus& status) {
  UsedPolicies used{.is_complete = status.metadata.unavailable_shards().empty()};
  for (const auto& shard : status.cluster->get_map().shards()) {
    if (std::ranges::binary_search(status.metadata.unavailable_shards(), shard.id())) continue;
    const auto usage = client.call(op::kListUsedPolicies, shard.id(), {}, 2s);
    if (!usage) {
      used.is_complete = false;
      break;
    }
    for (const pb::PolicyUsage& part : usage->policies()) used.ids.insert(part.policy());
  }
  return used;
}

void check_policies(mount::ControlClient& client, ClusterStatus& status) {
  const pb::ClusterMap& map = status.cluster->get_map();
  std::optional<UsedPolicies> used;
  for (const auto& policy : map.policies()) {
    if (policy.must_survive_room_loss() && !does_metadata_survive_room_loss(map)) {
      status.problems.push_back(
          {fmt::format("policy '{}' must survive the loss of a room, but one room holds half or "
                       "more of a metadata shard's replicas",
                       policy.name()),
           "Run metadata nodes in at least three rooms, with `exnode meta add`."});
    }
    const Status placeable = check_placeable(policy, *status.cluster);
    if (placeable) continue;
    // Policies cannot be deleted, so a small or retired tier keeps some that nothing uses.
    bool is_required = fits_topology(policy, map);
    if (!is_required) {
      if (!used) used = fetch_used_policies(client, status);
      is_required = used->ids.contains(policy.id()) ||
                    (!used->is_complete && status.tiers.contains(policy.tier()));
    }
    if (!is_required && !is_rule_target(map.rule_set(), policy.id())) continue;
    status.problems.push_back(
        {(is_required ? "writes fail: " : "rules cannot move files: ") + placeable.error().message,
         "Restore or add depots, or free space, in that tier; or use another policy.",
         is_required});
  }
}

std::string get_health(const ClusterStatus& status) {
  if (std::ranges::any_of(status.problems, &Problem::is_critical)) return "critical";
  return status.problems.empty() ? "ok" : "warning";
}

void add_problems(const std::vector<Problem>& problems, const pb::MetadataHealth& metadata,
                  Json& document) {
  document["unavailable_shards"] = metadata.unavailable_shards();
  document["rolled_back_shards"] = metadata.rolled_back_shards();
  document["saved_replicas"] = metadata.saved_replicas();
  document["problems"] = Json::array();
  for (const Problem& problem : problems) {
    document["problems"].push_back({{"summary", problem.summary},
                                    {"action", problem.action},
                                    {"critical", problem.is_critical}});
  }
}

Json convert_status(const ClusterStatus& status) {
  Json document{{"health", get_health(status)},
                {"shards", status.cluster->get_shard_count()},
                {"migrators", status.migrators},
                {"backup", convert_backup(status.backup)},
                {"pending_files", status.work.pending_files()},
                {"pending_bytes", status.work.pending_bytes()},
                {"rule_backlog", status.rule_backlog.document},
                {"staged_files", status.work.staged_files()},
                {"unfinished_files", status.unfinished_file_count},
                {"unfinished_files_exact", status.is_unfinished_count_exact},
                {"bottleneck", convert_bottleneck(status.work.bottleneck())},
                {"degraded_segments", status.work.degraded_segments()},
                {"unavailable_segments", status.work.unavailable_segments()},
                {"misplaced_segments", status.work.misplaced_segments()},
                {"draining_segments", status.work.draining_segments()}};
  add_problems(status.problems, status.metadata, document);
  for (const char* list : {"tiers", "meta_nodes", "depots"}) document[list] = Json::array();
  for (const auto& [name, tier] : status.tiers) {
    document["tiers"].push_back({{"name", name},
                                 {"depots", tier.depot_count},
                                 {"depots_up", tier.up_count},
                                 {"capacity_bytes", tier.capacity_bytes},
                                 {"used_bytes", tier.used_bytes},
                                 {"free_bytes", tier.free_bytes},
                                 {"available_bytes", tier.available_bytes}});
  }
  for (const auto& node : status.cluster->get_map().meta_nodes()) {
    std::vector<ShardId> shard_ids;
    for (const auto& shard : status.cluster->get_map().shards()) {
      if (std::ranges::count(shard.nodes(), node.id()) != 0) shard_ids.push_back(shard.id());
    }
    document["meta_nodes"].push_back({{"name", node.name()},
                                      {"id", node.id()},
                                      {"room", node.room()},
                                      {"state", get_state_name(node, status)},
                                      {"shards", shard_ids}});
  }
  for (const auto& depot : status.depots) {
    document["depots"].push_back({{"name", depot.name()},
                                  {"tier", depot.tier()},
                                  {"room", depot.room()},
                                  {"host", depot.host()},
                                  {"state", get_state_name(depot)},
                                  {"condition", get_depot_condition(depot)},
                                  {"cause", escape_text(depot.health().cause())},
                                  {"used_bytes", depot.used_bytes()},
                                  {"free_bytes", depot.free_bytes()}});
  }
  document["maintenance"] = Json::array();
  for (const auto& window : status.cluster->get_map().maintenance_windows()) {
    const pb::MaintenanceScope& scope = window.scope();
    document["maintenance"].push_back(
        {{scope.room().empty() ? "host" : "room", scope.room() + scope.host()},
         {"remaining_seconds", get_remaining_time(window).count()}});
  }
  document["witnesses"] = Json::array();
  for (const pb::WitnessSet& set : status.metadata.witnesses()) {
    Json& names = document["witnesses"].emplace_back(Json::array());
    for (const DepotId id : set.members()) {
      if (const pb::DepotInfo* depot = status.cluster->find_depot(id))
        names.push_back(depot->name());
    }
  }
  return document;
}

void print_summary(const ClusterStatus& status) {
  std::vector<std::string> node_names;
  for (const auto& node : status.cluster->get_map().meta_nodes()) node_names.push_back(node.name());
  const pb::WorkStatus& work = status.work;
  print_table(
      {{"health", get_health(status)},
       {"metadata", fmt::format("{} shards on {}", status.cluster->get_shard_count(),
                                fmt::join(node_names, ", "))},
       {"backup", describe_backup(status.backup)},
       {"migrators", std::to_string(status.migrators.size())},
       {"backlog", fmt::format("{} files ({}), {} staged files, {} segments to drain",
                               work.pending_files(), format_byte_count(work.pending_bytes()),
                               work.staged_files(), work.draining_segments())},
       {"rules", status.rule_backlog.text},
       {"unfinished", describe_unfinished_files(status)},
       {"limited by", work.has_bottleneck() ? describe_bottleneck(work.bottleneck()) : "-"},
       {"degraded", fmt::format("{} segments", work.degraded_segments())}});
  for (const std::string& replica : status.metadata.saved_replicas())
    fmt::print("saved replica, of use only after the restore of a majority: {}\n", replica);
  std::vector<Row> rows{{}, {"TIER", "DEPOTS UP", "CAPACITY", "USED", "FREE", "AVAILABLE"}};
  for (const auto& [name, tier] : status.tiers) {
    rows.push_back({name, fmt::format("{}/{}", tier.up_count, tier.depot_count),
                    format_byte_count(tier.capacity_bytes), format_byte_count(tier.used_bytes),
                    format_byte_count(tier.free_bytes), format_byte_count(tier.available_bytes)});
  }
  print_table(rows);
}

void print_depots(const ClusterStatus& status) {
  std::vector<Row> rows{{}, {"DEPOT", "TIER", "ROOM", "HOST", "STATE", "USED", "FREE"}};
  for (const auto& depot : status.depots) {
    rows.push_back({depot.name(), depot.tier(), depot.room(), depot.host(), get_state_name(depot),
                    format_byte_count(depot.used_bytes()), format_byte_count(depot.free_bytes())});
  }
  print_table(rows);
}

void print_problems(const std::vector<Problem>& problems) {
  for (const Problem& problem : problems) {
    fmt::print("\n{}: {}\n  {}\n", problem.is_critical ? "CRITICAL" : "WARNING", problem.summary,
               problem.action);
  }
}

/// For a mount on which no directory can be opened, so that `metadata` is all that is known.
Status print_metadata_outage(const pb::MetadataHealth& metadata, bool is_json) {
  const std::vector<Problem> problems = list_metadata_problems(metadata);
  if (is_json) {
    Json document{{"health", "critical"}};
    add_problems(problems, metadata, document);
    print_json(document);
  } else {
    print_table({{"health", "critical"}});
    print_problems(problems);
  }
  return make_error(ErrorCode::kUnavailable, "{}", problems.front().summary);
}

/// Waits briefly for depots that have just started, so that the result includes their findings.
Result<std::shared_ptr<const ClusterView>> fetch_checked_cluster(
    mount::ControlClient& client, const pb::MetadataHealth& metadata) {
  const TimePoint deadline = Clock::now() + kDepotCheckTimeout;
  const auto is_unchecked = [](const auto& depot) { return depot.health().is_unchecked(); };
  for (;; std::this_thread::sleep_for(100ms)) {
    auto cluster = TRY(client.fetch_cluster());
    if (Clock::now() >= deadline || !metadata.unavailable_shards().empty() ||
        std::ranges::none_of(cluster->get_map().depots(), is_unchecked)) {
      return cluster;
    }
  }
}

Status print_status(const StatusOptions& options) {
  std::filesystem::path path = options.mount_path;
  const pb::MetadataHealth metadata = TRY(mount::ControlClient::probe_metadata(path));
  if (!metadata.unavailable_shards().empty()) {
    if (metadata.unavailable_shards(0) == kRootShard) {
      return print_metadata_outage(metadata, options.is_json);
    }
    path = TRY(mount::ControlClient::find_first_mount_point(path));
  }
  auto connection = mount::ControlClient::connect(path);
  // A rolled-back shard refuses a mount that has cached the lost metadata.
  if (!connection && !metadata.rolled_back_shards().empty()) {
    return print_metadata_outage(metadata, options.is_json);
  }
  auto client = TRY(std::move(connection));
  ClusterStatus status{TRY(fetch_checked_cluster(client, metadata)), metadata};
  status.problems = list_metadata_problems(metadata);
  check_depots(status);
  check_policies(client, status);
  check_shards(client, status);
  count_unfinished_files(client, status);
  if (status.underprotected_file_count != 0) {
    status.problems.push_back(
        {fmt::format(
             "cancelled or failed jobs have left {} files with weaker protection than their policy",
             status.underprotected_file_count),
         "Run `exnode migrate` again, to either policy, on the paths in `exnode job list`."});
  }
  check_meta_nodes(status);
  check_clients(client, status);
  check_snapshots(client, status);
  status.backup = fetch_backup_health(client, status.cluster->get_shard_count(), metadata);
  if (const auto diagnosis = diagnose_backup(status.backup))
    status.problems.push_back({diagnosis->summary, diagnosis->action});
  if (options.is_json) {
    print_json(convert_status(status));
  } else {
    print_summary(status);
    if (options.should_list_depots) print_depots(status);
    print_problems(status.problems);
  }
  const auto critical = std::ranges::find(status.problems, true, &Problem::is_critical);
  if (critical == status.problems.end()) return {};
  return make_error(ErrorCode::kUnavailable, "{}", critical->summary);
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto options = std::make_shared<StatusOptions>();
  auto& command = *app.add_subcommand("status", "Show health, capacity, backlog and what to do");
  command.group("Operations")
      ->footer(
          "Exits with 1 if the health is critical.\n\n"
          "Example:\n  exnode status --mount /mnt/exnode --depots");
  add_mount_option(command, options->mount_path);
  command.add_flag("--depots", options->should_list_depots, "Also list every depot");
  add_json_flag(command, options->is_json);
  set_action(command, [options] { return print_status(*options); });
}

}  // namespace exnode::cli
