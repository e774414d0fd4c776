#include "mount/handlers/removal_tracker.h"

#include <algorithm>

#include "common/hash.h"

namespace exnode::mount {

template <typename Record>
std::vector<Record>* RemovalTracker::RecentRecords<Record>::find_records(InodeId directory) {
  if (auto node = earlier_.extract(directory)) recent_.insert(std::move(node));
  const auto found = recent_.find(directory);
  return found == recent_.end() ? nullptr : &found->second;
}

template <typename Record>
Record& RemovalTracker::RecentRecords<Record>::add_record(InodeId directory, Record record) {
  if (find_records(directory) == nullptr && recent_.size() >= kMaxDirectoryCount)
    earlier_ = std::exchange(recent_, {});
  std::vector<Record>& records = recent_[directory];
  if (records.size() == kMaxRecordsPerDirectory) records.erase(records.begin());
  return records.emplace_back(std::move(record));
}

template <typename Record>
void RemovalTracker::RecentRecords<Record>::erase_directory(InodeId directory) {
  recent_.erase(directory);
  earlier_.erase(directory);
}

RemovalTracker::Pass* RemovalTracker::find_record(InodeId directory, uint64_t removal_id) {
  auto* passes = passes_.find_records(directory);
  if (passes == nullptr) return nullptr;
  const auto pass = std::ranges::find(*passes, removal_id, &Pass::removal_id);
  return pass == passes->end() ? nullptr : &*pass;
}

void RemovalTracker::record_addition(InodeId directory) {
  const std::lock_guard lock(mutex_);
  listing_threads_.erase_directory(directory);
  if (auto* passes = passes_.find_records(directory)) {
    for (Pass& pass : *passes) pass.can_continue = false;
  }
}

uint64_t RemovalTracker::make_temporary_id(uint64_t removal_id) {
  return mix_bits(~removal_id) >> 16 | 1;
}

void RemovalTracker::record_creation(InodeId directory, pid_t thread, InodeId file) {
  const std::lock_guard lock(mutex_);
  if (auto* records = creations_.find_records(directory)) {
    const auto record = std::ranges::find(*records, thread, &Creations::thread);
    if (record != records->end()) {
      std::vector<InodeId>& files = record->recent_files;
      if (files.size() == kMaxListedFileCount) {
        record->last_file = files.front();
        if (record->first_file == 0) record->first_file = files.front();
        files.erase(files.begin());
      }
      return files.push_back(file);
    }
  }
  creations_.add_record(directory, {thread, {file}});
}

bool RemovalTracker::is_temporary_file(InodeId directory, InodeId file,
                                       absl::FunctionRef<bool(pid_t)> is_own_thread) {
  const std::lock_guard lock(mutex_);
  auto* records = creations_.find_records(directory);
  if (records == nullptr) return false;
  const auto record = std::ranges::find_if(*records, [&](const Creations& creations) {
    return (std::ranges::count(creations.recent_files, file) != 0 ||
            (creations.first_file <= file && file <= creations.last_file)) &&
           is_own_thread(creations.thread);
  });
  if (record == records->end()) return false;
  const auto* threads = listing_threads_.find_records(directory);
  if (threads == nullptr || std::ranges::none_of(*threads, is_own_thread)) return true;
  records->erase(record);  // Another thread of the process has listed the directory.
  return false;
}

void RemovalTracker::record_listing(InodeId directory, pid_t thread, TimePoint now,
                                    absl::FunctionRef<uint64_t()> get_removal_id) {
  std::unique_lock lock(mutex_);
  if (auto* threads = listing_threads_.find_records(directory)) std::erase(*threads, thread);
  listing_threads_.add_record(directory, thread);
  if (auto* records = creations_.find_records(directory))
    std::erase_if(*records, [&](const Creations& creations) { return creations.thread == thread; });
  if (passes_.find_records(directory) == nullptr) return;
  lock.unlock();
  const uint64_t removal_id = get_removal_id();
  lock.lock();
  auto* passes = passes_.find_records(directory);
  if (passes == nullptr) return;
  std::erase_if(*passes, [&](const Pass& pass) {
    return (pass.removal_id == removal_id || pass.removal_id == make_temporary_id(removal_id)) &&
           !(pass.can_continue && now - pass.removal_time < kMaxListingDelay);
  });
  if (passes->empty()) passes_.erase_directory(directory);
}

uint64_t RemovalTracker::record_removal(InodeId directory, uint64_t removal_id, TimePoint now,
                                        absl::FunctionRef<bool(pid_t)> is_own_thread) {
  const std::lock_guard lock(mutex_);
  Pass* pass = find_record(directory, removal_id);
  if (pass == nullptr) {
    const auto* threads = listing_threads_.find_records(directory);
    const bool follows_listing =
        threads != nullptr && std::any_of(threads->rbegin(), threads->rend(), is_own_thread);
    pass = &passes_.add_record(directory, {removal_id, ++last_pass_number_, follows_listing});
  }
  pass->removal_time = now;
  return pass->number;
}

uint64_t RemovalTracker::find_pass(InodeId directory, uint64_t removal_id) {
  const std::lock_guard lock(mutex_);
  const Pass* pass = find_record(directory, removal_id);
  return pass == nullptr ? 0 : pass->number;
}

void RemovalTracker::erase_directory(InodeId directory) {
  const std::lock_guard lock(mutex_);
  passes_.erase_directory(directory);
  creations_.erase_directory(directory);
  listing_threads_.erase_directory(directory);
}

}  // namespace exnode::mount
