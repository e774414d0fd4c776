#include "meta/layout/lineage.h"

#include <google/protobuf/wrappers.pb.h>

#include "common/recovery_rank.h"
#include "exnode/lineage_position.h"
#include "meta/layout/allocation_table.h"
#include "meta/layout/keys.h"
#include "meta/namespace/inode_ids.h"
#include "meta/namespace/repair_steps.h"

namespace exnode::meta {
namespace {

constexpr int64_t kNanosecondsPerMillisecond = 1'000'000;
/// One reservation or 64 log entries. The clock reaches kMaxJumpTarget after 69 years.
constexpr uint64_t kIdsPerMillisecond = kMaxFragmentCount;
/// Leaves half of a shard's IDs whatever a clock or a depot reports.
constexpr uint64_t kMaxJumpTarget = uint64_t{1} << (kShardShift - 1);
/// 199 days of the clock. One epoch jumps by less than twice this, however wrong its clock is.
constexpr uint64_t kLongClockJump = uint64_t{1} << 40;
constexpr uint64_t kMaxRandomJump = uint64_t{1} << 30;
/// Covers the IDs that the lost metadata issued after the highest one of the reporting depot.
constexpr uint64_t kRollbackIdMargin = uint64_t{1} << 32;
/// The IDs of 268 million inodes. A skip is less than twice this.
constexpr uint64_t kMinInodeIdSkip = uint64_t{1} << 34;
/// The IDs of 17 million inodes.
constexpr uint64_t kMinShortInodeIdSkip = uint64_t{1} << 30;

/// The `previous_last_index` of a rollback mark's epoch. The leader keeps giving its clients
/// positions in the previous epoch, so that one ends only with the term.
constexpr uint64_t kEndOfTerm = UINT64_MAX;

uint64_t get_sequence(uint64_t id) { return id - make_id(get_shard(id), 0); }

Key make_epoch_key(uint64_t first_id) { return make_layout_key(LayoutTable::kEpochs, first_id); }

Key make_recovered_length_key(const pb::Lineage& lineage, AllocationId allocation) {
  return make_layout_key(LayoutTable::kRecoveredLengths, lineage.generation(), allocation);
}

void store_lineage(Transaction& store, const pb::Lineage& lineage) {
  store.store(make_layout_key(LayoutTable::kLineage), lineage);
}

/// Returns the first epoch that begins above `sequence`.
std::optional<pb::LineageEpoch> find_next_epoch(const Reader& store, uint64_t sequence) {
  std::optional<pb::LineageEpoch> epoch;
  store.scan(make_layout_key(LayoutTable::kEpochs), make_epoch_key(sequence + 1),
             [&](std::string_view, std::string_view value) {
               epoch = parse_record<pb::LineageEpoch>(value);
               return false;
             });
  return epoch;
}

/// Begins an epoch whose IDs are above `jump_target` and above all IDs that were issued.
void append_epoch(CommandContext& context, pb::Lineage& lineage,
                  const pb::BeginEpochRequest& request, uint64_t jump_target) {
  const uint64_t high_water_mark = get_sequence(get_high_water_mark(context.store, context.shard));
  const uint64_t first_id =
      kMaxFragmentCount +
      get_reservation(
          std::max({std::min(jump_target, kMaxJumpTarget), context.index, high_water_mark,
                    get_inode_high_water_mark(context.store, context.shard)}));
  pb::LineageEpoch& epoch = *lineage.mutable_epoch();
  epoch.set_first_id(first_id);
  epoch.set_nonce(request.nonce());
  epoch.set_term(request.term());
  epoch.set_previous_last_index(request.previous_last_index());
  epoch.set_previous_high_water_mark(high_water_mark);
  context.store.store(make_epoch_key(first_id), epoch);
  lineage.set_index_offset(lineage.index_offset() + first_id - context.index);
  raise_high_water_mark(context.store, first_id);
}

/// Returns an ID that other continuations of the current state have not reached by now. If the
/// clock cannot provide that, returns one that they are unlikely to have used.
uint64_t select_jump_target(const CommandContext& context, const pb::Lineage& lineage,
                            uint64_t nonce) {
  const uint64_t high_water_mark = get_sequence(get_high_water_mark(context.store, context.shard));
  const uint64_t highest_id = std::max(
      {context.index, high_water_mark, get_inode_high_water_mark(context.store, context.shard)});
  if (lineage.time_ns() == 0) {
    if (high_water_mark == kMaxFragmentCount) return 0;  // A new shard.
  } else if (context.time_ns > lineage.time_ns()) {
    uint64_t jump =
        (context.time_ns - lineage.time_ns()) / kNanosecondsPerMillisecond * kIdsPerMillisecond;
    if (jump > kLongClockJump) jump = kLongClockJump + jump % kLongClockJump;
    if (lineage.epoch().first_id() + jump > highest_id) return lineage.epoch().first_id() + jump;
  }
  return highest_id + nonce % kMaxRandomJump;
}

Result<pb::Empty> begin_epoch(CommandContext& context, const pb::BeginEpochRequest& request) {
  pb::Lineage lineage = load_lineage(context.store);
  if (request.term() <= lineage.epoch().term()) return pb::Empty();
  append_epoch(context, lineage, request, select_jump_target(context, lineage, request.nonce()));
  // Following a clock backward would let two nodes' clocks repeat a long jump at each failover.
  lineage.set_time_ns(std::max(context.time_ns, lineage.time_ns()));
  if (request.follows_forced_recovery()) {
    lineage.set_recovery_first_id(lineage.epoch().first_id());
    request_namespace_repair(context);
  }
  store_lineage(context.store, lineage);
  return pb::Empty();
}

Result<pb::Empty> record_rollback(CommandContext& context,
                                  const pb::RecordRollbackRequest& request) {
  pb::Lineage lineage = load_lineage(context.store);
  if (!lineage.is_rolled_back()) {
    pb::BeginEpochRequest epoch;
    epoch.set_nonce(request.nonce());
    epoch.set_term(lineage.epoch().term());
    epoch.set_previous_last_index(kEndOfTerm);
    // No witness knows of a skip in the last epoch of the lost metadata, or of the IDs after it.
    const uint64_t skip_margin =
        context.format_version >= op::kSkipInodeIds.format_version ? 3 * kMinInodeIdSkip : 0;
    append_epoch(context, lineage, epoch,
                 std::max({get_sequence(request.highest_id()), context.index,
                           get_inode_high_water_mark(context.store, context.shard)}) +
                     kRollbackIdMargin + skip_margin);
    request_namespace_repair(context);
  }
  lineage.set_is_rolled_back(true);
  lineage.set_reported_generation(std::max(lineage.reported_generation(), request.generation()));
  store_lineage(context.store, lineage);
  return pb::Empty();
}

/// The random part separates two copies of one state that both skip.
Result<pb::Empty> skip_inode_ids(CommandContext& context, const pb::SkipInodeIdsRequest& request) {
  const bool is_short = request.is_short() && context.format_version >= kShortSkipFormatVersion;
  const uint64_t min_skip = is_short ? kMinShortInodeIdSkip : kMinInodeIdSkip;
  const uint64_t target =
      std::max(context.index, get_inode_high_water_mark(context.store, context.shard)) + min_skip +
      request.nonce() % min_skip;
  raise_inode_high_water_mark(context, std::min(target, kMaxJumpTarget));
  return pb::Empty();
}

pb::RollbackState make_rollback_state(const pb::Lineage& lineage) {
  pb::RollbackState state;
  state.set_is_rolled_back(lineage.is_rolled_back());
  return state;
}

Result<pb::RollbackState> accept_rollback(CommandContext& context, const pb::Empty& /*request*/) {
  pb::Lineage lineage = load_lineage(context.store);
  pb::RollbackState earlier_state = make_rollback_state(lineage);
  if (!lineage.is_rolled_back()) return earlier_state;
  lineage.set_is_rolled_back(false);
  lineage.clear_recovery_first_id();
  request_namespace_repair(context);  // Shards may have returned to the map since the mark.
  lineage.set_generation(std::max(lineage.generation(), lineage.reported_generation()) + 1);
  lineage.set_accepted_high_water_mark(
      get_sequence(get_high_water_mark(context.store, context.shard)));
  store_lineage(context.store, lineage);
  for (const auto& hook : context.hooks.on_rollback_accepted) hook(context);
  return earlier_state;
}

Result<pb::RollbackState> get_rollback_state(QueryContext& context, const pb::Empty& /*request*/) {
  pb::RollbackState state = make_rollback_state(load_lineage(context.store));
  if (context.has_unlogged_rollback) state.set_is_rolled_back(true);
  return state;
}

/// Requests the repair that a forced recovery or a rollback could not request at
/// `previous_version`.
void request_deferred_repair(CommandContext& context, uint32_t previous_version) {
  if (previous_version >= op::kRepairNamespace.format_version) return;
  const pb::Lineage lineage = load_lineage(context.store);
  if (lineage.is_rolled_back() || lineage.generation() != 0 ||
      raft::get_recovery_rank(lineage.epoch().term()) != 0) {
    request_namespace_repair(context);
  }
}

}  // namespace

void register_lineage(Registry& registry) {
  registry.hooks.on_format_raised.emplace_back(request_deferred_repair);
  registry.add_command(op::kBeginEpoch, begin_epoch);
  registry.add_command(op::kRecordRollback, record_rollback);
  registry.add_command(op::kAcceptRollback, accept_rollback);
  registry.add_command(op::kSkipInodeIds, skip_inode_ids);
  registry.add_query(op::kGetRollbackState, get_rollback_state);
}

pb::Lineage load_lineage(const Reader& store) {
  return store.load<pb::Lineage>(make_layout_key(LayoutTable::kLineage)).value_or(pb::Lineage());
}

pb::LineagePosition make_lineage_position(const pb::Lineage& lineage, uint64_t applied_index) {
  pb::LineagePosition position;
  position.set_generation(lineage.generation());
  position.set_epoch_first_id(lineage.epoch().first_id());
  position.set_epoch_nonce(lineage.epoch().nonce());
  position.set_index(applied_index);
  return position;
}

pb::LineagePosition get_command_position(const CommandContext& context) {
  const pb::Lineage lineage = load_lineage(context.store);
  // Removes what ShardReplica adds to the Raft index.
  const uint64_t index =
      (context.index - lineage.index_offset()) % (uint64_t{1} << kEpochIndexShift);
  return make_lineage_position(lineage, index);
}

bool descends_from(const Reader& store, const pb::LineagePosition& current,
                   const pb::LineagePosition& seen) {
  if (seen.generation() != current.generation()) return seen.generation() < current.generation();
  if (seen.epoch_first_id() == current.epoch_first_id()) {
    return seen.epoch_nonce() == current.epoch_nonce() && seen.index() <= current.index();
  }
  if (seen.epoch_first_id() != 0) {
    const auto epoch = store.load<pb::LineageEpoch>(make_epoch_key(seen.epoch_first_id()));
    if (!epoch || epoch->nonce() != seen.epoch_nonce()) return false;
  } else if (seen.epoch_nonce() == kUnloggedRollbackNonce) {
    return false;
  }
  auto next_epoch = find_next_epoch(store, seen.epoch_first_id());
  while (next_epoch && next_epoch->previous_last_index() == kEndOfTerm &&
         get_format_version(store) >= 4) {
    next_epoch = find_next_epoch(store, next_epoch->first_id());
    if (!next_epoch) return true;
  }
  return next_epoch && seen.index() <= next_epoch->previous_last_index();
}

bool is_skipped_allocation(const Reader& store, AllocationId allocation) {
  const uint64_t sequence = get_sequence(allocation);
  const pb::Lineage lineage = load_lineage(store);
  if (sequence >= lineage.epoch().first_id() || sequence < lineage.accepted_high_water_mark()) {
    return false;
  }
  const auto next_epoch = find_next_epoch(store, sequence);
  return next_epoch && sequence >= next_epoch->previous_high_water_mark();
}

void record_recovered_length(Transaction& store, const pb::Lineage& lineage,
                             AllocationId allocation, uint64_t length) {
  if (get_sequence(allocation) >= lineage.recovery_first_id()) return;
  google::protobuf::UInt64Value record;
  record.set_value(length);
  store.store(make_recovered_length_key(lineage, allocation), record);
}

std::optional<uint64_t> find_recovered_length(const Reader& store, const pb::Lineage& lineage,
                                              AllocationId allocation) {
  if (get_sequence(allocation) >= lineage.recovery_first_id()) return std::nullopt;
  const auto record =
      store.load<google::protobuf::UInt64Value>(make_recovered_length_key(lineage, allocation));
  return record ? std::optional(record->value()) : std::nullopt;
}

bool is_plausible_allocation(AllocationId allocation) {
  return get_sequence(allocation) >= kMaxFragmentCount && get_sequence(allocation) < kMaxJumpTarget;
}

}  // namespace exnode::meta
