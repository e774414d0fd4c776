#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "client/data/segment_reader.h"
#include "migrator/read_plan.h"
#include "migrator/services.h"

namespace exnode::migrator {

/// Reads the ranges of an order in sequence, a few batches ahead of the caller.
class SourceStream {
 public:
  struct Chunk {
    struct Piece {
      int range_index = 0;
      uint64_t range_offset = 0;
      uint64_t length = 0;
    };
    std::vector<Piece> pieces;  ///< The readable ones.
    BufferList bytes;           ///< Of `pieces`, in sequence.
    std::vector<std::pair<int, Error>> unreadable_ranges;
  };

  /// Sends the first requests. `order` must outlive the stream. With `step_bytes`, chunks have
  /// that size and only one is read ahead, so that the reads follow the caller's pace.
  /// `acquire_tokens` precedes each read, and receives its cost in bytes.
  SourceStream(client::DepotPool& depots, const pb::CopyOrder& order, const ClaimContext& claim,
               std::optional<uint64_t> step_bytes, std::function<void(uint64_t)> acquire_tokens);

  bool is_at_end() const { return pending_batches_.empty(); }
  /// Fails only with kCancelled.
  Result<Chunk> read_chunk();

 private:
  struct Source {
    std::shared_ptr<const pb::Segment> segment;
    std::optional<Error> outage;  ///< Set after a timeout, so that the order waits only once.
    /// A range that needs no unavailable fragment has failed too, so no other is tried.
    bool has_failed_intact_read = false;
  };

  void send_requests();
  Result<BufferList> wait_for_read(client::SegmentRead& request, Source& source);

  client::DepotPool& depots_;
  const ClaimContext claim_;
  absl::flat_hash_map<SegmentId, Source> sources_;
  const std::vector<ReadBatch> batches_;
  const size_t max_pending_count_;
  const std::function<void(uint64_t)> acquire_tokens_;
  size_t finished_batch_count_ = 0;
  std::deque<std::vector<client::SegmentRead>> pending_batches_;
};

}  // namespace exnode::migrator
