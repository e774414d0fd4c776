#pragma once

#include <thread>

#include "meta/server/replica_set.h"

namespace exnode::meta {

/// A thread that verifies the table files and manifests of all stores after the start and then
/// daily, so that corruption of cold records is found while other replicas are intact. It does not
/// stop the node, which may be needed for a majority.
class StoreScrubber {
 public:
  explicit StoreScrubber(const ReplicaSet& replicas);

  /// Thread-safe.
  std::vector<ShardId> list_corrupt_shards() const;

 private:
  void scrub_stores(const std::stop_token& stop_token);
  void set_corrupt_shards(std::vector<ShardId> shards);

  const ReplicaSet& replicas_;
  mutable std::mutex mutex_;
  std::vector<ShardId> corrupt_shards_;
  std::jthread thread_;
};

}  // namespace exnode::meta
