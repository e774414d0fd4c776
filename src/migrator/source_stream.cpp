#include "migrator/source_stream.h"

namespace exnode::migrator {
namespace {

constexpr size_t kMaxPendingBatchCount = 3;
/// Short, because the shard plans an unreadable file again and the worker has other files to copy.
constexpr Duration kReadRetryTimeout = 2s;

/// Appends bytes [offset, offset + length) of `buffers` to `output`.
void append_slices(const BufferList& buffers, uint64_t offset, uint64_t length,
                   BufferList& output) {
  for (const Buffer& buffer : buffers) {
    if (offset >= buffer.size()) {
      offset -= buffer.size();
      continue;
    }
    const uint64_t slice_length = std::min(length, buffer.size() - offset);
    output.push_back(buffer.get_slice(std::exchange(offset, 0), slice_length));
    length -= slice_length;
    if (length == 0) break;
  }
  CHECK(length == 0);
}

}  // namespace

SourceStream::SourceStream(client::DepotPool& depots, const pb::CopyOrder& order,
                           const ClaimContext& claim, std::optional<uint64_t> step_bytes)
    : depots_(depots),
      claim_(claim),
      batches_(plan_reads(order, step_bytes.value_or(kBatchBytes))),
      max_pending_count_(step_bytes ? 1 : kMaxPendingBatchCount) {
  for (const pb::Segment& segment : order.segments()) {
    sources_[segment.id()].segment = std::make_shared<const pb::Segment>(segment);
  }
  send_requests();
}

void SourceStream::send_requests() {
  for (size_t index = finished_batch_count_ + pending_batches_.size();
       index < batches_.size() && pending_batches_.size() < max_pending_count_; ++index) {
    std::vector<client::SegmentRead>& requests = pending_batches_.emplace_back();
    for (const ReadBatch::Read& read : batches_[index].reads) {
      requests.emplace_back(depots_, sources_.at(read.segment).segment, read.offset, read.length,
                            claim_.priority);
    }
  }
}

Result<BufferList> SourceStream::wait_for_read(client::SegmentRead& request, Source& source) {
  if (source.outage) return std::unexpected(*source.outage);
  auto bytes = request.wait_for_bytes({claim_.priority, kReadRetryTimeout, claim_.stop_token});
  if (!bytes && bytes.error().code == ErrorCode::kUnavailable) source.outage = bytes.error();
  return bytes;
}

Result<SourceStream::Chunk> SourceStream::read_chunk() {
  const ReadBatch& batch = batches_[finished_batch_count_];
  std::vector<Result<BufferList>> results;
  results.reserve(batch.reads.size());
  for (size_t index = 0; index < batch.reads.size(); ++index) {
    results.push_back(
        wait_for_read(pending_batches_.front()[index], sources_.at(batch.reads[index].segment)));
    if (claim_.stop_token.stop_requested()) {
      return make_error(ErrorCode::kCancelled, "the claim was abandoned");
    }
  }
  pending_batches_.pop_front();
  ++finished_batch_count_;
  send_requests();

  Chunk chunk;
  for (const ReadBatch::Piece& piece : batch.pieces) {
    const Result<BufferList>& result = results[piece.read_index];
    if (result) {
      append_slices(*result, piece.read_offset, piece.length, chunk.bytes);
      chunk.pieces.push_back({piece.range_index, piece.range_offset, piece.length});
    } else {
      chunk.unreadable_ranges.emplace_back(piece.range_index, result.error());
    }
  }
  return chunk;
}

}  // namespace exnode::migrator
