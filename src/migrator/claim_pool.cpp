#include "migrator/claim_pool.h"

#include "client/operations/work.h"

namespace exnode::migrator {
namespace {

const client::CallOptions kCallOptions{.timeout = 5s};

}  // namespace

ClaimPool::ClaimPool(client::MetaClient& meta)
    : meta_(meta), thread_([this](const std::stop_token& stop_token) { run_calls(stop_token); }) {}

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
        prepare_poll(id, state_->shards[id], calls);
      }
    }
    for (const auto& call : calls) call();
  }
}

void ClaimPool::prepare_poll(ShardId id, Shard& shard, Calls& calls) {
  if (shard.is_poll_pending || state_->is_stopped || Clock::now() < shard.next_poll_time ||
      state_->idle_worker_count <= state_->assignments.size()) {
    return;
  }
  shard.is_poll_pending = true;
  calls.emplace_back([this, id] {
    meta_.call_async(op::kPollWork, id, pb::Empty(), kCallOptions,
                     [state = state_, id](Result<pb::Claim> reply) {
                       state->handle_poll_reply(id, std::move(reply));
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

void ClaimPool::State::handle_poll_reply(ShardId id, Result<pb::Claim> reply) {
  const std::lock_guard lock(mutex);
  Shard& shard = shards[id];
  shard.is_poll_pending = false;
  if (!reply) {
    shard.next_poll_time = Clock::now() + op::kClaimHeartbeatInterval;
    return;
  }
  if (reply->id() != 0) {
    const ClaimContext context{id, reply->priority(), shard.active_claims[reply->id()].get_token()};
    const auto position =
        context.priority == pb::PRIORITY_REPAIR
            ? std::ranges::find(assignments, pb::PRIORITY_MIGRATION,
                                [](const Assignment& other) { return other.context.priority; })
            : assignments.end();
    assignments.insert(position, {context, std::move(*reply)});
    claim_condition.notify_one();
  }
  request_calls();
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
