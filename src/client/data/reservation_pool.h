#pragma once

#include <memory>
#include <stop_token>

#include "client/data/depot_pool.h"
#include "client/meta/meta_client.h"

namespace exnode::client {

class ReservationRegistry;

/// What a segment is reserved for.
struct SegmentClass {
  ShardId shard = 0;
  PolicyId policy = 0;
  bool is_staged = false;
  bool is_reclaiming_space = false;  ///< See pb::ReserveRequest. These are never prefetched.

  auto operator<=>(const SegmentClass&) const = default;
};

/// An open reservation, which the heartbeat lists while this object exists. Destruction reports it
/// as finished, so keep it until the last commit or swap that names it has been answered.
class Reservation {
 public:
  Reservation(std::shared_ptr<ReservationRegistry> registry, ReservationId id, pb::Segment segment);
  ~Reservation();

  /// Of length 0, with write capabilities. Empty for an adopted reservation.
  const pb::Segment& get_segment() const { return segment_; }
  /// Returns true once a heartbeat reply has said that the shard closed it.
  bool is_closed() const;
  /// Lets the shard count the bytes that were appended but never committed as dead.
  void set_written_length(uint64_t length) { written_length_ = length; }

 private:
  std::shared_ptr<ReservationRegistry> registry_;
  ReservationId id_;
  pb::Segment segment_;
  uint64_t written_length_ = 0;
};

/// Obtains reservations ahead of their use and sends the KeepReservations heartbeat. Thread-safe.
/// Must not be destroyed on an I/O thread.
class ReservationPool {
 public:
  ReservationPool(MetaClient& meta, DepotPool& depots, rpc::Runtime& runtime,
                  pb::Priority priority = pb::PRIORITY_FOREGROUND);
  ~ReservationPool();

  /// Returns an unused segment, which avoids recently failed depots if the policy allows. Blocks
  /// only if none is prefetched. Fails with kPolicyUnsatisfiable or kNoSpace without waiting.
  Result<std::shared_ptr<Reservation>> acquire(const SegmentClass& segment_class,
                                               const std::stop_token& stop_token = {},
                                               std::optional<Duration> timeout = {});

  /// Like acquire, for a compaction's segment of `length` bytes, which may use the depots' reserve.
  Result<std::shared_ptr<Reservation>> acquire_for_compaction(const SegmentClass& segment_class,
                                                              uint64_t length,
                                                              const CallOptions& options);

  /// Keeps open a reservation that another operation created for this client's session.
  std::shared_ptr<Reservation> adopt(ReservationId id);

  /// Drops the prefetched reservations of `shard`; call it after kReservationClosed,
  /// kSessionExpired or kCapabilityExpired.
  void discard_prefetched(ShardId shard);

 private:
  struct State;
  std::shared_ptr<State> state_;
  rpc::Timer timer_;
};

}  // namespace exnode::client
