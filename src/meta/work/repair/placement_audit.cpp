#include "meta/work/repair/placement_audit.h"

#include "exnode/segment_health.h"
#include "meta/layout/segment_table.h"

namespace exnode::meta {
namespace {

constexpr int kSegmentsPerTick = 256;
constexpr Duration kScanInterval = 1h;
/// Exceeds the time in which a reservation that was placed by the old labels can still commit.
constexpr Duration kMinSuspicionDuration = 5s;

}  // namespace

PlacementAudit::PlacementAudit(LeaderContext& context) : context_(context) {
  for (const pb::DepotInfo& depot : cluster_->get_map().depots()) {
    if (depot.was_relabeled()) suspicion_times_[depot.id()] = context_.get_time();
  }
}

bool PlacementAudit::find_suspects() {
  const bool has_new_labels = compare_labels();
  return continue_scan() || has_new_labels;
}

bool PlacementAudit::compare_labels() {
  const auto previous = std::exchange(cluster_, context_.get_cluster());
  if (previous == cluster_) return false;
  const std::vector<DepotId> depots = list_relabeled_depots(*previous, *cluster_);
  for (const DepotId depot : depots) suspicion_times_[depot] = context_.get_time();
  return !depots.empty();
}

bool PlacementAudit::continue_scan() {
  if (context_.get_time() < next_step_time_) return false;
  bool has_new_suspect = false;
  int budget = kSegmentsPerTick;
  scan_segments(*context_.get_snapshot(), std::exchange(cursor_, 0),
                [&](const pb::SegmentRecord& record) {
                  has_new_suspect |= check_segment(record);
                  if (--budget == 0) cursor_ = record.segment().id() + 1;
                  return budget > 0;
                });
  next_step_time_ = context_.get_time() + (cursor_ == 0 ? kScanInterval : kTickInterval / 2);
  return has_new_suspect;
}

bool PlacementAudit::check_segment(const pb::SegmentRecord& record) {
  if (record.live_bytes() == 0 && !record.is_open()) return false;
  bool has_new_suspect = false;
  const auto add_suspects = [&](const pb::Segment& segment) {
    for (const DepotId depot : list_misplaced_depots(segment, *cluster_)) {
      has_new_suspect |= suspicion_times_.insert_or_assign(depot, context_.get_time()).second;
    }
  };
  add_suspects(record.segment());
  if (!record.is_open() && record.replacements().empty()) return has_new_suspect;
  // The placement that it will have once its reservations are complete.
  pb::Segment segment = record.segment();
  if (record.is_open()) segment.set_length(uint64_t{segment.data_count()} * segment.cell_size());
  for (const pb::Fragment& replacement : record.replacements()) {
    *segment.mutable_fragments(int(replacement.allocation() % kMaxFragmentCount)) = replacement;
  }
  add_suspects(segment);
  return has_new_suspect;
}

void PlacementAudit::clear_verified_suspects(TimePoint start_time) {
  std::erase_if(suspicion_times_, [&](const auto& entry) {
    return entry.second + kMinSuspicionDuration < start_time;
  });
}

}  // namespace exnode::meta
