#include "depot/scrubber.h"

#include <fcntl.h>

#include "common/metrics.h"

namespace exnode::depot {
namespace {

constexpr uint64_t kMaxReadSize = kMiB;
// Charges a small allocation for its seek.
constexpr uint64_t kMinReadCost = 64 * kKiB;

}  // namespace

// The position is only a hint: any value is valid, so its file is neither synced nor checked.
Scrubber::Scrubber(DiskStore& store, const std::filesystem::path& directory,
                   AllocationCallback check_fragment)
    : store_(store), check_fragment_(std::move(check_fragment)) {
  auto file = open_file(directory / "scrub_position", O_RDWR | O_CREAT);
  if (!file) return;
  position_file_ = std::move(*file);
  std::ignore =
      read_at(position_file_.get(), {reinterpret_cast<char*>(&position_), sizeof position_}, 0);
}

uint64_t Scrubber::estimate_pass_cost() const {
  const StoreUsage usage = store_.get_usage().value_or(StoreUsage());
  return usage.used_bytes + usage.allocation_count * kMinReadCost;
}

bool Scrubber::scrub_bytes(uint64_t size) {
  static auto& scrubbed_bytes =
      get_counter("exnode_depot_scrubbed_bytes_total", "Bytes verified by the scrub");
  bool has_more = true;
  for (uint64_t cost = 0; cost < size;) {
    const std::optional<AllocationInfo> allocation = store_.find_next_allocation(position_.id);
    if (!allocation) {
      position_ = {};
      last_id_.reset();
      has_more = false;
      break;
    }
    const ShardId shard = get_shard(allocation->id);
    if (!last_id_ || get_shard(*last_id_) != shard) last_id_ = store_.get_highest_id(shard);
    if (allocation->id > *last_id_) {
      position_ = {make_id(shard + 1, 0), 0};
      continue;
    }
    if (allocation->id != position_.id) position_ = {allocation->id, 0};
    const uint64_t remaining = allocation->length - std::min(position_.offset, allocation->length);
    const uint64_t length = std::min(remaining, kMaxReadSize);
    const bool is_intact =
        !allocation->is_damaged &&
        store_.read(position_.id, position_.offset, length, ReadMode::kScrub).has_value();
    if (is_intact) scrubbed_bytes.Increment(static_cast<double>(length));
    if (is_intact && length == remaining) {
      store_.detect_tail(allocation->id);
      if (store_.has_unbound_checksums(allocation->id)) check_fragment_(allocation->id);
    }
    cost += std::max(length, kMinReadCost);
    position_.offset += length;
    if (!is_intact || length == remaining) position_ = {position_.id + 1, 0};
  }
  std::ignore = write_at(position_file_.get(),
                         {reinterpret_cast<const char*>(&position_), sizeof position_}, 0);
  return has_more;
}

}  // namespace exnode::depot
