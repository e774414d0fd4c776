#pragma once

#include <absl/container/node_hash_map.h>

#include "exnode/rules.h"
#include "meta/leader_service.h"
#include "proto/work_store.pb.h"

namespace exnode::meta {

/// Caches the paths of directories, whose ancestors may be on any shard.
class DirectoryPaths {
 public:
  struct Directory {
    std::string path;  ///< Starts with '?' if the directory or an ancestor has been deleted.
    DirectoryMask mask = 0;
  };

  /// Reads the paths in `snapshot` unless that is 0.
  DirectoryPaths(LeaderContext& context, const pb::RuleSet& rules, uint64_t snapshot = 0)
      : context_(context), rules_(rules), snapshot_(snapshot) {}

  /// Returns null unless `id` is cached.
  const Directory* find_directory(InodeId id) const;
  void clear_cache() { directories_.clear(); }
  /// Caches `ids`, possibly in place of all others. This object must outlive the callback, which
  /// always runs later, and one call may be in progress at a time.
  void resolve_directories(std::vector<InodeId> ids, std::move_only_function<void(Status)> done);

 private:
  /// Caches the path of `id`, or returns the ancestor whose name is needed first.
  std::optional<InodeId> build_path(InodeId id);
  void fetch_missing_names();
  void record_names(const pb::InodeBatch& request, const Result<pb::DirectoryNames>& reply);

  LeaderContext& context_;
  const pb::RuleSet& rules_;
  const uint64_t snapshot_;
  absl::node_hash_map<InodeId, Directory> directories_;
  size_t cached_bytes_ = 0;

  // The call in progress.
  std::vector<InodeId> ids_;
  absl::flat_hash_map<InodeId, pb::DirectoryNames::Directory> names_;  ///< Parent 0: deleted.
  size_t pending_call_count_ = 0;
  Status status_;
  std::move_only_function<void(Status)> done_;
};

Result<pb::DirectoryNames> get_directory_names(QueryContext& context,
                                               const pb::InodeBatch& request);

}  // namespace exnode::meta
