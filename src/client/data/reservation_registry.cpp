#include "client/data/reservation_registry.h"

#include <future>

#include "protocol/operations/layout.h"

namespace exnode::client {
namespace {

/// Shards require 12; the margin covers the resolution of the caller's timer.
constexpr int kHeartbeatsPerLeasePeriod = 24;
constexpr Duration kHeartbeatTimeout = 5s;

}  // namespace

pb::KeepReservationsRequest ReservationRegistry::ShardState::take_request() {
  pb::KeepReservationsRequest request;
  for (const auto& [id, is_closed] : is_closed_by_id) {
    if (!is_closed) request.add_in_use(id);
  }
  // If this request is lost, the shard closes these for being unlisted.
  request.mutable_finished()->Assign(finished_ids.begin(), finished_ids.end());
  request.mutable_written_lengths()->Assign(written_lengths.begin(), written_lengths.end());
  finished_ids.clear();
  written_lengths.clear();
  return request;
}

void ReservationRegistry::add_reservation(ReservationId id) {
  const std::lock_guard lock(mutex_);
  shards_[get_shard(id)].is_closed_by_id[id] = false;
}

void ReservationRegistry::finish_reservation(ReservationId id, uint64_t written_length) {
  const std::lock_guard lock(mutex_);
  ShardState& state = shards_[get_shard(id)];
  state.is_closed_by_id.erase(id);
  state.finished_ids.push_back(id);
  state.written_lengths.push_back(written_length);
}

bool ReservationRegistry::is_closed(ReservationId id) {
  const std::lock_guard lock(mutex_);
  return shards_.at(get_shard(id)).is_closed_by_id.at(id);
}

void ReservationRegistry::send_heartbeats(MetaClient& meta) {
  const TimePoint now = Clock::now();
  const Duration interval = meta.get_cluster()->get_lease_period() / kHeartbeatsPerLeasePeriod;
  std::vector<std::pair<ShardId, pb::KeepReservationsRequest>> requests;
  {
    const std::lock_guard lock(mutex_);
    for (auto& [shard, state] : shards_) {
      const bool is_due =
          !state.is_closed_by_id.empty() && now - state.last_heartbeat_time >= interval;
      if (state.is_heartbeat_pending || (!is_due && state.finished_ids.empty())) continue;
      state.is_heartbeat_pending = true;
      state.last_heartbeat_time = now;
      requests.emplace_back(shard, state.take_request());
    }
  }
  for (const auto& [shard, request] : requests) {
    meta.call_async(
        op::kKeepReservations, shard, request, {.timeout = kHeartbeatTimeout},
        [self = shared_from_this(), shard = shard](Result<pb::KeepReservationsReply> reply) {
          self->handle_reply(shard, reply);
        });
  }
}

void ReservationRegistry::handle_reply(ShardId shard,
                                       const Result<pb::KeepReservationsReply>& reply) {
  const std::lock_guard lock(mutex_);
  ShardState& state = shards_[shard];
  state.is_heartbeat_pending = false;
  if (!reply) return;
  for (const ReservationId id : reply->closed()) {
    const auto entry = state.is_closed_by_id.find(id);
    if (entry != state.is_closed_by_id.end()) entry->second = true;
  }
}

void ReservationRegistry::send_final_heartbeats(MetaClient& meta, Duration timeout) {
  std::vector<std::pair<ShardId, pb::KeepReservationsRequest>> requests;
  {
    const std::lock_guard lock(mutex_);
    for (auto& [shard, state] : shards_) {
      if (!state.finished_ids.empty()) requests.emplace_back(shard, state.take_request());
    }
  }
  std::vector<std::future<void>> replies;
  for (const auto& [shard, request] : requests) {
    std::promise<void> promise;
    replies.push_back(promise.get_future());
    meta.call_async(op::kKeepReservations, shard, request, {.timeout = timeout},
                    [promise = std::move(promise)](Result<pb::KeepReservationsReply>) mutable {
                      promise.set_value();
                    });
  }
  for (const auto& reply : replies) reply.wait();
}

}  // namespace exnode::client
