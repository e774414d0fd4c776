#pragma once

#include <atomic>

#include "client/namespace/namespace_client.h"
#include "proto/trash.pb.h"

namespace exnode::client {

/// Finds the trash period of a directory among its ancestors, so that a directory takes the period
/// of any tree that it is moved into. Thread-safe and blocking.
class TrashPeriods {
 public:
  TrashPeriods(MetaClient& meta, NamespaceClient& names) : meta_(meta), names_(names) {}

  Result<pb::TrashPeriod> find_period(InodeId directory, const std::stop_token& stop_token);

  /// Prepares `options` for a command on `shard` that may remove a name of `directory`. Until a
  /// shard refuses options without a period, no directory has one, and this reads nothing.
  /// `is_repetition` is true after kOutdatedPermissions.
  Status prepare_removal(pb::TrashOptions& options, bool is_repetition, ShardId shard,
                         InodeId directory, const std::stop_token& stop_token);

  /// Makes all shards require a period in each removal. Must precede the change of a period.
  Status start_trash(const std::stop_token& stop_token);

 private:
  MetaClient& meta_;
  NamespaceClient& names_;
  std::atomic<bool> is_trash_in_use_ = false;
};

}  // namespace exnode::client
