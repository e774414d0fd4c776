#include "client/meta/inode_watch.h"

#include <algorithm>

namespace exnode::client {

InodeRanges::InodeRanges(std::vector<InodeId> inodes) {
  if (inodes.empty()) return;
  std::ranges::sort(inodes);
  std::vector<std::pair<InodeId, InodeId>> gaps;
  for (size_t index = 1; index < inodes.size(); ++index) {
    const InodeId gap_start = inodes[index - 1] + 1;
    if (gap_start < inodes[index]) gaps.emplace_back(gap_start, inodes[index]);
  }
  if (gaps.size() >= kMaxRangeCount) {
    std::ranges::nth_element(gaps, gaps.begin() + kMaxRangeCount - 1, std::greater(),
                             [](const auto& gap) { return gap.second - gap.first; });
    gaps.resize(kMaxRangeCount - 1);
  }
  bounds_ = {inodes.front(), inodes.back() + 1};
  for (const auto& [start, end] : gaps) bounds_.insert(bounds_.end(), {start, end});
  std::ranges::sort(bounds_);
}

Result<InodeRanges> InodeRanges::decode(const pb::InodeWatch& watch) {
  const auto& bounds = watch.bounds();
  const auto count = static_cast<size_t>(bounds.size());
  if (count % 2 != 0 || count > 2 * kMaxRangeCount ||
      !std::is_sorted(bounds.begin(), bounds.end())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the {} bounds of a watch must ascend and form at most {} pairs", count,
                      kMaxRangeCount);
  }
  InodeRanges ranges;
  ranges.bounds_.assign(bounds.begin(), bounds.end());
  return ranges;
}

pb::InodeWatch InodeRanges::encode() const {
  pb::InodeWatch watch;
  watch.mutable_bounds()->Add(bounds_.begin(), bounds_.end());
  return watch;
}

bool InodeRanges::contains(InodeId inode) const {
  return (std::ranges::upper_bound(bounds_, inode) - bounds_.begin()) % 2 == 1;
}

// No inode has ID 0.
LeaseKey make_watch_key(const pb::InodeWatch& watch) { return {0, watch.SerializeAsString()}; }

std::optional<pb::InodeWatch> parse_watch_key(const LeaseKey& key) {
  if (key.inode != 0 || key.name.empty()) return std::nullopt;
  pb::InodeWatch watch;
  if (!watch.ParseFromString(key.name)) return std::nullopt;
  return watch;
}

}  // namespace exnode::client
