#include "meta/work/compaction/small_segment_scan.h"

#include "meta/layout/segment_table.h"

namespace exnode::meta {
namespace {

constexpr size_t kSegmentsPerTick = 1024;

}  // namespace

void SmallSegmentScan::tick() {
  if (has_groups() || context_.get_time() < next_scan_time_) return;
  const auto cluster = context_.get_cluster();
  size_t visited_count = 0;
  scan_segments(*context_.get_snapshot(), cursor_, [&](const pb::SegmentRecord& record) {
    const pb::Segment& segment = record.segment();
    cursor_ = segment.id() + 1;
    // The coding of staged bytes packs them anyway.
    if (!record.is_open() && !segment.is_staged() && record.live_bytes() > 0 &&
        record.live_bytes() < kMaxLiveBytes && cluster->find_policy(segment.policy()) != nullptr) {
      std::vector<SegmentId>& group = incomplete_groups_[segment.policy()];
      group.push_back(segment.id());
      if (group.size() == kMaxGroupSize) finish_group(segment.policy());
    }
    return ++visited_count < kSegmentsPerTick;
  });
  if (visited_count == kSegmentsPerTick) return;
  while (!incomplete_groups_.empty()) finish_group(incomplete_groups_.begin()->first);
  cursor_ = 0;
  next_scan_time_ = context_.get_time() + kScanPause;
}

void SmallSegmentScan::finish_group(PolicyId policy) {
  Group group{policy, std::move(incomplete_groups_.extract(policy).mapped())};
  if (group.segments.size() >= kMinGroupSize) groups_.push_back(std::move(group));
}

SmallSegmentScan::Group SmallSegmentScan::take_group() {
  Group group = std::move(groups_.front());
  groups_.pop_front();
  return group;
}

}  // namespace exnode::meta
