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

  /// Until a shard refuses a removal without a period, no directory has one, and none is read.
  bool is_trash_in_use() const { return is_trash_in_use_; }
  /// Asks `shard`, after it has failed a removal with kOutdatedPermissions.
  Status refresh_trash_use(ShardId shard, const std::stop_token& stop_token);

  /// Makes all shards require a period in each removal. Must precede the change of a period.
  Status start_trash(const std::stop_token& stop_token);

 private:
  MetaClient& meta_;
  NamespaceClient& names_;
  std::atomic<bool> is_trash_in_use_ = false;
};

}  // namespace exnode::client
