#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "client/data/reservation_pool.h"
#include "client/data/segment_writer.h"
#include "client/file/byte_map.h"

namespace exnode::client {

/// A segment that accepts more bytes. Its reservation ends with the last reference.
struct OpenSegment {
  OpenSegment(DepotPool& depots, std::shared_ptr<Reservation> open_reservation, Transfer transfer)
      : reservation(std::move(open_reservation)),
        writer(depots, reservation->get_segment(), pb::PRIORITY_FOREGROUND, transfer) {}

  const std::shared_ptr<Reservation> reservation;
  SegmentWriter writer;
  const TimePoint creation_time = Clock::now();
  std::atomic<bool> is_abandoned = false;
};

/// Consecutive bytes of an upload in one segment.
struct UploadPart {
  std::shared_ptr<OpenSegment> segment;
  uint64_t segment_offset = 0;
  uint64_t length = 0;
  pb::SegmentProgress progress;  ///< Set by wait_for_upload.
};

/// Where the pieces of a ByteMap went, concatenated in offset order.
using Upload = std::vector<UploadPart>;

/// One of the sequences of segments that a file's large uploads fill concurrently.
struct StreamId {
  InodeId inode = 0;
  uint32_t index = 0;

  auto operator<=>(const StreamId&) const = default;
};

/// Chooses the segments for files' bytes and writes them. Whole stripes are coded and the rest is
/// staged. Small uploads of all files share one open segment for each SegmentClass, and a stream
/// with large uploads gets its own. Thread-safe.
class SegmentUploader {
 public:
  SegmentUploader(MetaClient& meta, DepotPool& depots, rpc::Runtime& runtime,
                  Duration write_timeout);

  /// Sends `bytes` and requests their sync. Fails if the policy's own layout is not placeable (P4).
  Result<Upload> start_upload(StreamId stream, PolicyId policy, const ByteMap& bytes,
                              const std::stop_token& stop_token);
  /// Returns once `upload` is durable.
  Status wait_for_upload(Upload& upload, const std::stop_token& stop_token);
  /// Stops using the segments of `upload`, whose reservations the shard has refused.
  void abandon_segments(const Upload& upload);

  /// Returns whether to retry an upload that has been failing since `first_failure_time`. Uploads
  /// under a policy that cannot be placed share one timeout, so later ones fail at once.
  bool should_retry(PolicyId policy, const Error& error, TimePoint first_failure_time);

  /// Closes the segments that only `inode` uses.
  void close_file_segments(InodeId inode);
  void close_idle_segments();

 private:
  static constexpr StreamId kSharedOwner{0, 0};
  using SlotKey = std::pair<StreamId, SegmentClass>;

  struct Slot {
    std::shared_ptr<OpenSegment> segment;  ///< Null while a thread is opening one.
    TimePoint last_use_time;
  };
  struct Outage {
    TimePoint start_time;
    TimePoint last_failure_time;
  };

  Result<pb::Policy> get_placeable_policy(PolicyId policy_id);
  bool is_usable(const OpenSegment& segment) const;
  Result<std::shared_ptr<OpenSegment>> get_segment(SlotKey key, uint64_t length,
                                                   const std::stop_token& stop_token);

  MetaClient& meta_;
  DepotPool& depots_;
  const Duration write_timeout_;
  ReservationPool reservations_;
  std::mutex mutex_;
  std::condition_variable_any segment_opened_;
  std::map<SlotKey, Slot> slots_;
  absl::flat_hash_map<PolicyId, Outage> outages_;
};

}  // namespace exnode::client
