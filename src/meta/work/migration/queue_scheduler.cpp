#include "meta/work/migration/queue_scheduler.h"

#include "common/buffer.h"
#include "exnode/placement.h"
#include "meta/layout/capabilities.h"
#include "meta/work/queues/job_admission.h"

namespace exnode::meta {
namespace {

/// A backlog is divided into about kOrdersPerBacklog orders, so that even one file occupies every
/// migrator. A long backlog yields segments of the maximum length.
constexpr uint64_t kOrdersPerBacklog = 32;
constexpr uint64_t kMinOrderBytes = 16 * kMiB;
/// Orders above this size are divided further, which evens out the load on the depots.
constexpr uint64_t kLargeOrderBytes = 64 * kMiB;
constexpr uint64_t kLargeOrdersPerBacklog = 256;
/// Orders shrink so that the rest of a job, and the space budget, each make this many for each
/// migrator. Otherwise a few workers would hold large orders while the others are idle.
constexpr uint64_t kMinOrdersPerMigrator = 8;
/// While the destination's depots are the bottleneck, idle workers cost nothing, but each
/// fragment's sync costs several device requests. So fragments have this length, if the backlog
/// then still makes kMinOrdersPerBacklog orders.
constexpr uint64_t kSlowDepotFragmentBytes = 16 * kMiB;
constexpr uint64_t kMinOrdersPerBacklog = 16;
/// Under a bandwidth limit, an order holds the bytes of this long. It is paced for at most twice
/// that, which bounds the time for which it outlasts a pause or a new limit.
constexpr double kLimitedOrderSeconds = 0.5;
/// With more unfinished orders, a queue is not keeping up with its limit, or their bursts overlap.
constexpr int kMaxPacedOrderCount = 3;
/// Keeps a wait under an extreme limit within the range of Duration.
constexpr std::chrono::duration<double> kMaxLimitedWait(1e9);

/// Compaction waits for a queue that has swapped an order within kProgressTimeout, unless its
/// bandwidth limit makes its backlog last longer than kMaxAwaitedSeconds.
constexpr Duration kProgressTimeout = 6s;
constexpr double kMaxAwaitedSeconds = 30;

constexpr int kMaxPendingCompletions = 8;
constexpr Duration kBackoffStep = 100ms;
constexpr int kMaxBackoffSteps = 10;

/// A migrator spends about as long on one range as on this many bytes.
constexpr uint64_t kRangeCostBytes = 16 * kKiB;

/// A queue with fewer unplanned bytes is ending.
constexpr uint64_t kEndingBytes = 16 * kMinOrderBytes;

uint64_t get_copy_cost(const std::vector<FileRange>& ranges, uint64_t byte_count) {
  return byte_count + ranges.size() * kRangeCostBytes;
}

/// Returns the user of a job's queue. Any other queue is an owner itself, with an ID above 2^32.
uint64_t get_owner(const pb::WorkQueue& queue) {
  return queue.has_spec() ? queue.spec().user() : queue.id();
}

}  // namespace

QueueScheduler::QueueScheduler(LeaderContext& context, std::function<void()> request_dispatch)
    : context_(context),
      shared_{.request_dispatch = std::move(request_dispatch)},
      space_budget_(context),
      audit_(context) {
  for (pb::WorkQueue& queue : list_queues(*context.get_snapshot())) {
    update_queue({.queue = std::move(queue), .first_added_inode = 0});
  }
}

void QueueScheduler::tick() {
  const auto drop_task = [&](QueueId id, InodeId inode, const pb::Task& task) {
    if (const auto entry = queues_.find(id); entry != queues_.end()) {
      entry->second.planner.drop_stale_task(inode, task);
    }
  };
  audit_.tick([&] { return list_audited_planners(); }, drop_task);
  progressing_queues_.clear();
  for (auto& [id, queue] : queues_) {
    propose_completions(queue);
    if (is_progressing(queue)) progressing_queues_.push_back(queue.planner.get_queue());
  }
}

std::vector<const QueuePlanner*> QueueScheduler::list_audited_planners() const {
  std::vector<const QueuePlanner*> planners;
  for (const auto& [id, queue] : queues_) {
    const pb::WorkQueue& record = queue.planner.get_queue();
    if (record.task_count() == 0 || record.state() == pb::WorkQueue::STATE_CANCELLED) continue;
    // A staged queue that can be placed ends its stale tasks within seconds.
    if (get_queue_kind(id) == QueueKind::kStaged && check_policy(record.policy())) continue;
    planners.push_back(&queue.planner);
  }
  return planners;
}

bool QueueScheduler::is_progressing(const Queue& queue) const {
  const pb::WorkQueue& record = queue.planner.get_queue();
  const QueueKind kind = get_queue_kind(record.id());
  if ((kind != QueueKind::kJob && kind != QueueKind::kPolicy) || is_paused(record) ||
      record.state() == pb::WorkQueue::STATE_CANCELLED ||
      context_.get_time() >= queue.progress_deadline) {
    return false;
  }
  const double limit = get_bandwidth_limit(queue);
  return limit == 0 ||
         static_cast<double>(queue.planner.get_unplanned_bytes()) <= limit * kMaxAwaitedSeconds;
}

bool QueueScheduler::is_migrating(const Reader& store, const pb::Inode& inode) const {
  return std::ranges::any_of(progressing_queues_, [&](const pb::WorkQueue& queue) {
    return queue.policy() == inode.policy() && TaskReader(store, queue).find_task(inode.id());
  });
}

void QueueScheduler::update_queue(const QueueChanged& change) {
  auto entry = queues_.find(change.queue.id());
  if (entry == queues_.end()) {
    Queue queue{.planner = QueuePlanner(context_, shared_, change.first_added_inode)};
    entry = queues_.emplace(change.queue.id(), std::move(queue)).first;
  }
  Queue& queue = entry->second;
  // The rest of the wait is converted to the new limit. Clearing it would let an owner exceed an
  // administrator's limit by alternating between two lower ones.
  const auto old_limit = static_cast<double>(queue.planner.get_queue().spec().bandwidth_limit());
  const auto new_limit = static_cast<double>(change.queue.spec().bandwidth_limit());
  if (const TimePoint now = context_.get_time();
      old_limit != new_limit && queue.next_claim_time > now) {
    const std::chrono::duration<double> wait = queue.next_claim_time - now;
    const double factor = new_limit == 0 ? 0 : old_limit / new_limit;
    queue.next_claim_time =
        now + std::chrono::duration_cast<Duration>(std::min(wait * factor, kMaxLimitedWait));
  }
  audit_.note_queue_change(queue.planner.get_queue(), change.queue);
  queue.planner.update_queue(change.queue, change.first_added_inode);
}

const pb::WorkQueue* QueueScheduler::find_queue(QueueId id) const {
  const auto entry = queues_.find(id);
  return entry == queues_.end() ? nullptr : &entry->second.planner.get_queue();
}

void QueueScheduler::set_busy_shard_count(QueueId id, uint32_t shard_count) {
  if (const auto entry = queues_.find(id); entry != queues_.end()) {
    entry->second.busy_shard_count = shard_count;
  }
}

Status QueueScheduler::check_policy(PolicyId id) const {
  const auto cluster = context_.get_cluster();
  const pb::Policy* policy = cluster->find_policy(id);
  if (policy == nullptr) return make_error(ErrorCode::kNotFound, "policy {} does not exist", id);
  // The reservation applies the stricter limits on space.
  return check_placeable(*policy, *cluster, SpaceClass::kRecovery);
}

bool QueueScheduler::can_claim(const Queue& queue) const {
  const pb::WorkQueue& record = queue.planner.get_queue();
  return record.task_count() > 0 && !is_paused(record) &&
         context_.get_time() >= queue.next_claim_time && check_policy(record.policy()).has_value();
}

uint32_t QueueScheduler::get_busy_shard_count(const Queue& queue) const {
  if (queue.busy_shard_count != 0) return queue.busy_shard_count;
  const pb::JobSpec& spec = queue.planner.get_queue().spec();
  return spec.is_recursive() ? context_.get_cluster()->get_shard_count()
                             : std::max(spec.shards_size(), 1);
}

double QueueScheduler::get_bandwidth_limit(const Queue& queue) const {
  return static_cast<double>(queue.planner.get_queue().spec().bandwidth_limit()) /
         get_busy_shard_count(queue);
}

uint64_t QueueScheduler::get_order_size(const Queue& queue, const pb::Policy& policy,
                                        size_t migrator_count) {
  const uint64_t space_limit = space_budget_.get_order_limit(policy);
  if (space_limit == 0) return 0;
  const pb::WorkQueue& record = queue.planner.get_queue();
  uint64_t size = std::max(
      std::clamp(record.task_bytes() / kOrdersPerBacklog, kMinOrderBytes, kLargeOrderBytes),
      record.task_bytes() / kLargeOrdersPerBacklog);
  const uint64_t available_bytes = std::min(queue.planner.get_unplanned_bytes(),
                                            get_migration_limit(policy, *context_.get_cluster()));
  const uint64_t fair_size = available_bytes * get_busy_shard_count(queue) /
                             (kMinOrdersPerMigrator * std::max<size_t>(migrator_count, 1));
  size = std::min(size, std::max(fair_size, kMinOrderBytes));
  if (const auto bottleneck = queue.bottleneck.find_bottleneck(context_.get_time());
      bottleneck && bottleneck->resource() == pb::ResourceWait::RESOURCE_DESTINATION_DEPOTS) {
    size = std::max(size, std::min(policy.data_count() * kSlowDepotFragmentBytes,
                                   record.task_bytes() / kMinOrdersPerBacklog));
  }
  size = std::min({size, get_max_segment_length(policy, *context_.get_cluster()), space_limit});
  if (const double limit = get_bandwidth_limit(queue); limit > 0) {
    size = static_cast<uint64_t>(std::min(static_cast<double>(size), limit * kLimitedOrderSeconds));
  }
  const uint64_t stripe_size = uint64_t{policy.data_count()} * policy.cell_size();
  return std::max(size - size % stripe_size, stripe_size);
}

std::optional<QueuePlanner::Plan> QueueScheduler::plan_queue(Queue& queue, uint64_t max_bytes,
                                                             std::string_view host) {
  QueuePlanner::Plan plan = queue.planner.plan_order(max_bytes, host);
  propose_completions(queue);
  if (!plan.ranges.empty()) return plan;
  if (plan.is_out_of_budget) shared_.request_dispatch();
  return std::nullopt;
}

uint64_t QueueScheduler::get_start_tag(const Queue& queue) const {
  const auto tag = finish_tags_.find(get_owner(queue.planner.get_queue()));
  return tag == finish_tags_.end() ? virtual_time_ : tag->second;
}

std::vector<QueueScheduler::Queue*> QueueScheduler::rank_queues() {
  std::vector<Queue*> ranking;
  for (auto& [id, queue] : queues_) {
    if (queue.planner.get_queue().task_count() > 0) ranking.push_back(&queue);
  }
  std::ranges::stable_sort(ranking, {}, [&](const Queue* queue) {
    return std::pair(get_start_tag(*queue), queue->last_turn);
  });
  return ranking;
}

void QueueScheduler::charge_owner(Queue& queue, const QueuePlanner::Plan& plan) {
  queue.last_turn = ++turn_count_;
  virtual_time_ = get_start_tag(queue);
  finish_tags_[get_owner(queue.planner.get_queue())] =
      virtual_time_ + get_copy_cost(plan.ranges, plan.byte_count);
  std::erase_if(finish_tags_, [&](const auto& entry) { return entry.second <= virtual_time_; });
}

bool QueueScheduler::has_local_ranges(std::string_view host) const {
  return std::ranges::any_of(queues_, [&](const auto& entry) {
    const Queue& queue = entry.second;
    return queue.planner.has_local_ranges(host) && !is_paused(queue.planner.get_queue()) &&
           context_.get_time() >= queue.next_claim_time;
  });
}

bool QueueScheduler::is_ending(QueueId id) const {
  const QueuePlanner& planner = queues_.at(id).planner;
  return get_length(planner.get_queue().scans()) == 0 &&
         planner.get_unplanned_bytes() < kEndingBytes;
}

std::optional<QueuePlanner::Plan> QueueScheduler::plan_copy(size_t migrator_count,
                                                            std::string_view host) {
  for (Queue* candidate : rank_queues()) {
    Queue& queue = *candidate;
    if (!can_claim(queue)) continue;
    const auto cluster = context_.get_cluster();
    const pb::Policy& policy = *cluster->find_policy(queue.planner.get_queue().policy());
    const uint64_t space_limit = space_budget_.get_order_limit(policy);
    auto plan = space_limit == 0 ? std::nullopt : queue.planner.plan_segment_swap(space_limit);
    if (!plan) plan = plan_queue(queue, get_order_size(queue, policy, migrator_count), host);
    if (!plan) continue;
    space_budget_.start_order(policy, plan->byte_count);
    charge_owner(queue, *plan);
    ++queue.order_count;
    if (const double limit = get_bandwidth_limit(queue); limit > 0) {
      const std::chrono::duration<double> duration(static_cast<double>(plan->byte_count) / limit);
      // Claims start on ticks, so a limited queue may catch up by one tick.
      queue.next_claim_time = std::max(queue.next_claim_time, context_.get_time() - kTickInterval) +
                              std::chrono::duration_cast<Duration>(duration);
      if (queue.order_count <= kMaxPacedOrderCount) {
        const double seconds = std::min(duration.count(), 2 * kLimitedOrderSeconds);
        plan->order.set_duration_ms(static_cast<uint32_t>(1000 * seconds));
      }
    }
    prepare_order(plan->order);
    return plan;
  }
  return std::nullopt;
}

void QueueScheduler::prepare_order(pb::CopyOrder& order) const {
  const auto cluster = context_.get_cluster();
  const pb::Policy& policy = *cluster->find_policy(order.policy());
  order.set_is_reclaiming_space(true);
  for (pb::Segment& segment : *order.mutable_segments()) {
    const pb::DepotInfo* depot = cluster->find_depot(segment.fragments(0).depot());
    const bool is_shrinking =
        depot != nullptr && depot->tier() == policy.tier() &&
        policy.parity_count() * segment.data_count() < segment.parity_count() * policy.data_count();
    if (!is_shrinking && !shared_.unrepairable_segments.contains(segment.id())) {
      order.set_is_reclaiming_space(false);
    }
    attach_capabilities(segment, CapabilityRight::kRead, *cluster, context_.get_wall_time_ns());
  }
}

void QueueScheduler::withdraw_copy(QueueId id, const std::vector<FileRange>& ranges,
                                   uint64_t byte_count) {
  --queues_.at(id).order_count;
  QueuePlanner& planner = queues_.at(id).planner;
  space_budget_.finish_order(*context_.get_cluster()->find_policy(planner.get_queue().policy()),
                             byte_count);
  planner.release_ranges(ranges, /*is_swapped=*/false, {});
}

bool QueueScheduler::revoke_overdue_copy(QueueId id, const std::vector<FileRange>& ranges,
                                         uint64_t byte_count, Duration duration) {
  Queue& queue = queues_.at(id);
  // The swap of a whole segment is prepared on the shard, and a limit would charge the bytes twice.
  if (ranges.front().inode == 0 || get_bandwidth_limit(queue) > 0 || !is_ending(id) ||
      !queue.durations.is_overdue(get_copy_cost(ranges, byte_count), duration) ||
      !queue.planner.try_mark_revoked(ranges)) {
    return false;
  }
  queue.durations.record_revoked_copy();
  withdraw_copy(id, ranges, byte_count);
  return true;
}

void QueueScheduler::finish_copy(QueueId id, const std::vector<FileRange>& ranges,
                                 uint64_t byte_count, Duration duration,
                                 const pb::ClaimResult& result) {
  Queue& queue = queues_.at(id);
  --queue.order_count;
  space_budget_.finish_order(
      *context_.get_cluster()->find_policy(queue.planner.get_queue().policy()), byte_count);
  const bool is_swapped = !result.has_error() || !result.unreadable_inodes().empty();
  queue.planner.release_ranges(ranges, is_swapped, result);
  queue.failure_count =
      result.has_error() ? std::min(queue.failure_count + 1, kMaxBackoffSteps) : 0;
  if (!result.has_error()) {
    queue.progress_deadline = context_.get_time() + kProgressTimeout;
    if (ranges.front().inode != 0) {
      queue.durations.record_finished_copy(get_copy_cost(ranges, byte_count), duration);
    }
  }
  queue.last_error = result.error().message();
  if (!is_swapped) {
    queue.next_claim_time = std::max(
        queue.next_claim_time, context_.get_time() + kBackoffStep * (queue.failure_count - 1));
  }
  propose_completions(queue);
}

void QueueScheduler::finish_idle_tasks() {
  for (auto& [id, queue] : queues_) {
    if (!queue.planner.has_claims() && queue.planner.get_queue().task_count() > 0) {
      plan_queue(queue, 0, {});
    }
    if (queue.planner.check_segments()) shared_.request_dispatch();
  }
  std::erase_if(queues_, [](const auto& entry) {
    const QueuePlanner& planner = entry.second.planner;
    return is_obsolete(planner.get_queue()) && !planner.is_busy();
  });
}

void QueueScheduler::propose_completions(Queue& queue) {
  while (queue.pending_completion_count < kMaxPendingCompletions) {
    const auto request = queue.planner.take_completed_tasks();
    if (!request) return;
    ++queue.pending_completion_count;
    // The queue outlives the callback, because it has passes until then.
    context_.propose(op::kCompleteTasks, *request, pb::PRIORITY_MIGRATION,
                     [this, &queue, request = *request](const Result<pb::InodeBatch>& reply) {
                       --queue.pending_completion_count;
                       queue.planner.forget_tasks(request,
                                                  reply ? reply->inodes() : request.inodes());
                       propose_completions(queue);
                       if (reply) shared_.request_dispatch();
                     });
  }
}

std::string QueueScheduler::get_delay_reason(QueueId id) const {
  const auto entry = queues_.find(id);
  if (entry == queues_.end()) return {};
  const Queue& queue = entry->second;
  const pb::WorkQueue& record = queue.planner.get_queue();
  if (record.task_count() == 0 || is_paused(record)) return {};
  if (const Status status = check_policy(record.policy()); !status) return status.error().message;
  if (queue.planner.is_waiting_for_repair()) {
    return "fragments break their policy's tier, host or room rule, and have not been moved yet";
  }
  // One failure is routine, such as a source that was overwritten and freed during the copy.
  return queue.failure_count > 1 ? queue.last_error : std::string();
}

void QueueScheduler::add_waits(const pb::QueueWaits& report) {
  if (const auto entry = queues_.find(report.queue()); entry != queues_.end()) {
    entry->second.bottleneck.add_waits(report.waits(), context_.get_time());
  }
}

void QueueScheduler::record_refusals() {
  const TimePoint now = context_.get_time();
  const auto cluster = context_.get_cluster();
  for (auto& entry : queues_) {
    Queue& queue = entry.second;
    const pb::WorkQueue& record = queue.planner.get_queue();
    const pb::Policy* policy = cluster->find_policy(record.policy());
    if (policy == nullptr || is_paused(record)) continue;
    const auto record_refusal = [&](Resource resource, std::string subject, std::string tier) {
      queue.bottleneck.record_refusal(make_wait(resource, std::move(subject), std::move(tier), 1),
                                      now);
    };
    const bool has_bytes = queue.planner.get_unplanned_bytes() > 0;
    if (has_bytes && now < queue.next_claim_time && queue.failure_count == 0) {
      record_refusal(pb::ResourceWait::RESOURCE_BANDWIDTH_LIMIT, {}, {});
    } else if (has_bytes && space_budget_.get_order_limit(*policy) == 0) {
      record_refusal(pb::ResourceWait::RESOURCE_SPACE, {}, policy->tier());
    } else if (get_length(record.scans()) > 0) {
      record_refusal(pb::ResourceWait::RESOURCE_METADATA, std::to_string(context_.get_shard_id()),
                     {});
    }
  }
}

std::optional<pb::ResourceWait> QueueScheduler::find_bottleneck(QueueId id) const {
  const pb::WorkQueue* record = find_queue(id);
  if (record == nullptr || is_paused(*record) ||
      record->task_count() + get_length(record->scans()) == 0) {
    return std::nullopt;
  }
  return queues_.at(id).bottleneck.find_bottleneck(context_.get_time());
}

uint64_t QueueScheduler::count_tasks(QueueKind kind) const {
  uint64_t count = 0;
  for (const auto& [id, queue] : queues_) {
    if (get_queue_kind(id) == kind) count += queue.planner.get_queue().task_count();
  }
  return count;
}

void QueueScheduler::fill_status(pb::WorkStatus& status) const {
  status.set_staged_files(count_tasks(QueueKind::kStaged));
  Backlog backlog;
  WaitProfile bottlenecks;
  for (const auto& [id, queue] : queues_) {
    if (const auto bottleneck = find_bottleneck(id)) bottlenecks.add_wait(*bottleneck);
    if (status.delay_reason().empty()) status.set_delay_reason(get_delay_reason(id));
    if (get_queue_kind(id) != QueueKind::kStaged) queue.planner.add_backlog(backlog);
  }
  if (auto bottleneck = bottlenecks.find_bottleneck()) *status.mutable_bottleneck() = *bottleneck;
  uint64_t byte_count = backlog.other_byte_count;
  for (const auto& [inode, remaining_bytes] : backlog.examined_files) byte_count += remaining_bytes;
  const BacklogAudit::Totals estimate{backlog.examined_files.size() + backlog.other_file_count,
                                      byte_count};
  const BacklogAudit::Totals bound = audit_.get_upper_bound().value_or(estimate);
  status.set_pending_files(std::min(estimate.file_count, bound.file_count));
  status.set_pending_bytes(std::min(estimate.byte_count, bound.byte_count));
}

}  // namespace exnode::meta
