#include "meta/server/shard_replica.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/random.h"
#include "meta/backup/backup_state.h"
#include "meta/backup/keys.h"
#include "meta/cluster/shard_placement.h"
#include "meta/layout/lineage.h"
#include "meta/namespace/repair_steps.h"
#include "meta/shard_clock.h"
#include "meta/store/system_keys.h"
#include "protocol/operations/security.h"
#include "protocol/operations/session.h"
#include "raft/core/configuration.h"

namespace exnode::meta {
namespace {

/// A leader writes and replies after this much handler time, even if more entries are committed.
constexpr Duration kMaxLeaderBatchTime = 300us;
constexpr Duration kInitializationRetryInterval = 1s;
constexpr Duration kMarkRetryInterval = 1s;

}  // namespace

ShardReplica::ShardReplica(NodeContext& node, ShardId shard, std::shared_ptr<raft::Group> group,
                           std::shared_ptr<RocksStore> store)
    : node_(node),
      shard_(shard),
      group_(std::move(group)),
      store_(std::move(store)),
      index_offset_(load_lineage(*store_->get_snapshot()).index_offset()) {
  publish_map();
  record_outdated_backup(0, *store_->get_snapshot());
}

ShardReplica::~ShardReplica() {
  stop_leader();
  if (has_unsaved_mark_) --node_.unsaved_mark_count;
}

std::shared_ptr<ShardLeader> ShardReplica::get_leader() const {
  const std::lock_guard lock(leader_mutex_);
  return leader_;
}

void ShardReplica::tick() {
  if (has_unsaved_mark_) retry_outdated_backup();
  const auto leader = get_leader();
  if (leader && !is_term_superseded(leader->get_term())) return leader->tick();
  if (!leader && waiting_term_ == 0) return;
  const std::unique_lock lock(apply_mutex_, std::try_to_lock);
  if (!lock) return;
  if (leader && leader == get_leader()) {
    waiting_term_ = leader->get_term();
    next_initialization_time_ = {};
    stop_leader();
  }
  start_leader_if_ready();
}

void ShardReplica::report_recovery(uint64_t rank) {
  const std::lock_guard lock(leader_mutex_);
  reported_rank_ = std::max(reported_rank_.load(), rank);
}

bool ShardReplica::is_term_superseded(raft::Term term) const {
  return raft::get_recovery_rank(term) < reported_rank_;
}

void ShardReplica::apply_entries(std::span<raft::CommittedEntry> entries) {
  const std::lock_guard lock(apply_mutex_);
  while (!entries.empty()) entries = entries.subspan(apply_batch(entries));
  start_leader_if_ready();
}

size_t ShardReplica::apply_batch(std::span<raft::CommittedEntry> entries) {
  static auto& batch_seconds =
      get_latency_histogram("exnode_meta_apply_batch_seconds", "Time to apply and write one batch");
  const auto leader = get_leader();
  const auto reader = store_->get_snapshot()->create_batch_reader();
  Overlay overlay(*reader);
  std::vector<AppliedCommand> commands;
  const TimePoint start_time = Clock::now();
  TimePoint time = start_time;
  size_t entry_count = 0;
  bool has_foreground = false;
  bool changes_rollback_mark = false;
  const Key backup_key = backup_keys::make_state_key();
  pb::LogEntry entry;
  while (entry_count < entries.size() && (!leader || time - start_time < kMaxLeaderBatchTime)) {
    raft::CommittedEntry& committed = entries[entry_count];
    if (committed.proposal) {
      const bool is_background = ShardLeader::is_background_proposal(*committed.proposal);
      if (is_background && has_foreground) break;  // Its reply need not wait for this command.
      has_foreground = !is_background;
    }
    ++entry_count;
    if (committed.data.empty()) continue;
    CHECK(entry.ParseFromArray(committed.data.data(), static_cast<int>(committed.data.size())));
    const uint64_t epoch = committed.term >> raft::kRecoveryEpochShift;
    const uint64_t command_index = committed.index + (epoch << kEpochIndexShift) + index_offset_;
    CommandOutcome outcome = apply_command(node_.registry, shard_, overlay, command_index, entry);
    if (overlay.get_changes(Family::kSystem).contains(backup_key.get_bytes()))
      record_outdated_backup(command_index, overlay);
    if (entry.operation() == op::kBeginEpoch.id || entry.operation() == op::kRecordRollback.id) {
      index_offset_ = load_lineage(overlay).index_offset();
    }
    changes_rollback_mark |=
        entry.operation() == op::kRecordRollback.id || entry.operation() == op::kAcceptRollback.id;
    if (!leader) continue;
    const TimePoint previous_time = std::exchange(time, Clock::now());
    commands.push_back({committed.index,
                        entry.operation(),
                        {entry.session(), entry.sequence()},
                        std::move(outcome),
                        std::move(committed.proposal),
                        time - previous_time});
  }
  if (!commands.empty()) leader->announce_batch(entries[entry_count - 1].index);
  store_->write_changes(overlay, entries[entry_count - 1].index);
  // After a crash, SeenPositionTable reads the mark before any leader can commit its entry again.
  if (changes_rollback_mark) store_->request_flush();
  const Key map_key = system_keys::make_cluster_map_key();
  if (overlay.get_changes(map_key.get_family()).contains(map_key.get_bytes())) publish_map();
  const Duration total_time = Clock::now() - start_time;
  batch_seconds.Observe(get_seconds(total_time));

  if (commands.empty()) return entry_count;
  // Each command bears a share of the write in proportion to its handler time.
  const double scale = get_seconds(total_time) / get_seconds(time - start_time + 1ns);
  for (AppliedCommand& command : commands) {
    command.apply_time = std::chrono::duration_cast<Duration>(command.apply_time * scale);
  }
  leader->handle_applied(commands);
  return entry_count;
}

void ShardReplica::publish_map() {
  auto map = store_->get_snapshot()->load<pb::ClusterMap>(system_keys::make_cluster_map_key());
  if (map) node_.maps->offer_map(std::move(*map));
}

void ShardReplica::record_outdated_backup(uint64_t command_index, const Reader& store) {
  if (!node_.record_outdated_backup) return;
  const Status status = node_.record_outdated_backup(shard_, command_index, store);
  unsaved_mark_index_ = command_index;
  // A cluster that has never had an archiver need not wait for the file.
  const bool is_unsaved = !status && load_backup_state(store).attach_time_ns() != 0;
  if (has_unsaved_mark_.exchange(is_unsaved) == is_unsaved) return;
  node_.unsaved_mark_count += is_unsaved ? 1 : -1;
  if (is_unsaved) {
    spdlog::error("freeing no space until it is recorded that the backup is outdated: {}",
                  status.error());
  }
}

void ShardReplica::retry_outdated_backup() {
  const std::unique_lock lock(apply_mutex_, std::try_to_lock);
  if (!lock || Clock::now() < next_mark_retry_time_) return;
  next_mark_retry_time_ = Clock::now() + kMarkRetryInterval;
  record_outdated_backup(unsaved_mark_index_, *store_->get_snapshot());
}

Status ShardReplica::check_checkpoint_lineage(const std::filesystem::path& directory) {
  const auto checkpoint = TRY(store_->open_checkpoint(directory));
  const auto offered = make_lineage_position(load_lineage(*checkpoint), checkpoint->get_index());
  const auto snapshot = store_->get_snapshot();
  const pb::Lineage lineage = load_lineage(*snapshot);
  // The entries between the start of a term and its epoch belong to no epoch.
  const raft::GroupStatus status = group_->get_status();
  const bool is_index_in_epoch = status.last_term == lineage.epoch().term();
  auto own = make_lineage_position(
      lineage, is_index_in_epoch ? std::min(snapshot->get_index(), status.confirmed_index) : 0);
  own.set_generation(offered.generation());  // Accepting a rollback does not discard a replica.
  if (snapshot->get_index() >= offered.index() || descends_from(*checkpoint, offered, own))
    return {};
  return make_error(ErrorCode::kConflict, "its position [{}] does not descend from [{}]",
                    offered.ShortDebugString(), own.ShortDebugString());
}

Status ShardReplica::install_checkpoint(const std::filesystem::path& directory, raft::Index index) {
  TRY(store_->install_checkpoint(directory));
  const uint64_t stored_index = store_->get_snapshot()->get_index();
  if (stored_index != index) {
    return make_error(ErrorCode::kCorrupt, "checkpoint of shard {} is at index {}, expected {}",
                      shard_, stored_index, index);
  }
  index_offset_ = load_lineage(*store_->get_snapshot()).index_offset();
  publish_map();
  record_outdated_backup(0, *store_->get_snapshot());
  return {};
}

void ShardReplica::handle_leadership_gain(raft::Term term) {
  const std::lock_guard lock(apply_mutex_);
  waiting_term_ = term;
  next_initialization_time_ = {};
  start_leader_if_ready();
}

void ShardReplica::handle_leadership_loss() {
  const std::lock_guard lock(apply_mutex_);
  waiting_term_ = 0;
  stop_leader();
}

void ShardReplica::prepare_leadership_transfer(std::function<void()> proceed) {
  const auto leader = get_leader();
  leader ? leader->announce_transfer(std::move(proceed)) : proceed();
}

bool ShardReplica::needs_epoch(const Reader& snapshot, uint32_t format_version) const {
  return format_version >= op::kBeginEpoch.format_version &&
         node_.registry.handlers.contains(op::kBeginEpoch.id) &&
         load_lineage(snapshot).epoch().term() < waiting_term_;
}

void ShardReplica::propose_entry(const op::Descriptor& operation, std::string body) {
  pb::LogEntry entry;
  entry.set_operation(operation.id);
  entry.set_time_ns(get_wall_time_ns());
  add_monotonic_time(entry, waiting_term_);
  entry.set_body(std::move(body));
  group_->propose(Buffer::copy_from(entry.SerializeAsString()), nullptr, waiting_term_);
}

bool ShardReplica::try_freeze_links() {
  const auto snapshot = store_->get_snapshot();
  if (get_format_version(*snapshot) < op::kRepairNamespace.format_version ||
      load_repair_state(*snapshot).has_missed_repair())
    return true;
  pb::RepairNamespaceRequest request;
  request.set_step(pb::RepairNamespaceRequest::STEP_FREEZE);
  request.set_run_id(generate_random_id());
  request.set_has_missed_repair(true);
  if (waiting_term_ != 0) propose_entry(op::kRepairNamespace, request.SerializeAsString());
  return false;
}

void ShardReplica::propose_rollback_mark(const StoreSnapshot& snapshot) {
  if (std::exchange(logged_superseded_term_, waiting_term_) != waiting_term_) {
    spdlog::error(
        "not serving shard {}: a client has seen a forced recovery without this replica; to use "
        "this replica instead of the recovered one, stop all daemons and start them again",
        shard_);
  }
  if (get_format_version(snapshot) < op::kRecordRollback.format_version ||
      !node_.registry.handlers.contains(op::kRecordRollback.id) ||
      load_lineage(snapshot).is_rolled_back()) {
    return;
  }
  pb::RecordRollbackRequest request;
  request.set_nonce(generate_random_id());
  propose_entry(op::kRecordRollback, request.SerializeAsString());
}

void ShardReplica::propose_first_entries(const StoreSnapshot& snapshot, const pb::ClusterMap& map) {
  pb::FormatVersion format;
  format.set_version(get_format_version(snapshot));
  if (!is_shard_initialized(snapshot)) {
    format.set_version(std::max(format.version(), map.format_version()));
    if (format.version() > 1) propose_entry(op::kRaiseShardFormat, format.SerializeAsString());
    propose_entry(op::kInitializeShard, shard_ == kRootShard ? map.SerializeAsString() : "");
  }
  if (!needs_epoch(snapshot, format.version())) return;
  pb::BeginEpochRequest epoch;
  epoch.set_nonce(generate_random_id());
  epoch.set_term(waiting_term_);
  // The snapshot includes Raft's own entries of later terms, which no leader has served. Their
  // indexes may be those of lost commands. Before the first epoch, every leader has served.
  const raft::Term previous_term = load_lineage(snapshot).epoch().term();
  epoch.set_previous_last_index(group_->find_term_end(
      previous_term == 0 ? waiting_term_ - 1 : previous_term, snapshot.get_index() - 1));
  epoch.set_follows_forced_recovery(
      (waiting_term_ >> raft::kRecoveryEpochShift) >
      (load_lineage(snapshot).epoch().term() >> raft::kRecoveryEpochShift));
  propose_entry(op::kBeginEpoch, epoch.SerializeAsString());
  const bool follows_upgrade =
      is_shard_initialized(snapshot) && load_lineage(snapshot).epoch().term() == 0;
  if (shard_ == kRootShard && (raft::get_recovery_rank(waiting_term_) != 0 || follows_upgrade)) {
    propose_entry(op::kRestoreSettings,
                  "");  // Gives the map the new rank, and a settings_position.
  }
}

void ShardReplica::start_leader_if_ready() {
  if (waiting_term_ == 0) return;
  const auto cluster = node_.maps->get_view();
  if (!cluster) return;
  const auto snapshot = store_->get_snapshot();
  const bool is_superseded = is_term_superseded(waiting_term_);
  if (is_superseded || !is_shard_initialized(*snapshot) ||
      needs_epoch(*snapshot, get_format_version(*snapshot))) {
    if (Clock::now() < next_initialization_time_) return;
    next_initialization_time_ = Clock::now() + kInitializationRetryInterval;
    if (is_superseded) return propose_rollback_mark(*snapshot);
    return propose_first_entries(*snapshot, cluster->get_map());
  }
  if (shard_ >= cluster->get_shard_count() ||
      is_other_founding(*find_shard(cluster->get_map(), shard_), group_->get_status()))
    return;
  const raft::Term term = waiting_term_.exchange(0);
  auto leader = ShardLeader::start(node_, shard_, term, group_, store_);
  {
    const std::lock_guard lock(leader_mutex_);
    leader_ = std::move(leader);
  }
  spdlog::info("leading shard {} in term {}", shard_, term);
  node_.announce_leadership(shard_, term);
}

void ShardReplica::stop_leader() {
  std::unique_lock lock(leader_mutex_);
  const auto leader = std::exchange(leader_, nullptr);
  lock.unlock();
  if (!leader) return;
  spdlog::info("no longer leading shard {}", shard_);
  leader->stop();
  node_.announce_leadership(shard_, 0);
}

}  // namespace exnode::meta
