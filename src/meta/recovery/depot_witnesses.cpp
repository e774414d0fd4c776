#include "meta/recovery/depot_witnesses.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "meta/recovery/witness_selection.h"
#include "protocol/depot_protocol.h"
#include "raft/witness_record.h"

namespace exnode::meta {
namespace {

/// From this version on, every metadata node obeys the witnesses in a Raft configuration.
constexpr uint32_t kWitnessFormatVersion = 4;
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kWarningInterval = 10s;

}  // namespace

std::vector<DepotId> DepotWitnesses::select_witnesses(ShardId shard,
                                                      const std::vector<DepotId>& current,
                                                      const std::set<DepotId>& excluded) {
  const auto cluster = maps_.get_view();
  if (!cluster) return {};
  std::tuple inputs{cluster->get_map().version(), current, excluded};
  const std::lock_guard lock(mutex_);
  Selection& selection = selections_[shard];
  if (selection.inputs != inputs) {
    selection = {std::move(inputs),
                 select_witness_depots(cluster->get_map(), shard, current, excluded)};
  }
  return selection.depots;
}

bool DepotWitnesses::is_upgrade_pending() const {
  const auto cluster = maps_.get_view();
  return cluster && cluster->get_map().format_version() < kWitnessFormatVersion;
}

std::vector<NodeId> DepotWitnesses::list_known_nodes() const {
  std::vector<NodeId> nodes;
  nodes.reserve(saved_nodes_.size());
  for (const pb::MetaNodeInfo& node : saved_nodes_) nodes.push_back(node.id());
  if (const auto cluster = maps_.get_view()) {
    for (const pb::MetaNodeInfo& node : cluster->get_map().meta_nodes()) nodes.push_back(node.id());
  }
  return nodes;
}

bool DepotWitnesses::is_just_recovered(ShardId shard) const {
  return std::ranges::count(recovered_shards_, shard) != 0;
}

std::shared_ptr<rpc::Channel> DepotWitnesses::get_channel(DepotId id) {
  const auto cluster = maps_.get_view();
  const pb::DepotInfo* depot = cluster ? cluster->find_depot(id) : nullptr;
  if (depot == nullptr || depot->address().empty()) return nullptr;
  const std::lock_guard lock(mutex_);
  std::shared_ptr<rpc::Channel>& channel = channels_[id];
  if (!channel || channel->get_address() != depot->address()) {
    channel = std::make_shared<rpc::Channel>(runtime_, credentials_, depot->address(),
                                             client::make_depot_channel_options(true));
  }
  return channel;
}

void DepotWitnesses::send_request(const pb::WitnessRequest& request, Callback callback) {
  if (const auto channel = get_channel(request.witness())) {
    return channel->call_async(client::kDepotUpdateWitness, request, kRequestTimeout,
                               std::move(callback));
  }
  runtime_.post([id = request.witness(), callback = std::move(callback)]() mutable {
    callback(make_error(ErrorCode::kUnavailable, "the cluster map has no address of depot {}", id));
  });
}

void DepotWitnesses::log_wait(ShardId shard, const raft::GroupStatus& status) {
  const pb::WitnessStatus& witnesses = status.witnesses;
  const bool is_leader = status.role == raft::Role::kLeader;
  const raft::EntryId entry = raft::get_entry(witnesses.record());
  const bool is_outdated =
      !is_leader && !raft::covers_record({status.last_term, status.last_index}, witnesses.record());
  const auto cluster = maps_.get_view();
  if (!cluster || (!is_outdated && !witnesses.lacks_quorum())) return;
  {
    const std::lock_guard lock(mutex_);
    if (Clock::now() < next_warning_times_[shard]) return;
    next_warning_times_[shard] = Clock::now() + kWarningInterval;
  }
  std::vector<std::string> names;
  for (const DepotId id : witnesses.silent_members()) {
    const pb::DepotInfo* depot = cluster->find_depot(id);
    names.push_back(depot == nullptr ? fmt::format("#{}", id) : depot->name());
  }
  if (is_outdated) {
    spdlog::warn(
        "shard {} waits for the node that has index {} of term {}: a witness knows of that entry, "
        "but this log ends at index {} of term {}",
        shard, entry.index, entry.term, status.last_index, status.last_term);
  } else if (is_leader) {
    spdlog::warn(
        "shard {} confirms no change until all its replicas have it, or one of the witness depots "
        "{} answers",
        shard, fmt::join(names, ", "));
  } else if (names.empty()) {
    spdlog::warn("shard {} has no witness yet, so restarted nodes wait for all of its nodes",
                 shard);
  } else {
    spdlog::warn("shard {} waits for all of its nodes, or for a majority and the witness depots {}",
                 shard, fmt::join(names, ", "));
  }
}

}  // namespace exnode::meta
