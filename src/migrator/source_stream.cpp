#include "migrator/source_stream.h"

#include "common/background_thread.h"
#include "exnode/intact_range.h"

namespace exnode::migrator {
namespace {

constexpr size_t kMaxPendingBatchCount = 3;
constexpr uint64_t kMaxBatchBytes = 40 * kMiB;
/// Short, because the shard plans an unreadable file again and the worker has other files to copy.
constexpr Duration kReadRetryTimeout = 2s;
/// What a request counts against the pace.
constexpr uint64_t kReadCostBytes = 16 * kKiB;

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

/// `offset` is the position of `piece` in `bytes`.
void add_piece(const ReadBatch::Piece& piece, const Result<BufferList>& bytes, uint64_t offset,
               SourceStream::Chunk& chunk) {
  if (bytes) {
    append_slices(*bytes, offset, piece.length, chunk.bytes);
    chunk.pieces.push_back({piece.range_index, piece.range_offset, piece.length});
  } else {
    chunk.unreadable_ranges.emplace_back(piece.range_index, bytes.error());
  }
}

uint64_t get_unavailable_mask(client::DepotPool& depots, const pb::Segment& segment) {
  uint64_t mask = segment.damaged_fragments();
  for (int index = 0; index < segment.fragments_size(); ++index) {
    if (depots.is_unresponsive(segment.fragments(index).depot())) mask |= uint64_t{1} << index;
  }
  return mask;
}

/// Returns less beside jobs, whose memory and caches the bytes in flight occupy, and more for a
/// coded source on disks that seek.
uint64_t choose_batch_bytes(client::DepotPool& depots, const pb::CopyOrder& order) {
  uint64_t size = has_foreground_activity() ? kBatchBytes / 2 : kBatchBytes;
  for (const pb::Segment& segment : order.segments()) {
    const bool has_seeks = std::ranges::any_of(segment.fragments(), [&](const auto& fragment) {
      return depots.get_connection(fragment.depot())->get_preferred_window() != 0;
    });
    // Each read of a disk pays a seek, so each fragment's share must be large.
    if (has_seeks)
      return std::min(kBatchBytes * std::max(segment.data_count(), 1U), kMaxBatchBytes);
    if (segment.data_count() > 1) size = kBatchBytes;
  }
  return size;
}

}  // namespace

SourceStream::SourceStream(client::DepotPool& depots, const pb::CopyOrder& order,
                           const ClaimContext& claim, std::optional<uint64_t> step_bytes,
                           std::function<void(uint64_t)> acquire_tokens)
    : depots_(depots),
      claim_(claim),
      batches_(plan_reads(order, step_bytes.value_or(choose_batch_bytes(depots, order)))),
      max_pending_count_(step_bytes ? 1 : kMaxPendingBatchCount),
      acquire_tokens_(std::move(acquire_tokens)) {
  for (const pb::Segment& segment : order.segments()) {
    sources_[segment.id()].segment = std::make_shared<const pb::Segment>(segment);
  }
  send_requests();
}

void SourceStream::send_requests() {
  for (size_t index = finished_batch_count_ + pending_batches_.size();
       index < batches_.size() && pending_batches_.size() < max_pending_count_; ++index) {
    std::vector<client::SegmentRead>& requests = pending_batches_.emplace_back();
    const ReadBatch& batch = batches_[index];
    for (const ReadBatch::Read& read : batch.reads) {
      acquire_tokens_(read.length + kReadCostBytes);
      requests.emplace_back(depots_, sources_.at(read.segment).segment, read.offset, read.length,
                            claim_.priority);
      yield_to_foreground();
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
    const ReadBatch::Read& read = batch.reads[piece.read_index];
    Source& source = sources_.at(read.segment);
    const uint64_t offset = read.offset + piece.read_offset;
    if (!result && source.outage && !source.has_failed_intact_read &&
        is_range_intact(*source.segment, offset, piece.length,
                        get_unavailable_mask(depots_, *source.segment))) {
      const auto bytes =
          client::SegmentRead(depots_, source.segment, offset, piece.length, claim_.priority)
              .wait_for_bytes({claim_.priority, kReadRetryTimeout, claim_.stop_token});
      source.has_failed_intact_read = !bytes;
      add_piece(piece, bytes, 0, chunk);
      continue;
    }
    if (result || source.outage || piece.length == read.length) {
      add_piece(piece, result, piece.read_offset, chunk);
      continue;
    }
    // The merged read may have failed because of another file's bytes.
    client::SegmentRead request(depots_, source.segment, offset, piece.length, claim_.priority);
    add_piece(piece, wait_for_read(request, source), 0, chunk);
  }
  return chunk;
}

}  // namespace exnode::migrator
