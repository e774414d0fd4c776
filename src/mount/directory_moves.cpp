#include "mount/directory_moves.h"

#include <utility>

namespace exnode::mount {
namespace {

constexpr size_t kLocationGenerationSize = size_t{1} << 17;
constexpr size_t kMoveGenerationSize = 4096;
/// The kernel repeats a system call at once.
constexpr Duration kMaxRepeatDelay = 1s;

}  // namespace

bool DirectoryMoves::has_recent_move() const {
  return Clock::now() < last_move_time_.load() + kMaxRepeatDelay;
}

bool DirectoryMoves::has_other_parent(InodeId directory, const client::LeaseKey& entry) {
  const std::lock_guard lock(mutex_);
  const client::LeaseKey* location = locations_.find(directory);
  return location != nullptr && location->inode != entry.inode;
}

void DirectoryMoves::record_location(InodeId directory, client::LeaseKey entry) {
  const std::lock_guard lock(mutex_);
  if (locations_.get_generation_size() >= kLocationGenerationSize) locations_.start_generation();
  locations_.find_or_insert(directory) = std::move(entry);
}

void DirectoryMoves::record_lookup(InodeId directory, const client::LeaseKey& entry, pid_t thread) {
  std::unique_lock lock(mutex_);
  client::LeaseKey* location = locations_.find(directory);
  if (location == nullptr || location->inode == entry.inode) return;
  if (moves_.get_generation_size() >= kMoveGenerationSize) moves_.start_generation();
  moves_.find_or_insert(thread) = {directory, *location, entry};
  last_move_time_ = Clock::now();
  lock.unlock();
  // The repeated walk of a relative name asks only for the attributes of its parent.
  pages_.invalidate_attributes(entry.inode);
}

void DirectoryMoves::finish_move(pid_t thread, const client::LeaseKey& key,
                                 const std::stop_token& stop_token) {
  if (!has_recent_move()) return;
  std::unique_lock lock(mutex_);
  const Move* pending_move = moves_.find(thread);
  // After a failed revalidation, the kernel looks the same name up again under the same locks.
  if (pending_move == nullptr || pending_move->entry == key) return;
  const Move move = *pending_move;
  moves_.erase(thread);
  lock.unlock();
  // If the lookup succeeded, the thread may hold locks, but then this walk needs none.
  synchronizer_.relocate_directory(move.directory, stop_token);
  if (key == move.previous_entry) return;
  // After RENAME_EXCHANGE, the repeated call may also name the directory that took its name.
  const auto successor = names_.look_up(move.previous_entry, stop_token).value_or(std::nullopt);
  if (successor && has_other_parent(successor->id(), move.previous_entry)) {
    synchronizer_.relocate_directory(successor->id(), stop_token);
  }
}

}  // namespace exnode::mount
