#pragma once

#include <thread>

#include "meta/server/replica_set.h"

namespace exnode::meta {

/// A thread that repairs the namespace whenever a shard requests it while this node leads shard 0.
/// It freezes the links of all shards, aborts their transactions, and makes inodes agree with
/// directory entries. It never deletes an inode. While a shard is down, a second thread ends the
/// freeze of the intact shards that this node leads.
class NamespaceRepairer {
 public:
  NamespaceRepairer(client::MetaClient& client, const ReplicaSet& replicas);

 private:
  Status repair_if_requested(const std::stop_token& stop_token);
  Status cancel_if_blocked(const std::stop_token& stop_token);

  client::MetaClient& client_;
  const ReplicaSet& replicas_;
  std::jthread thread_;
  std::jthread cancellation_thread_;
};

}  // namespace exnode::meta
