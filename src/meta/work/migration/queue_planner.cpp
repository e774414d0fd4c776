#include "meta/work/migration/queue_planner.h"

#include "common/buffer.h"
#include "meta/namespace/inode_table.h"
#include "meta/work/jobs/job_discovery.h"
#include "meta/work/queues/data_loss.h"
#include "meta/work/queues/space_budget.h"
#include "meta/work/queues/task_table.h"

namespace exnode::meta {
namespace {

constexpr size_t kTasksPerLoad = 512;
constexpr size_t kMaxPassCount = 131072;
constexpr size_t kMaxUnplannedCount = 4096;
constexpr Duration kRetryDelay = 1s;

/// Staged bytes are coded once their file has had no staged write for kCoolingTime, and at the
/// latest after kMaxStagedTime.
constexpr Duration kCoolingTime = 5s;
constexpr Duration kMaxStagedTime = 30s;

/// During a scan, fewer new tasks than would fill an order wait for more.
constexpr uint64_t kMaxHeldTaskCount = 2048;
constexpr uint64_t kMaxHeldBytes = kGiB;

/// Dividing a shorter backlog by its sources' hosts would yield small segments.
constexpr uint64_t kMinOrdersForLocality = 2;
/// An order for one host has at least this size. If no host has as much, an order takes any source
/// up to kMaxMixedOrderBytes; no migrator can read it locally.
constexpr uint64_t kMinLocalOrderBytes = 8 * kMiB;
constexpr uint64_t kMaxMixedOrderBytes = 16 * kMiB;
constexpr size_t kMaxDeferredCount = 16384;

}  // namespace

QueuePlanner::QueuePlanner(LeaderContext& context, SharedPlanState& shared, InodeId first_inode)
    : context_(context), shared_(shared), cursor_(first_inode) {}

void QueuePlanner::update_queue(const pb::WorkQueue& queue, InodeId first_added_inode) {
  queue_ = queue;
  segment_swaps_.update_queue(queue, first_added_inode);
  if (first_added_inode >= cursor_) return;
  if (get_queue_kind(queue_.id()) == QueueKind::kStaged) return schedule_retry(first_added_inode);
  // With no pass under way, going back at once keeps the files in inode order.
  InodeId& start_inode = passes_.empty() ? cursor_ : restart_inode_;
  start_inode = std::min(start_inode, first_added_inode);
}

void QueuePlanner::schedule_retry(InodeId inode) {
  if (retry_inode_ == kNoInode) retry_time_ = context_.get_time() + kRetryDelay;
  retry_inode_ = std::min(retry_inode_, inode);
}

bool QueuePlanner::is_cool(const pb::Task& task) const {
  if (get_queue_kind(queue_.id()) != QueueKind::kStaged || skips_cooling_) return true;
  // The absolute value keeps a backward step of the wall clock from deferring a task for long.
  const auto get_age = [now = context_.get_wall_time_ns()](int64_t time_ns) {
    return std::chrono::nanoseconds(std::abs(now - time_ns));
  };
  return get_age(task.last_time_ns()) >= kCoolingTime ||
         get_age(task.first_time_ns()) >= kMaxStagedTime;
}

bool QueuePlanner::is_waiting_for_scan() const {
  return get_length(queue_.scans()) > 0 && is_discovering(queue_) &&
         queue_.task_count() < passes_.size() + kMaxHeldTaskCount &&
         get_unplanned_bytes() < kMaxHeldBytes;
}

void QueuePlanner::start_pass(InodeId inode, const pb::Task& task) {
  if (segment_swaps_.is_waiting(inode)) return;
  if (const auto pass = passes_.find(inode); pass != passes_.end()) {
    if (pass->second.generation != task.generation()) schedule_retry(inode);
  } else if (is_cool(task)) {
    passes_[inode] = {.generation = task.generation(),
                      .unplanned_ranges = {{task.start(), task.end()}},
                      .counted_bytes = task.counted_bytes()};
    unplanned_inodes_.insert(inode);
  } else {
    schedule_retry(inode);
  }
}

bool QueuePlanner::load_tasks(const Reader& store, OrderBuilder& builder) {
  if (passes_.size() >= kMaxPassCount || unplanned_inodes_.size() >= kMaxUnplannedCount) {
    return false;
  }
  if (segment_swaps_.has_released_inodes()) {
    load_released_tasks(store, builder);
    return true;
  }
  if (segment_swaps_.is_full()) return false;
  if (cursor_ == kNoInode) {
    cursor_ = std::min(cursor_, std::exchange(restart_inode_, kNoInode));
    if (context_.get_time() >= retry_time_) {
      cursor_ = std::min(cursor_, std::exchange(retry_inode_, kNoInode));
    }
    if (cursor_ == kNoInode) return false;
  }
  size_t visited_count = 0;
  const auto visit_task = [&](InodeId inode, const pb::Task& task) {
    if (++visited_count > kTasksPerLoad) {
      cursor_ = inode;
      return false;
    }
    start_pass(inode, task);
    return true;
  };
  TaskReader(store, queue_).scan_tasks(std::exchange(cursor_, kNoInode), visit_task);
  builder.spend_budget(1 + static_cast<int>(visited_count));
  return true;
}

void QueuePlanner::load_released_tasks(const Reader& store, OrderBuilder& builder) {
  TaskReader tasks(store, queue_);
  for (size_t count = 0; count < kTasksPerLoad; ++count) {
    const auto inode = segment_swaps_.take_released_inode();
    if (!inode) return;
    builder.spend_budget(1);
    if (const auto pass = passes_.find(*inode); pass != passes_.end())
      pass->second.has_missed_release = true;
    if (const auto task = tasks.find_task(*inode)) start_pass(*inode, *task);
  }
}

std::optional<QueuePlanner::Plan> QueuePlanner::plan_segment_swap(uint64_t max_bytes) {
  auto order = segment_swaps_.plan_order(max_bytes);
  if (!order) return std::nullopt;
  const Extent source = from_proto(order->ranges(0).source());
  return Plan{
      .order = std::move(*order), .ranges = {{.sources = {source}}}, .byte_count = source.length};
}

void QueuePlanner::finish_segment_swap(SegmentId segment, bool has_failed) {
  for (const auto& [inode, generation] : segment_swaps_.finish_order(segment, has_failed)) {
    if (passes_.try_emplace(inode, Pass{.generation = generation, .is_segment_swapped = true})
            .second) {
      completed_inodes_.push_back(inode);
    } else {
      segment_swaps_.release_inode(inode);
    }
  }
}

QueuePlanner::Plan QueuePlanner::plan_order(uint64_t max_bytes, std::string_view host) {
  Plan plan;
  if (is_waiting_for_scan()) return plan;
  const bool is_retry_due = retry_inode_ != kNoInode && context_.get_time() >= retry_time_;
  if (unplanned_inodes_.empty() && std::min(cursor_, restart_inode_) == kNoInode && !is_retry_due &&
      !segment_swaps_.has_released_inodes() && deferred_ranges_.get_range_count() == 0) {
    return plan;
  }
  const auto snapshot = context_.get_snapshot();
  const auto cluster = context_.get_cluster();
  OrderBuilder builder(*snapshot, *cluster, queue_, max_bytes, shared_.unrepairable_segments,
                       shared_.sources);
  builder.exclude_segments([&](const pb::SegmentRecord& record) {
    return segment_swaps_.offer_segment(*snapshot, record);
  });
  const QueueKind kind = get_queue_kind(queue_.id());
  if (const pb::Policy* policy = cluster->find_policy(queue_.policy());
      policy != nullptr && kind == QueueKind::kStaged) {
    skips_cooling_ = queue_.task_bytes() > get_staging_limit(*policy, *cluster) / 2;
  }
  // Coding staged bytes and rewriting also serve to merge adjacent extents.
  if (shared_.has_local_migrators && kind != QueueKind::kStaged && kind != QueueKind::kRewrite &&
      max_bytes > 0 && get_unplanned_bytes() >= kMinOrdersForLocality * max_bytes) {
    plan_local_order(*snapshot, max_bytes, host, builder, plan);
  } else {
    do {
      plan_passes(*snapshot, builder, plan, [&] { return builder.can_continue(); });
      plan_deferred_ranges(*snapshot, std::nullopt, builder, plan);
    } while (builder.can_continue() && load_tasks(*snapshot, builder));
  }
  plan.byte_count = builder.get_byte_count();
  plan.is_out_of_budget |= builder.is_out_of_budget();
  plan.order = builder.take_order();
  return plan;
}

bool QueuePlanner::has_local_ranges(std::string_view host) const {
  return deferred_ranges_.get_byte_count(host) >= kMinLocalOrderBytes;
}

void QueuePlanner::plan_local_order(const Reader& store, uint64_t max_bytes, std::string_view host,
                                    OrderBuilder& builder, Plan& plan) {
  const auto count_available_bytes = [&] {
    return builder.get_byte_count() + deferred_ranges_.get_byte_count(host);
  };
  const auto can_continue = [&] {
    return builder.can_continue() && count_available_bytes() < max_bytes &&
           deferred_ranges_.get_range_count() < kMaxDeferredCount;
  };
  builder.start_deferring();
  do {
    plan_passes(store, builder, plan, can_continue);
  } while (can_continue() && load_tasks(store, builder));
  plan.is_out_of_budget = builder.is_out_of_budget();
  builder.stop_deferring();

  const uint64_t min_bytes = std::min(max_bytes, kMinLocalOrderBytes);
  if (count_available_bytes() < min_bytes && deferred_ranges_.get_range_count() > 0) {
    host = deferred_ranges_.select_host();
  }
  plan_deferred_ranges(store, host, builder, plan);
  if (builder.get_byte_count() >= min_bytes) return;
  builder.limit_size(kMaxMixedOrderBytes);
  plan_deferred_ranges(store, std::nullopt, builder, plan);
}

void QueuePlanner::plan_deferred_ranges(const Reader& store, std::optional<std::string_view> host,
                                        OrderBuilder& builder, Plan& plan) {
  while (builder.can_continue()) {
    const auto range = deferred_ranges_.take_range(host);
    if (!range) return;
    Pass& pass = passes_.at(range->inode);
    pass.deferred_length -= range->end - range->begin;
    plan_file(store, range->inode, {{range->begin, range->end}}, builder, plan);
    if (pass.unplanned_ranges.empty()) {
      unplanned_inodes_.erase(range->inode);
      end_pass_if_done(range->inode);
    } else {
      unplanned_inodes_.insert(range->inode);
    }
  }
}

void QueuePlanner::plan_passes(const Reader& store, OrderBuilder& builder, Plan& plan,
                               absl::FunctionRef<bool()> can_continue) {
  auto position = unplanned_inodes_.begin();
  while (position != unplanned_inodes_.end() && can_continue()) {
    const InodeId inode = *position;
    Pass& pass = passes_.at(inode);
    plan_file(store, inode, std::exchange(pass.unplanned_ranges, {}), builder, plan);
    if (pass.unplanned_ranges.empty()) {
      position = unplanned_inodes_.erase(position);
      end_pass_if_done(inode);
    } else {
      ++position;
    }
  }
}

QueuePlanner::ByteRanges QueuePlanner::take_blocked_ranges(InodeId inode,
                                                           ByteRanges& ranges) const {
  ByteRanges blocked_ranges;
  const auto claims = shared_.claimed_files.find(inode);
  if (claims == shared_.claimed_files.end()) return blocked_ranges;
  for (const SharedPlanState::ClaimedRange& claim : claims->second) {
    if (claim.queue == queue_.id()) continue;
    if (get_queue_kind(queue_.id()) != QueueKind::kStaged) return std::exchange(ranges, {});
    for (const auto& [begin, end] : std::exchange(ranges, {})) {
      if (end <= claim.begin || claim.end <= begin) {
        ranges.emplace_back(begin, end);
        continue;
      }
      if (claim.end < end) ranges.emplace_back(claim.end, end);
      blocked_ranges.emplace_back(std::max(begin, claim.begin), std::min(end, claim.end));
      if (begin < claim.begin) ranges.emplace_back(begin, claim.begin);
    }
  }
  return blocked_ranges;
}

bool QueuePlanner::drop_pass_if_stale(const Reader& store, InodeId inode, Pass& pass) {
  const auto record = find_inode(store, inode);
  if (record && record->policy() == queue_.policy() &&
      queue_.state() != pb::WorkQueue::STATE_CANCELLED) {
    return false;
  }
  pass.unplanned_ranges.clear();
  pass.deferred_length = 0;
  deferred_ranges_.erase_file(inode);
  pass.has_unreadable_range = false;
  pass.has_lost_range = false;
  pass.has_misplaced_extent = false;
  pass.awaits_segment_swap = false;
  pass.is_dropped = true;
  return true;
}

void QueuePlanner::drop_stale_task(InodeId inode, const pb::Task& task) {
  if (!passes_.contains(inode) && passes_.size() < kMaxPassCount) start_pass(inode, task);
  const auto pass = passes_.find(inode);
  if (pass == passes_.end() || pass->second.is_planned() ||
      !drop_pass_if_stale(*context_.get_snapshot(), inode, pass->second)) {
    return;
  }
  unplanned_inodes_.erase(inode);
  end_pass_if_done(inode);
}

void QueuePlanner::plan_file(const Reader& store, InodeId inode, ByteRanges ranges,
                             OrderBuilder& builder, Plan& plan) {
  Pass& pass = passes_.at(inode);
  const ByteRanges blocked_ranges = take_blocked_ranges(inode, ranges);
  if (!ranges.empty()) {
    builder.spend_budget(1);
    if (drop_pass_if_stale(store, inode, pass)) return;
  }
  OrderBuilder::Selection selection;
  while (!ranges.empty() && builder.can_continue()) {
    auto& [begin, end] = ranges.back();
    begin = builder.add_file_range(inode, begin, end, selection);
    if (begin >= end) ranges.pop_back();
  }
  std::ranges::copy(ranges, std::back_inserter(pass.unplanned_ranges));
  std::ranges::copy(blocked_ranges, std::back_inserter(pass.unplanned_ranges));
  std::ranges::sort(pass.unplanned_ranges, std::greater());
  for (const auto& [range, hosts] : selection.deferred_ranges) {
    deferred_ranges_.add_range(range, hosts);
    pass.deferred_length += range.end - range.begin;
  }
  pass.has_misplaced_extent |= selection.has_misplaced_extent;
  pass.awaits_segment_swap |= selection.awaits_segment_swap;
  for (const FileRange& range : selection.added_ranges) {
    plan.ranges.push_back(range);
    pass.planned_bytes += range.byte_count;
    pass.claimed_bytes += range.byte_count;
    planned_bytes_ += range.byte_count;
    ++pass.claimed_range_count;
    ++claimed_range_count_;
    shared_.claimed_files[inode].push_back({queue_.id(), range.begin, range.end});
  }
}

void QueuePlanner::end_pass_if_done(InodeId inode) {
  const Pass& pass = passes_.at(inode);
  if (pass.claimed_range_count > 0 || !pass.is_planned()) return;
  if (pass.has_misplaced_extent) repair_wait_deadline_ = context_.get_time() + 2 * kRetryDelay;
  if (pass.has_unreadable_range || pass.has_misplaced_extent || pass.awaits_segment_swap) {
    const bool can_restart = pass.has_missed_release && !pass.has_unreadable_range;
    erase_pass(inode);
    if (segment_swaps_.is_waiting(inode)) return;
    can_restart ? segment_swaps_.release_inode(inode) : schedule_retry(inode);
  } else {
    completed_inodes_.push_back(inode);
  }
}

void QueuePlanner::erase_pass(InodeId inode) {
  planned_bytes_ -= passes_.extract(inode).mapped().planned_bytes;
}

bool QueuePlanner::is_range_lost(const FileRange& range, bool has_met_damage) const {
  const auto store = context_.get_snapshot();
  if (!queue_.has_spec() || get_format_version(*store) < 2) return false;
  return is_range_destroyed(*store, *context_.get_cluster(), range, queue_.policy(),
                            has_met_damage);
}

void QueuePlanner::release_ranges(const std::vector<FileRange>& ranges, bool is_swapped,
                                  const pb::ClaimResult& result) {
  if (ranges.front().inode == 0) {
    const SegmentId segment = ranges.front().sources.front().segment;
    return is_swapped || result.has_error() ? finish_segment_swap(segment, result.has_error())
                                            : segment_swaps_.withdraw_order(segment);
  }
  const absl::flat_hash_set<InodeId> unreadable_inodes(result.unreadable_inodes().begin(),
                                                       result.unreadable_inodes().end());
  const absl::flat_hash_set<InodeId> damaged_inodes(result.damaged_inodes().begin(),
                                                    result.damaged_inodes().end());
  claimed_range_count_ -= ranges.size();
  for (const FileRange& range : ranges) {
    auto& claims = shared_.claimed_files.at(range.inode);
    claims.erase(std::ranges::find(
        claims, SharedPlanState::ClaimedRange{queue_.id(), range.begin, range.end}));
    if (claims.empty()) shared_.claimed_files.erase(range.inode);
    Pass& pass = passes_.at(range.inode);
    --pass.claimed_range_count;
    pass.claimed_bytes -= range.byte_count;
    if (unreadable_inodes.contains(range.inode) &&
        has_uncopied_bytes(*context_.get_snapshot(), range, queue_.policy())) {
      const bool is_lost = is_range_lost(range, damaged_inodes.contains(range.inode));
      (is_lost ? pass.has_lost_range : pass.has_unreadable_range) = true;
    }
    if (!is_swapped) {
      pass.planned_bytes -= range.byte_count;
      planned_bytes_ -= range.byte_count;
      pass.unplanned_ranges.emplace_back(range.begin, range.end);
      std::ranges::sort(pass.unplanned_ranges, std::greater());
      unplanned_inodes_.insert(range.inode);
    }
    end_pass_if_done(range.inode);
  }
}

bool QueuePlanner::try_mark_revoked(const std::vector<FileRange>& ranges) {
  for (const FileRange& range : ranges) {
    for (const auto& [begin, end] : passes_.at(range.inode).revoked_ranges) {
      if (begin < range.end && range.begin < end) return false;
    }
  }
  for (const FileRange& range : ranges) {
    passes_.at(range.inode).revoked_ranges.emplace_back(range.begin, range.end);
  }
  return true;
}

std::optional<pb::CompleteTasksRequest> QueuePlanner::take_completed_tasks() {
  if (completed_inodes_.empty()) return std::nullopt;
  size_t count = std::min<size_t>(completed_inodes_.size(), op::kMaxPagedTasksPerCommand);
  // In the other cases the command reads or writes a record for each file.
  const auto is_unfinished = [&](InodeId inode) {
    const Pass& pass = passes_.at(inode);
    return pass.is_dropped || pass.has_lost_range;
  };
  if (!queue_.has_task_pages() || queue_.state() != pb::WorkQueue::STATE_ACTIVE ||
      std::ranges::any_of(std::span(completed_inodes_).last(count), is_unfinished)) {
    count = std::min<size_t>(count, op::kMaxInodesPerCommand);
  }
  pb::CompleteTasksRequest request;
  request.set_queue(queue_.id());
  for (const InodeId inode : std::span(completed_inodes_).last(count)) {
    request.add_inodes(inode);
    const Pass& pass = passes_.at(inode);
    request.add_generations(pass.generation);
    if (pass.is_segment_swapped) request.set_has_swapped_segment(true);
    if (is_unfinished(inode)) request.add_dropped_inodes(inode);
    if (pass.has_lost_range) request.add_unreadable_inodes(inode);
  }
  completed_inodes_.resize(completed_inodes_.size() - count);
  return request;
}

InodeId QueuePlanner::get_first_inode() const {
  InodeId first_inode =
      std::min({cursor_, restart_inode_, retry_inode_, segment_swaps_.get_first_inode()});
  for (const auto& [inode, pass] : passes_) first_inode = std::min(first_inode, inode);
  return first_inode;
}

void QueuePlanner::add_backlog(Backlog& backlog) const {
  if (queue_.task_count() == 0 || queue_.state() == pb::WorkQueue::STATE_CANCELLED) return;
  uint64_t other_bytes = queue_.task_bytes();
  for (const auto& [inode, pass] : passes_) {
    other_bytes -= std::min(other_bytes, pass.counted_bytes);
    if (pass.is_planned() && pass.claimed_range_count == 0) continue;
    uint64_t unplanned_length = pass.deferred_length;  // Includes holes, unlike `counted_bytes`.
    for (const auto& [begin, end] : pass.unplanned_ranges) unplanned_length += end - begin;
    const uint64_t unplanned_bytes =
        pass.counted_bytes - std::min(pass.counted_bytes, pass.planned_bytes);
    uint64_t& byte_count = backlog.examined_files[inode];
    byte_count =
        std::max(byte_count, pass.claimed_bytes + std::min(unplanned_length, unplanned_bytes));
  }
  backlog.other_file_count += queue_.task_count() - std::min(queue_.task_count(), passes_.size());
  backlog.other_byte_count += other_bytes;
}

void QueuePlanner::forget_tasks(const pb::CompleteTasksRequest& request,
                                const google::protobuf::RepeatedField<uint64_t>& remaining_inodes) {
  for (const InodeId inode : request.inodes()) erase_pass(inode);
  for (const InodeId inode : remaining_inodes) update_queue(queue_, inode);
}

}  // namespace exnode::meta
