#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "meta/layout/segment_table.h"
#include "meta/leader_service.h"

namespace exnode::meta {

/// The coding and placement rules of a segment.
struct SegmentLayout {
  PolicyId policy = 0;
  bool is_staged = false;

  auto operator<=>(const SegmentLayout&) const = default;
};

/// The space for new segments of one layout.
struct LayoutSpace {
  uint64_t placeable_bytes = 0;  ///< The logical bytes that compaction could write now.
  uint64_t used_bytes = 0;       ///< Of its tiers, as logical bytes of this layout.
  uint64_t max_segment_length = 0;
  bool has_depots = false;   ///< Enough are up, although they may lack space.
  double free_fraction = 1;  ///< Of the tier, without the space that migration must leave.

  /// Returns the dead fraction above which a segment is worth its copy.
  double get_min_dead_fraction() const;
  /// Returns true if that includes segments that are at least half live.
  bool is_scarce() const;
  /// Returns true if only the headroom for user writes is left, so that compaction must not wait
  /// for a migration (I11).
  bool is_exhausted() const { return free_fraction == 0; }
  /// Returns true if the compaction of a segment with `dead_fraction` must precede migration.
  bool is_urgent(double dead_fraction) const;
};

/// Finds the closed segments that are worth compacting, and ranks them. It scans the index of
/// sparse segments, and all segments while space is scarce.
class CompactionCandidates {
 public:
  struct Candidate {
    /// Of the copy: that of the segment, unless it is staged on its policy's own tier and that tier
    /// is full. Coding it then frees the most, and the staged queue may be waiting for space.
    SegmentLayout layout;
    bool is_staged = false;
    uint64_t live_bytes = 0;
    double dead_fraction = 0;  ///< The part of its space that the copy frees.
    uint64_t scan_number = 0;  ///< Of the last scan that found it.
    TimePoint discovery_time;
    TimePoint change_time;  ///< Of `live_bytes`.
    TimePoint next_attempt_time;
    TimePoint next_migration_check_time;
    int attempt_count = 0;
    bool has_other_policy = false;  ///< A file that uses the segment has another policy.

    bool has_unmigrated_bytes() const { return has_other_policy || layout.is_staged; }
  };

  explicit CompactionCandidates(LeaderContext& context) : context_(context) {}

  /// Takes a bounded step of the scan, if one is due.
  void tick();
  void note_sparse_segment() { has_sparse_segments_ = true; }

  /// Records that a file with another policy uses the segment, so its copy must keep its layout.
  void note_other_policy(SegmentId id);
  /// Postpones a segment that a running migration is about to empty.
  void note_migration(SegmentId id);

  /// Returns the candidates, emptiest first. Only tick adds or removes any.
  const std::vector<SegmentId>& get_ranking() const { return ranking_; }
  /// Returns null if `id` is no candidate.
  Candidate* find_candidate(SegmentId id);
  /// Returns false while the segment backs off, or may be emptied without a compaction.
  bool is_due(const Candidate& candidate);
  LayoutSpace get_space(SegmentLayout layout);
  /// Returns the fraction of the layout's used space that this shard's candidates occupy.
  double get_used_fraction(SegmentLayout layout);

 private:
  struct Scan {
    bool is_exhaustive = false;
    TimePoint start_time;
    SegmentId cursor = 0;
    bool has_overflowed = false;
  };

  bool is_any_space_scarce();
  /// Returns true if the scan has reached its end.
  bool continue_scan();
  bool is_staged_on_own_full_tier(const pb::Segment& segment);
  void visit_segment(const pb::SegmentRecord& record);
  void rank_candidates();

  LeaderContext& context_;
  std::shared_ptr<const ClusterView> cluster_;  ///< The source of `spaces_`.
  std::map<SegmentLayout, LayoutSpace> spaces_;
  absl::flat_hash_map<SegmentId, Candidate> candidates_;
  std::vector<SegmentId> ranking_;
  std::map<SegmentLayout, double> occupied_bytes_;  ///< By the segments of `ranking_`.
  bool has_sparse_segments_ = true;
  std::optional<Scan> scan_;
  uint64_t scan_number_ = 0;
  TimePoint next_scan_time_;
};

}  // namespace exnode::meta
