#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/namespace/namespace_client.h"

namespace exnode::client {

/// Counts this client's open files, and reports to each shard which of its unlinked inodes are
/// among them, so that it deletes the others. Thread-safe.
class OpenInodes {
 public:
  OpenInodes(MetaClient& meta, NamespaceClient& names, FileIo& file_io);
  ~OpenInodes();

  /// Keeps `inode` from deletion until the matching release, and returns its record. Fails with
  /// ESTALE if it has no name and is not open here, since its deletion may have been allowed.
  Result<pb::Inode> acquire(InodeId inode, std::stop_token stop_token);
  void release(InodeId inode);

 private:
  struct OpenInode {
    uint32_t reference_count = 0;
    bool is_verified = false;  ///< It had a name at some time after it was first counted.
  };
  struct ShardState {
    uint64_t cursor = 0;
    SessionId session = 0;                     ///< The session that `cursor` was reported under.
    absl::flat_hash_set<InodeId> held_inodes;  ///< Unlinked, and reported as open.
    bool needs_report = false;
  };

  void run(std::stop_token stop_token);
  Status report(ShardId shard, std::stop_token stop_token);
  /// Removes the inodes that are no longer in use; returns whether there were any.
  bool remove_closed_inodes(ShardState& state);

  MetaClient& meta_;
  NamespaceClient& names_;
  FileIo& file_io_;
  std::mutex mutex_;
  std::condition_variable_any signalled_;
  absl::flat_hash_map<InodeId, OpenInode> open_inodes_;
  absl::flat_hash_set<ShardId> signalled_shards_;
  absl::flat_hash_map<ShardId, ShardState> shards_;  ///< Used only by `thread_`.
  std::jthread thread_;
};

}  // namespace exnode::client
