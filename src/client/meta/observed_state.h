// A command can outlive its mount in a log, a socket or a transaction. A destructive one therefore
// carries the state that it is meant for, and only a running mount repeats it for a newer state.
#pragma once

#include <algorithm>
#include <set>

#include "client/meta/meta_client.h"
#include "client/operations/namespace.h"

namespace exnode::client {

inline void add_observed_inode(pb::ObservedState& state, const pb::Inode& record) {
  pb::InodeVersion& observed = *state.add_inodes();
  observed.set_inode(record.id());
  observed.set_version(record.version());
}

/// Reads the clock of each shard that verifies a part of `state`.
inline Status add_leader_times(MetaClient& meta, pb::ObservedState& state,
                               const std::stop_token& stop_token) {
  std::set<ShardId> shards;
  for (const auto& inode : state.inodes()) shards.insert(get_shard(inode.inode()));
  for (const auto& entry : state.entries()) shards.insert(get_shard(entry.directory()));
  for (const ShardId shard : shards) {
    *state.add_leader_times() =
        TRY(meta.call(op::kGetLeaderTime, shard, {}, {.stop_token = stop_token}));
  }
  return {};
}

/// Returns the result of `send(state)` for the state that `observe(state, is_retry)` fills in.
/// Repeats both while a shard finds another state. The time tolerance doubles from 0, so that a
/// state that keeps changing does not starve the command.
template <typename Observe, typename Send>
auto run_with_observed_state(MetaClient& meta, const std::stop_token& stop_token,
                             const Observe& observe, const Send& send)
    -> decltype(send(pb::ObservedState())) {
  constexpr int64_t kFirstToleranceNs = 10'000'000;
  for (int64_t tolerance_ns = 0;;
       tolerance_ns = 2 * std::min(tolerance_ns, INT64_MAX / 256) + kFirstToleranceNs) {
    pb::ObservedState state;
    state.set_tolerance_ns(tolerance_ns);
    TRY(observe(state, tolerance_ns > 0));
    if (tolerance_ns > 0) TRY(add_leader_times(meta, state, stop_token));
    auto result = send(state);
    if (result || result.error().posix_errno != op::kOutdatedStateErrno) return result;
  }
}

}  // namespace exnode::client
