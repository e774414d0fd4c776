#include "meta/work/dispatcher.h"

#include <ranges>

#include "meta/copies/cached_files.h"
#include "meta/layout/swap.h"
#include "meta/work/queues/job_admission.h"
#include "meta/work/queues/locality.h"
#include "rpc/error_conversion.h"

namespace exnode::meta {
namespace {

constexpr Duration kExportInterval = 1s;
constexpr Duration kMinPollTimeout = 800ms;
/// Bounds the rate at which idle migrators repeat their polls on one shard.
constexpr Duration kPollTimeoutPerMigrator = 50ms;
constexpr Duration kAssignmentTimeout = 10s;
/// A migrator is silent towards a shard while other shards occupy all its workers.
constexpr Duration kHostTimeout = 10s;
/// How long a queue without any claim waits for a migrator on a source host.
constexpr Duration kMaxLocalWait = 500ms;
constexpr size_t kMaxUnassignedCount = 16;
/// Bounds the planning ahead for small files, whose limit is not the network.
constexpr int kMaxRangesForLocality = 256;
constexpr size_t kMaxPollCount = 4096;
constexpr size_t kMaxWakeCount = 16;
/// While both have work, copies get one claim in this many at least.
constexpr uint64_t kClaimsPerCopy = 4;
/// Rebalancing precedes copies for one claim in this many, and has at most kMaxMoveCount at once.
constexpr uint64_t kClaimsPerMove = 8;
constexpr int kMaxMoveCount = 4;

/// Returns whether `queue` no longer allows a copy that was planned under `planned_limit`.
bool must_end_copy(const pb::WorkQueue& queue, uint64_t planned_limit) {
  const uint64_t limit = queue.spec().bandwidth_limit();
  return queue.state() == pb::WorkQueue::STATE_CANCELLED || is_paused(queue) ||
         (limit != 0 && (planned_limit == 0 || limit < planned_limit));
}

}  // namespace

Dispatcher::Dispatcher(LeaderContext& context)
    : context_(context),
      start_time_(context.get_time()),
      queues_(context, [this] { request_dispatch(); }),
      repairs_(context),
      rebalancing_(context),
      rewriter_(context, queues_.get_unrepairable_segments()),
      compactor_(context, queues_, [this] { request_dispatch(); }),
      gauges_(context.get_shard_id()),
      // Random, so that a claim from an earlier leader is unknown to this one.
      last_claim_id_(context.generate_random() >> 1) {}

template <typename Predicate>
void Dispatcher::withdraw_orders(Predicate should_withdraw) {
  unassigned_orders_.remove_if([&](const UnassignedOrder& unassigned) {
    const ActiveClaim& active = unassigned.active;
    if (!should_withdraw(active)) return false;
    release_sources(active);
    if (active.compaction) {
      compactor_.finish_order(*active.compaction, {});
    } else if (active.prefetch) {
      prefetches_.finish_order(*active.prefetch, nullptr);
    } else if (active.segment == 0) {
      queues_.withdraw_copy(active.queue, active.ranges, active.byte_count);
    } else {
      repairs_.release_segment(active.segment, /*has_failed=*/false);
      repairs_.add_segment(active.segment);
    }
    return true;
  });
}

void Dispatcher::tick() {
  const TimePoint now = context_.get_time();
  expire_claims();
  std::erase_if(migrators_,
                [&](const auto& entry) { return now - entry.second.contact_time > kClaimTimeout; });
  update_locality();
  slow_start_.tick(claims_.size());
  queues_.tick();
  compactor_.tick();
  rewriter_.tick(queues_.count_tasks(QueueKind::kRewrite));
  rebalancing_.tick();
  withdraw_orders([&](const ActiveClaim& active) { return active.deadline <= now; });
  // The migrators that were woken may have found work on other shards.
  is_announcement_due_ = true;
  dispatch();
  polls_.remove_if([&](Poll& poll) {
    if (poll.deadline > now) return false;
    poll.callback(pb::WaitForWorkReply());
    return true;
  });
  answer_job_waiters();
  if (now < next_export_time_) return;
  next_export_time_ = now + kExportInterval;
  gauges_.set_values(collect_status());
}

void Dispatcher::handle_event(const std::any& event) {
  if (const auto* change = std::any_cast<QueueChanged>(&event)) {
    queues_.update_queue(*change);
    if (change->queue.spec().is_paused() ||
        change->queue.state() == pb::WorkQueue::STATE_CANCELLED) {
      withdraw_orders(
          [&](const ActiveClaim& active) { return active.queue == change->queue.id(); });
    }
    // New staged bytes are hot, and a tick finds them once they have cooled.
    if (get_queue_kind(change->queue.id()) == QueueKind::kStaged) return;
    answer_job_waiters();
    request_dispatch();
  } else if (const auto* damage = std::any_cast<SegmentDamaged>(&event)) {
    repairs_.add_segment(damage->segment);
    request_dispatch();
  } else if (const auto* fragmentation = std::any_cast<ExnodeFragmented>(&event)) {
    rewriter_.note_fragmented_file(*fragmentation);
  } else if (const auto* compaction = std::any_cast<CompactionSwapped>(&event)) {
    repairs_.check_placement(compaction->segment);
  } else if (event.type() == typeid(PrefetchQueued)) {
    prefetches_.note_new_prefetch();
    request_dispatch();
  } else {
    compactor_.note_sparse_segment();
  }
}

void Dispatcher::request_dispatch() {
  if (std::exchange(is_dispatch_requested_, true)) return;
  context_.post([this] {
    is_dispatch_requested_ = false;
    dispatch();
  });
}

void Dispatcher::dispatch() {
  if (repairs_.continue_round()) request_dispatch();
  if (!polls_.empty() && unassigned_orders_.empty()) plan_order();
  if (!polls_.empty() && !unassigned_orders_.empty() && is_announcement_due_) announce_orders();
  queues_.finish_idle_tasks();
}

bool Dispatcher::plan_order() {
  if (unassigned_orders_.size() >= kMaxUnassignedCount) return false;
  UnassignedOrder unassigned{.active = {.deadline = context_.get_time() + kAssignmentTimeout}};
  std::optional<pb::Claim> claim = plan_claim(unassigned.active);
  if (!claim) {
    if (!unassigned_orders_.empty()) return false;
    wake_count_ = 1;
    queues_.record_refusals();
    return false;
  }
  unassigned.active.segment = claim->repair().segment();
  if (claim->copy().ranges_size() <= kMaxRangesForLocality) {
    unassigned.source_hosts = find_source_hosts(claim->copy(), *context_.get_cluster());
  }
  const auto has_migrator = [&](const std::string& host) { return migrator_hosts_.contains(host); };
  unassigned.has_local_workers =
      unassigned.active.queue != 0 && std::ranges::any_of(unassigned.source_hosts, has_migrator) &&
      can_sources_saturate(claim->copy(), *context_.get_cluster(), has_migrator);
  unassigned.claim = std::move(*claim);
  unassigned_orders_.push_back(std::move(unassigned));
  ++planned_order_count_;
  is_announcement_due_ = true;
  return true;
}

bool Dispatcher::is_local(const UnassignedOrder& unassigned, const std::string& host) {
  return host.empty() || unassigned.source_hosts.empty() ||
         std::ranges::count(unassigned.source_hosts, host) > 0;
}

bool Dispatcher::allows_remote_reads(const UnassignedOrder& unassigned, bool has_busy_cores) const {
  if (!unassigned.has_local_workers) return true;
  const auto demand = remote_demands_.find(unassigned.active.queue);
  return demand != remote_demands_.end() &&
         (demand->second != RemoteDemand::kIdleCores || !has_busy_cores);
}

void Dispatcher::update_locality() {
  remote_demands_.clear();
  absl::flat_hash_set<QueueId> queues;
  for (const UnassignedOrder& unassigned : unassigned_orders_) {
    const QueueId queue = unassigned.active.queue;
    if (!unassigned.has_local_workers || !queues.insert(queue).second) continue;
    const Resource resource =
        queues_.find_bottleneck(queue).value_or(pb::ResourceWait()).resource();
    const bool is_stalled =
        context_.get_time() - (unassigned.active.deadline - kAssignmentTimeout) > kMaxLocalWait &&
        std::ranges::none_of(claims_,
                             [&](const auto& entry) { return entry.second.queue == queue; });
    if (!is_stalled && !queues_.is_host_bound(queue)) continue;
    if (resource == pb::ResourceWait::RESOURCE_NETWORK) {
      remote_demands_[queue] = RemoteDemand::kAnyHost;
    } else if (is_stalled) {
      remote_demands_[queue] = RemoteDemand::kOneClaim;
    } else if (resource == pb::ResourceWait::RESOURCE_MIGRATOR_CORES) {
      remote_demands_[queue] = RemoteDemand::kIdleCores;
    }
  }
  absl::erase_if(migrator_hosts_, [&](const auto& entry) {
    return context_.get_time() - entry.second > kHostTimeout;
  });
}

std::list<Dispatcher::UnassignedOrder>::iterator Dispatcher::find_order(const std::string& host) {
  const auto is_suitable = [&](const UnassignedOrder& unassigned) {
    return is_local(unassigned, host);
  };
  auto unassigned = std::ranges::find_if(unassigned_orders_, is_suitable);
  while (unassigned == unassigned_orders_.end() && plan_order()) {
    if (is_suitable(unassigned_orders_.back())) unassigned = std::prev(unassigned_orders_.end());
  }
  return unassigned;
}

void Dispatcher::announce_orders() {
  is_announcement_due_ = false;
  absl::flat_hash_set<std::string_view> source_hosts{""};  // An unknown host may be any.
  bool has_open_order = false;
  for (const UnassignedOrder& unassigned : unassigned_orders_) {
    source_hosts.insert(unassigned.source_hosts.begin(), unassigned.source_hosts.end());
    has_open_order |= allows_remote_reads(unassigned, /*has_busy_cores=*/false);
  }
  const bool has_preference = std::ranges::none_of(
      unassigned_orders_,
      [](const UnassignedOrder& unassigned) { return unassigned.source_hosts.empty(); });
  // Polls time out and return in a stable order, so serving the oldest would starve the migrators
  // at the back whenever claims are scarce.
  const auto get_rank = [&](const Poll& poll) {
    const Migrator& migrator = migrators_[poll.migrator];
    const bool is_remote = has_preference && !source_hosts.contains(migrator.host);
    return std::pair(is_remote, migrator.last_claim_id);
  };
  pb::WaitForWorkReply reply;
  reply.set_has_work(true);
  for (size_t count = std::min(wake_count_, polls_.size()); count > 0; --count) {
    const auto poll = std::ranges::min_element(polls_, {}, get_rank);
    if (!has_open_order && get_rank(*poll).first) break;
    poll->callback(reply);
    polls_.erase(poll);
  }
  wake_count_ = std::min(2 * wake_count_, kMaxWakeCount);
}

std::optional<pb::Claim> Dispatcher::plan_claim(ActiveClaim& active) {
  std::optional<pb::Claim> claim;
  const uint64_t turn = planned_order_count_ % kClaimsPerCopy;
  // Draining is not urgent, so it takes precedence on one turn only. A rebuild can take much longer
  // than a copy, so turns alone would give it nearly all workers.
  using enum RepairPlanner::Scope;
  const bool holds_half = 2 * repairs_.count_claims() > claims_.size() + unassigned_orders_.size();
  if (turn != 0)
    claim = repairs_.plan_repair(holds_half ? kEndangered : turn == 1 ? kAll : kDegraded);
  if (!claim && planned_order_count_ % kClaimsPerMove == 2) claim = plan_move(active);
  // Prefetches and the other copies alternate, also on the turns that repairs leave them.
  if (!claim && !was_last_copy_prefetch_) claim = plan_prefetch(active);
  if (!claim) claim = plan_copy(active);
  if (!claim && was_last_copy_prefetch_) claim = plan_prefetch(active);
  if (claim && claim->has_copy()) was_last_copy_prefetch_ = active.prefetch.has_value();
  if (!claim) claim = repairs_.plan_repair(kAll);
  return claim ? claim : plan_move(active);
}

std::optional<pb::Claim> Dispatcher::plan_move(ActiveClaim& active) {
  // A move would hold a degraded segment at migration's priority, or load a rebuild's sources.
  if (repairs_.has_rebuilds()) return std::nullopt;
  const auto move_count =
      std::ranges::count(claims_ | std::views::values, true, &ActiveClaim::is_rebalancing) +
      std::ranges::count_if(unassigned_orders_, [](const auto& unassigned) {
        return unassigned.active.is_rebalancing;
      });
  if (move_count >= kMaxMoveCount) return std::nullopt;
  auto claim = rebalancing_.take_move();
  if (!claim || !repairs_.claim_segment(claim->repair().segment())) return std::nullopt;
  active.is_rebalancing = true;
  return claim;
}

std::optional<pb::Claim> Dispatcher::plan_copy(ActiveClaim& active) {
  auto claim = was_last_copy_compaction_ ? plan_task_copy(active) : plan_compaction(active);
  if (!claim) claim = was_last_copy_compaction_ ? plan_compaction(active) : plan_task_copy(active);
  if (claim) was_last_copy_compaction_ = active.compaction.has_value();
  return claim;
}

std::optional<pb::Claim> Dispatcher::plan_compaction(ActiveClaim& active) {
  auto plan = compactor_.plan_order();
  if (!plan) return std::nullopt;
  active.compaction = std::move(plan->sources);
  return std::move(plan->claim);
}

std::optional<pb::Claim> Dispatcher::plan_prefetch(ActiveClaim& active) {
  auto plan = prefetches_.plan_order();
  if (!plan) return std::nullopt;
  active.prefetch = std::move(plan->contents);
  return std::move(plan->claim);
}

std::optional<pb::Claim> Dispatcher::plan_task_copy(ActiveClaim& active) {
  auto plan = queues_.plan_copy(migrators_.size());
  if (!plan) return std::nullopt;
  active.queue = plan->order.queue();
  active.ranges = std::move(plan->ranges);
  active.byte_count = plan->byte_count;
  active.bandwidth_limit = queues_.find_queue(active.queue)->spec().bandwidth_limit();
  for (const pb::Segment& segment : plan->order.segments()) active.sources.push_back(segment.id());
  queues_.get_sources().of_tasks.insert(active.sources.begin(), active.sources.end());
  pb::Claim claim;
  claim.set_priority(pb::PRIORITY_MIGRATION);
  *claim.mutable_copy() = std::move(plan->order);
  return claim;
}

void Dispatcher::release_sources(const ActiveClaim& active) {
  auto& segments = queues_.get_sources().of_tasks;
  for (const SegmentId id : active.sources) segments.erase(segments.find(id));
}

void Dispatcher::finish_claim(const pb::ClaimResult& result) {
  const auto node = claims_.extract(result.claim());
  if (node.empty()) return;
  const ActiveClaim& active = node.mapped();
  release_sources(active);
  if (active.compaction) {
    compactor_.finish_order(*active.compaction, result);
  } else if (active.prefetch) {
    prefetches_.finish_order(*active.prefetch, &result);
  } else if (active.segment != 0) {
    finish_repair(active, result);
  } else {
    queues_.finish_copy(active.queue, active.ranges, active.byte_count, result);
  }
  request_dispatch();
}

void Dispatcher::finish_repair(const ActiveClaim& active, const pb::ClaimResult& result) {
  repairs_.release_segment(active.segment, result.has_error() && !active.is_rebalancing);
  if (active.is_rebalancing) return;
  last_repair_error_.clear();
  if (!result.has_error()) return;
  const Error error = rpc::decode_error(result.error());
  last_repair_error_ = fmt::format("cannot repair segment {}: {}", active.segment, error);
  // The live bytes may be intact although the fragment is not, and a new segment has a free choice
  // of depots.
  const auto record = find_segment(*context_.get_snapshot(), active.segment);
  const bool lacks_source =
      error.code == ErrorCode::kNotFound && record && record->damaged_fragments() != 0;
  if (error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kPolicyUnsatisfiable ||
      lacks_source) {
    rewriter_.note_unrepairable_segment(active.segment);
  }
}

void Dispatcher::expire_claims() {
  std::vector<uint64_t> expired_ids;
  for (const auto& [id, active] : claims_) {
    if (active.deadline <= context_.get_time()) expired_ids.push_back(id);
  }
  for (const uint64_t id : expired_ids) {
    pb::ClaimResult result;
    result.set_claim(id);
    *result.mutable_error() =
        rpc::encode_error({ErrorCode::kTimeout, "a migrator stopped reporting on its claim"});
    finish_claim(result);
  }
}

void Dispatcher::record_host(Migrator& migrator, const std::string& host) {
  if (!host.empty()) {
    migrator.host = host;
    queues_.enable_locality();
  }
  migrator_hosts_[migrator.host] = context_.get_time();
}

void Dispatcher::wait_for_work(const Caller& caller, pb::WaitForWorkRequest request,
                               ReplyCallback<pb::WaitForWorkReply> callback) {
  if (polls_.size() >= kMaxPollCount) {
    return callback(make_error(ErrorCode::kBusy, "{} polls are already waiting", polls_.size()));
  }
  const Duration timeout = std::clamp<Duration>(kPollTimeoutPerMigrator * std::ssize(migrators_),
                                                kMinPollTimeout, op::kMaxWorkWait);
  polls_.push_back({context_.get_time() + timeout, caller.name, std::move(callback)});
  Migrator& migrator = migrators_[caller.name];
  migrator.contact_time = context_.get_time() + timeout - kMinPollTimeout;
  record_host(migrator, request.host());
  request_dispatch();
}

void Dispatcher::take_claim(const Caller& caller, pb::TakeClaimRequest request,
                            ReplyCallback<pb::Claim> callback) {
  Migrator& migrator = migrators_[caller.name];
  migrator.contact_time = context_.get_time();
  record_host(migrator, request.host());
  auto position = find_order(request.host());
  const auto open_position =
      std::ranges::find_if(unassigned_orders_, [&](const UnassignedOrder& unassigned) {
        return allows_remote_reads(unassigned, request.has_busy_cores());
      });
  if (position == unassigned_orders_.end() && !request.requires_locality())
    position = open_position;
  if (position != unassigned_orders_.end() &&
      position->claim.priority() == pb::PRIORITY_MIGRATION &&
      !slow_start_.admit_claim(claims_.size(), context_.has_foreground())) {
    return callback(pb::Claim());
  }
  if (position == unassigned_orders_.end()) {
    pb::Claim reply;
    reply.set_is_declined(open_position != unassigned_orders_.end());
    return callback(std::move(reply));
  }
  UnassignedOrder unassigned = std::move(*position);
  unassigned_orders_.erase(position);
  if (const auto demand = remote_demands_.find(unassigned.active.queue);
      demand != remote_demands_.end() && demand->second == RemoteDemand::kOneClaim) {
    remote_demands_.erase(demand);
  }
  is_announcement_due_ = true;
  migrator.last_claim_id = ++last_claim_id_;
  unassigned.claim.set_id(last_claim_id_);
  unassigned.active.deadline = context_.get_time() + kClaimTimeout;
  claims_[last_claim_id_] = std::move(unassigned.active);
  callback(std::move(unassigned.claim));
  request_dispatch();
}

void Dispatcher::report_claims(const Caller& caller, pb::ReportClaimsRequest request,
                               ReplyCallback<pb::ReportClaimsReply> callback) {
  Migrator& migrator = migrators_[caller.name];
  migrator_hosts_[migrator.host] = migrator.contact_time = context_.get_time();
  for (const pb::QueueWaits& report : request.queue_waits()) queues_.add_waits(report);
  for (const pb::ClaimResult& result : request.finished()) finish_claim(result);
  pb::ReportClaimsReply reply;
  for (const uint64_t id : request.active()) {
    const auto entry = claims_.find(id);
    const pb::WorkQueue* queue =
        entry == claims_.end() ? nullptr : queues_.find_queue(entry->second.queue);
    if (entry == claims_.end() || (queue && must_end_copy(*queue, entry->second.bandwidth_limit))) {
      reply.add_expired(id);
    } else {
      entry->second.deadline = context_.get_time() + kClaimTimeout;
    }
  }
  callback(std::move(reply));
}

std::string Dispatcher::check_migrators() const {
  if (!migrators_.empty() || context_.get_time() - start_time_ < kMinPollTimeout) return {};
  return "no migrator is available";
}

bool Dispatcher::is_wait_over(const JobWaiter& waiter) const {
  if (waiter.deadline <= context_.get_time()) return true;
  const pb::WorkQueue* queue = queues_.find_queue(make_job_queue_id(waiter.request.job()));
  if (queue == nullptr) return false;
  if (!queue->failure().empty() && !queue->is_retained()) return true;
  switch (waiter.request.condition()) {
    case pb::WaitForJobRequest::CONDITION_SCANNED:
      if (waiter.request.has_scan_position()) {
        return queue->scans().head() >= waiter.request.scan_position() &&
               queue->forwards().head() >= waiter.request.forward_position();
      }
      return get_length(queue->scans()) == 0 && get_length(queue->forwards()) == 0;
    case pb::WaitForJobRequest::CONDITION_DRAINED:
      return queue->task_count() == 0;
    default:
      return false;
  }
}

void Dispatcher::answer_job_waiters() {
  job_waiters_.remove_if([&](JobWaiter& waiter) {
    if (!is_wait_over(waiter)) return false;
    pb::WaitForJobReply reply;
    const QueueId queue = make_job_queue_id(waiter.request.job());
    if (auto bottleneck = queues_.find_bottleneck(queue)) *reply.mutable_bottleneck() = *bottleneck;
    reply.set_delay_reason(queues_.get_delay_reason(queue));
    if (reply.delay_reason().empty()) reply.set_delay_reason(check_migrators());
    waiter.callback(std::move(reply));
    return true;
  });
}

void Dispatcher::wait_for_job(const Caller& /*caller*/, pb::WaitForJobRequest request,
                              ReplyCallback<pb::WaitForJobReply> callback) {
  queues_.set_busy_shard_count(make_job_queue_id(request.job()), request.busy_shard_count());
  const bool is_short = request.condition() == pb::WaitForJobRequest::CONDITION_NEXT_TICK;
  const TimePoint deadline = context_.get_time() + (is_short ? Duration(1ms) : kTickInterval);
  job_waiters_.push_back({std::move(request), deadline, std::move(callback)});
  answer_job_waiters();
}

void Dispatcher::get_status(const Caller& /*caller*/, pb::Empty /*request*/,
                            ReplyCallback<pb::WorkStatus> callback) {
  callback(collect_status());
}

pb::WorkStatus Dispatcher::collect_status() const {
  pb::WorkStatus status;
  repairs_.fill_status(status);
  const bool needs_repair =
      status.degraded_segments() + status.misplaced_segments() + status.draining_segments() > 0;
  if (needs_repair && status.delay_reason().empty()) status.set_delay_reason(last_repair_error_);
  queues_.fill_status(status);
  if (status.delay_reason().empty()) status.set_delay_reason(compactor_.get_delay_reason());
  if (status.delay_reason().empty() &&
      (needs_repair || status.pending_files() + status.staged_files() > 0)) {
    status.set_delay_reason(check_migrators());
  }
  status.set_active_claims(claims_.size());
  for (const auto& [name, migrator] : migrators_) status.add_migrators(name);
  return status;
}

}  // namespace exnode::meta
