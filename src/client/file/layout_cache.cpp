#include "client/file/layout_cache.h"

#include <algorithm>

namespace exnode::client {
namespace {

// Approximate sizes in memory.
constexpr size_t kEntryCost = 512;
constexpr size_t kExtentCost = 64;
constexpr size_t kSegmentCost = 1536;
/// One file may use at most 1 / kMinEntryCount of the cache.
constexpr size_t kMinEntryCount = 4;
constexpr size_t kMaxSliceExtents = 1024;
/// Keeps the layouts of deleted files from filling the cache.
constexpr Duration kMaxIdleTime = 5min;
/// Of extents that cached copies may supersede. A shard announces new copies only within about this
/// time of a mount's last request, and a change of leader loses its announcements.
constexpr Duration kMaxSupersedableLifetime = 60s;
constexpr Duration kFallbackLifetime = 10s;

}  // namespace

void LayoutCache::Entry::clear_extents() {
  known_ranges.clear();
  extents.clear();
  segments.clear();
  expiry_time = TimePoint::max();
}

LayoutCache::Entry* LayoutCache::find_entry(InodeId inode) {
  const auto position = entries_by_inode_.find(inode);
  if (position == entries_by_inode_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, position->second);
  Entry& entry = entries_.front();
  entry.use_time = Clock::now();
  if (entry.use_time >= entry.expiry_time) entry.clear_extents();
  return &entry;
}

void LayoutCache::update_cost(Entry& entry) {
  used_bytes_ -= entry.cost_bytes;
  entry.cost_bytes = kEntryCost + kExtentCost * (entry.extents.size() + entry.known_ranges.size()) +
                     kSegmentCost * entry.segments.size();
  used_bytes_ += entry.cost_bytes;
  for (; entries_.size() > 1 && (used_bytes_ > capacity_bytes_ ||
                                 entry.use_time - entries_.back().use_time > kMaxIdleTime);
       entries_.pop_back()) {
    used_bytes_ -= entries_.back().cost_bytes;
    entries_by_inode_.erase(entries_.back().inode.id());
  }
}

std::optional<LayoutSlice> LayoutCache::find_slice(const pb::Inode& inode, FileRange range,
                                                   bool needs_known_end) {
  const std::lock_guard lock(mutex_);
  Entry* entry = find_entry(inode.id());
  if (entry == nullptr || entry->inode.data_version() < inode.data_version()) return std::nullopt;
  entry->was_read = true;
  const Extent* known_range = entry->known_ranges.find_next(range.begin);
  if (known_range == nullptr || known_range->offset > range.begin) return std::nullopt;
  if (needs_known_end && known_range->get_end() < range.end) return std::nullopt;

  LayoutSlice slice{entry->inode.size(),
                    {range.begin, std::min(range.end, known_range->get_end())}};
  for (uint64_t position = range.begin; position < slice.range.end;) {
    const Extent* extent = entry->extents.find_next(position);
    if (extent == nullptr || extent->offset >= slice.range.end) break;
    slice.extents.push_back(
        {extent->clip(position, slice.range.end), entry->segments.at(extent->segment)});
    position = slice.extents.back().extent.get_end();
    if (slice.extents.size() == kMaxSliceExtents) slice.range.end = position;
  }
  return slice;
}

uint64_t LayoutCache::find_known_end(const pb::Inode& inode, uint64_t offset) {
  const std::lock_guard lock(mutex_);
  const Entry* entry = find_entry(inode.id());
  if (entry == nullptr || entry->inode.data_version() < inode.data_version()) return offset;
  const Extent* known_range = entry->known_ranges.find_next(offset);
  return known_range != nullptr && known_range->offset <= offset ? known_range->get_end() : offset;
}

std::vector<FileRange> LayoutCache::list_read_ranges(InodeId inode, FileRange range) {
  std::vector<FileRange> ranges;
  const std::lock_guard lock(mutex_);
  const auto position = entries_by_inode_.find(inode);
  if (position == entries_by_inode_.end() || !position->second->was_read) return ranges;
  while (range.begin < range.end) {
    const Extent* known_range = position->second->known_ranges.find_next(range.begin);
    if (known_range == nullptr || known_range->offset >= range.end) break;
    ranges.push_back(
        {std::max(range.begin, known_range->offset), std::min(range.end, known_range->get_end())});
    range.begin = known_range->get_end();
  }
  return ranges;
}

void LayoutCache::apply_update(const LayoutUpdate& update) {
  const bool can_have_copies = can_have_copies_(update.inode.policy());
  const std::lock_guard lock(mutex_);
  Entry* entry = find_entry(update.inode.id());
  if (entry == nullptr) {
    entry = &entries_.emplace_front(Entry{update.inode});
    entries_by_inode_[update.inode.id()] = entries_.begin();
  }
  entry->was_read |= !update.is_commit;
  const uint64_t cached_version = entry->inode.data_version();
  if (update.inode.data_version() < cached_version) return;
  if (update.inode.data_version() > cached_version + (update.is_commit ? 1 : 0) ||
      entry->cost_bytes > capacity_bytes_ / kMinEntryCount) {
    entry->clear_extents();
  }
  if (update.inode.version() >= entry->inode.version()) entry->inode = update.inode;
  if (can_have_copies) {
    const Duration lifetime = update.is_fallback ? kFallbackLifetime : kMaxSupersedableLifetime;
    entry->expiry_time = std::min(entry->expiry_time, entry->use_time + lifetime);
  }

  for (const FileRange& range : update.ranges) {
    entry->extents.erase(range.begin, range.end);
    entry->known_ranges.insert({range.begin, range.end - range.begin, 0, range.begin});
  }
  for (const Extent& extent : update.extents) entry->extents.insert(extent);
  for (const auto& [id, segment] : update.segments) {
    auto& cached_segment = entry->segments[id];
    if (!cached_segment || cached_segment->length() <= segment->length()) cached_segment = segment;
  }
  update_cost(*entry);
}

void LayoutCache::discard_extents(InodeId inode) {
  const std::lock_guard lock(mutex_);
  if (Entry* entry = find_entry(inode)) {
    entry->clear_extents();
    update_cost(*entry);
  }
}

void LayoutCache::refresh_record(pb::Inode& inode) {
  const std::lock_guard lock(mutex_);
  const Entry* entry = find_entry(inode.id());
  if (entry != nullptr && entry->inode.version() > inode.version()) inode = entry->inode;
}

}  // namespace exnode::client
