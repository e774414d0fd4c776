#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <string>

#include "common/ids.h"

namespace exnode::meta {

using HostList = absl::InlinedVector<std::string_view, 3>;

struct DeferredRange {
  InodeId inode = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t byte_count = 0;  ///< Of the extents to copy.
};

/// The file ranges of a queue that wait for an order, indexed by the hosts that hold a copy of
/// them. The ranges of one file must be disjoint.
class DeferredRanges {
 public:
  /// `hosts` must be distinct, and not empty.
  void add_range(const DeferredRange& range, const HostList& hosts);
  /// Removes the first range in inode order: of those on `host`, or of all.
  std::optional<DeferredRange> take_range(std::optional<std::string_view> host);
  void erase_file(InodeId inode);

  size_t get_range_count() const { return entries_.size(); }
  uint64_t get_byte_count(std::string_view host) const;
  /// Returns the host with the most bytes among those of the first range, which must exist.
  std::string_view select_host() const;

 private:
  using Key = std::pair<InodeId, uint64_t>;  ///< With `DeferredRange::begin`.
  struct HostRanges {
    absl::btree_set<Key> keys;
    uint64_t byte_count = 0;
  };
  using HostMap = std::map<std::string, HostRanges, std::less<>>;
  struct Entry {
    DeferredRange range;
    absl::InlinedVector<HostMap::iterator, 3> hosts;
  };
  using EntryMap = absl::btree_map<Key, Entry>;

  EntryMap::iterator erase_entry(EntryMap::iterator entry);

  HostMap hosts_;  ///< Never shrinks.
  EntryMap entries_;
};

}  // namespace exnode::meta
