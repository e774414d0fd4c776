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
constexpr uint64_t kRegionLength = ReadAroundPolicy::kRegionLength;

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

uint64_t ReadAhead::Prefetch::find_reads(const Extent& extent,
                                         std::vector<ExtentRead>& output) const {
  uint64_t position = extent.offset;
  for (auto entry = reads.upper_bound(position);
       entry != reads.end() && position < extent.get_end(); ++entry) {
    const Extent& prefetched = entry->second.extent;
    if (prefetched.offset > position || prefetched.segment != extent.segment ||
        prefetched.segment_offset - prefetched.offset != extent.segment_offset - extent.offset) {
      break;
    }
    const uint64_t end = std::min(prefetched.get_end(), extent.get_end());
    output.push_back({extent.clip(position, end), entry->second.transfer});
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
    uint64_t position = stream_.find_reads(extent, reads);
    for (const Prefetch& region : regions_) {
      if (position < extent.get_end())
        position = region.find_reads(extent.clip(position, extent.get_end()), reads);
    }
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
    stream_.reads.clear();
    run_begin_ = range.begin;
    read_end_ = stream_.end_offset = 0;
  }
  read_end_ = std::max(read_end_, range.end);
  stream_.reads.erase(stream_.reads.begin(),
                      stream_.reads.upper_bound(range.begin - std::min(range.begin, tolerance)));
  const uint64_t threshold_end = run_begin_ == 0 ? 0 : run_begin_ + kThresholdRequestCount * length;
  if (read_end_ <= threshold_end || read_end_ >= inode.size()) return {};

  const uint64_t window =
      std::min(std::max(kMinWindowBytes, kWindowGrowthFactor * (read_end_ - threshold_end)),
               registry_.get_window_limit());
  stream_.end_offset = std::max(stream_.end_offset, read_end_);
  const uint64_t window_end = std::min(inode.size(), read_end_ + window);
  // Refilling a quarter at a time lets the extents of a fragmented file share larger requests.
  if (stream_.end_offset <= read_end_ + window / 4 * 3 &&
      stream_.reads.size() <= kMaxPrefetchedExtents / 4 * 3) {
    extend_prefetch(stream_, inode, window_end, window, UINT64_MAX, cache);
  }
  lock.unlock();
  if (!is_registered_.exchange(true)) registry_.add_stream(*this);
  return {layouts_.find_known_end(inode, range.begin), window_end};
}

void ReadAhead::start_wait() {
  const std::lock_guard lock(mutex_);
  ++waiter_count_;
}

void ReadAhead::finish_wait() {
  const std::lock_guard lock(mutex_);
  --waiter_count_;
  last_read_time_ = Clock::now();
}

std::optional<FileRange> ReadAhead::record_wait(const pb::Inode& inode, FileRange range,
                                                Duration wait_time) {
  if (wait_time < ReadAroundPolicy::kMinSeekTime ||
      range.end - range.begin > ReadAroundPolicy::kMaxReadLength) {
    return std::nullopt;
  }
  const std::lock_guard lock(mutex_);
  if (!stream_.reads.empty() || has_region(range.begin)) return std::nullopt;
  return read_around_.record_miss(range.begin, inode.size(), wait_time);
}

bool ReadAhead::has_region(uint64_t offset) const {
  return std::ranges::any_of(regions_, [&](const Prefetch& region) {
    return (region.end_offset - 1) / kRegionLength == offset / kRegionLength;
  });
}

void ReadAhead::prefetch_region(const pb::Inode& inode, FileRange region, SegmentCache& cache) {
  const uint64_t max_region_count = registry_.get_window_limit() / kRegionLength;
  std::unique_lock lock(mutex_);
  if (max_region_count == 0 || has_region(region.begin)) return;
  Prefetch prefetch{.end_offset = region.begin};
  extend_prefetch(prefetch, inode, region.end, kRegionLength, region.end, &cache);
  if (prefetch.reads.empty()) return;
  while (regions_.size() >= max_region_count) regions_.pop_front();
  regions_.push_back(std::move(prefetch));
  lock.unlock();
  if (!is_registered_.exchange(true)) registry_.add_stream(*this);
}

void ReadAhead::extend_prefetch(Prefetch& prefetch, const pb::Inode& inode, uint64_t end,
                                uint64_t window, uint64_t limit, SegmentCache* cache) {
  while (prefetch.end_offset < end && prefetch.reads.size() < kMaxPrefetchedExtents) {
    const auto slice = layouts_.find_slice(
        inode, {prefetch.end_offset, std::min(limit, prefetch.end_offset + window)});
    if (!slice) return;
    if (slice->extents.empty()) prefetch.end_offset = slice->range.end;
    std::vector<MappedExtent> sources;
    for (const auto& [extent, segment] : slice->extents) {
      // Ends at a multiple of the chunk length in the segment, so that later reads are aligned.
      const uint64_t chunk_length = kFragmentRequestBytes * segment->data_count();
      const uint64_t length =
          std::min(extent.length, chunk_length - extent.segment_offset % chunk_length);
      prefetch.end_offset = extent.offset + length;
      sources.push_back({extent.clip(extent.offset, prefetch.end_offset), segment});
      if (length < extent.length || prefetch.end_offset >= end ||
          prefetch.reads.size() + sources.size() >= kMaxPrefetchedExtents) {
        break;
      }
    }
    for (const ExtentRead& read : start_extent_reads(depots_, cache, std::move(sources))) {
      prefetch.reads[read.extent.get_end()] = read;
    }
  }
}

void ReadAhead::discard_prefetched() {
  const std::lock_guard lock(mutex_);
  stream_ = {};
  regions_.clear();
}

bool ReadAhead::release_if_idle() {
  const std::lock_guard lock(mutex_);
  if (waiter_count_ > 0 || Clock::now() - last_read_time_ < kMaxIdleTime) return false;
  stream_ = {};
  regions_.clear();
  run_begin_ = read_end_;
  is_registered_ = false;
  return true;
}

}  // namespace exnode::client
