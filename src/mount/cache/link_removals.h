#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <memory>
#include <mutex>

#include "mount/cache/self_client.h"
#include "proto/inode.pb.h"

namespace exnode::mount {

/// After UNLINK or RENAME, the kernel decrements the removed file's link count by itself. If
/// another reply has already lowered the count, it can reach 0, and link(2) then fails with ENOENT.
/// So no reply lowers it until the kernel has done so. Thread-safe.
class LinkRemovals {
 public:
  /// Must precede the command that removes a name of `record`. The result must be destroyed after
  /// that command, and before the reply to its request.
  [[nodiscard]] std::shared_ptr<void> start_removal(const pb::Inode& record,
                                                    SelfClient& self_client);
  /// For a request that holds the lock of `inode`, which any earlier removal has released.
  void finish_removal(InodeId inode, std::optional<uint64_t> number = std::nullopt);
  /// Returns the link count for a reply. If `can_wait`, it is that of `record` unless a removal has
  /// yet to return.
  uint32_t get_link_count(const pb::Inode& record, bool can_wait);

 private:
  struct Removal {
    uint64_t number = 0;
    uint32_t old_link_count = 0;
    bool is_answered = false;
  };

  std::mutex mutex_;
  std::condition_variable removal_finished_;
  uint64_t last_number_ = 0;
  absl::flat_hash_map<InodeId, Removal> removals_;
};

}  // namespace exnode::mount
