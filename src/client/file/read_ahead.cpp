#include "client/file/read_ahead.h"

#include <algorithm>

namespace exnode::client {
namespace {

constexpr uint64_t kTotalWindowBytes = 256 * kMiB;
constexpr uint64_t kMaxWindowBytes = 32 * kMiB;
/// The window is this multiple of the bytes read in sequence beyond a threshold.
constexpr uint64_t kWindowGrowthFactor = 4;
constexpr uint64_t kMinWindowBytes = 128 * kKiB;
/// Except at the start of a file, the threshold is this many request lengths, because the kernel
/// splits one large random read into sequential requests.
constexpr uint64_t kThresholdRequestCount = 8;
constexpr uint64_t kFragmentRequestBytes = kMiB;
constexpr size_t kMaxPrefetchedExtents = 8192;
/// The kernel's concurrent requests of one stream may be this many request lengths out of order.
constexpr uint64_t kReorderRequestCount = 4;
constexpr Duration kMaxIdleTime = 2s;

}  // namespace

void ReadAheadRegistry::add_stream(ReadAhead& stream) {
  const std::lock_guard lock(mutex_);
  streams_.insert(&stream);
  stream_count_ = streams_.size();
}

void ReadAheadRegistry::remove_stream(ReadAhead& stream) {
  const std::lock_guard lock(mutex_);
  streams_.erase(&stream);
  stream_count_ = streams_.size();
}

void ReadAheadRegistry::release_idle_streams() {
  const std::lock_guard lock(mutex_);
  absl::erase_if(streams_, [](ReadAhead* stream) { return stream->release_if_idle(); });
  stream_count_ = streams_.size();
}

uint64_t ReadAheadRegistry::get_window_limit() const {
  return std::min(kMaxWindowBytes, kTotalWindowBytes / std::max<size_t>(1, stream_count_));
}

ReadAhead::~ReadAhead() { registry_.remove_stream(*this); }

uint64_t ReadAhead::find_prefetched(const Extent& extent, std::vector<ExtentRead>& reads) const {
  uint64_t position = extent.offset;
  for (auto entry = reads_.upper_bound(position);
       entry != reads_.end() && position < extent.get_end(); ++entry) {
    const Extent& prefetched = entry->second.extent;
    if (prefetched.offset > position || prefetched.segment != extent.segment ||
        prefetched.segment_offset - prefetched.offset != extent.segment_offset - extent.offset) {
      break;
    }
    const uint64_t end = std::min(prefetched.get_end(), extent.get_end());
    reads.push_back({extent.clip(position, end), entry->second.transfer});
    position = end;
  }
  return position;
}

std::vector<ExtentRead> ReadAhead::get_reads(std::span<const MappedExtent> sources,
                                             SegmentCache* cache, Transfer kind) {
  if (kind == Transfer::kUrgentRead) {
    return start_extent_reads(depots_, cache, {sources.begin(), sources.end()}, kind);
  }
  std::vector<ExtentRead> reads;
  std::vector<MappedExtent> missing_sources;
  std::unique_lock lock(mutex_);
  for (const auto& [extent, segment] : sources) {
    const uint64_t position = find_prefetched(extent, reads);
    if (position == extent.get_end()) continue;
    missing_sources.push_back({extent.clip(position, extent.get_end()), segment});
  }
  lock.unlock();
  std::ranges::move(start_extent_reads(depots_, cache, std::move(missing_sources)),
                    std::back_inserter(reads));
  return reads;
}

FileRange ReadAhead::record_read(const pb::Inode& inode, FileRange range, SegmentCache* cache) {
  const uint64_t length = range.end - range.begin;
  const uint64_t tolerance = kReorderRequestCount * length;
  std::unique_lock lock(mutex_);
  last_read_time_ = Clock::now();
  if (range.begin > read_end_ + tolerance || range.end + tolerance < read_end_) {
    reads_.clear();
    run_begin_ = range.begin;
    read_end_ = prefetch_end_ = 0;
  }
  read_end_ = std::max(read_end_, range.end);
  reads_.erase(reads_.begin(), reads_.upper_bound(range.begin - std::min(range.begin, tolerance)));
  const uint64_t threshold_end = run_begin_ == 0 ? 0 : run_begin_ + kThresholdRequestCount * length;
  if (read_end_ <= threshold_end || read_end_ >= inode.size()) return {};

  const uint64_t window =
      std::min(std::max(kMinWindowBytes, kWindowGrowthFactor * (read_end_ - threshold_end)),
               registry_.get_window_limit());
  prefetch_end_ = std::max(prefetch_end_, read_end_);
  const uint64_t window_end = std::min(inode.size(), read_end_ + window);
  // Refilling a quarter at a time lets the extents of a fragmented file share larger requests.
  if (prefetch_end_ <= read_end_ + window / 4 * 3 &&
      reads_.size() <= kMaxPrefetchedExtents / 4 * 3) {
    prefetch_until(inode, window_end, window, cache);
  }
  lock.unlock();
  if (!is_registered_.exchange(true)) registry_.add_stream(*this);
  return {layouts_.find_known_end(inode, range.begin), window_end};
}

void ReadAhead::prefetch_until(const pb::Inode& inode, uint64_t end, uint64_t window,
                               SegmentCache* cache) {
  while (prefetch_end_ < end && reads_.size() < kMaxPrefetchedExtents) {
    const auto slice = layouts_.find_slice(inode, {prefetch_end_, prefetch_end_ + window});
    if (!slice) return;
    if (slice->extents.empty()) prefetch_end_ = slice->range.end;
    std::vector<MappedExtent> sources;
    for (const auto& [extent, segment] : slice->extents) {
      // Ends at a multiple of the chunk length in the segment, so that later reads are aligned.
      const uint64_t chunk_length = kFragmentRequestBytes * segment->data_count();
      const uint64_t length =
          std::min(extent.length, chunk_length - extent.segment_offset % chunk_length);
      prefetch_end_ = extent.offset + length;
      sources.push_back({extent.clip(extent.offset, prefetch_end_), segment});
      if (length < extent.length || prefetch_end_ >= end ||
          reads_.size() + sources.size() >= kMaxPrefetchedExtents) {
        break;
      }
    }
    for (const ExtentRead& read : start_extent_reads(depots_, cache, std::move(sources))) {
      reads_[read.extent.get_end()] = read;
    }
  }
}

void ReadAhead::discard_prefetched() {
  const std::lock_guard lock(mutex_);
  reads_.clear();
  prefetch_end_ = 0;
}

bool ReadAhead::release_if_idle() {
  const std::lock_guard lock(mutex_);
  if (Clock::now() - last_read_time_ < kMaxIdleTime) return false;
  reads_.clear();
  prefetch_end_ = 0;
  run_begin_ = read_end_;
  is_registered_ = false;
  return true;
}

}  // namespace exnode::client
