#include "client/file/unreported_losses.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

namespace exnode::client {

void UnreportedLosses::add_file(InodeId inode, const Error& cause) {
  const std::lock_guard lock(mutex_);
  exclude_inode(inode);
  ranges_[inode] = {inode, {cause.code, cause.posix_errno}};
  limit_range_count();
  is_empty_ = false;
  ++loss_count_;
  last_cause_ = cause;
}

void UnreportedLosses::remove_file(InodeId inode) {
  if (is_empty_) return;
  const std::lock_guard lock(mutex_);
  limit_range_count();
  exclude_inode(inode);
  is_empty_ = ranges_.empty();
}

Status UnreportedLosses::check_file(InodeId inode, bool is_close) {
  if (is_empty_) return {};
  const std::lock_guard lock(mutex_);
  const auto entry = ranges_.lower_bound(inode);
  if (entry == ranges_.end() || entry->second.first_inode > inode) return {};
  if (is_close && entry->second.has_close_report) return {};
  const Cause& cause = entry->second.cause;
  return std::unexpected(Error{cause.code,
                               fmt::format("an earlier write to inode {} was not saved", inode),
                               cause.posix_errno});
}

void UnreportedLosses::record_close_report(InodeId inode) {
  const std::lock_guard lock(mutex_);
  limit_range_count();
  const auto entry = ranges_.lower_bound(inode);
  if (entry == ranges_.end() || entry->second.first_inode > inode) return;
  const Cause cause = entry->second.cause;
  exclude_inode(inode);
  ranges_[inode] = {inode, cause, /*has_close_report=*/true};
}

Status UnreportedLosses::check_all_files(uint64_t known_count,
                                         absl::FunctionRef<bool()> is_result_ignored) {
  std::unique_lock lock(mutex_);
  if (loss_count_ == known_count) return {};
  lock.unlock();
  const bool is_report = !is_result_ignored();
  lock.lock();
  if (is_report) syncfs_report_count_ = loss_count_;
  return std::unexpected(last_cause_);
}

void UnreportedLosses::exclude_inode(InodeId inode) {
  const auto entry = ranges_.lower_bound(inode);
  if (entry == ranges_.end() || entry->second.first_inode > inode) return;
  const Range range = entry->second;
  if (entry->first == inode) {
    ranges_.erase(entry);
  } else {
    entry->second.first_inode = inode + 1;
  }
  if (range.first_inode < inode) ranges_[inode - 1] = range;
}

void UnreportedLosses::limit_range_count() {
  if (ranges_.size() <= max_range_count_) return;
  std::vector<std::pair<uint64_t, InodeId>> gaps;  // The length, and the ID that precedes it.
  for (auto entry = ranges_.begin(), next = std::next(entry); next != ranges_.end();
       entry = next++) {
    gaps.emplace_back(next->second.first_inode - entry->first - 1, entry->first);
  }
  std::ranges::nth_element(gaps, gaps.begin() + std::ssize(gaps) / 4);
  gaps.resize(gaps.size() / 4);
  uint64_t added_count = 0;
  for (const auto& [length, last] : gaps) {
    const auto entry = ranges_.find(last);
    const Range previous = entry->second;
    Range& next = ranges_.erase(entry)->second;
    next = {previous.first_inode,
            previous.cause == next.cause ? next.cause : Cause{ErrorCode::kIo, 0}};
    added_count += length;
  }
  spdlog::warn(
      "over {} files have unreported lost writes; the next fsync or close of up to {} other "
      "files fails too",
      max_range_count_, added_count);
}

}  // namespace exnode::client
