#include "mount/cache/link_removals.h"

#include <algorithm>

namespace exnode::mount {
namespace {

/// The waiting request may itself hold the file's lock.
constexpr Duration kLockTimeout = 250ms;

}  // namespace

std::shared_ptr<void> LinkRemovals::start_removal(const pb::Inode& record,
                                                  SelfClient& self_client) {
  const InodeId inode = record.id();
  finish_removal(inode);
  if (S_ISDIR(record.mode()) || record.link_count() < 2) return nullptr;
  const std::lock_guard lock(mutex_);
  const uint64_t number = ++last_number_;
  removals_[inode] = {number, record.link_count()};
  return {nullptr, [this, &self_client, inode, number](void*) {
            std::unique_lock guard(mutex_);
            if (const auto entry = removals_.find(inode); entry != removals_.end()) {
              entry->second.is_answered = true;
            }
            guard.unlock();
            self_client.wait_for_file_lock(
                inode, [this, inode, number] { finish_removal(inode, number); });
          }};
}

void LinkRemovals::finish_removal(InodeId inode, std::optional<uint64_t> number) {
  const std::lock_guard lock(mutex_);
  const auto entry = removals_.find(inode);
  if (entry == removals_.end() || (number && entry->second.number != *number)) return;
  removals_.erase(entry);
  removal_finished_.notify_all();
}

uint32_t LinkRemovals::get_link_count(const pb::Inode& record, bool can_wait) {
  std::unique_lock lock(mutex_);
  Removal removal;
  const auto can_proceed = [&] {
    const auto entry = removals_.find(record.id());
    removal = entry == removals_.end() ? Removal() : entry->second;
    return !removal.is_answered || !can_wait;
  };
  if (!removal_finished_.wait_for(lock, kLockTimeout, can_proceed)) return record.link_count();
  return std::max(record.link_count(), removal.old_link_count);
}

}  // namespace exnode::mount
