#pragma once

#include <deque>
#include <map>

#include "common/buffer.h"
#include "meta/leader_service.h"

namespace exnode::meta {

/// Finds groups of small segments that one compaction can merge. Files that are written seconds
/// apart get a segment each, and so an allocation on each of its depots.
class SmallSegmentScan {
 public:
  static constexpr uint64_t kMaxLiveBytes = 256 * kKiB;
  /// A merged segment may still be small. This minimum bounds how often its bytes are copied.
  static constexpr size_t kMinGroupSize = 16;
  static constexpr size_t kMaxGroupSize = 256;
  static constexpr Duration kScanPause = 1h;

  /// Closed segments in the layout of `policy`, in ID order.
  struct Group {
    PolicyId policy = 0;
    std::vector<SegmentId> segments;
  };

  explicit SmallSegmentScan(LeaderContext& context) : context_(context) {}

  /// Takes a bounded step of the scan, if one is due and no group is waiting.
  void tick();
  bool has_groups() const { return !groups_.empty(); }
  Group take_group();

 private:
  void finish_group(PolicyId policy);

  LeaderContext& context_;
  TimePoint next_scan_time_ = context_.get_time() + kScanPause;
  SegmentId cursor_ = 0;
  std::map<PolicyId, std::vector<SegmentId>> incomplete_groups_;
  std::deque<Group> groups_;
};

}  // namespace exnode::meta
