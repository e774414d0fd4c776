// A command can outlive its mount in a log, a socket or a transaction. It therefore carries the
// state that it is meant for, and intents that order it before other mounts' later reads. A shard
// refuses an outdated command, and only a running mount sends it again.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/meta/meta_client.h"
#include "proto/namespace.pb.h"

namespace exnode::client {

/// Other mounts wait this long for the intent of a dead or paused mount.
inline constexpr Duration kFirstIntentTimeout = 1s;

/// What one attempt of a command changes, as its mount has read it.
struct CommandScope {
  /// Makes the command depend on the version of `record`.
  void add_observed_inode(const pb::Inode& record);

  pb::ObservedState state;
  std::vector<LeaseKey>
      keys;  ///< Those of the intents, the first on the command's shard. If empty, it is not sent.
};

/// Returns the scope of a command that changes only `record`.
CommandScope make_inode_scope(const pb::Inode& record);

struct CommandSteps {
  /// Checks the caller's permission. Runs first, and again after kOutdatedPermissions.
  absl::FunctionRef<Status()> authorize;
  /// Runs before each attempt. `bypasses_cache` is true once a shard has found another state.
  absl::FunctionRef<Result<CommandScope>(bool bypasses_cache)> observe;
  /// Sends the command with `state`. May add to `options`.
  absl::FunctionRef<Status(const pb::ObservedState& state, CallOptions options)> send;
  /// If set, reads what the command depends on and no shard of it can verify. Runs before each
  /// `send`, at a time after which no other mount sees the old state of the command's keys.
  std::function<Status(const pb::ObservedState& state)> read_dependencies;
};

/// Runs a command whose operation has op::Intent::kRequired, and repeats it while its error
/// satisfies is_outdated_command. Blocks only in MetaClient::call_raw and in `steps`.
Status run_command(MetaClient& meta, const CommandSteps& steps, const std::stop_token& stop_token);

/// Returns the timeout of the intent that follows one which has ended unused after `timeout`.
Duration extend_intent_timeout(Duration timeout);

/// Reads the clock of each shard that verifies a part of `state`.
Status add_leader_times(MetaClient& meta, pb::ObservedState& state,
                        const std::stop_token& stop_token);

}  // namespace exnode::client
