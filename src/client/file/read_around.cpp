#include "client/file/read_around.h"

#include <algorithm>

namespace exnode::client {
namespace {

/// The reads of a larger working set evict a region's record before it is worth fetching.
constexpr size_t kMaxRegionCount = 4;
/// A longer wait was for a queue, which a larger read would lengthen.
constexpr Duration kMaxSeekTime = 12ms;
/// The estimated cost of a region: the seeks of several fragments, and its bytes at 250 MB/s.
constexpr Duration kRegionSeekTime = 30ms;
constexpr Duration kTransferTimePerByte = 4ns;

}  // namespace

std::optional<FileRange> ReadAroundPolicy::record_miss(uint64_t offset, uint64_t file_size,
                                                       Duration wait_time) {
  Region region{offset / kRegionLength};
  if (const auto known = std::ranges::find(regions_, region.index, &Region::index);
      known != regions_.end()) {
    region = *known;
    regions_.erase(known);
  }
  region.wait_time += std::min(wait_time, kMaxSeekTime);
  const uint64_t begin = region.index * kRegionLength;
  const uint64_t length = std::min(kRegionLength, file_size - begin);
  if (region.wait_time >= kRegionSeekTime + static_cast<int64_t>(length) * kTransferTimePerByte)
    return FileRange{begin, begin + length};
  if (regions_.size() == kMaxRegionCount) regions_.erase(regions_.begin());
  regions_.push_back(region);
  return std::nullopt;
}

}  // namespace exnode::client
