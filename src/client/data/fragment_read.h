#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/data/depot_pool.h"
#include "client/data/transfer_options.h"
#include "exnode/segment_geometry.h"

namespace exnode::client {

/// The bytes [begin, end) of the fragment at `index`.
struct FragmentRange {
  uint32_t index = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
};

/// Obtains nonempty ranges of distinct fragments of one segment: from those fragments where they
/// answer, else from any `data_count` fragments. Construction sends the first requests; retries,
/// hedges and decoding happen in wait_for_buffers. Not thread-safe.
class FragmentRead {
 public:
  /// The ranges span at most kMaxDepotTransferSize. A mirror takes one, whose index is ignored.
  FragmentRead(DepotPool& depots, std::shared_ptr<const pb::Segment> segment,
               std::vector<FragmentRange> ranges, pb::Priority priority,
               Transfer transfer = Transfer::kRead);
  FragmentRead(FragmentRead&&) = default;
  /// Cancels the pending background requests.
  ~FragmentRead();

  /// Returns one buffer for each range. Errors: see SegmentRead::wait_for_bytes.
  Result<BufferList> wait_for_buffers(const TransferOptions& options);

 private:
  struct Attempt;
  struct Inbox;

  bool is_requested(uint32_t index) const;
  /// Returns the part of fragment `index` that decoding needs; empty if it is all padding.
  FragmentRange get_decoding_range(uint32_t index) const;
  /// Returns an attempt that has delivered `range` or, if `may_be_pending`, is expected to.
  const Attempt* find_attempt(const FragmentRange& range, bool may_be_pending) const;
  bool has_direct_attempts(bool may_be_pending) const;
  std::vector<uint32_t> find_decoding_sources(bool may_be_pending) const;

  void start_attempt(const FragmentRange& range);
  /// Starts the attempts that decoding lacks. Returns false if too few fragments remain for it.
  bool start_decoding_attempts();
  void receive_replies(Duration timeout);
  /// Tells the thread's WaitObserver, if any, about the pending attempts.
  void report_wait(TimePoint start_time) const;
  /// Sets `hedge_permit` if a hedge needs it; see HedgeLimiter.
  void mark_late_attempts(std::shared_ptr<void>& hedge_permit);
  /// Returns whether `attempt` is pending on a depot that works, however slowly.
  bool expects_reply(const Attempt& attempt) const;
  /// Returns the error that ends the read while too few fragments are usable, if any.
  std::optional<Error> find_final_error(Duration elapsed, const TransferOptions& options) const;

  bool has_corrupt_block() const;
  BufferList assemble_buffers() const;
  Result<BufferList> read_halves(const TransferOptions& options) const;

  DepotPool* depots_;
  std::shared_ptr<const pb::Segment> segment_;
  SegmentGeometry geometry_;
  std::vector<FragmentRange> ranges_;
  pb::Priority priority_;
  Transfer transfer_;
  uint64_t cancellation_id_;
  uint64_t begin_;  ///< With end_, the smallest range that contains all of ranges_.
  uint64_t end_;
  std::vector<std::shared_ptr<Attempt>> attempts_;
  Duration send_duration_{};
  std::shared_ptr<Inbox> inbox_;
};

}  // namespace exnode::client
