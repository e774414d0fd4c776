#pragma once

#include <vector>

#include "common/buffer.h"
#include "common/ids.h"
#include "proto/work_claims.pb.h"

namespace exnode::migrator {

inline constexpr uint64_t kBatchBytes = 4 * kMiB;
inline constexpr size_t kMaxPiecesPerBatch = 512;
/// Pieces this close in one segment are read together with the bytes between them.
inline constexpr uint64_t kMaxReadGap = 16 * kKiB;

/// A part of an order that is in memory at one time.
struct ReadBatch {
  struct Read {
    SegmentId segment = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
  };
  /// A range of the order, or a part of a long one.
  struct Piece {
    int range_index = 0;
    uint64_t range_offset = 0;
    uint64_t length = 0;
    size_t read_index = 0;
    uint64_t read_offset = 0;
  };

  std::vector<Piece> pieces;  ///< In the order's sequence.
  std::vector<Read> reads;
};

/// Divides the ranges of `order` into batches, each read with as few requests as possible.
std::vector<ReadBatch> plan_reads(const pb::CopyOrder& order, uint64_t batch_bytes = kBatchBytes);

}  // namespace exnode::migrator
