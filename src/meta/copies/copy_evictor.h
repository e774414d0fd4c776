#pragma once

#include "meta/copies/copy_space_meter.h"
#include "proto/layout_records.pb.h"
#include "protocol/operations/copies.h"

namespace exnode::meta {

/// Drops the cached copies that have expired, that take space which files need, or whose depot no
/// longer serves them. It replaces repair, drain and compaction for segments of copies.
class CopyEvictor : public LeaderService {
 public:
  explicit CopyEvictor(LeaderContext& context) : context_(context) {}

  void tick() override;
  void handle_event(const std::any& event) override;
  void get_space(const Caller& caller, pb::Empty request, ReplyCallback<pb::CopySpace> callback);

 private:
  void expire_files();
  /// Sets `eviction_bytes_` from the fill of the cache tier.
  void plan_eviction(const CacheSpace& space);
  /// Continues the scan of the segments of copies, oldest first.
  void check_segments();
  void check_segment(const pb::SegmentRecord& record, const ClusterView& cluster,
                     const CacheSpace& space, pb::DropCopySegmentsRequest& command);

  LeaderContext& context_;
  CopySpaceMeter meter_{context_};
  int64_t next_expiry_ns_ = 0;  ///< No copy expires earlier.
  bool is_expiring_ = false;
  SegmentId cursor_ = 0;
  TimePoint next_scan_time_;
  bool is_dropping_ = false;
  uint64_t eviction_bytes_ = 0;  ///< What this round of eviction has yet to drop.
  int eviction_round_count_ = 0;
  TimePoint next_eviction_time_;
};

}  // namespace exnode::meta
