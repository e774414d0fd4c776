#include "meta/work/compaction/compactor.h"

#include "common/buffer.h"
#include "exnode/placement.h"
#include "meta/layout/capabilities.h"
#include "meta/layout/lineage.h"
#include "meta/namespace/inode_table.h"
#include "meta/work/repair/rewrite_protection.h"

namespace exnode::meta {
namespace {

/// An order exceeds this size only if it has one source.
constexpr uint64_t kMaxOrderBytes = 64 * kMiB;
/// About how long an emptied segment keeps its space.
constexpr Duration kReleaseDelay = 3s;
/// The pending orders of all shards take about this fraction of the space that compaction may use,
/// which includes what is available to users.
constexpr double kBudgetFraction = 0.5;
/// After a failure, a layout pauses for a random time up to this, so that shards that compete for
/// the reserve do not collide again.
constexpr std::chrono::milliseconds kMaxFailurePause = 1s;
constexpr Duration kMinBackoff = 500ms;
constexpr int kMaxBackoffExponent = 6;
constexpr int kMinReportedFailureCount = 8;

}  // namespace

void Compactor::note_unrepairable_segment(SegmentId id) {
  const auto store = context_.get_snapshot();
  const auto record = find_segment(*store, id);
  if (!record || get_format_version(*store) < 2) return;
  if (!queues_.get_unrepairable_segments().contains(id)) {
    // No fragment of an open segment can move, even if its own layout has space.
    const LayoutSpace space =
        candidates_.get_space({record->segment().policy(), record->segment().is_staged()});
    if (record->is_open() && space.placeable_bytes >= record->live_bytes())
      unrepairable_segments_.insert(id);
    return;
  }
  const auto cluster = context_.get_cluster();
  const auto is_unfit_for_rewrite = [&](InodeId file) {
    const auto inode = find_inode(*store, file);
    if (!inode) return false;
    if (lowers_protection(*cluster, inode->policy(), record->segment())) return true;
    const pb::Policy* policy = cluster->find_policy(inode->policy());
    return inode->policy() != record->segment().policy() &&
           (policy == nullptr || !check_placeable(*policy, *cluster, SpaceClass::kMigration));
  };
  if (std::ranges::any_of(list_segment_inodes(*store, *record), is_unfit_for_rewrite))
    unrepairable_segments_.insert(id);
}

std::optional<Compactor::Plan> Compactor::plan_order() {
  if (!batch_ && candidates_.get_ranking().empty() && !small_segments_.has_groups() &&
      unrepairable_segments_.empty())
    return std::nullopt;
  const auto store = context_.get_snapshot();
  if (load_lineage(*store).is_rolled_back()) return std::nullopt;  // Depots would free nothing.
  while (!batch_ && !unrepairable_segments_.empty()) start_unrepairable_batch(*store);
  if (!batch_) start_batch(*store);
  if (!batch_ && small_segments_.has_groups()) start_merge(*store);
  if (!batch_) return std::nullopt;
  const bool may_wait = !candidates_.get_space(batch_layout_).is_exhausted();
  const auto is_migrating = [&](const Reader& reader, const pb::Inode& inode) {
    return may_wait && queues_.is_migrating(reader, inode);
  };
  if (batch_->collect_ranges(*store, is_migrating)) {
    CompactionBatch batch = *std::exchange(batch_, std::nullopt);
    // A task may have claimed a source between two steps.
    for (const SegmentId id : batch.list_sources()) {
      if (is_claimed(id)) batch.drop_source(id);
    }
    for (const SegmentId id : batch.get_migrating_segments()) candidates_.note_migration(id);
    for (const SegmentId id : batch.get_other_policy_segments()) {
      candidates_.note_other_policy(id);
    }
    pb::CopyOrder order = batch.make_order();
    if (std::exchange(is_merge_, false) && order.segments_size() < 2) order.Clear();
    if (!order.ranges().empty()) return start_order(std::move(order), batch.is_truncated());
    // Only deleted files, which are being purged, use these.
    for (const pb::Segment& segment : order.segments()) back_off(segment.id());
  }
  request_dispatch_();
  return std::nullopt;
}

void Compactor::start_batch(const Reader& store) {
  const bool can_move_unmigrated_bytes = get_format_version(store) >= 2;
  SegmentLayout layout;
  uint64_t byte_count = 0;
  for (const SegmentId id : candidates_.get_ranking()) {
    const auto& candidate = *candidates_.find_candidate(id);
    if ((batch_ && candidate.layout != layout) || is_claimed(id) ||
        (candidate.has_unmigrated_bytes() && !can_move_unmigrated_bytes) ||
        !candidates_.is_due(candidate)) {
      continue;
    }
    layout = candidate.layout;
    const uint64_t order_bytes = byte_count + candidate.live_bytes;
    const bool is_affordable = is_within_budget(layout, order_bytes);
    const uint64_t max_bytes =
        std::min(kMaxOrderBytes, candidates_.get_space(layout).max_segment_length);
    if (batch_ && (!is_affordable || order_bytes > max_bytes || batch_->is_full())) return;
    if (!is_affordable) continue;
    const auto record = find_segment(store, id);
    // A segment swap may have changed the layout.
    if (!record || record->live_bytes() == 0 || record->segment().policy() != layout.policy ||
        record->segment().is_staged() != candidate.is_staged) {
      back_off(id);  // The next scan removes or corrects it.
      continue;
    }
    if (!batch_) batch_.emplace(layout.is_staged);
    batch_layout_ = layout;
    batch_->add_source(store, *record, candidate.has_other_policy);
    byte_count += record->live_bytes();
  }
}

void Compactor::start_unrepairable_batch(const Reader& store) {
  const SegmentId id = unrepairable_segments_.extract(unrepairable_segments_.begin()).value();
  const auto record = find_segment(store, id);
  if (!record || record->live_bytes() == 0 || is_claimed(id)) return;
  batch_layout_ = {record->segment().policy(), record->segment().is_staged()};
  batch_.emplace(batch_layout_.is_staged);
  batch_->add_source(store, *record, /*allows_other_policy=*/true);
}

void Compactor::start_merge(const Reader& store) {
  const SmallSegmentScan::Group group = small_segments_.take_group();
  const SegmentLayout layout{.policy = group.policy};
  const LayoutSpace space = candidates_.get_space(layout);
  if (!space.has_depots || space.is_scarce() || get_format_version(store) < 2) return;
  uint64_t byte_count = 0;
  for (const SegmentId id : group.segments) {
    const auto record = find_segment(store, id);
    if (!record || record->live_bytes() == 0 || is_claimed(id) ||
        !is_in_policy_layout(record->segment(), group.policy)) {
      continue;
    }
    byte_count += record->live_bytes();
    if (byte_count > space.max_segment_length || !is_within_budget(layout, byte_count)) return;
    if (!batch_) batch_.emplace(layout.is_staged);
    batch_layout_ = layout;
    is_merge_ = true;
    batch_->add_source(store, *record, /*allows_other_policy=*/false);
    if (batch_->is_full()) return;
  }
}

bool Compactor::is_within_budget(SegmentLayout layout, uint64_t byte_count) {
  LayoutState& state = layouts_[layout];
  const TimePoint now = context_.get_time();
  if (now < state.next_order_time) return false;
  const uint64_t pending_bytes = state.pending.count_bytes(now);
  const double share = std::max(candidates_.get_used_fraction(layout),
                                1.0 / context_.get_cluster()->get_shard_count());
  const double budget =
      kBudgetFraction * share * double(candidates_.get_space(layout).placeable_bytes);
  return pending_bytes == 0 || double(pending_bytes + byte_count) <= budget;
}

Compactor::Plan Compactor::start_order(pb::CopyOrder order, bool is_truncated) {
  Plan plan{
      .sources = {.layout = {order.policy(), order.is_staged()}, .is_truncated = is_truncated}};
  const LayoutSpace space = candidates_.get_space(plan.sources.layout);
  plan.claim.set_priority(pb::PRIORITY_MIGRATION);
  for (pb::Segment& segment : *order.mutable_segments()) {
    attach_capabilities(segment, CapabilityRight::kRead, *context_.get_cluster(),
                        context_.get_wall_time_ns());
    plan.sources.segments.push_back(segment.id());
    queues_.get_sources().of_compaction.insert(segment.id());
    const auto* candidate = candidates_.find_candidate(segment.id());
    if ((candidate != nullptr && space.is_urgent(candidate->dead_fraction)) ||
        queues_.get_unrepairable_segments().contains(segment.id())) {
      plan.claim.set_priority(pb::PRIORITY_REPAIR);
    }
  }
  for (const pb::CopyRange& range : order.ranges())
    plan.sources.byte_count += range.source().length();
  layouts_[plan.sources.layout].pending.start_order(plan.sources.byte_count);
  *plan.claim.mutable_copy() = std::move(order);
  return plan;
}

void Compactor::finish_order(const Sources& sources, const pb::ClaimResult& result) {
  const TimePoint now = context_.get_time();
  LayoutState& state = layouts_[sources.layout];
  state.pending.finish_order(sources.byte_count, now + kReleaseDelay);
  for (const SegmentId id : sources.segments) {
    queues_.get_sources().of_compaction.erase(id);
    // A source that survives an order which should have emptied it must not be copied in a loop.
    if (result.has_error() || !sources.is_truncated) back_off(id);
  }
  failure_count_ = result.has_error() ? std::min(failure_count_ + 1, kMinReportedFailureCount) : 0;
  last_error_ = result.error().message();
  if (result.has_error()) {
    state.next_order_time =
        now + std::chrono::milliseconds(context_.generate_random() % kMaxFailurePause.count());
  }
}

void Compactor::back_off(SegmentId id) {
  auto* candidate = candidates_.find_candidate(id);
  if (candidate == nullptr) return;
  candidate->attempt_count = std::min(candidate->attempt_count + 1, kMaxBackoffExponent);
  candidate->next_attempt_time =
      context_.get_time() + kMinBackoff * (1 << candidate->attempt_count);
}

std::string Compactor::get_delay_reason() const {
  if (failure_count_ < kMinReportedFailureCount || candidates_.get_ranking().empty()) return {};
  return "cannot compact segments: " + last_error_;
}

}  // namespace exnode::meta
