#include "migrator/claim_pool.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "migrator/core_load.h"
#include "protocol/operations/work.h"

namespace exnode::migrator {
namespace {

constexpr Duration kCallTimeout = 5s;
const client::CallOptions kCallOptions{.timeout = kCallTimeout};
/// Shards to ask for a local copy before any copy will do.
constexpr ptrdiff_t kMaxDeclineCount = 8;

/// A shard refuses for good a migrator that has seen changes which a rollback has lost: its copies
/// in progress name IDs that the shard may issue again. A new process has no such state.
template <typename Reply>
void exit_if_diverged(const Result<Reply>& reply) {
  if (reply || reply.error().code != ErrorCode::kCorrupt) return;
  spdlog::critical("{}", reply.error());
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

ClaimPool::ClaimPool(client::MetaClient& meta, WaitLog& waits, std::string host)
    : meta_(meta),
      waits_(waits),
      host_(std::move(host)),
      thread_([this](const std::stop_token& stop_token) { run_calls(stop_token); }) {}

std::optional<ClaimPool::Assignment> ClaimPool::take_claim() {
  std::unique_lock lock(state_->mutex);
  ++state_->idle_worker_count;
  state_->request_calls();
  state_->claim_condition.wait(lock,
                               [&] { return state_->is_stopped || !state_->assignments.empty(); });
  --state_->idle_worker_count;
  if (state_->is_stopped) return std::nullopt;
  Assignment assignment = std::move(state_->assignments.front());
  state_->assignments.pop_front();
  return assignment;
}

void ClaimPool::finish_claim(ShardId shard, pb::ClaimResult result) {
  const std::lock_guard lock(state_->mutex);
  Shard& state = state_->shards[shard];
  state.active_claims.erase(result.claim());
  state.results.push_back(std::move(result));
  state_->request_calls();
}

void ClaimPool::abandon_claims() {
  std::vector<std::stop_source> sources;
  {
    const std::lock_guard lock(state_->mutex);
    state_->is_stopped = true;
    state_->claim_condition.notify_all();
    for (const auto& [id, shard] : state_->shards) {
      for (const auto& [claim, source] : shard.active_claims) sources.push_back(source);
    }
  }
  for (std::stop_source& source : sources) source.request_stop();
}

void ClaimPool::run_calls(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const uint32_t shard_count = meta_.get_cluster()->get_shard_count();
    Calls calls;
    {
      std::unique_lock lock(state_->mutex);
      state_->call_condition.wait_for(lock, stop_token, op::kClaimHeartbeatInterval,
                                      [&] { return state_->has_changed; });
      state_->has_changed = false;
      for (ShardId id = 0; id < shard_count; ++id) {
        prepare_report(id, state_->shards[id], calls);
        prepare_wait(id, state_->shards[id], calls);
      }
      prepare_takes(calls);
    }
    for (const auto& call : calls) call();
  }
}

void ClaimPool::prepare_takes(Calls& calls) {
  std::vector<ShardId> candidates;
  for (const auto& [id, shard] : state_->shards) {
    if (shard.has_work && !shard.is_poll_pending) candidates.push_back(id);
  }
  // Spreads the workers over the shards, whose apply threads limit the rate of small files.
  std::ranges::shuffle(candidates, random_);
  std::ranges::stable_sort(candidates, {}, [&](ShardId id) {
    return std::pair(state_->shards[id].has_declined, state_->shards[id].active_claims.size());
  });
  const auto decline_count = std::ranges::count_if(
      state_->shards, [](const auto& entry) { return entry.second.has_declined; });
  for (const ShardId id : candidates) {
    if (state_->count_free_workers() <= 0) break;
    state_->shards[id].is_poll_pending = true;
    ++state_->pending_take_count;
    pb::TakeClaimRequest request;
    request.set_host(host_);
    request.set_has_busy_cores(get_core_load().is_busy);
    request.set_requires_locality(!state_->shards[id].has_declined &&
                                  decline_count < kMaxDeclineCount);
    calls.emplace_back([this, id, request] {
      meta_.call_async(op::kTakeClaim, id, request, kCallOptions,
                       [state = state_, id](Result<pb::Claim> reply) {
                         exit_if_diverged(reply);
                         state->handle_take_reply(id, std::move(reply));
                       });
    });
  }
}

void ClaimPool::prepare_wait(ShardId id, Shard& shard, Calls& calls) {
  if (shard.has_work || shard.is_poll_pending || Clock::now() < shard.next_poll_time ||
      state_->count_free_workers() <= 0) {
    return;
  }
  shard.is_poll_pending = true;
  calls.emplace_back([this, id] {
    pb::WaitForWorkRequest request;
    request.set_host(host_);
    meta_.call_async(op::kWaitForWork, id, request, {.timeout = op::kMaxWorkWait + kCallTimeout},
                     [state = state_, id](const Result<pb::WaitForWorkReply>& reply) {
                       exit_if_diverged(reply);
                       const std::lock_guard lock(state->mutex);
                       state->finish_poll(state->shards[id], reply.has_value(),
                                          reply && reply->has_work());
                     });
  });
}

void ClaimPool::prepare_report(ShardId id, Shard& shard, Calls& calls) {
  const TimePoint now = Clock::now();
  const bool is_heartbeat_due = !shard.active_claims.empty() && now >= shard.next_heartbeat_time;
  if (shard.is_report_pending || (shard.results.empty() && !is_heartbeat_due)) return;
  shard.is_report_pending = true;
  shard.next_heartbeat_time = now + op::kClaimHeartbeatInterval / 2;
  pb::ReportClaimsRequest request;
  for (const auto& [claim, source] : shard.active_claims) request.add_active(claim);
  request.mutable_finished()->Add(shard.results.begin(), shard.results.end());
  waits_.fill_report(id, request);
  calls.emplace_back([this, id, request = std::move(request)] {
    meta_.call_async(op::kReportClaims, id, request, kCallOptions,
                     [state = state_, id, result_count = request.finished_size()](
                         const Result<pb::ReportClaimsReply>& reply) {
                       state->handle_report_reply(id, result_count, reply);
                     });
  });
}

void ClaimPool::State::request_calls() {
  has_changed = true;
  call_condition.notify_one();
}

ptrdiff_t ClaimPool::State::count_free_workers() const {
  if (is_stopped) return 0;
  return static_cast<ptrdiff_t>(idle_worker_count - assignments.size() - pending_take_count);
}

void ClaimPool::State::finish_poll(Shard& shard, bool has_reply, bool has_work) {
  shard.is_poll_pending = false;
  shard.has_work = has_work;
  if (!has_reply) shard.next_poll_time = Clock::now() + op::kClaimHeartbeatInterval;
  request_calls();
}

void ClaimPool::State::handle_take_reply(ShardId id, Result<pb::Claim> reply) {
  const std::lock_guard lock(mutex);
  Shard& shard = shards[id];
  --pending_take_count;
  finish_poll(shard, reply.has_value(), reply && (reply->id() != 0 || reply->is_declined()));
  shard.has_declined = reply && reply->is_declined();
  if (!reply || reply->id() == 0) return;
  for (auto& [other_id, other] : shards) other.has_declined = false;
  const ClaimContext context{id, reply->priority(), shard.active_claims[reply->id()].get_token()};
  assignments.push_back({context, std::move(*reply)});
  claim_condition.notify_one();
}

void ClaimPool::State::handle_report_reply(ShardId id, int result_count,
                                           const Result<pb::ReportClaimsReply>& reply) {
  std::vector<std::stop_source> expired_sources;
  {
    const std::lock_guard lock(mutex);
    Shard& shard = shards[id];
    shard.is_report_pending = false;
    // After a failure the claims have expired on the shard, or do so shortly.
    shard.results.erase(shard.results.begin(), shard.results.begin() + result_count);
    if (!shard.results.empty()) request_calls();
    if (!reply) return;
    for (const uint64_t claim : reply->expired()) {
      const auto entry = shard.active_claims.find(claim);
      if (entry != shard.active_claims.end()) expired_sources.push_back(entry->second);
    }
  }
  for (std::stop_source& source : expired_sources) source.request_stop();
}

}  // namespace exnode::migrator
