#include "mount/cache/directory_moves.h"

#include <sys/syscall.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "mount/process/caller_inspector.h"

namespace exnode::mount {
namespace {

using Lookup = DirectoryNodes::Lookup;

constexpr size_t kMoveGenerationSize = 4096;
/// The kernel repeats a system call at once.
constexpr Duration kMaxRepeatDelay = 1s;
/// The lookups of the repeated call can wait for failovers and leases.
constexpr Duration kMaxRepeatDuration = 60s;
constexpr Duration kSystemCallTimeout = 15ms;
/// The kernel does not repeat these after a failed lookup of the new name.
constexpr std::array kCreatingCalls{SYS_mkdirat, SYS_mknodat, SYS_symlinkat, SYS_linkat, SYS_bind,
#ifdef SYS_mkdir
                                    SYS_mkdir,   SYS_mknod,   SYS_symlink,   SYS_link
#endif
};

/// A LOOKUP request does not tell. Returns false if this process may not trace `thread`.
bool is_creating_entry(pid_t thread) {
  const auto call = CallerInspector(thread).get_current_call(kSystemCallTimeout);
  return call && (call->number == SystemCall::kRunning ||
                  std::ranges::count(kCreatingCalls, call->number) > 0);
}

}  // namespace

bool DirectoryMoves::has_recent_move() const {
  return Clock::now() < last_move_time_.load() + kMaxRepeatDelay;
}

DirectoryNodes::Choice DirectoryMoves::acquire_node(InodeId directory, const NodeEntry& entry,
                                                    pid_t thread,
                                                    const std::stop_token& stop_token) {
  if (nodes_.is_in_parent(directory, entry.parent)) {
    return nodes_.acquire_node(directory, entry, Lookup::kFinal, thread);
  }
  std::unique_lock lock(mutex_);
  const Move* move = moves_.find(thread);
  // After a failed revalidation, the kernel looks the same name up again in the same attempt.
  const bool continues_move = move != nullptr && !move->is_finished && move->entry == entry;
  const bool may_be_repeated_call =
      move != nullptr && !continues_move && Clock::now() < move->start_time + kMaxRepeatDuration;
  lock.unlock();
  if (!continues_move) probe_move(directory, stop_token);
  const bool is_repeatable = !may_be_repeated_call && !is_creating_entry(thread);
  if (!continues_move && is_repeatable && !nodes_.is_in_parent(directory, entry.parent)) {
    std::this_thread::sleep_until(nodes_.get_earliest_move_time(directory, thread));
  }
  const auto choice = nodes_.acquire_node(
      directory, entry, is_repeatable ? Lookup::kRepeatable : Lookup::kFinal, thread);
  if (choice.is_moving) record_move(thread, choice.node, entry);
  return choice;
}

void DirectoryMoves::record_move(pid_t thread, NodeId node, const NodeEntry& entry) {
  std::unique_lock lock(mutex_);
  if (moves_.get_generation_size() >= kMoveGenerationSize) moves_.start_generation();
  moves_.find_or_insert(thread) = {node, entry, Clock::now()};
  last_move_time_ = Clock::now();
  lock.unlock();
  // The repeated walk of a relative name asks only for the attributes of its parent.
  pages_.invalidate_attributes(nodes_.get_inode(entry.parent));
}

bool DirectoryMoves::take_refusal(pid_t thread, const NodeEntry& entry) {
  if (Clock::now() >= last_move_time_.load() + kMaxRepeatDuration) return false;
  const std::lock_guard lock(mutex_);
  Move* move = moves_.find(thread);
  return move != nullptr && move->node == 0 && move->entry == entry &&
         !std::exchange(move->is_finished, true);
}

void DirectoryMoves::finish_move(pid_t thread, const NodeEntry& entry,
                                 const std::stop_token& stop_token) {
  if (Clock::now() >= last_move_time_.load() + kMaxRepeatDuration) return;
  std::unique_lock lock(mutex_);
  Move* move = moves_.find(thread);
  if (move == nullptr || move->is_finished || move->entry == entry) return;
  const NodeId node = move->node;
  move->is_finished = true;
  if (entry.parent == node) moves_.erase(thread);
  lock.unlock();
  // If the lookup succeeded, the thread may hold locks, but then this walk needs none.
  probe_move(nodes_.get_inode(node), stop_token);
}

void DirectoryMoves::move_stale_dentry(const NodeEntry& entry, InodeId inode,
                                       const std::stop_token& stop_token) {
  InodeId directory = nodes_.find_directory(entry);
  // The walk then waits for the lookup that is moving the dentry.
  if (directory == 0) directory = nodes_.find_departed_directory(entry);
  if (directory == 0 || directory == inode) return;
  std::this_thread::sleep_until(nodes_.get_earliest_move_time(directory, 0));
  if (synchronizer_.walk_to_directory(directory, stop_token)) probe_move(directory, stop_token);
}

void DirectoryMoves::probe_move(InodeId directory, const std::stop_token& stop_token) {
  const auto number = nodes_.find_move(directory);
  if (!number) return;
  nodes_.finish_move(directory, *number, synchronizer_.walk_to_directory(directory, stop_token));
}

}  // namespace exnode::mount
