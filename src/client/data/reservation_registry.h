#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <vector>

#include "client/meta/meta_client.h"
#include "proto/layout.pb.h"

namespace exnode::client {

/// The reservations that a process holds, and their KeepReservations heartbeat. Thread-safe.
class ReservationRegistry : public std::enable_shared_from_this<ReservationRegistry> {
 public:
  void add_reservation(ReservationId id);
  void finish_reservation(ReservationId id, uint64_t written_length);
  bool is_closed(ReservationId id);

  /// Sends the heartbeats that are due, without blocking.
  void send_heartbeats(MetaClient& meta);
  /// Reports the finished reservations and waits up to `timeout` for the replies.
  void send_final_heartbeats(MetaClient& meta, Duration timeout);

 private:
  struct ShardState {
    absl::flat_hash_map<ReservationId, bool> is_closed_by_id;
    std::vector<ReservationId> finished_ids;
    std::vector<uint64_t> written_lengths;  ///< Of `finished_ids`.
    TimePoint last_heartbeat_time;
    bool is_heartbeat_pending = false;

    pb::KeepReservationsRequest take_request();
  };

  void handle_reply(ShardId shard, const Result<pb::KeepReservationsReply>& reply);

  std::mutex mutex_;
  absl::flat_hash_map<ShardId, ShardState> shards_;
};

}  // namespace exnode::client
