#pragma once

#include <absl/container/flat_hash_set.h>

#include "meta/leader_service.h"
#include "protocol/operations/copies.h"

namespace exnode::meta {

/// Requests the cached copies that the rules give to a shard's files.
class RuleCopies {
 public:
  explicit RuleCopies(LeaderContext& context) : context_(context) {}

  void adopt_rules(const pb::RuleSet& rules);
  void start_pass();
  /// Requests or renews the copy of `file`, whose rule has `cache_for_ns` and gives it `policy`.
  /// Returns false if its move to `policy` must wait for that copy.
  bool update_copy(const pb::Inode& file, int64_t cache_for_ns, PolicyId policy);
  /// Proposes the collected requests. The next pass repeats those that fail.
  void propose_requests();
  /// Returns true while the pass must pause, as too many proposals are pending.
  bool is_saturated() const;
  /// Returns whether a move of this pass waits for a copy.
  bool has_waiting_move() const { return has_waiting_move_; }

 private:
  void add_request(InodeId inode, int64_t duration_ns);

  LeaderContext& context_;
  int64_t keep_copy_for_ns_ = 0;
  Duration scan_interval_{};
  TimePoint adoption_time_;
  /// Both are for the pass: the tier's space for new copies, and the rest of this shard's share.
  uint64_t admissible_bytes_ = 0;
  uint64_t share_bytes_ = 0;
  /// The files whose move waits for a prefetch in this pass, and those of the previous one.
  absl::flat_hash_set<InodeId> awaited_files_;
  absl::flat_hash_set<InodeId> previous_awaited_files_;
  pb::PrefetchRequest request_;
  int pending_command_count_ = 0;
  bool has_waiting_move_ = false;
};

}  // namespace exnode::meta
