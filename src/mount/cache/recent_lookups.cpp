#include "mount/cache/recent_lookups.h"

#include <algorithm>

namespace exnode::mount {
namespace {

constexpr size_t kGenerationSize = 8192;
constexpr size_t kMaxNamesPerInode = 8;
/// From a reply with an entry until the next request of a call that has taken it from the kernel's
/// cache.
constexpr Duration kMaxCachedNameAge = 10s;

}  // namespace

RecentLookups::ThreadState& RecentLookups::get_thread_state(pid_t thread) {
  if (threads_.get_generation_size() >= kGenerationSize) threads_.start_generation();
  return threads_.find_or_insert(thread);
}

void RecentLookups::add_lookup(pid_t thread, const LeaseKey& entry, InodeId inode) {
  if (inode != 0) add_name(entry, inode);
  const std::lock_guard lock(mutex_);
  ThreadState& state = get_thread_state(thread);
  state.last_lookup = {entry, Clock::now()};
  state.last_inode = inode;
}

void RecentLookups::add_name(const LeaseKey& entry, InodeId inode) {
  const std::lock_guard lock(mutex_);
  if (names_.get_generation_size() >= kGenerationSize) names_.start_generation();
  auto& names = names_.find_or_insert(inode);
  if (const auto* name = std::ranges::find(names, entry, &Name::entry); name != names.end())
    names.erase(name);
  if (names.size() == kMaxNamesPerInode) names.erase(names.begin());
  names.push_back({entry, Clock::now()});
}

void RecentLookups::remove_name(const LeaseKey& entry, InodeId inode) {
  const std::lock_guard lock(mutex_);
  auto* names = names_.find(inode);
  if (names == nullptr) return;
  if (const auto* name = std::ranges::find(*names, entry, &Name::entry); name != names->end())
    names->erase(name);
}

void RecentLookups::move_name(const LeaseKey& source, const LeaseKey& target, InodeId inode) {
  remove_name(source, inode);
  add_name(target, inode);
}

void RecentLookups::record_hidden_target(const LeaseKey& entry, InodeId inode) {
  const std::lock_guard lock(mutex_);
  if (hidden_targets_.get_generation_size() >= kGenerationSize) hidden_targets_.start_generation();
  hidden_targets_.find_or_insert(entry) = inode;
}

InodeId RecentLookups::take_hidden_target(const LeaseKey& entry) {
  const std::lock_guard lock(mutex_);
  InodeId* inode = hidden_targets_.find(entry);
  return inode != nullptr ? std::exchange(*inode, 0) : 0;
}

void RecentLookups::record_restart(pid_t thread, InodeId inode) {
  const std::lock_guard lock(mutex_);
  get_thread_state(thread) = {.restart_inode = inode, .restart_time = Clock::now()};
}

std::vector<LeaseKey> RecentLookups::list_names(pid_t thread, InodeId inode, TimePoint time) {
  const std::lock_guard lock(mutex_);
  const auto* names = names_.find(inode);
  if (names == nullptr) return {};
  const ThreadState& state = get_thread_state(thread);
  const TimePoint min_time = std::max(
      time - kMaxCachedNameAge, state.restart_inode == inode ? state.restart_time : TimePoint());
  const auto may_be_held = [&](const Name& name) {
    if (name.entry != state.last_lookup.entry) return name.time > min_time;
    return state.last_inode == inode || name.time > state.last_lookup.time;
  };
  std::vector<LeaseKey> entries;
  for (const Name& name : *names) {
    if (may_be_held(name)) entries.push_back(name.entry);
  }
  return entries;
}

TimePoint RecentLookups::get_last_name_time(InodeId inode) {
  const std::lock_guard lock(mutex_);
  const auto* names = names_.find(inode);
  return names == nullptr || names->empty() ? TimePoint() : names->back().time;
}

std::optional<LeaseKey> RecentLookups::find_last_lookup(pid_t thread, InodeId inode) {
  const std::lock_guard lock(mutex_);
  const ThreadState& state = get_thread_state(thread);
  return state.last_inode == inode ? std::optional(state.last_lookup.entry) : std::nullopt;
}

}  // namespace exnode::mount
