#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "client/data/depot_pool.h"
#include "client/data/straggler_detector.h"
#include "client/data/stripe_encoder.h"
#include "common/polling.h"

namespace exnode::client {

/// Tracks the unacknowledged appends of one segment, in batches of one append a fragment, and
/// detects stalled depots. Thread-safe, but calls of send_batch must be serialized.
class AppendWindow : public std::enable_shared_from_this<AppendWindow> {
 public:
  /// `depots` and `segment` must outlive every call; replies use neither.
  AppendWindow(DepotPool& depots, const pb::Segment& segment, pb::Priority priority,
               Transfer transfer);

  /// Returns the bytes for each fragment that the next batch should have.
  size_t get_append_size() const;
  /// Blocks until another batch may be sent.
  Status wait_for_capacity(const std::stop_token& stop_token);
  /// If `progress` is set, the batch is a sync, and its acknowledgment establishes that progress.
  void send_batch(std::vector<FragmentAppend> appends, std::optional<pb::SegmentProgress> progress);
  /// Blocks until at least `length` bytes are durable.
  Result<pb::SegmentProgress> wait_for_progress(uint64_t length, const std::stop_token& stop_token);
  Status get_status() const;

 private:
  struct Batch {
    uint64_t pending_fragments = 0;  ///< A bit for each fragment index.
    TimePoint due_time;              ///< When the first peer replied, or should have.
    std::optional<pb::SegmentProgress> progress;
    size_t size = 0;
    std::optional<TimePoint> last_reply_time;
    TimePoint start_time = Clock::now();

    /// Returns whether some depots have replied, and much sooner than the pending ones can.
    bool has_stragglers(TimePoint now) const;
  };

  template <typename Predicate>
  Status wait_until(std::unique_lock<std::mutex>& lock, const std::stop_token& stop_token,
                    Predicate is_satisfied);
  void handle_reply(Batch& batch, uint32_t index, const Status& status);
  void exclude_straggler(const Batch& batch, uint32_t index);
  void check_for_stall(std::unique_lock<std::mutex>& lock);

  DepotPool& depots_;
  const pb::Segment& segment_;
  const pb::Priority priority_;
  const Transfer transfer_;
  const Duration straggler_exclusion_;
  std::vector<std::shared_ptr<DepotConnection>> connections_;
  uint64_t unsynced_fragments_ = 0;

  mutable std::mutex mutex_;
  PollableCondition<> changed_;
  std::deque<Batch> batches_;
  size_t pending_size_ = 0;  ///< Of all `batches_`.
  StragglerDetector stragglers_;
  pb::SegmentProgress durable_progress_;
  std::optional<std::pair<uint64_t, Duration>>
      last_sync_;  ///< Its size and latency, until reported.
  std::optional<Error> error_;
  /// By fragment index: a slow depot stays excluded while its abandoned appends are pending.
  std::map<uint32_t, std::shared_ptr<void>> exclusions_;
};

}  // namespace exnode::client
