#include "client/data/reservation_pool.h"

#include <deque>
#include <map>
#include <mutex>

#include "client/data/reservation_registry.h"
#include "exnode/placement.h"
#include "protocol/operations/layout.h"

namespace exnode::client {
namespace {

constexpr Duration kTimerInterval = 100ms;
constexpr uint32_t kBatchSize = 4;
constexpr size_t kPrefetchThreshold = 2;
constexpr Duration kPrefetchTimeout = 10s;
/// Bounds how old the placement and the capabilities of a reservation are when its use starts.
constexpr Duration kMaxPrefetchedAge = 30s;
constexpr Duration kShutdownTimeout = 1s;

}  // namespace

Reservation::Reservation(std::shared_ptr<ReservationRegistry> registry, ReservationId id,
                         pb::Segment segment)
    : registry_(std::move(registry)), id_(id), segment_(std::move(segment)) {
  registry_->add_reservation(id_);
}

Reservation::~Reservation() { registry_->finish_reservation(id_, written_length_); }

bool Reservation::is_closed() const { return registry_->is_closed(id_); }

/// Replies may outlive the pool, so they use only `registry` and `queues`.
struct ReservationPool::State : std::enable_shared_from_this<State> {
  struct Entry {
    std::shared_ptr<Reservation> reservation;
    TimePoint expiry;
  };
  struct Queue {
    std::deque<Entry> entries;
    bool is_prefetching = false;
  };

  State(MetaClient& meta_client, DepotPool& depot_pool, pb::Priority request_priority)
      : meta(meta_client), depots(depot_pool), priority(request_priority) {}

  MetaClient& meta;
  DepotPool& depots;
  const pb::Priority priority;
  const std::shared_ptr<ReservationRegistry> registry = std::make_shared<ReservationRegistry>();
  std::mutex mutex;
  std::map<SegmentClass, Queue> queues;

  pb::ReserveRequest make_request(const SegmentClass& segment_class) const {
    pb::ReserveRequest request;
    request.set_policy(segment_class.policy);
    request.set_is_staged(segment_class.is_staged);
    request.set_is_reclaiming_space(segment_class.is_reclaiming_space);
    request.set_count(segment_class.is_reclaiming_space ? 1 : kBatchSize);
    request.set_priority(priority);
    for (const DepotId depot : depots.get_excluded_depots()) request.add_excluded_depots(depot);
    return request;
  }

  std::shared_ptr<Reservation> make_reservation(const pb::Segment& segment) const {
    return std::make_shared<Reservation>(registry, segment.id(), segment);
  }

  /// Queues the segments of `reply` from `first_index` on. Requires `mutex`.
  void add_entries(Queue& queue, const pb::ReserveReply& reply, int first_index) const {
    for (int index = first_index; index < reply.segments_size(); ++index) {
      queue.entries.push_back(
          {make_reservation(reply.segments(index)), Clock::now() + kMaxPrefetchedAge});
    }
  }

  std::shared_ptr<Reservation> take_prefetched(const SegmentClass& segment_class) {
    const auto cluster = meta.get_cluster();
    const pb::Policy* policy = cluster->find_policy(segment_class.policy);
    const SpaceClass space_class =
        priority == pb::PRIORITY_MIGRATION ? SpaceClass::kMigration : SpaceClass::kUser;
    if (policy == nullptr || !check_placeable(*policy, *cluster, space_class)) return nullptr;
    const std::lock_guard lock(mutex);
    for (auto& entries = queues[segment_class].entries; !entries.empty();) {
      auto reservation = std::move(entries.front().reservation);
      entries.pop_front();
      if (!reservation->is_closed() && !depots.should_avoid(reservation->get_segment())) {
        return reservation;
      }
    }
    return nullptr;
  }

