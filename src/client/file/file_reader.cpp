#include "client/file/file_reader.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "client/data/read_channels.h"
#include "exnode/cached_copies.h"
#include "protocol/operations/layout.h"

namespace exnode::client {
namespace {

/// A sequential reader fetches the layout of this many bytes at once.
constexpr uint64_t kMinLayoutFetchLength = 256 * kMiB;
/// How long a read first waits for the unreachable depots of a layout that it has just fetched.
constexpr Duration kFirstAttemptTimeout = 1s;
/// A read that has waited this long for bytes that had moved is repeated ahead of the queues.
constexpr Duration kMinUrgentDelay = 250ms;
constexpr Duration kRetryDelay = 50ms;
/// Attempts with a fresh layout after which missing or corrupt fragments count as lost.
constexpr uint32_t kMaxLossCount = 4;

Result<LayoutUpdate> parse_layout(uint64_t offset, pb::GetLayoutReply reply) {
  LayoutUpdate update{std::move(*reply.mutable_inode()), {{offset, reply.end_offset()}}};
  for (pb::Segment& segment : *reply.mutable_segments()) {
    auto& entry = update.segments[segment.id()];
    entry = std::make_shared<pb::Segment>(std::move(segment));
  }
  for (const pb::Extent& extent : reply.extents()) {
    const auto segment = update.segments.find(extent.segment());
    if (segment == update.segments.end() ||
        extent.segment_offset() + extent.length() > segment->second->length()) {
      return make_error(ErrorCode::kCorrupt, "the extent at offset {} is not within segment {}",
                        extent.offset(), extent.segment());
    }
    update.extents.push_back(from_proto(extent));
  }
  return update;
}

pb::GetLayoutRequest make_layout_request(InodeId inode, FileRange range, uint64_t min_length) {
  pb::GetLayoutRequest request;
  request.set_inode(inode);
  request.set_offset(range.begin);
  request.set_length(std::max(range.end - range.begin, min_length));
  request.set_uses_copies(true);
  return request;
}

/// Ends a partial `slice` of `range` at a sector, because the next one may be of another data
/// version. Returns false, with no effect, if nothing would remain.
bool trim_to_sectors(LayoutSlice& slice, FileRange range) {
  if (slice.range.end >= range.end) return true;
  const uint64_t end = slice.range.end - (slice.range.end % kSectorSize);
  if (end <= range.begin) return false;
  slice.range.end = end;
  std::erase_if(slice.extents,
                [&](const MappedExtent& mapped) { return mapped.extent.offset >= end; });
  if (!slice.extents.empty()) {
    Extent& last = slice.extents.back().extent;
    last = last.clip(range.begin, end);
  }
  return true;
}

}  // namespace

void fetch_layout_pages(FileContext& context, std::shared_ptr<FileWriter> writer, FileRange range,
                        uint64_t min_length) {
  const InodeId inode = writer->get_inode();
  const CallOptions options{.stop_token = context.scheduler.get_stop_token(),
                            .required_session = writer->get_session()};
  context.meta.call_async(op::kGetLayout, get_shard(inode),
                          make_layout_request(inode, range, min_length), options,
                          [&context, writer = std::move(writer), range,
                           min_length](Result<pb::GetLayoutReply> reply) mutable {
                            if (!reply) return;
                            if (min_length == 0) {  // After a swap, the depots may be new.
                              for (const pb::Segment& segment : reply->segments())
                                open_read_channels(context.depots, segment);
                            }
                            const FileRange remainder{reply->end_offset(), range.end};
                            if (remainder.begin < remainder.end)
                              fetch_layout_pages(context, writer, remainder, min_length);
                            if (const auto update = parse_layout(range.begin, std::move(*reply)))
                              context.layouts.apply_update(*update);
                          });
}

void FileReader::prefetch_layout(FileRange range) {
  if (range.begin >= range.end) return;
  std::unique_lock lock(layout_prefetch_mutex_);
  if (!layout_prefetch_.expired()) return;
  const std::shared_ptr<FileWriter> writer(
      &writer_, [owner = writer_.shared_from_this()](FileWriter*) mutable { owner.reset(); });
  layout_prefetch_ = writer;
  lock.unlock();
  fetch_layout_pages(context_, writer, range, kMinLayoutFetchLength);
}

Result<pb::Inode> FileReader::get_current_inode(const std::stop_token& stop_token) {
  const InodeId id = writer_.get_inode();
  if (TRY(context_.meta.get_session(get_shard(id), {.stop_token = stop_token})) !=
      writer_.get_session()) {
    return make_error(ErrorCode::kSessionExpired, "the session that opened inode {} has ended", id);
  }
  pb::Inode inode = TRY(context_.inodes.get_inode(id, stop_token));
  writer_.merge_record(inode);
  return inode;
}

Result<LayoutSlice> FileReader::get_slice(const pb::Inode& inode, FileRange range,
                                          const std::stop_token& stop_token, bool avoids_copies,
                                          bool needs_known_end) {
  if (auto slice =
          avoids_copies ? std::nullopt : context_.layouts.find_slice(inode, range, needs_known_end);
      slice && trim_to_sectors(*slice, range))
    return std::move(*slice);
  pb::GetLayoutRequest request = make_layout_request(inode.id(), range, kMinLayoutFetchLength);
  request.set_uses_copies(!avoids_copies);
  auto reply = TRY(context_.call_shard(op::kGetLayout, request, writer_.get_session(), stop_token));
  LayoutUpdate update = TRY(parse_layout(range.begin, std::move(reply)));
  update.is_fallback = avoids_copies;
  context_.layouts.apply_update(update);

  // Built from the reply, because a concurrent update may already have replaced the cached entry.
  LayoutSlice slice{update.inode.size(), {range.begin, std::min(range.end, update.ranges[0].end)}};
  for (const Extent& extent : update.extents) {
    if (extent.offset >= slice.range.end || extent.get_end() <= range.begin) continue;
    slice.extents.push_back(
        {extent.clip(range.begin, slice.range.end), update.segments.at(extent.segment)});
  }
  trim_to_sectors(slice, range);
  return slice;
}

Result<BufferList> FileReader::read(uint64_t offset, size_t length,
                                    const std::stop_token& stop_token,
                                    const ReadOptions& read_options) {
  if (offset >= kMaxFileSize || length == 0) return BufferList();
  const FileRange range{offset, offset + std::min<uint64_t>(length, kMaxFileSize - offset)};
  Attempt attempt{{.retry_timeout = std::min(kFirstAttemptTimeout, context_.outage_timeout),
                   .stop_token = stop_token,
                   .is_layout_cached = true}};
  TransferOptions& options = attempt.options;
  Duration remaining_timeout = context_.outage_timeout;
  for (uint32_t loss_count = 0;;) {
    const TimePoint start_time = Clock::now();
    const size_t failed_segment_count = attempt.failed_segments.size();
    Result<BufferList> bytes = try_read(range, attempt, read_options);
    if (bytes) return bytes;
    if (std::exchange(attempt.has_old_size, false)) continue;
    const Error& error = bytes.error();
    if (std::exchange(attempt.has_failed_copy, false) && !stop_token.stop_requested()) {
      // An outdated layout says nothing about the file's current copies.
      attempt.avoids_copies =
          !std::exchange(options.is_layout_cached, false) || !is_stale_layout(error);
      context_.layouts.discard_extents(writer_.get_inode());
      read_ahead_.discard_prefetched();
      continue;
    }
    const bool is_loss = error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorrupt;
    if (!is_loss && !is_stale_layout(error) && error.code != ErrorCode::kUnavailable) return bytes;

    // A swap or a repair may have moved the bytes.
    context_.layouts.discard_extents(writer_.get_inode());
    read_ahead_.discard_prefetched();
    const Duration duration = Clock::now() - start_time;
    // The bytes of another attempt in the same queue could be released before their turn too.
    if (is_stale_layout(error) && duration > kMinUrgentDelay) attempt.kind = Transfer::kUrgentRead;
    if (std::exchange(options.is_layout_cached, false)) continue;
    // Bytes are lost only if a later layout still names their segment.
    if (is_stale_layout(error) && attempt.failed_segments.size() > failed_segment_count) continue;
    // Time beyond retry_timeout passed in the queues of depots that work.
    remaining_timeout -= std::min(duration, options.retry_timeout) + kRetryDelay;
    if ((is_loss && ++loss_count == kMaxLossCount) || remaining_timeout <= 0s) {
      spdlog::error("cannot read inode {} at offset {}: {}", writer_.get_inode(), offset, error);
      return bytes;
    }
    options.retry_timeout = std::min(2 * options.retry_timeout, remaining_timeout);
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<BufferList> FileReader::read_saved_range(const pb::Inode& inode, FileRange range,
                                                const std::stop_token& stop_token) {
  ByteMap bytes;
  if (range.begin >= inode.size()) return bytes.read_range(range);
  Attempt attempt{{.retry_timeout = kFirstAttemptTimeout, .stop_token = stop_token}};
  const FileRange saved_range{range.begin, std::min(range.end, inode.size())};
  auto size = read_committed(inode, saved_range, attempt, /*cache=*/nullptr, bytes);
  if (attempt.has_failed_copy) {
    attempt.avoids_copies = true;
    bytes = {};
    size = read_committed(inode, saved_range, attempt, /*cache=*/nullptr, bytes);
  }
  if (size) return bytes.read_range(range);
  context_.layouts.discard_extents(inode.id());  // A swap or a repair may have moved the bytes.
  return std::unexpected(size.error());
}

Result<BufferList> FileReader::try_read(FileRange range, Attempt& attempt,
                                        const ReadOptions& read_options) {
  const TransferOptions& options = attempt.options;
  // In this order, bytes that commit meanwhile are in the snapshot, the record or both.
  DirtySnapshot dirty = writer_.take_snapshot(range);
  pb::Inode inode = TRY(get_current_inode(options.stop_token));
  // Only the shard knows where an append lands, and whether another client's write follows ours.
  if ((dirty.has_appends && range.end > inode.size()) ||
      inode.data_version() > dirty.pending_data_version.value_or(inode.data_version())) {
    std::shared_ptr<void> wait = read_options.observer ? read_options.observer() : nullptr;
    TRY(writer_.drain_writes(options.stop_token));
    wait.reset();
    dirty = writer_.take_snapshot(range);
    // These writes began during the read. One that follows an append would make it read as a hole.
    if (dirty.has_appends) dirty = {};
    inode = TRY(get_current_inode(options.stop_token));
  }
  uint64_t size = inode.size();
  if (range.begin < size) {
    SegmentCache* cache = read_options.bypasses_cache ? nullptr : &context_.segments;
    size = TRY(read_committed(inode, range, attempt, cache, dirty.bytes));
  }
  return dirty.bytes.read_range(
      {range.begin, std::min(range.end, std::max(size, dirty.end_offset))});
}

Result<uint64_t> FileReader::read_committed(const pb::Inode& inode, FileRange range,
                                            Attempt& attempt, SegmentCache* cache, ByteMap& bytes) {
  uint64_t size = inode.size();
  const bool is_clipped = range.end > size;
  range.end = std::min(range.end, size);
  std::vector<ExtentRead> reads;
  std::map<SegmentId, std::shared_ptr<const pb::Segment>> segments;
  for (FileRange gap : bytes.find_gaps(range)) {
    while (gap.begin < gap.end) {
      // The remainder of a partly cached gap could be of a later data version, and tear a write.
      const LayoutSlice slice = TRY(get_slice(inode, gap, attempt.options.stop_token,
                                              attempt.avoids_copies, /*needs_known_end=*/true));
      if (is_clipped && slice.range.end == range.end && slice.file_size > inode.size() &&
          TRY(get_current_inode(attempt.options.stop_token)).data_version() >
              inode.data_version()) {
        // The old size would cut the bytes of a newer version.
        attempt.has_old_size = true;
        return make_error(ErrorCode::kConflict, "inode {} has grown during the read", inode.id());
      }
      size = std::min(size, slice.file_size);
      gap.begin = slice.range.end;
      for (const auto& [extent, segment] : slice.extents) {
        segments.try_emplace(extent.segment, segment);
      }
      std::ranges::move(read_ahead_.get_reads(slice.extents, cache, attempt.kind),
                        std::back_inserter(reads));
    }
  }
  prefetch_layout(read_ahead_.record_read(inode, range, cache));
  const TimePoint start_time = Clock::now();
  read_ahead_.start_wait();
  const absl::Cleanup finish_wait = [&] { read_ahead_.finish_wait(); };
  for (const ExtentRead& read : reads) {
    const Status status = read.wait_for_bytes(attempt.options, bytes);
    if (status) continue;
    const pb::Segment& segment = *segments.at(read.extent.segment);
    attempt.has_failed_copy = holds_copies(segment);
    // A segment swap moves the bytes but keeps the segment's ID, so its fragments identify it.
    attempt.failed_segments.insert(segment.fragments(0).allocation());
    return std::unexpected(status.error());
  }
  if (cache == nullptr) return size;
  if (const auto region = read_ahead_.record_wait(inode, range, Clock::now() - start_time);
      region && get_slice(inode, *region, attempt.options.stop_token)) {
    read_ahead_.prefetch_region(inode, *region, *cache);
  }
  return size;
}

Result<uint64_t> FileReader::seek(uint64_t offset, int whence, const std::stop_token& stop_token) {
  if (whence != SEEK_DATA && whence != SEEK_HOLE) return make_posix_error(EINVAL);
  TRY(writer_.drain_writes(stop_token));
  const pb::Inode inode = TRY(get_current_inode(stop_token));
  if (offset >= inode.size()) return make_posix_error(ENXIO);
  // Holes consist of whole blocks. Archivers disagree on the format of unaligned sparse regions.
  constexpr uint64_t kBlockSize = 4096;
  const auto round_down = [](uint64_t value) { return value - value % kBlockSize; };
  uint64_t hole_start = round_down(offset);
  for (uint64_t position = hole_start; position < inode.size();) {
    const LayoutSlice slice = TRY(get_slice(inode, {position, inode.size()}, stop_token));
    for (const MappedExtent& source : slice.extents) {
      const uint64_t data_start = round_down(source.extent.offset);
      if (whence == SEEK_DATA) return std::max(offset, data_start);
      if (data_start > hole_start) return std::max(offset, hole_start);
      hole_start = round_down(source.extent.get_end() + kBlockSize - 1);
    }
    position = slice.range.end;
    if (whence == SEEK_HOLE && hole_start + kBlockSize <= position) break;
  }
  if (whence == SEEK_DATA) return make_posix_error(ENXIO);
  return std::clamp<uint64_t>(hole_start, offset, inode.size());
}

}  // namespace exnode::client
