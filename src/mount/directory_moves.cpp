#include "mount/directory_moves.h"

#include <utility>

namespace exnode::mount {
namespace {

constexpr size_t kGenerationSize = size_t{1} << 17;
constexpr size_t kMaxThreadCount = 32;
/// If the first attempt succeeded, the thread's next request may hold a lock that the move needs.
constexpr Duration kMoveTimeout = 2s;

}  // namespace

DirectoryMoves::DirectoryMoves(client::NamespaceClient& names, PageCache& pages,
                               InodeSynchronizer& synchronizer, std::stop_token stop_token)
    : names_(names),
      pages_(pages),
      synchronizer_(synchronizer),
      stop_token_(std::move(stop_token)),
      tasks_(kMaxThreadCount) {}

std::optional<client::LeaseKey> DirectoryMoves::exchange_location(InodeId directory,
                                                                  client::LeaseKey entry) {
  const std::lock_guard lock(mutex_);
  if (locations_.get_generation_size() >= kGenerationSize) locations_.start_generation();
  client::LeaseKey& location = locations_.find_or_insert(directory);
  client::LeaseKey previous_entry = std::exchange(location, std::move(entry));
  if (previous_entry.inode == 0 || previous_entry.inode == location.inode) return std::nullopt;
  return previous_entry;
}

void DirectoryMoves::record_location(InodeId directory, client::LeaseKey entry) {
  exchange_location(directory, std::move(entry));
}

void DirectoryMoves::record_lookup(InodeId directory, const client::LeaseKey& entry, pid_t thread) {
  auto previous_entry = exchange_location(directory, entry);
  if (!previous_entry) return;
  {
    const std::lock_guard lock(mutex_);
    ++move_counts_[thread];
    has_moves_ = true;
  }
  // The repeated walk of a relative name asks only for the attributes of its parent.
  pages_.invalidate_attributes(entry.inode);
  tasks_.post([this, directory, thread, previous_entry = std::move(*previous_entry)] {
    move_entries(directory, previous_entry);
    const std::lock_guard lock(mutex_);
    if (--move_counts_[thread] == 0) move_counts_.erase(thread);
    has_moves_ = !move_counts_.empty();
    move_finished_.notify_all();
  });
}

void DirectoryMoves::move_entries(InodeId directory, const client::LeaseKey& previous_entry) {
  synchronizer_.relocate_directory(directory, stop_token_);
  // After RENAME_EXCHANGE, the repeated call may also name the directory that is there now.
  const auto successor = names_.look_up(previous_entry, stop_token_);
  if (successor && *successor && S_ISDIR((*successor)->mode())) {
    synchronizer_.relocate_directory((*successor)->id(), stop_token_);
  }
}

void DirectoryMoves::wait_for_moves(pid_t thread, const std::stop_token& stop_token) {
  if (!has_moves_) return;
  std::unique_lock lock(mutex_);
  move_finished_.wait_for(lock, stop_token, kMoveTimeout,
                          [&] { return !move_counts_.contains(thread); });
}

}  // namespace exnode::mount
