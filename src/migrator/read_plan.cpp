#include "migrator/read_plan.h"

#include <algorithm>

namespace exnode::migrator {
namespace {

void merge_reads(const pb::CopyOrder& order, ReadBatch& batch) {
  const auto get_position = [&](const ReadBatch::Piece* piece) {
    const pb::Extent& source = order.ranges(piece->range_index).source();
    return std::pair(source.segment(), source.segment_offset() + piece->range_offset);
  };
  std::vector<ReadBatch::Piece*> pieces;
  pieces.reserve(batch.pieces.size());
  for (ReadBatch::Piece& piece : batch.pieces) pieces.push_back(&piece);
  std::ranges::sort(pieces, {}, get_position);
  for (ReadBatch::Piece* piece : pieces) {
    const auto [segment, offset] = get_position(piece);
    if (batch.reads.empty() || batch.reads.back().segment != segment ||
        offset > batch.reads.back().offset + batch.reads.back().length + kMaxReadGap) {
      batch.reads.push_back({segment, offset, 0});
    }
    ReadBatch::Read& read = batch.reads.back();
    piece->read_index = batch.reads.size() - 1;
    piece->read_offset = offset - read.offset;
    read.length = std::max(read.length, piece->read_offset + piece->length);
  }
}

}  // namespace

std::vector<ReadBatch> plan_reads(const pb::CopyOrder& order, uint64_t batch_bytes) {
  std::vector<ReadBatch> batches;
  uint64_t free_bytes = 0;
  for (int index = 0; index < order.ranges_size(); ++index) {
    const uint64_t range_length = order.ranges(index).source().length();
    for (uint64_t offset = 0; offset < range_length;) {
      if (free_bytes == 0 || batches.back().pieces.size() == kMaxPiecesPerBatch) {
        batches.emplace_back();
        free_bytes = batch_bytes;
      }
      const uint64_t length = std::min(range_length - offset, free_bytes);
      batches.back().pieces.push_back({index, offset, length});
      free_bytes -= length;
      offset += length;
    }
  }
  for (ReadBatch& batch : batches) merge_reads(order, batch);
  return batches;
}

}  // namespace exnode::migrator
