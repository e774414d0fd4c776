#pragma once

#include "common/config.h"
#include "rpc/credentials.h"

// Recovery from a lost majority. The operator requests it on a stopped node, usually while the
// other nodes are stopped too and so cannot object. It takes effect when the node next starts,
// after a second check against the nodes that run then.
namespace exnode::meta {

struct RecoveryOverrides {
  bool may_revive_fenced = false;
  bool may_use_outdated = false;  ///< Skips check_own_vote().
  /// Directories of saved replicas, which replace the node's replicas of their shards.
  std::vector<std::string> saved_replicas;
};

/// Requests the recovery of `shards`, or of select_default_shards() if that is empty, and returns
/// them. Changes nothing if check_recovery() fails for any of them, or if one is fenced or
/// outdated and `overrides` does not allow that.
Result<std::vector<ShardId>> request_forced_recovery(const MetaConfig& config,
                                                     std::vector<ShardId> shards,
                                                     const RecoveryOverrides& overrides);

/// Makes this node the only voter of each requested shard that still passes check_recovery(), and
/// returns those. Logs an error for each other one. Call it with `config.data_dir` locked, before
/// the node listens.
Result<std::vector<ShardId>> complete_forced_recovery(const MetaConfig& config,
                                                      const rpc::Credentials& credentials);

/// Makes a stopped node forget its replica of each shard that a running node leads after a later
/// recovery, and returns those shards. Changes nothing, and fails, if there is none.
Result<std::vector<ShardId>> discard_fenced_replicas(const MetaConfig& config);

}  // namespace exnode::meta
