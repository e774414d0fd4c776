#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "client/data/reservation_pool.h"
#include "client/data/segment_writer.h"
#include "client/file/byte_map.h"
#include "client/file/fair_share.h"
#include "client/file/upload.h"

namespace exnode::client {

/// A segment that accepts more bytes. Its reservation ends with the last reference.
struct OpenSegment {
  OpenSegment(DepotPool& depots, std::shared_ptr<Reservation> open_reservation, Transfer transfer)
      : reservation(std::move(open_reservation)),
        writer(depots, reservation->get_segment(), pb::PRIORITY_FOREGROUND, transfer) {}
  ~OpenSegment();

  const std::shared_ptr<Reservation> reservation;
  SegmentWriter writer;
  const TimePoint creation_time = Clock::now();
  std::atomic<bool> is_abandoned = false;
};

/// One of the sequences of segments that a file's large uploads fill concurrently.
struct StreamId {
  InodeId inode = 0;
  uint32_t index = 0;

  auto operator<=>(const StreamId&) const = default;
};

/// Chooses the segments for files' bytes and writes them. Whole stripes are coded and the rest is
/// staged, unless enough short uploads are pending to be packed: to complete each other's stripes.
/// Small uploads of all files share one open segment for each SegmentClass, and a stream
/// with large uploads gets its own while its account has reservations left. Thread-safe.
class SegmentUploader {
 public:
  SegmentUploader(MetaClient& meta, DepotPool& depots, rpc::Runtime& runtime);

  /// Sends `bytes` and requests their sync. Fails if the policy's own layout is not placeable (P4).
  Result<Upload> start_upload(StreamId stream, Account account, const ByteMap& bytes,
                              const std::stop_token& stop_token);
  /// Returns `upload` with its progress, once it is durable.
  Result<Upload> wait_for_upload(Upload upload, const std::stop_token& stop_token);
  /// Stops using the segments of `upload`, whose reservations the shard has refused.
  void abandon_segments(const Upload& upload);

  /// Closes the segments that only `inode` uses.
  void close_file_segments(InodeId inode);
  void close_idle_segments();

 private:
  static constexpr StreamId kSharedOwner{0, 0};
  static constexpr StreamId kPackedOwner{0, 1};
  /// Well below the 8,192 reservations that a shard allows a session.
  static constexpr size_t kUnsharedSegmentLimit = 1024;
  using SlotKey = std::pair<StreamId, SegmentClass>;

  struct Slot {
    std::shared_ptr<OpenSegment> segment;  ///< Null while a thread is opening one.
    uint64_t remaining_length = 0;         ///< Of `segment`, that no upload has claimed.
    TimePoint last_use_time;
    std::optional<FairShare::Charge> charge;  ///< Absent for a shared segment.
  };

  Result<pb::Policy> get_placeable_policy(PolicyId policy_id);
  bool is_usable(const OpenSegment& segment) const;
  /// Claims between `min_length` and `max_length` bytes of an open segment. The caller appends
  /// them.
  Result<UploadPart> claim_part(SlotKey key, const pb::Policy& policy, Account account,
                                uint64_t min_length, uint64_t max_length,
                                const std::stop_token& stop_token);
  /// Sends `bytes` in parts of at least `unit` bytes, and adds those to `upload`.
  Status send_parts(SlotKey key, const pb::Policy& policy, Account account, const BufferList& bytes,
                    uint64_t unit, Upload& upload, const std::stop_token& stop_token);
  /// Returns the bytes of the short uploads that are not durable yet. The reference stays valid.
  std::atomic<uint64_t>& get_pending_bytes(const SegmentClass& segment_class);
  /// Waits while other uploads are likely to complete the last stripe of a packed part. Returns the
  /// number of the part's bytes that remain in an incomplete stripe.
  uint64_t wait_for_stripe(const UploadPart& part, const SegmentClass& segment_class,
                           const std::stop_token& stop_token);

  MetaClient& meta_;
  DepotPool& depots_;
  ReservationPool reservations_;
  FairShare unshared_segments_{kUnsharedSegmentLimit};
  std::mutex mutex_;
  std::condition_variable_any segment_opened_;
  std::condition_variable_any bytes_packed_;
  std::map<SlotKey, Slot> slots_;
  std::map<SegmentClass, std::atomic<uint64_t>> pending_bytes_;
};

}  // namespace exnode::client
