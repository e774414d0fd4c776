// A command can outlive its mount in a log, a socket or a transaction. A destructive one therefore
// carries the state that it is meant for, and only a running mount repeats it for a newer state.
#pragma once

#include <algorithm>

#include "client/operations/namespace.h"
#include "common/clock.h"

namespace exnode::client {

inline void add_observed_inode(pb::ObservedState& state, const pb::Inode& record) {
  pb::InodeVersion& observed = *state.add_inodes();
  observed.set_inode(record.id());
  observed.set_version(record.version());
}

/// Returns the result of `send(pb::ObservedState&, bool is_retry)`, which fills in the state and
/// sends its command. Repeats it while the shard finds another state. The time tolerance doubles
/// from 0, so that neither a state that keeps changing nor a clock offset starves the command.
template <typename Send>
auto run_with_observed_state(const Send& send) {
  constexpr int64_t kFirstToleranceNs = 10'000'000;
  for (int64_t tolerance_ns = 0;;
       tolerance_ns = 2 * std::min(tolerance_ns, INT64_MAX / 4) + kFirstToleranceNs) {
    pb::ObservedState state;
    state.set_time_ns(get_wall_time_ns());
    state.set_tolerance_ns(tolerance_ns);
    auto result = send(state, tolerance_ns > 0);
    if (result || result.error().posix_errno != op::kOutdatedStateErrno) return result;
  }
}

}  // namespace exnode::client
