#pragma once

#include <map>
#include <set>

#include "depot/allocation_store.h"

namespace exnode::depot {

/// An AllocationStore that records only lengths.
class MemoryDepot : public AllocationStore {
 public:
  void append(AllocationId id, uint64_t new_length) {
    allocations[id] = {id, new_length};
    changed_.insert(id);
  }
  void mark_damaged(AllocationId id) {
    allocations.at(id).is_damaged = true;
    changed_.insert(id);
  }

  std::vector<ShardId> list_shards() const override {
    std::vector<ShardId> shards;
    for (auto entry = allocations.begin(); entry != allocations.end();
         entry = allocations.upper_bound(make_id(shards.back() + 1, 0) - 1)) {
      shards.push_back(get_shard(entry->first));
    }
    return shards;
  }

  std::vector<AllocationInfo> list_allocations(ShardId shard, AllocationId start,
                                               size_t limit) const override {
    std::vector<AllocationInfo> page;
    for (auto entry = allocations.lower_bound(start);
         entry != allocations.end() && get_shard(entry->first) == shard && page.size() < limit;
         ++entry) {
      page.push_back(entry->second);
    }
    return page;
  }

  std::optional<AllocationInfo> find_allocation(AllocationId id) const override {
    const auto entry = allocations.find(id);
    return entry == allocations.end() ? std::nullopt : std::optional(entry->second);
  }

  std::vector<AllocationInfo> take_changed_allocations() override {
    std::vector<AllocationInfo> changed;
    for (const AllocationId id : std::exchange(changed_, {})) {
      if (const auto info = find_allocation(id)) changed.push_back(*info);
    }
    return changed;
  }

  Status release_allocations(std::span<const AllocationId> ids) override {
    if (is_failing) return make_error(ErrorCode::kIo, "injected failure");
    for (const AllocationId id : ids) allocations.erase(id);
    return {};
  }

  void remove_tail(AllocationId id) override { tail_ids.erase(id); }

  WriterPositions& get_writer_positions() override { return writer_positions_; }

  std::map<AllocationId, AllocationInfo> allocations;
  std::set<AllocationId> tail_ids;  ///< Of the allocations whose files are longer than they.
  bool is_failing = false;

 private:
  std::set<AllocationId> changed_;
  WriterPositions writer_positions_;
};

}  // namespace exnode::depot
