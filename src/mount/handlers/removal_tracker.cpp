#include "mount/handlers/removal_tracker.h"

#include <algorithm>

#include "common/hash.h"

namespace exnode::mount {

std::atomic<InodeId>& RemovalTracker::get_listing_slot(InodeId directory) {
  return listed_directories_[mix_bits(directory) % listed_directories_.size()];
}

RemovalTracker::Passes* RemovalTracker::find_passes(InodeId directory) {
  if (auto node = earlier_passes_.extract(directory)) recent_passes_.insert(std::move(node));
  const auto found = recent_passes_.find(directory);
  return found == recent_passes_.end() ? nullptr : &found->second;
}

void RemovalTracker::record_addition(InodeId directory) {
  get_listing_slot(directory).compare_exchange_strong(directory, 0);
}

void RemovalTracker::record_listing(InodeId directory, TimePoint now,
                                    absl::FunctionRef<uint64_t()> get_removal_id) {
  const bool has_no_addition = get_listing_slot(directory).exchange(directory) == directory;
  std::unique_lock lock(mutex_);
  if (find_passes(directory) == nullptr) return;
  lock.unlock();
  const uint64_t removal_id = get_removal_id();
  lock.lock();
  Passes* passes = find_passes(directory);
  if (passes == nullptr) return;
  std::erase_if(*passes, [&](const Pass& pass) {
    return pass.removal_id == removal_id &&
           !(pass.follows_listing && has_no_addition && now - pass.removal_time < kMaxListingDelay);
  });
  if (passes->empty()) recent_passes_.erase(directory);
}

uint64_t RemovalTracker::record_removal(InodeId directory, uint64_t removal_id, TimePoint now) {
  const std::lock_guard lock(mutex_);
  Passes* passes = find_passes(directory);
  if (passes == nullptr) {
    if (recent_passes_.size() >= kMaxDirectoryCount)
      earlier_passes_ = std::exchange(recent_passes_, {});
    passes = &recent_passes_[directory];
  }
  auto pass = std::ranges::find(*passes, removal_id, &Pass::removal_id);
  if (pass == passes->end()) {
    if (passes->size() == kMaxPassesPerDirectory)
      passes->erase(std::ranges::min_element(*passes, {}, &Pass::removal_time));
    pass = passes->insert(
        passes->end(), {removal_id, ++last_pass_number_, get_listing_slot(directory) == directory});
  }
  pass->removal_time = now;
  return pass->number;
}

uint64_t RemovalTracker::find_pass(InodeId directory, uint64_t removal_id) {
  const std::lock_guard lock(mutex_);
  const Passes* passes = find_passes(directory);
  if (passes == nullptr) return 0;
  const auto pass = std::ranges::find(*passes, removal_id, &Pass::removal_id);
  return pass == passes->end() ? 0 : pass->number;
}

void RemovalTracker::erase_directory(InodeId directory) {
  const std::lock_guard lock(mutex_);
  recent_passes_.erase(directory);
  earlier_passes_.erase(directory);
}

}  // namespace exnode::mount
