#include "meta/namespace/preconditions.h"

#include <absl/numeric/int128.h>

#include "meta/layout/lineage.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/xattrs.h"
#include "protocol/operations/namespace.h"

namespace exnode::meta {
namespace {

bool is_logged_within(const CommandContext& context, const pb::ObservedState& state,
                      int64_t duration_ns) {
  return std::ranges::any_of(state.leader_times(), [&](const pb::LeaderTime& start) {
    const absl::int128 delay_ns = absl::int128(context.time_ns) - start.time_ns();
    return start.shard() == context.shard && delay_ns >= 0 && delay_ns < duration_ns &&
           start.epoch_nonce() == load_lineage(context.store).epoch().nonce();
  });
}

Status compare_entry(const pb::EntryPrecondition& expected, const LeaseKey& key, InodeId inode,
                     ErrorCode mismatch_code) {
  if (expected.directory() != key.inode || expected.name() != key.name ||
      expected.inode() == inode) {
    return {};
  }
  return make_error(mismatch_code, "the entry names inode {}; expected {}", inode,
                    expected.inode());
}

}  // namespace

Result<pb::LeaderTime> get_leader_time(QueryContext& context, const pb::Empty& /*request*/) {
  pb::LeaderTime time;
  time.set_shard(context.shard);
  time.set_epoch_nonce(load_lineage(context.store).epoch().nonce());
  time.set_time_ns(context.time_ns);
  return time;
}

Status check_intent(const CommandContext& context, const pb::ObservedState& state) {
  if (!state.is_intent_expired()) return {};
  return make_error(ErrorCode::kExpiredIntent, "the command's intent has ended on shard {}",
                    context.shard);
}

Status check_observed_inodes(const CommandContext& context, const pb::ObservedState& state) {
  TRY(check_intent(context, state));
  if (is_logged_within(context, state, state.tolerance_ns())) return {};
  for (const pb::InodeVersion& expected : state.inodes()) {
    if (get_shard(expected.inode()) != context.shard) continue;
    const auto inode = find_inode(context.store, expected.inode());
    if (inode && inode->version() != expected.version()) {
      return make_error(ErrorCode::kOutdatedState, "inode {} has version {}; expected {}",
                        inode->id(), inode->version(), expected.version());
    }
  }
  return {};
}

Status check_inode_preconditions(const CommandContext& context,
                                 const pb::Preconditions& preconditions) {
  for (const pb::InodePrecondition& expected : preconditions.inodes()) {
    if (get_shard(expected.inode()) != context.shard) continue;
    const auto inode = find_inode(context.store, expected.inode());
    if (!inode) continue;
    if ((expected.has_uid() && expected.uid() != inode->uid()) ||
        (expected.has_gid() && expected.gid() != inode->gid()) ||
        expected.mode() != (inode->mode() & expected.mode_mask()) ||
        (expected.has_access_acl() &&
         expected.access_acl() != load_access_acl(context.store, *inode))) {
      return make_error(ErrorCode::kOutdatedPermissions,
                        "inode {} has changed since the permission check", inode->id());
    }
  }
  return check_observed_inodes(context, preconditions.observed_state());
}

Status check_entry_precondition(const CommandContext& context, const LeaseKey& key, InodeId inode,
                                const pb::Preconditions& preconditions) {
  for (const pb::EntryPrecondition& expected : preconditions.entries()) {
    TRY(compare_entry(expected, key, inode, ErrorCode::kOutdatedPermissions));
  }
  const pb::ObservedState& state = preconditions.observed_state();
  if (is_logged_within(context, state, state.tolerance_ns())) return {};
  for (const pb::EntryPrecondition& expected : state.entries()) {
    TRY(compare_entry(expected, key, inode, ErrorCode::kOutdatedState));
  }
  return {};
}

}  // namespace exnode::meta
