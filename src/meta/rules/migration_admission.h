#pragma once

#include <map>

#include "meta/rules/rule_pass.h"

namespace exnode::meta {

/// Decides which due moves a shard starts now: it bounds each policy's backlog, and keeps files
/// from a policy that cannot be placed, whose writes would fail (P4), and from a full tier.
class MigrationAdmission {
 public:
  /// Exceeds the files of a packed segment, all of which need a task before it is swapped.
  static constexpr uint64_t kMaxBacklogFiles = 262'144;
  static constexpr uint64_t kMaxBacklogBytes = uint64_t{1} << 40;
  /// A full backlog that does not shrink for this long no longer holds up the pass.
  static constexpr Duration kStallTimeout = 5s;

  explicit MigrationAdmission(LeaderContext& context) : context_(context) {}

  /// Forgets what it knows of the cluster and the queues. Call it once accepted moves are applied.
  void refresh_state();
  /// `is_evicting` has one element for each watermark of `rules`.
  bool accept_move(const RulePass::Move& move, const pb::RuleSet& rules,
                   const std::vector<bool>& is_evicting);
  /// Returns true while the pass should wait for migrators to shorten a full backlog. While one
  /// tier is evicting, only a backlog to which this pass has added an eviction holds it up, and
  /// while several are, none does.
  bool must_wait(const std::vector<bool>& is_evicting);
  /// `foreign_bytes` is EvictionPlanner::get_foreign_bytes, fetched after the last pass ended.
  /// `cached_bytes` count as free, since cached copies yield their space to files.
  void start_pass(std::vector<uint64_t> foreign_bytes, uint64_t cached_bytes);
  void finish_pass();
  /// Returns an element of RuleStatus.incoming_bytes.
  uint64_t get_incoming_bytes(const std::string& tier);
  std::string take_delay_reason() { return std::exchange(delay_reason_, {}); }

 private:
  struct Destination {
    bool is_loaded = false;
    std::string refusal;  ///< Why no file may move here.
    uint64_t backlog_files = 0;
    uint64_t backlog_bytes = 0;
    bool has_eviction = false;  ///< In this pass.
    TimePoint progress_time;
    std::string name;
    std::string tier;
    double space_factor = 1;
    TierSpace space;
    double placeable_bytes = 0;  ///< The raw bytes that fit under the policy's host and room rules.

    bool is_full() const {
      return backlog_files >= kMaxBacklogFiles || backlog_bytes >= kMaxBacklogBytes;
    }
    bool is_half_full() const {
      return backlog_files >= kMaxBacklogFiles / 2 || backlog_bytes >= kMaxBacklogBytes / 2;
    }
  };

  /// A file that exceeds this shard's share of a tier's space moves only in the pass after the one
  /// that announced its size, so of two shards with such files at least one sees the other's.
  struct Announcement {
    double usable_bytes = 0;
    double new_bytes = 0;
  };

  /// Returns whether `file_bytes` more can be placed, and keep the tier below `max_fill`.
  bool reserve_space(const Destination& destination, int action, double max_fill,
                     double file_bytes);
  Destination& load_destination(PolicyId policy);
  /// Returns the raw bytes that this shard's queued migrations will add to `tier`.
  double& load_incoming_bytes(const std::string& tier);

  LeaderContext& context_;
  std::map<PolicyId, Destination> destinations_;
  std::map<std::string, double> incoming_bytes_;       ///< By tier.
  std::map<std::string, Announcement> announcements_;  ///< By tier.
  std::vector<uint64_t> foreign_bytes_;
  uint64_t cached_bytes_ = 0;
  std::string delay_reason_;
};

}  // namespace exnode::meta
