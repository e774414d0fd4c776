#include "client/file/extent_read.h"

#include <algorithm>
#include <mutex>
#include <optional>

#include "client/file/segment_cache.h"

namespace exnode::client {
namespace {

constexpr uint64_t kMaxMergedLength = kMiB;
/// Transferring this many unused bytes costs less than another request.
constexpr uint64_t kMaxGapLength = 16 * kKiB;

uint64_t get_segment_end(const Extent& extent) { return extent.segment_offset + extent.length; }

/// Moves the cached prefix of each of `sources` to `reads`.
void take_cached_reads(SegmentCache& cache, std::vector<MappedExtent>& sources,
                       std::vector<ExtentRead>& reads) {
  for (auto& [extent, segment] : sources) {
    while (extent.length > 0) {
      auto hit = cache.find_transfer(extent.segment, extent.segment_offset);
      if (!hit) break;
      const uint64_t length = std::min(extent.length, hit->end - extent.segment_offset);
      reads.push_back(
          {extent.clip(extent.offset, extent.offset + length), std::move(hit->transfer)});
      extent.offset += length;
      extent.segment_offset += length;
      extent.length -= length;
    }
  }
  std::erase_if(sources, [](const MappedExtent& source) { return source.extent.length == 0; });
}

}  // namespace

class SharedTransfer : public std::enable_shared_from_this<SharedTransfer> {
 public:
  SharedTransfer(DepotPool& depots, SegmentCache* cache, std::shared_ptr<const pb::Segment> segment,
                 uint64_t begin, uint64_t end, bool has_gaps, Transfer kind)
      : depots_(depots),
        cache_(cache),
        segment_with_gaps_(has_gaps ? segment : nullptr),
        begin_(begin),
        read_(std::in_place, depots, std::move(segment), begin, end - begin,
              pb::PRIORITY_FOREGROUND, kind) {}

  Result<BufferList> wait_for_bytes(const Extent& extent, const TransferOptions& options) {
    std::unique_lock lock(mutex_, std::try_to_lock);
    // ThreadSanitizer does not model timed locks on the steady clock.
    while (!lock && !lock.try_lock_until(std::chrono::system_clock::now() + kStallCheckInterval)) {
      if (options.stop_token.stop_requested()) {
        return make_error(ErrorCode::kCancelled, "read cancelled");
      }
    }
    if (read_) {
      Result<BufferList> bytes = read_->wait_for_bytes(options);
      if (!bytes && segment_with_gaps_ && bytes.error().code != ErrorCode::kCancelled) {
        // The unreadable bytes may be in a gap.
        return read_segment(depots_, segment_with_gaps_, extent.segment_offset, extent.length,
                            options);
      }
      bytes_.insert(begin_, TRY(std::move(bytes)));
      read_.reset();
      segment_with_gaps_.reset();
      if (cache_ != nullptr)
        cache_->add_transfer(extent.segment, {begin_, bytes_.get_end(), shared_from_this()});
    }
    return bytes_.read_range({extent.segment_offset, get_segment_end(extent)});
  }

 private:
  DepotPool& depots_;
  SegmentCache* const cache_;
  std::shared_ptr<const pb::Segment> segment_with_gaps_;  ///< Null if extents need all the bytes.
  const uint64_t begin_;
  std::timed_mutex mutex_;
  std::optional<SegmentRead> read_;  ///< Absent once it has succeeded.
  ByteMap bytes_;                    ///< Keyed by segment offset.
};

Status ExtentRead::wait_for_bytes(const TransferOptions& options, ByteMap& output) const {
  output.insert(extent.offset, TRY(transfer->wait_for_bytes(extent, options)));
  return {};
}

std::vector<ExtentRead> start_extent_reads(DepotPool& depots, SegmentCache* cache,
                                           std::vector<MappedExtent> sources, Transfer kind) {
  std::vector<ExtentRead> reads;
  reads.reserve(sources.size());
  if (cache != nullptr) take_cached_reads(*cache, sources, reads);
  std::ranges::sort(sources, {}, [](const MappedExtent& source) {
    return std::pair(source.extent.segment, source.extent.segment_offset);
  });
  for (auto first = sources.begin(); first != sources.end();) {
    const uint64_t begin = first->extent.segment_offset;
    uint64_t end = get_segment_end(first->extent);
    bool has_gaps = false;
    auto last = first + 1;
    for (; last != sources.end() && last->segment == first->segment &&
           last->extent.segment_offset <= end + kMaxGapLength &&
           get_segment_end(last->extent) <= begin + kMaxMergedLength;
         ++last) {
      has_gaps |= last->extent.segment_offset > end;
      end = std::max(end, get_segment_end(last->extent));
    }
    const auto transfer =
        std::make_shared<SharedTransfer>(depots, cache, first->segment, begin, end, has_gaps, kind);
    for (; first != last; ++first) reads.push_back({first->extent, transfer});
  }
  return reads;
}

}  // namespace exnode::client
