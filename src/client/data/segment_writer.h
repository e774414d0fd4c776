#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <stop_token>
#include <vector>

#include "client/data/depot_pool.h"
#include "common/buffer.h"
#include "exnode/segment_geometry.h"

namespace exnode::client {

class AppendWindow;
class StripeEncoder;

/// Streams bytes into a reserved segment: codes whole stripes on the calling thread and pipelines
/// appends of 1 to 4 MiB a fragment, with under 68 MiB in flight unless the code is wider than 36.
/// Thread-safe, and concurrent syncs share depot requests.
///
/// Any error but kCancelled is permanent: the caller keeps the last progress that it obtained and
/// writes the rest to a new segment. A depot that stalls while its peers answer fails the writer
/// within a fraction of a second, unless the policy cannot be placed without it.
class SegmentWriter {
 public:
  /// `segment` has length 0 and write capabilities.
  SegmentWriter(DepotPool& depots, pb::Segment segment,
                pb::Priority priority = pb::PRIORITY_FOREGROUND,
                Transfer transfer = Transfer::kAppend);
  /// Does not block.
  ~SegmentWriter();

  /// Adds `bytes` contiguously and returns their segment offset. They are not copied and must not
  /// change. Blocks while the pipeline is full. After kCancelled they remain in the segment.
  Result<uint64_t> append(const BufferList& bytes, const std::stop_token& stop_token = {});
  /// Sends the whole stripes that append has held back, without a sync.
  Status send_stripes(const std::stop_token& stop_token = {});

  /// Makes the appended bytes durable: all of a mirror's, or the whole stripes of an erasure code.
  Result<pb::SegmentProgress> sync(const std::stop_token& stop_token = {});
  /// As sync, but also writes a short final stripe. No append may follow.
  Result<pb::SegmentProgress> finish(const std::stop_token& stop_token = {});

  /// The two halves of sync, for callers that append or sync other segments meanwhile. start_sync
  /// returns the length to wait for.
  Result<uint64_t> start_sync(const std::stop_token& stop_token = {});
  /// The returned progress may exceed `length`. If `length` is in an incomplete stripe, waits for
  /// the append that completes it, and sends the sync.
  Result<pb::SegmentProgress> wait_for_sync(uint64_t length,
                                            const std::stop_token& stop_token = {});

  /// Returns the number of logical bytes appended.
  uint64_t get_length() const { return length_; }
  bool has_failed() const;
  const pb::Segment& get_segment() const { return segment_; }

 private:
  /// Returns the number of logical bytes that the next batch of appends should carry.
  uint64_t get_batch_length() const;
  /// Sends the first `length` pending bytes. Requires `mutex_`.
  Status send_pending(uint64_t length, bool is_sync, const std::stop_token& stop_token);
  Result<uint64_t> send_sync(bool is_final, const std::stop_token& stop_token);

  const pb::Segment segment_;
  const SegmentGeometry geometry_;
  const std::shared_ptr<AppendWindow> window_;
  std::mutex mutex_;  ///< Orders appends. Replies do not take it.
  const std::unique_ptr<StripeEncoder> encoder_;
  std::atomic<uint64_t> length_ = 0;
  std::atomic<uint64_t> sync_length_ = 0;  ///< The length that the last sync sent covers.
  bool is_finished_ = false;
};

}  // namespace exnode::client
