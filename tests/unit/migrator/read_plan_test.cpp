#include "migrator/read_plan.h"

#include <gtest/gtest.h>

#include <random>

namespace exnode::migrator {
namespace {

void add_range(pb::CopyOrder& order, SegmentId segment, uint64_t offset, uint64_t length) {
  pb::Extent& source = *order.add_ranges()->mutable_source();
  source.set_segment(segment);
  source.set_segment_offset(offset);
  source.set_length(length);
}

TEST(ReadPlanTest, MergesNeighborsOfOneSegmentInAnyOrder) {
  pb::CopyOrder order;
  add_range(order, 64, 8192, 4096);
  add_range(order, 128, 4096, 4096);
  add_range(order, 64, 0, 4096);
  add_range(order, 64, kMiB, 4096);

  const std::vector<ReadBatch> batches = plan_reads(order);

  ASSERT_EQ(batches.size(), 1);
  ASSERT_EQ(batches[0].reads.size(), 3);
  EXPECT_EQ(batches[0].reads[0].length, 12288);
}

TEST(ReadPlanTest, PiecesTileTheRangesWithinBoundedBatches) {
  std::mt19937_64 random(1);
  pb::CopyOrder order;
  for (int index = 0; index < 3000; ++index) {
    const uint64_t max_length = index % 1000 == 0 ? 50 * kMiB : 8 * kKiB;
    add_range(order, 64 * (1 + random() % 3), random() % (8 * kMiB), 1 + random() % max_length);
  }

  int range_index = 0;
  uint64_t range_offset = 0;
  for (const ReadBatch& batch : plan_reads(order)) {
    uint64_t byte_count = 0;
    for (const ReadBatch::Piece& piece : batch.pieces) {
      ASSERT_EQ(std::pair(piece.range_index, piece.range_offset),
                std::pair(range_index, range_offset));
      const pb::Extent& source = order.ranges(range_index).source();
      const ReadBatch::Read& read = batch.reads.at(piece.read_index);
      EXPECT_EQ(read.segment, source.segment());
      EXPECT_EQ(read.offset + piece.read_offset, source.segment_offset() + range_offset);
      EXPECT_LE(piece.read_offset + piece.length, read.length);
      byte_count += piece.length;
      range_offset = (range_offset + piece.length) % source.length();
      if (range_offset == 0) ++range_index;
    }
    EXPECT_LE(byte_count, kBatchBytes);
    EXPECT_LE(batch.pieces.size(), kMaxPiecesPerBatch);
  }
  EXPECT_EQ(range_index, order.ranges_size());
}

}  // namespace
}  // namespace exnode::migrator
