#pragma once

#include <map>

#include "meta/rules/directory_paths.h"
#include "meta/work/jobs/policy_editor.h"

namespace exnode::meta {

/// Evaluates one rule set on a shard's inodes in ID order, one short step at a time. It changes
/// nothing itself. It must live until the callback of a step in progress, which may destroy it.
class RulePass {
 public:
  /// Bounds a step to about 0.5 ms.
  static constexpr int kMaxStepInodeCount = 1024;

  struct Move {
    const pb::Inode& file;
    PolicyId policy;
    int action;  ///< The index of the rule, or the rule count plus that of the watermark.
    const std::string* directory;  ///< Set if Options::resolves_paths is.
    JobId held_job = 0;            ///< A held job whose unscanned tree may contain the file.
  };
  struct Options {
    InodeId cursor = 0;
    std::vector<EvictionPlan> plans;  ///< For each watermark; may be empty.
    bool resolves_paths = false;
    /// Receives each move that is due. Returns false if it must be deferred.
    std::function<bool(const Move&)> accept_move;
    /// As RuleCopies::update_copy. May be empty.
    std::function<bool(const pb::Inode&, int64_t cache_for_ns, PolicyId)> update_copy;
  };

  RulePass(LeaderContext& context, pb::RuleSet rules, Options options);

  /// Evaluates up to `inode_limit` inodes, and then calls `done` later on the strand. After an
  /// error, the next step evaluates the files that this one could not.
  void run_step(int inode_limit, std::move_only_function<void(Status)> done);

  const pb::RuleSet& get_rules() const { return rules_; }
  InodeId get_cursor() const { return options_.cursor; }
  /// Returns a Raft index that the files of the last step reflect.
  uint64_t get_read_index() const { return read_index_; }
  bool is_finished() const { return has_reached_end_ && unresolved_files_.empty(); }
  pb::RulePassResult build_result() const;

 private:
  struct PolicyFacts {
    double space_factor = 1;
    int watermark = -1;  ///< That of the policy's tier.
  };
  struct AgeBucket {
    uint64_t stored_bytes = 0;
    uint64_t file_count = 0;
    uint64_t logical_bytes = 0;
  };
  struct Histogram {
    uint64_t stored_bytes = 0;
    std::vector<AgeBucket> buckets;
  };

  /// What a version inode lacks of its file's state in the snapshot.
  struct VersionOrigin {
    uint64_t snapshot = 0;
    uint32_t uid = 0;
    uint32_t gid = 0;
  };
  /// Directories by snapshot, which is 0 for the live state.
  using DirectoryLists = std::map<uint64_t, std::vector<InodeId>>;

  void scan_inodes(int inode_limit);
  /// Returns false if the snapshot of `version` is deleted.
  bool load_origin(const Reader& store, const pb::Inode& version);
  uint64_t get_snapshot_id(const pb::Inode& file) const;
  void resolve_directories(DirectoryLists lists, std::move_only_function<void(Status)> done);
  /// Reads the paths that `unresolved_files_` need, and evaluates those files.
  void resolve_files(std::move_only_function<void(Status)> done);
  /// Returns false, with no effect, if it needs a directory that is not cached, or if it would
  /// move the file by a path that was cached before this step.
  bool evaluate_file(const pb::Inode& file);
  bool update_copy(const pb::Inode& file, int rule_index, PolicyId policy) const;
  /// Returns whether the cached paths are from this step. If not, has them read again.
  bool require_current_paths();
  const DirectoryPaths::Directory* find_directory(const pb::Inode& file);
  JobId find_held_job(const pb::Inode& file) const;
  PolicyFacts get_facts(PolicyId policy) const;
  uint64_t get_stored_bytes(const pb::Inode& file, PolicyId policy) const;
  bool is_eviction_due(const pb::Inode& file) const;
  bool offer_move(const pb::Inode& file, PolicyId policy, int action);
  void count_file(const pb::Inode& file, PolicyId policy, bool is_evictable);

  LeaderContext& context_;
  const pb::RuleSet rules_;
  Options options_;
  DirectoryPaths paths_;
  std::map<uint64_t, DirectoryPaths> snapshot_paths_;    ///< Of one step.
  absl::flat_hash_map<InodeId, VersionOrigin> origins_;  ///< Likewise.
  absl::flat_hash_map<PolicyId, PolicyFacts> facts_;
  std::vector<Histogram> histograms_;  ///< For each watermark.
  std::vector<pb::Inode> unresolved_files_;
  std::vector<pb::JobSpec> held_jobs_;
  pb::RulePassResult result_;
  int64_t now_ns_ = 0;
  int64_t max_cache_for_ns_ = 0;
  uint64_t read_index_ = 0;
  bool has_reached_end_ = false;
  bool has_current_paths_ = false;
  bool needs_current_paths_ = false;
};

}  // namespace exnode::meta
