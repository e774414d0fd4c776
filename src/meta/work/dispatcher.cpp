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
/// How long a queue that is ending, or has no claim, waits for a migrator on a source host.
constexpr Duration kMaxLocalWait = 500ms;
constexpr size_t kMaxUnassignedCount = 16;
/// Suffices for the other migrators to take the ranges of a revoked or failed claim.
constexpr Duration kExclusionTime = 2s;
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
  revoke_overdue_claims();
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
  if (!polls_.empty() && unassigned_orders_.empty()) {
    const auto poll = std::ranges::min_element(
        polls_, {}, [&](const Poll& other) { return migrators_[other.migrator].last_claim_id; });
    plan_order(migrators_[poll->migrator].host);
  }
  if (!polls_.empty() && !unassigned_orders_.empty() && is_announcement_due_) announce_orders();
  queues_.finish_idle_tasks();
}

bool Dispatcher::plan_order(const std::string& host) {
  // The orders that wait for other hosts must not keep `host` from its own.
  if (unassigned_orders_.size() >= (queues_.has_local_ranges(host) ? 2 : 1) * kMaxUnassignedCount) {
    return false;
  }
  UnassignedOrder unassigned{.active = {.deadline = context_.get_time() + kAssignmentTimeout}};
  std::optional<pb::Claim> claim = plan_claim(unassigned.active, host);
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
  const auto has_migrator = [&](const std::string& name) { return migrator_hosts_.contains(name); };
  if (unassigned.active.queue != 0 && std::ranges::any_of(unassigned.source_hosts, has_migrator)) {
    unassigned.source_tier_hosts = list_source_tier_hosts(claim->copy(), *context_.get_cluster());
    unassigned.has_local_workers =
        can_saturate_destination(claim->copy(), *context_.get_cluster(),
                                 std::ranges::count_if(unassigned.source_tier_hosts, has_migrator));
  }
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

bool Dispatcher::allows_remote_reads(const UnassignedOrder& unassigned, const std::string& host,
                                     bool has_busy_cores) const {
  if (!unassigned.has_local_workers) return true;
  const auto entry = remote_demands_.find(unassigned.active.queue);
  if (entry == remote_demands_.end()) return false;
  const RemoteDemand& demand = entry->second;
  return demand.needs_one_claim || (demand.needs_idle_cores && !has_busy_cores) ||
         (unassigned.source_tier_hosts.contains(host) ? demand.needs_idle_peers
                                                      : demand.needs_links);
}

bool Dispatcher::is_withheld(const UnassignedOrder& unassigned, const Migrator& migrator) const {
  const auto has_fewer_failures = [&](const Poll& poll) {
    const auto other = migrators_.find(poll.migrator);
    return other != migrators_.end() && other->second.failure_count < migrator.failure_count;
  };
  return unassigned.active.queue != 0 && queues_.is_failing(unassigned.active.queue) &&
         context_.get_time() < unassigned.active.deadline - kAssignmentTimeout + kExclusionTime &&
         std::ranges::any_of(polls_, has_fewer_failures);
}

void Dispatcher::update_locality() {
  remote_demands_.clear();
  for (const UnassignedOrder& unassigned : unassigned_orders_) {
    const QueueId queue = unassigned.active.queue;
    if (!unassigned.has_local_workers || remote_demands_.contains(queue)) continue;
    const Resource resource =
        queues_.find_bottleneck(queue).value_or(pb::ResourceWait()).resource();
    const bool has_waited =
        context_.get_time() - (unassigned.active.deadline - kAssignmentTimeout) > kMaxLocalWait;
    const bool has_claim = std::ranges::any_of(
        claims_, [&](const auto& entry) { return entry.second.queue == queue; });
    const bool is_host_bound = queues_.is_host_bound(queue);
    remote_demands_[queue] = {
        .needs_one_claim = has_waited && !has_claim,
        .needs_idle_cores = is_host_bound && resource == pb::ResourceWait::RESOURCE_MIGRATOR_CORES,
        .needs_links = is_host_bound && resource == pb::ResourceWait::RESOURCE_NETWORK,
        .needs_idle_peers = has_waited && queues_.is_ending(queue)};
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
  while (unassigned == unassigned_orders_.end() && plan_order(host)) {
    if (is_suitable(unassigned_orders_.back())) unassigned = std::prev(unassigned_orders_.end());
  }
  return unassigned;
}

void Dispatcher::announce_orders() {
  is_announcement_due_ = false;
  absl::flat_hash_set<std::string_view> source_hosts{""};  // An unknown host may be any.
  for (const UnassignedOrder& unassigned : unassigned_orders_) {
    source_hosts.insert(unassigned.source_hosts.begin(), unassigned.source_hosts.end());
  }
  const bool has_preference = std::ranges::none_of(
      unassigned_orders_,
      [](const UnassignedOrder& unassigned) { return unassigned.source_hosts.empty(); });
  enum class Access : uint8_t { kLocalOrder, kLocalRanges, kRemoteOrder };
  // Polls time out and return in a stable order, so serving the oldest would starve the migrators
  // at the back whenever claims are scarce.
  using Rank = std::pair<Access, uint64_t>;
  std::vector<std::pair<Rank, std::list<Poll>::iterator>> candidates;
  for (auto poll = polls_.begin(); poll != polls_.end(); ++poll) {
    const Migrator& migrator = migrators_[poll->migrator];
    const auto is_open = [&](const UnassignedOrder& unassigned) {
      return allows_remote_reads(unassigned, migrator.host, /*has_busy_cores=*/false);
    };
    if (context_.get_time() < migrator.exclusion_end_time ||
        is_withheld(unassigned_orders_.front(), migrator)) {
      continue;
    }
    if (!has_preference || source_hosts.contains(migrator.host)) {
      candidates.emplace_back(Rank(Access::kLocalOrder, migrator.last_claim_id), poll);
    } else if (queues_.has_local_ranges(migrator.host)) {
      candidates.emplace_back(Rank(Access::kLocalRanges, migrator.last_claim_id), poll);
    } else if (std::ranges::any_of(unassigned_orders_, is_open)) {
      candidates.emplace_back(Rank(Access::kRemoteOrder, migrator.last_claim_id), poll);
    }
  }
  std::ranges::stable_sort(candidates, {}, [](const auto& candidate) { return candidate.first; });
  pb::WaitForWorkReply reply;
  reply.set_has_work(true);
  for (const auto& [rank, poll] : candidates | std::views::take(wake_count_)) {
    poll->callback(reply);
    polls_.erase(poll);
  }
  wake_count_ = std::min(2 * wake_count_, kMaxWakeCount);
}

std::optional<pb::Claim> Dispatcher::plan_claim(ActiveClaim& active, const std::string& host) {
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
  if (!claim) claim = plan_copy(active, host);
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

std::optional<pb::Claim> Dispatcher::plan_copy(ActiveClaim& active, const std::string& host) {
  auto claim = was_last_copy_compaction_ ? plan_task_copy(active, host) : plan_compaction(active);
  if (!claim)
    claim = was_last_copy_compaction_ ? plan_compaction(active) : plan_task_copy(active, host);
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

std::optional<pb::Claim> Dispatcher::plan_task_copy(ActiveClaim& active, const std::string& host) {
  // `migrators_` lacks those whose workers have been busy with other shards' orders.
  auto plan = queues_.plan_copy(std::max(migrators_.size(), migrator_hosts_.size()), host);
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
    if (const auto migrator = migrators_.find(active.migrator); migrator != migrators_.end()) {
      uint64_t& failure_count = migrator->second.failure_count;
      failure_count = result.has_error() ? failure_count + 1 : 0;
    }
    queues_.finish_copy(active.queue, active.ranges, active.byte_count,
                        context_.get_time() - active.start_time, result);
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
    compactor_.note_unrepairable_segment(active.segment);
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

void Dispatcher::revoke_overdue_claims() {
  const TimePoint now = context_.get_time();
  std::erase_if(claims_, [&](const auto& entry) {
    const ActiveClaim& active = entry.second;
    const auto is_other_migrator = [&](const Poll& poll) {
      return poll.migrator != active.migrator;
    };
    if (active.queue == 0 || std::ranges::none_of(polls_, is_other_migrator) ||
        !queues_.revoke_overdue_copy(active.queue, active.ranges, active.byte_count,
                                     now - active.start_time)) {
      return false;
    }
    release_sources(active);
    migrators_[active.migrator].exclusion_end_time = now + kExclusionTime;
    return true;
  });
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
  if (context_.get_time() < migrator.exclusion_end_time) return callback(pb::Claim());
  auto position = find_order(request.host());
  const auto open_position =
      std::ranges::find_if(unassigned_orders_, [&](const UnassignedOrder& unassigned) {
        return allows_remote_reads(unassigned, request.host(), request.has_busy_cores());
      });
  if (position == unassigned_orders_.end() && !request.requires_locality())
    position = open_position;
  if (position != unassigned_orders_.end() && is_withheld(*position, migrator)) {
    return callback(pb::Claim());
  }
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
      demand != remote_demands_.end()) {
    demand->second.needs_one_claim = false;
  }
  is_announcement_due_ = true;
  migrator.last_claim_id = ++last_claim_id_;
  unassigned.claim.set_id(last_claim_id_);
  unassigned.active.deadline = context_.get_time() + kClaimTimeout;
  unassigned.active.start_time = context_.get_time();
  unassigned.active.migrator = caller.name;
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
