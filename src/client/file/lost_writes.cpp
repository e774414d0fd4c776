#include "client/file/lost_writes.h"

#include <algorithm>

#include "exnode/extent_map.h"

namespace exnode::client {
namespace {

constexpr size_t kMaxHistoryLength = 64;
/// Bounds the memory of a file's oldest losses, which beyond this count also cover their gaps.
constexpr size_t kMaxMergedRangeCount = 65536;

std::vector<FileRange> join_ranges(std::vector<FileRange> ranges) {
  std::ranges::sort(ranges, {}, &FileRange::begin);
  std::vector<FileRange> result;
  for (const FileRange& range : ranges) {
    if (result.empty() || range.begin > result.back().end) result.push_back(range);
    result.back().end = std::max(result.back().end, range.end);
  }
  return result;
}

}  // namespace

LossHistory::Exposure::Exposure(LossHistory& history) : history_(history) {
  const std::lock_guard lock(history_.mutex_);
  initial_count_ = history_.count_;
  entry_ = history_.exposed_counts_.insert(initial_count_);
}

LossHistory::Exposure::~Exposure() {
  const std::lock_guard lock(history_.mutex_);
  history_.exposed_counts_.erase(entry_);
}

void LossHistory::Exposure::record_error() {
  const std::lock_guard lock(history_.mutex_);
  history_.exposed_counts_.erase(entry_);
  entry_ = history_.exposed_counts_.insert(history_.count_);
}

bool LossHistory::Exposure::has_pending_loss() const {
  const std::lock_guard lock(history_.mutex_);
  return *entry_ < history_.count_;
}

void LossHistory::add_loss(const LostWrite& loss) {
  const std::lock_guard lock(mutex_);
  if (losses_.size() == kMaxHistoryLength) {
    const LostWrite& oldest = losses_[0];
    LostWrite& merged = losses_[1];
    merged.ranges.insert(merged.ranges.end(), oldest.ranges.begin(), oldest.ranges.end());
    merged.ranges = join_ranges(std::move(merged.ranges));
    if (merged.ranges.size() > kMaxMergedRangeCount) {
      merged.ranges = {{merged.ranges.front().begin, merged.ranges.back().end}};
    }
    merged.is_append |= oldest.is_append;
    merged.unsaved_size = std::max(oldest.unsaved_size, merged.unsaved_size);
    losses_.erase(losses_.begin());
  }
  losses_.emplace_back(loss).ranges = join_ranges(loss.ranges);
  ++count_;
}

Status LossHistory::check_file(uint64_t known_count) {
  if (count_ == known_count) return {};
  const std::lock_guard lock(mutex_);
  return std::unexpected(losses_.back().cause);
}

Status LossHistory::check_range(uint64_t known_count, FileRange range, bool has_written) {
  if (count_ == known_count) return {};
  const std::lock_guard lock(mutex_);
  for (const LostWrite& loss : list_losses_after(known_count)) {
    const auto next = std::ranges::upper_bound(loss.ranges, range.begin, {}, &FileRange::end);
    if (next == loss.ranges.end() ? has_written && loss.is_append : next->begin < range.end) {
      return std::unexpected(loss.cause);
    }
  }
  return {};
}

bool LossHistory::mark_loss_reported(uint64_t known_count, FileRange range) {
  if (count_ == 0) return false;
  std::unique_lock lock(mutex_);
  const uint64_t resolved_count = count_resolved_losses();
  lock.unlock();
  if (check_range(resolved_count, range, /*has_written=*/false)) return false;
  lock.lock();
  revealed_count_ = std::max(revealed_count_, known_count);
  return true;
}

uint64_t LossHistory::get_pending_size(uint64_t size) {
  if (count_ == 0) return size;
  const std::lock_guard lock(mutex_);
  return add_lost_size(size, std::max(size_resolved_count_, revealed_count_));
}

uint64_t LossHistory::get_unsaved_size(uint64_t size) {
  if (count_ == 0) return size;
  const std::lock_guard lock(mutex_);
  return add_lost_size(size, size_resolved_count_);
}

uint64_t LossHistory::add_lost_size(uint64_t size, uint64_t ignored_count) const {
  uint64_t pending_size = size;
  const uint64_t resolved_count = std::max(count_resolved_losses(), ignored_count);
  for (const LostWrite& loss : list_losses_after(resolved_count)) {
    // Otherwise another mount has truncated the file.
    if (size >= loss.saved_size) pending_size = std::max(pending_size, loss.unsaved_size);
  }
  return pending_size;
}

void LossHistory::end_pending_size(uint64_t known_count) {
  const std::lock_guard lock(mutex_);
  size_resolved_count_ = std::max(size_resolved_count_, known_count);
}

std::span<const LostWrite> LossHistory::list_losses_after(uint64_t known_count) const {
  return std::span(losses_).last(std::min<uint64_t>(count_ - known_count, losses_.size()));
}

uint64_t LossHistory::count_resolved_losses() const {
  return exposed_counts_.empty() ? count_.load() : *exposed_counts_.begin();
}

}  // namespace exnode::client
