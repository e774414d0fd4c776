#include "client/file/segment_cache.h"

#include "common/metrics.h"

namespace exnode::client {
namespace {

size_t get_cost(const SegmentCache::CachedTransfer& transfer) {
  return transfer.end - transfer.begin + SegmentCache::kOverheadBytes;
}

}  // namespace

std::optional<SegmentCache::CachedTransfer> SegmentCache::find_transfer(SegmentId segment,
                                                                        uint64_t offset) {
  const std::lock_guard lock(mutex_);
  const auto position = index_.upper_bound({segment, offset});
  if (position == index_.end()) return std::nullopt;
  const auto entry = position->second;
  if (entry->segment != segment || entry->range.begin > offset) return std::nullopt;
  entry->last_use_time = Clock::now();
  entries_.splice(entries_.begin(), entries_, entry);
  return entry->range;
}

void SegmentCache::add_transfer(SegmentId segment, CachedTransfer transfer) {
  EntryList evicted;
  const std::lock_guard lock(mutex_);
  if (transfer.end - transfer.begin >= kMinStreamBytes && used_bytes_ >= capacity_bytes_ / 2)
    return;
  const std::pair key(segment, transfer.end);
  const auto next = index_.lower_bound(key);
  if (next != index_.end() && next->second->segment == segment &&
      next->second->range.begin <= transfer.begin) {
    return;
  }
  for (auto after = index_.upper_bound(key); after != index_.begin();
       after = index_.upper_bound(key)) {
    const auto entry = std::prev(after)->second;
    if (entry->segment != segment || entry->range.begin < transfer.begin) break;
    evict_entry(entry, evicted);
  }
  used_bytes_ += get_cost(transfer);
  entries_.push_front({segment, std::move(transfer), Clock::now()});
  index_[key] = entries_.begin();
  while (used_bytes_ > capacity_bytes_) evict_entry(std::prev(entries_.end()), evicted);
}

void SegmentCache::evict_idle_transfers(TimePoint now) {
  static auto& size_gauge =
      get_gauge("exnode_client_read_cache_bytes", "Memory of the bytes that were read recently.");
  EntryList evicted;
  const std::lock_guard lock(mutex_);
  while (!entries_.empty() && now - entries_.back().last_use_time > kMaxIdleTime) {
    evict_entry(std::prev(entries_.end()), evicted);
  }
  size_gauge.Set(static_cast<double>(used_bytes_));
}

void SegmentCache::evict_entry(EntryList::iterator entry, EntryList& evicted) {
  used_bytes_ -= get_cost(entry->range);
  index_.erase({entry->segment, entry->range.end});
  evicted.splice(evicted.end(), entries_, entry);
}

}  // namespace exnode::client
