#include "meta/copies/copy_evictor.h"

#include <cmath>

#include "exnode/renewal_interval.h"
#include "meta/copies/cached_files.h"
#include "meta/layout/segment_table.h"

namespace exnode::meta {
namespace {

constexpr int kExpiriesPerCommand = 64;
constexpr int kSegmentsPerStep = 256;
/// Each requeues up to an order's files.
constexpr int kReplacementsPerCommand = 4;
constexpr Duration kScanPause = 1s;
/// With a renewal interval, the time until the cluster map shows the space of a dropped segment.
constexpr Duration kReleaseDelay = 4s;

}  // namespace

void CopyEvictor::tick() {
  meter_.take_sample();
  expire_files();
  if (meter_.get_byte_count() > 0) check_segments();
}

void CopyEvictor::get_space(const Caller& /*caller*/, pb::Empty /*request*/,
                            ReplyCallback<pb::CopySpace> callback) {
  pb::CopySpace space;
  space.set_byte_count(meter_.get_byte_count());
  callback(std::move(space));
}

void CopyEvictor::handle_event(const std::any& event) {
  if (const auto* expiry = std::any_cast<CopyExpirySet>(&event)) {
    next_expiry_ns_ = std::min(next_expiry_ns_, expiry->expiry_ns);
  } else {
    next_scan_time_ = {};
  }
}

void CopyEvictor::expire_files() {
  const int64_t now_ns = context_.get_wall_time_ns();
  if (is_expiring_ || now_ns < next_expiry_ns_) return;
  pb::ExpireCopiesRequest command;
  const Key start = make_layout_key(LayoutTable::kCopyExpiries,
                                    uint64_t(std::exchange(next_expiry_ns_, INT64_MAX)));
  context_.get_snapshot()->scan(make_layout_key(LayoutTable::kCopyExpiries), start,
                                [&](std::string_view key, std::string_view) {
                                  const auto expiry_ns = int64_t(get_key_number(key, 0));
                                  next_expiry_ns_ = std::min(next_expiry_ns_, expiry_ns);
                                  if (expiry_ns > now_ns) return false;
                                  command.add_inodes(get_key_number(key, 1));
                                  return command.inodes_size() < kExpiriesPerCommand;
                                });
  if (command.inodes().empty()) return;
  is_expiring_ = true;
  context_.propose(op::kExpireCopies, command, pb::PRIORITY_MIGRATION,
                   [this, has_more = command.inodes_size() ==
                                     kExpiriesPerCommand](const Result<pb::Empty>& reply) {
                     is_expiring_ = false;
                     if (reply && has_more) expire_files();
                   });
}

void CopyEvictor::plan_eviction(const CacheSpace& space) {
  if (space.used_bytes < space.eviction_limit) {
    eviction_bytes_ = 0;
    eviction_round_count_ = 0;
    return;
  }
  const TimePoint now = context_.get_time();
  const bool is_full = space.used_bytes >= space.full_limit;
  if (!is_full && now < next_eviction_time_) return;
  const auto cluster = context_.get_cluster();
  next_eviction_time_ = now + kReleaseDelay + get_renewal_interval(*cluster);
  // Other shards may have fewer copies than their shares, so each round doubles this one's.
  const double share = std::min(
      std::ldexp(1.0, eviction_round_count_) / std::max(cluster->get_shard_count(), 1U), 1.0);
  if (share < 1) ++eviction_round_count_;
  eviction_bytes_ =
      is_full ? UINT64_MAX : uint64_t(share * double(space.used_bytes - space.admission_limit));
  cursor_ = 0;
  next_scan_time_ = {};
}

void CopyEvictor::check_segments() {
  if (is_dropping_) return;
  const auto snapshot = context_.get_snapshot();
  const auto cluster = context_.get_cluster();
  const CacheSpace space(*cluster);
  plan_eviction(space);
  if (context_.get_time() < next_scan_time_) return;
  pb::DropCopySegmentsRequest command;
  int visited_count = 0;
  snapshot->scan(make_layout_key(LayoutTable::kCopySegments),
                 make_layout_key(LayoutTable::kCopySegments, std::exchange(cursor_, 0)),
                 [&](std::string_view key, std::string_view) {
                   const SegmentId id = get_key_number(key, 0);
                   if (++visited_count > kSegmentsPerStep ||
                       command.replaced_segments_size() == kReplacementsPerCommand) {
                     cursor_ = id;
                     return false;
                   }
                   check_segment(find_segment(*snapshot, id).value(), *cluster, space, command);
                   return true;
                 });
  if (cursor_ == 0) next_scan_time_ = context_.get_time() + kScanPause;
  if (command.evicted_segments().empty() && command.replaced_segments().empty()) return;
  is_dropping_ = true;
  // Users' writes may be waiting for the space.
  context_.propose(op::kDropCopySegments, command, pb::PRIORITY_REPAIR,
                   [this](const Result<pb::Empty>& reply) {
                     is_dropping_ = false;
                     if (reply) check_segments();
                   });
}

void CopyEvictor::check_segment(const pb::SegmentRecord& record, const ClusterView& cluster,
                                const CacheSpace& space, pb::DropCopySegmentsRequest& command) {
  const uint64_t length = get_written_length(record);
  if (eviction_bytes_ > 0) {
    eviction_bytes_ -= std::min(eviction_bytes_, length);
    return command.add_evicted_segments(record.segment().id());
  }
  const pb::DepotInfo* depot = cluster.find_depot(record.segment().fragments(0).depot());
  if (depot == nullptr) return;  // This node's map is older than the segment.
  // A new prefetch could fill another depot, and so repeat this for as long as the copies last.
  if (space.is_full(*depot)) return command.add_evicted_segments(record.segment().id());
  const bool is_lost = record.damaged_fragments() != 0 || depot->state() == pb::DEPOT_STATE_LOST ||
                       depot->state() == pb::DEPOT_STATE_REPLACED;
  const bool must_leave_depot = depot->is_draining() || depot->tier() != kCacheTier;
  const bool wastes_space =
      space.used_bytes >= space.compaction_limit && 2 * record.live_bytes() < length;
  if (is_lost || must_leave_depot || wastes_space)
    command.add_replaced_segments(record.segment().id());
}

}  // namespace exnode::meta