  /// Returns the first segment that the shard grants, and queues the others.
  Result<std::shared_ptr<Reservation>> reserve_segments(const SegmentClass& segment_class,
                                                        pb::ReserveRequest request,
                                                        const CallOptions& options) {
    auto reply = meta.call(op::kReserve, segment_class.shard, request, options);
    if (!reply && request.excluded_depots_size() > 0 &&
        (reply.error().code == ErrorCode::kPolicyUnsatisfiable ||
         reply.error().code == ErrorCode::kNoSpace)) {
      request.clear_excluded_depots();
      request.set_count(1);
      reply = meta.call(op::kReserve, segment_class.shard, request, options);
    }
    if (!reply) return std::unexpected(std::move(reply.error()));
    if (reply->segments().empty()) {
      return make_error(ErrorCode::kBusy, "shard {} granted no reservation", segment_class.shard);
    }
    const std::lock_guard lock(mutex);
    add_entries(queues[segment_class], *reply, 1);
    return make_reservation(reply->segments(0));
  }

  void start_prefetch(const SegmentClass& segment_class) {
    {
      const std::lock_guard lock(mutex);
      Queue& queue = queues[segment_class];
      if (queue.entries.size() > kPrefetchThreshold || queue.is_prefetching) return;
      queue.is_prefetching = true;
    }
    meta.call_async(op::kReserve, segment_class.shard, make_request(segment_class),
                    {.timeout = kPrefetchTimeout},
                    [self = shared_from_this(), segment_class](Result<pb::ReserveReply> reply) {
                      const std::lock_guard lock(self->mutex);
                      Queue& queue = self->queues[segment_class];
                      queue.is_prefetching = false;
                      if (reply) self->add_entries(queue, *reply, 0);
                    });
  }

  template <typename Predicate>
  void discard_entries(Predicate should_discard) {
    const std::lock_guard lock(mutex);
    for (auto& queue : queues) {
      std::erase_if(queue.second.entries,
                    [&](const Entry& entry) { return should_discard(queue.first, entry); });
    }
  }
};

ReservationPool::ReservationPool(MetaClient& meta, DepotPool& depots, rpc::Runtime& runtime,
                                 pb::Priority priority)
    : state_(std::make_shared<State>(meta, depots, priority)),
      timer_(runtime.start_periodic_timer(kTimerInterval, [state = state_.get()] {
        state->discard_entries(
            [now = Clock::now()](const SegmentClass&, const State::Entry& entry) {
              return entry.expiry < now;
            });
        state->registry->send_heartbeats(state->meta);
      })) {}

ReservationPool::~ReservationPool() {
  timer_.cancel();
  state_->discard_entries([](const SegmentClass&, const State::Entry&) { return true; });
  state_->registry->send_final_heartbeats(state_->meta, kShutdownTimeout);
}

Result<std::shared_ptr<Reservation>> ReservationPool::acquire(const SegmentClass& segment_class,
                                                              const std::stop_token& stop_token,
                                                              std::optional<Duration> timeout) {
  if (auto reservation = state_->take_prefetched(segment_class)) {
    state_->start_prefetch(segment_class);
    return reservation;
  }
  return state_->reserve_segments(segment_class, state_->make_request(segment_class),
                                  {.timeout = timeout, .stop_token = stop_token});
}

Result<std::shared_ptr<Reservation>> ReservationPool::acquire_for_compaction(
    const SegmentClass& segment_class, uint64_t length, const CallOptions& options) {
  pb::ReserveRequest request = state_->make_request(segment_class);
  request.set_count(1);
  request.set_compaction_length(length);
  return state_->reserve_segments(segment_class, std::move(request), options);
}

std::shared_ptr<Reservation> ReservationPool::adopt(ReservationId id) {
  return std::make_shared<Reservation>(state_->registry, id, pb::Segment());
}

void ReservationPool::discard_prefetched(ShardId shard) {
  state_->discard_entries([shard](const SegmentClass& segment_class, const State::Entry&) {
    return segment_class.shard == shard;
  });
}

}  // namespace exnode::client
