#pragma once

#include <absl/container/btree_set.h>
#include <sys/types.h>

#include <memory>
#include <mutex>

#include "client/file/fair_share.h"

namespace exnode::mount {

/// Bounds the writes that wait without a thread, each with a copy of its bytes. Thread-safe.
class DeferredWriteLimit {
 public:
  explicit DeferredWriteLimit(uint64_t max_byte_count) : memory_(max_byte_count) {}

  /// Returns null if the write must be refused. Otherwise it counts until the result is destroyed.
  std::shared_ptr<void> admit_write(uid_t user, InodeId inode, size_t byte_count);

 private:
  client::FairShare memory_;
  std::mutex mutex_;
  absl::btree_multiset<InodeId> inodes_;
};

}  // namespace exnode::mount
