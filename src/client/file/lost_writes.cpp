#include "client/file/lost_writes.h"

#include <algorithm>
#include <span>

namespace exnode::client {

constexpr size_t kMaxHistoryLength = 64;

void LossHistory::add_loss(const LostWrite& loss) {
  const std::lock_guard lock(mutex_);
  if (losses_.size() == kMaxHistoryLength) {
    const LostWrite& oldest = losses_[0];
    LostWrite& merged = losses_[1];
    merged.range = {std::min(oldest.range.begin, merged.range.begin),
                    std::max(oldest.range.end, merged.range.end)};
    merged.is_append &= oldest.is_append;
    losses_.erase(losses_.begin());
  }
  losses_.push_back(loss);
  ++count_;
}

Status LossHistory::check_file(uint64_t known_count) {
  if (count_ == known_count) return {};
  const std::lock_guard lock(mutex_);
  return std::unexpected(losses_.back().cause);
}

Status LossHistory::check_range(uint64_t known_count, FileRange range, bool includes_appends) {
  if (count_ == known_count) return {};
  const std::lock_guard lock(mutex_);
  const size_t unknown_count = std::min<uint64_t>(count_ - known_count, losses_.size());
  for (const LostWrite& loss : std::span(losses_).last(unknown_count)) {
    if ((includes_appends || !loss.is_append) && loss.range.begin < range.end &&
        range.begin < loss.range.end) {
      return std::unexpected(loss.cause);
    }
  }
  return {};
}

void UnreportedLosses::add_file(InodeId inode, const Error& cause) {
  const std::lock_guard lock(mutex_);
  causes_[inode] = {cause.code, cause.posix_errno};
  is_empty_ = false;
}

void UnreportedLosses::remove_file(InodeId inode) {
  if (is_empty_) return;
  const std::lock_guard lock(mutex_);
  causes_.erase(inode);
  is_empty_ = causes_.empty();
}

Status UnreportedLosses::check_file(InodeId inode) {
  if (is_empty_) return {};
  const std::lock_guard lock(mutex_);
  const auto entry = causes_.find(inode);
  if (entry == causes_.end()) return {};
  return std::unexpected(Error{entry->second.code,
                               fmt::format("an earlier write to inode {} was not saved", inode),
                               entry->second.posix_errno});
}

}  // namespace exnode::client
