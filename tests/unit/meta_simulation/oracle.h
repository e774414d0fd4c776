#pragma once

#include <deque>
#include <map>
#include <set>

#include "meta/shard.h"
#include "meta/snapshots/snapshot_reader.h"
#include "meta/store/memory_store.h"
#include "proto/layout.pb.h"
#include "support/memory_depot.h"

namespace exnode::simulation {

/// Names one command of a model mount, across all its retries. 0 means none.
using Tag = uint64_t;
/// Each written byte has a unique value, and a hole is 0.
using Bytes = std::vector<uint32_t>;
/// An inode's record if the name is empty, else a directory entry.
using CacheKey = std::pair<InodeId, std::string>;

/// Appends `tag` to a serialized request, as a field that handlers do not know.
std::string add_tag(std::string body, Tag tag);
/// Returns a hash of the attributes of `inode` that a cache lease covers.
uint64_t hash_leased_attributes(const pb::Inode& inode);

/// Applies each committed entry to a reference store, one at a time, and checks the invariants on
/// its effects, on the replicas, and on what clients and depots observe.
class Oracle {
 public:
  explicit Oracle(uint32_t shard_count) : shards_(shard_count) {}

  void record_committed_entry(ShardId shard, uint64_t index, std::string_view data);
  void check_replica(NodeId node, ShardId shard, uint64_t index, uint64_t digest);

  Tag issue_tag() { return commands_.emplace_back(), commands_.size(); }
  /// Records that the command of `tag` returned `result` to its caller.
  void record_reply(Tag tag, const Result<std::string>& result);
  /// Returns each key that the command of `tag` has changed, with the resulting version.
  const std::vector<std::pair<CacheKey, size_t>>& get_created_versions(Tag tag) const {
    return commands_.at(tag - 1).created_versions;
  }

  /// A key's versions count its changes. Returns the last one that a caller has seen succeed.
  size_t get_acknowledged_version(const CacheKey& key) { return keys_[key].acknowledged_version; }
  /// Returns the last version with `value`, which a read must have found at `min_version` or later.
  size_t check_read(const CacheKey& key, uint64_t value, size_t min_version);

  /// Checks that `depot` may delete `allocation`.
  void check_release(DepotId depot, AllocationId allocation);
  /// Describes some work that an idle cluster should have finished; nothing if there is none.
  std::optional<std::string> find_unfinished_work() const;
  /// Checks link counts and reachability. No transaction may be in progress.
  void check_namespace();

  template <typename... Arguments>
  void expect(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (condition || violation) return;
    violation = fmt::format(format, std::forward<Arguments>(arguments)...);
  }
  void count_event(const std::string& name) { ++event_counts[name]; }

  const meta::MemoryStore& get_store(ShardId shard) const { return shards_.at(shard).store; }
  uint32_t get_shard_count() const { return shards_.size(); }

  std::optional<std::string> violation;  ///< The first one.
  std::map<std::string, uint64_t> event_counts;
  // The inodes that exist.
  std::vector<InodeId> directories;
  std::vector<InodeId> files;
  std::vector<InodeId> version_inodes;
  std::set<InodeId> flagged_inodes;  ///< That have ever been immutable or append-only.
  /// How often a file's policy had changed at the first commit that named the segment.
  std::map<SegmentId, uint64_t> policy_change_counts_at_commit;
  // What the models have stored, and what faults have destroyed.
  std::map<SegmentId, Bytes> segment_bytes;
  std::map<DepotId, const depot::MemoryDepot*> depots;
  std::set<AllocationId> destroyed_allocations;

 private:
  struct Shard {
    meta::MemoryStore store;
    std::vector<std::string> entries{1};  ///< By log index.
    std::vector<uint64_t> digests{0};     ///< Likewise.
    std::map<NodeId, uint64_t> applied_indexes;
  };
  struct Command {
    bool has_succeeded = false;
    bool has_taken_effect = false;
    bool was_refused = false;
    std::vector<std::pair<CacheKey, size_t>> created_versions;
  };
  struct KeyHistory {
    std::vector<uint64_t> values{0};  ///< By version; 0 means absent.
    size_t acknowledged_version = 0;
  };
  struct Job {
    InodeId root = 0;
    PolicyId policy = 0;
    /// The files that have been in the tree, and outside the policy, since the job's start.
    std::set<InodeId> pending_files;
  };
  /// One applied log entry.
  struct Step {
    const pb::LogEntry& entry;
    const meta::CommandOutcome& outcome;
    const meta::Reader& before;
    const meta::Overlay& after;

    bool has_changed(meta::Family family) const { return !after.get_changes(family).empty(); }
    bool has_effect() const;
  };

  // oracle.cpp
  Tag find_tag(const Step& step);
  void check_single_execution(const Step& step, Tag tag);
  void record_success(Tag tag, bool has_effect);
  void record_namespace_changes(const Step& step, Tag tag);
  void record_inode(const Step& step, InodeId id, Tag tag);
  void record_value(const CacheKey& key, uint64_t value, Tag tag);

  // oracle_layout.cpp
  void check_layout_changes(const Step& step);
  void check_policy_changes(const Step& step);
  void check_issued_segments(const Step& step);
  void check_segment_change(const Step& step, SegmentId id);
  void check_swap(const Step& step);
  void check_segment_swap(const Step& step);
  InodeId apply_to_file_model(const Step& step);
  void check_file(const Step& step, InodeId id);
  std::vector<InodeId> list_files_and_versions() const;
  std::optional<std::string> find_unfinished_layout_work(ShardId shard) const;

  // oracle_snapshots.cpp
  using ShardImage = std::map<InodeId, std::pair<std::string, Bytes>>;
  ShardImage make_image(ShardId shard, const meta::SnapshotReader* snapshot,
                        const std::vector<InodeId>& inodes) const;
  void check_cut_order(ShardId shard, const Step& step, Tag tag);
  void check_snapshots(ShardId shard, const pb::LogEntry& entry, bool has_succeeded);

  // oracle_trash.cpp
  void check_trash(const Step& step, InodeId id);

  // oracle_jobs.cpp
  void check_jobs(const pb::LogEntry& entry, const meta::CommandOutcome& outcome);
  std::set<InodeId> list_tree_files(InodeId root) const;
  bool is_file_migrated(InodeId id, PolicyId policy) const;

  std::deque<Shard> shards_;
  std::deque<Command> commands_;  ///< By tag, less 1.
  std::map<std::pair<SessionId, uint64_t>, Tag> tags_by_sequence_;
  std::map<CacheKey, KeyHistory> keys_;
  std::set<InodeId> issued_inodes_;
  std::set<SegmentId> issued_segments_;
  std::map<InodeId, Bytes> file_bytes_;
  std::map<InodeId, uint64_t> policy_change_counts_;
  std::set<uint64_t> cancelled_jobs_;  ///< Their files may keep bytes of an earlier policy.
  std::map<uint64_t, Job> active_jobs_;
  std::map<std::pair<uint64_t, ShardId>, ShardImage> snapshot_images_;
  std::map<uint64_t, Tag> last_tags_at_first_cut_;  ///< By snapshot ID.
  /// These have a part of a transaction, or a change that began after their first cut.
  std::set<uint64_t> torn_snapshots_;
};

}  // namespace exnode::simulation
