#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/namespace/namespace_client.h"
#include "common/task_pool.h"

namespace exnode::client {

/// Applies the relatime rule and saves the resulting access times in batches, off the read path.
/// An update that cannot be saved is dropped. Thread-safe.
class AccessTimes {
 public:
  AccessTimes(NamespaceClient& names, const MetaClient& meta);
  /// Tries briefly to save the pending updates.
  ~AccessTimes();

  /// Returns true if the policy engine depends on access times, which are then kept fresher.
  bool is_used_by_rules() const { return rule_interval_ns_ != 0; }
  void record_access(const pb::Inode& inode);
  // The kernel reads cached pages without a request, and keeps them until the last close. So while
  // rules use access times, a file with such pages counts as read while it has a handle that
  // `updates_atime`.
  void add_handle(InodeId inode, bool updates_atime);
  void remove_handle(InodeId inode, bool updates_atime);
  void record_page_fill(InodeId inode);
  /// Updates `inode` with an access time that is not saved yet.
  void overlay_attributes(pb::Inode& inode);
  /// Ensures that no earlier access overwrites an access time that the caller is about to set.
  Status cancel_update(InodeId inode, std::stop_token stop_token);

 private:
  struct Update {
    int64_t atime_ns = 0;
    uint64_t seen_version = 0;  ///< Of the inode, at the last access.
    bool is_in_flight = false;
  };

  struct HandleCounts {
    uint32_t handle_count = 0;
    uint32_t updating_handle_count = 0;
    bool has_pages = false;
  };

  void run(std::stop_token stop_token);
  void record_page_reads();
  /// Starts a save for each shard that has updates and no save in progress. Requires `mutex_`.
  void start_saves(const std::stop_token& stop_token);
  void save_updates(ShardId shard, const std::vector<InodeId>& inodes,
                    const std::stop_token& stop_token);

  NamespaceClient& names_;
  const MetaClient& meta_;
  std::atomic<int64_t> rule_interval_ns_ = 0;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  absl::flat_hash_map<InodeId, Update> updates_;
  absl::flat_hash_map<InodeId, HandleCounts> open_files_;
  TimePoint page_read_time_;  ///< Of the last updates for `open_files_`.
  std::atomic<bool> has_updates_ = false;
  bool is_closing_ = false;
  absl::flat_hash_set<ShardId> saving_shards_;
  TaskPool saves_;  ///< One for each shard, as a save waits while its shard is unavailable.
  std::jthread thread_;
};

}  // namespace exnode::client
