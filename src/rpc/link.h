#pragma once

#include <asio/ip/address.hpp>

#include "pacing/link_controller.h"

namespace exnode::rpc {

/// The state of one network address of a host, which its depots and migrators share.
struct Link {
  /// Background traffic is unlimited once jobs have been quiet for this long.
  static constexpr Duration kContentionTimeout = 1s;
  /// A host without a migrator sends no probes, and relies on those of its peers for this long.
  static constexpr Duration kPeerQueueTimeout = 10s;

  /// Returns the link of the local `address`, which stays valid for the life of the process.
  static Link& open(const asio::ip::address& address);

  bool has_foreground(TimePoint now) const { return now < foreground_end_time.load(); }
  /// Returns whether this host's probes have shown that jobs wait behind background packets.
  bool has_shared_queue(TimePoint now) const { return now < shared_queue_end_time.load(); }
  void record_shared_queue(TimePoint now);
  /// As has_shared_queue(), but a peer's probes count too.
  bool is_queue_suspected(TimePoint now) const {
    return has_shared_queue(now) || now < peer_shared_queue_end_time.load();
  }
  /// A peer's jobs count too, as they follow the files that move here.
  bool is_contended(TimePoint now) const {
    return (has_foreground(now) || now < peer_foreground_end_time.load()) &&
           (is_queue_suspected(now) || !outgoing.is_unlimited());
  }
  /// Counts `size` bytes of a mount. Unless `has_requests`, the depot has lately served no job, and
  /// a few bytes are only the mount's probes, which do not make the link contended.
  void record_job_bytes(LinkController Link::* direction, size_t size, bool has_requests,
                        TimePoint now);
  /// Call for each large piece that is sent or received.
  void adapt_to_probes(size_t piece_size, TimePoint now);

  LinkController outgoing;
  LinkController incoming;
  std::atomic<TimePoint> foreground_end_time;
  std::atomic<TimePoint> peer_foreground_end_time;
  std::atomic<TimePoint> shared_queue_time;  ///< Of the last report.
  std::atomic<TimePoint> shared_queue_end_time;
  std::atomic<TimePoint> peer_shared_queue_end_time;
  std::atomic<TimePoint> period_start_time;
  std::atomic<uint64_t> period_bytes;
};

}  // namespace exnode::rpc
