#include "meta/changes/change_table.h"

#include "common/hash.h"
#include "common/recovery_rank.h"
#include "meta/layout/lineage.h"
#include "meta/namespace/usage.h"
#include "meta/shard_clock.h"

namespace exnode::meta {
namespace {

Key make_state_key() { return {Family::kWork, '\xd0'}; }
Key make_change_prefix() { return {Family::kWork, '\xd1'}; }
Key make_change_key(uint64_t sequence) { return make_change_prefix().add_number(sequence); }

/// A restored shard issues sequence numbers again, but with other times. Its lineage also exposes a
/// restore to a state after `sequence`, whose lost changes the reader may have copied.
pb::ChangePosition make_position(const Reader& store, const pb::ChangeFeedState& state,
                                 uint64_t sequence) {
  const pb::Lineage lineage = load_lineage(store);
  uint64_t fingerprint = sequence == state.first_sequence()
                             ? state.trimmed_time_ns()
                             : load_change(store, sequence - 1).time_ns();
  for (const uint64_t value : {raft::get_recovery_rank(lineage.epoch().term()),
                               lineage.generation(), uint64_t{lineage.is_rolled_back()}})
    fingerprint = mix_bits(fingerprint) + value;
  pb::ChangePosition position;
  position.set_sequence(sequence);
  position.set_fingerprint(fingerprint);
  return position;
}

/// Returns the sequence number at which `request` starts.
Result<uint64_t> resolve_start(const QueryContext& context, const pb::ChangeFeedState& state,
                               const pb::ReadChangeFeedRequest& request) {
  if (request.start_case() == pb::ReadChangeFeedRequest::START_NOT_SET)
    return state.next_sequence();
  const uint64_t sequence = request.position().sequence();
  if (sequence < state.first_sequence() ||
      (!request.has_position() && state.has_unrecorded_changes())) {
    return make_error(ErrorCode::kConflict,
                      "the cursor has expired: shard {} no longer holds all changes after it",
                      context.shard);
  }
  if (request.has_position() && (sequence > state.next_sequence() ||
                                 make_position(context.store, state, sequence).fingerprint() !=
                                     request.position().fingerprint())) {
    return make_error(ErrorCode::kConflict,
                      "the cursor predates a restore or a forced recovery of shard {}",
                      context.shard);
  }
  return sequence;
}

Result<pb::ReadChangeFeedReply> read_changes(QueryContext& context,
                                             const pb::ReadChangeFeedRequest& request) {
  if (get_format_version(context.store) < op::kChangeFeedFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the change feed needs format version {}; upgrade every metadata node",
                      op::kChangeFeedFormatVersion);
  }
  const pb::ChangeFeedState state = load_change_feed_state(context.store);
  const uint64_t start = TRY(resolve_start(context, state, request));
  const uint64_t end =
      std::min(state.next_sequence(), start + std::min(request.limit(), op::kMaxChangePageSize));
  pb::ReadChangeFeedReply reply;
  if (start < end) {
    context.store.scan_uncached(
        make_change_prefix(), make_change_key(start),
        [&](std::string_view key, std::string_view value) {
          CHECK(reply.add_changes()->ParseFromArray(value.data(), static_cast<int>(value.size())));
          return get_key_number(key, 0) + 1 < end;
        });
  }
  *reply.mutable_position() = make_position(context.store, state, end);
  reply.set_remaining_count(state.next_sequence() - end);
  return reply;
}

Result<pb::Empty> trim_changes(CommandContext& context, const pb::TrimChangesRequest& request) {
  pb::ChangeFeedState state = load_change_feed_state(context.store);
  const uint64_t end = std::min(
      {request.end_sequence(), state.next_sequence(), state.first_sequence() + kMaxTrimCount});
  if (end <= state.first_sequence()) return pb::Empty();
  state.set_trimmed_time_ns(load_change(context.store, end - 1).time_ns());
  for (uint64_t sequence = state.first_sequence(); sequence < end; ++sequence)
    context.store.erase(make_change_key(sequence));
  state.set_first_sequence(end);
  context.store.store(make_state_key(), state);
  return pb::Empty();
}

void mark_unrecorded_changes(CommandContext& context, uint32_t previous_version) {
  if (previous_version >= op::kChangeFeedFormatVersion ||
      context.format_version < op::kChangeFeedFormatVersion ||
      load_inode_count(context.store).inodes() == 0)
    return;
  pb::ChangeFeedState state;
  state.set_has_unrecorded_changes(true);
  context.store.store(make_state_key(), state);
}

}  // namespace

pb::ChangeFeedState load_change_feed_state(const Reader& store) {
  return store.load<pb::ChangeFeedState>(make_state_key()).value_or(pb::ChangeFeedState());
}

pb::FileChange load_change(const Reader& store, uint64_t sequence) {
  return store.load<pb::FileChange>(make_change_key(sequence)).value();
}

void append_change(CommandContext& context, pb::FileChange& change) {
  pb::ChangeFeedState state = load_change_feed_state(context.store);
  change.set_time_ns(context.time_ns);
  if (context.format_version >= kShardClockFormatVersion)
    change.set_shard_time_ns(use_shard_time(context));
  context.store.store(make_change_key(state.next_sequence()), change);
  state.set_next_sequence(state.next_sequence() + 1);
  context.store.store(make_state_key(), state);
}

void register_change_table(Registry& registry) {
  registry.add_long_query(op::kReadChangeFeed, read_changes);
  registry.add_command(op::kTrimChanges, trim_changes);
  registry.hooks.on_format_raised.emplace_back(mark_unrecorded_changes);
}

}  // namespace exnode::meta
