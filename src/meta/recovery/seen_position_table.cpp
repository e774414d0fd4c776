#include "meta/recovery/seen_position_table.h"

#include "common/recovery_rank.h"
#include "meta/layout/lineage.h"
#include "protocol/meta_protocol.h"

namespace exnode::meta {
namespace {

/// How long the other depots have to report after the first client. Some may be gone for good.
constexpr Duration kReportTimeout = 3s;
/// Leaves room for later versions, whatever a client reports.
constexpr uint64_t kMaxMapVersion = uint64_t{1} << 62;

auto get_order(const pb::LineagePosition& position) {
  return std::tuple(position.generation(), position.term(), position.index());
}

}  // namespace

void SeenPositionTable::add_report(const rpc::Identity& client,
                                   const pb::SeenPositions& positions) {
  const bool is_depot = client.role == rpc::Role::kDepot;
  if (!is_depot && client.role != rpc::Role::kMeta) {
    const std::lock_guard lock(mutex_);
    client_names_.insert(client.name);
  }
  if (positions.shards().empty() ? !is_depot : positions.cluster_id() != maps_.get_cluster_id())
    return;
  const std::lock_guard lock(mutex_);
  if (is_depot) depot_report_times_.try_emplace(client.name, Clock::now());
  if (!first_report_time_) first_report_time_ = Clock::now();
  for (const auto& entry : positions.shards()) {
    const ShardId shard = entry.shard();
    const pb::LineagePosition& position = entry.position();
    if (shard < meta_protocol::kMaxShardCount &&
        get_order(position) > get_order(positions_[shard])) {
      positions_[shard] = position;
    }
  }
}

void SeenPositionTable::add_map_version(uint64_t version) {
  const std::lock_guard lock(mutex_);
  if (version < kMaxMapVersion)
    highest_map_version_ = std::max(highest_map_version_.load(), version);
}

std::optional<TimePoint> SeenPositionTable::find_report_time(const std::string& depot_name) {
  const std::lock_guard lock(mutex_);
  const auto entry = depot_report_times_.find(depot_name);
  return entry == depot_report_times_.end() ? std::nullopt : std::optional(entry->second);
}

bool SeenPositionTable::has_client_reported(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return client_names_.contains(name);
}

bool SeenPositionTable::has_enough_reports() const {
  if (first_report_time_ && Clock::now() >= *first_report_time_ + kReportTimeout) return true;
  const auto view = maps_.get_view();
  return view && std::ranges::all_of(view->get_map().depots(), [&](const pb::DepotInfo& depot) {
           return depot_report_times_.contains(depot.name()) ||
                  (first_report_time_ && depot.state() > pb::DEPOT_STATE_DOWN);
         });
}

std::optional<raft::EntryId> SeenPositionTable::find_seen_entry(ShardId shard) {
  std::unique_lock lock(mutex_);
  if (!has_enough_reports()) return std::nullopt;
  const pb::LineagePosition seen = positions_[shard];
  lock.unlock();
  const auto snapshot = replicas_.find_snapshot(shard);
  const pb::Lineage lineage = snapshot ? load_lineage(*snapshot) : pb::Lineage();
  // Clients keep the positions of a lost history after the shard has marked or accepted its loss.
  const bool is_marked =
      lineage.is_rolled_back() &&
      raft::get_recovery_rank(seen.term()) <= raft::get_recovery_rank(lineage.epoch().term());
  if (is_marked || seen.generation() < lineage.generation()) return raft::EntryId();
  return raft::EntryId{seen.term(), seen.index()};
}

bool SeenPositionTable::confirms_state(ShardId shard, const StoreSnapshot& snapshot) {
  std::unique_lock lock(mutex_);
  if (depot_report_times_.empty() || !has_enough_reports()) return false;
  const pb::LineagePosition seen = positions_[shard];
  lock.unlock();
  return descends_from(snapshot,
                       make_lineage_position(load_lineage(snapshot), snapshot.get_index()), seen);
}

}  // namespace exnode::meta
