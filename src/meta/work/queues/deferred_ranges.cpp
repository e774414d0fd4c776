#include "meta/work/queues/deferred_ranges.h"

#include <algorithm>

namespace exnode::meta {

void DeferredRanges::add_range(const DeferredRange& range, const HostList& hosts) {
  const Key key(range.inode, range.begin);
  Entry& entry = entries_[key] = {range};
  for (const std::string_view name : hosts) {
    const auto host = entry.hosts.emplace_back(hosts_.try_emplace(std::string(name)).first);
    host->second.keys.insert(key);
    host->second.byte_count += range.byte_count;
  }
}

DeferredRanges::EntryMap::iterator DeferredRanges::erase_entry(EntryMap::iterator entry) {
  for (const HostMap::iterator host : entry->second.hosts) {
    host->second.keys.erase(entry->first);
    host->second.byte_count -= entry->second.range.byte_count;
  }
  return entries_.erase(entry);
}

std::optional<DeferredRange> DeferredRanges::take_range(std::optional<std::string_view> host) {
  auto entry = entries_.begin();
  if (host) {
    const auto ranges = hosts_.find(*host);
    if (ranges == hosts_.end() || ranges->second.keys.empty()) return std::nullopt;
    entry = entries_.find(*ranges->second.keys.begin());
  }
  if (entry == entries_.end()) return std::nullopt;
  const DeferredRange range = entry->second.range;
  erase_entry(entry);
  return range;
}

void DeferredRanges::erase_file(InodeId inode) {
  auto entry = entries_.lower_bound(Key(inode, 0));
  while (entry != entries_.end() && entry->first.first == inode) entry = erase_entry(entry);
}

uint64_t DeferredRanges::get_byte_count(std::string_view host) const {
  const auto ranges = hosts_.find(host);
  return ranges == hosts_.end() ? 0 : ranges->second.byte_count;
}

std::string_view DeferredRanges::select_host() const {
  const auto get_host_bytes = [](HostMap::iterator host) { return host->second.byte_count; };
  return std::ranges::max(entries_.begin()->second.hosts, {}, get_host_bytes)->first;
}

}  // namespace exnode::meta
