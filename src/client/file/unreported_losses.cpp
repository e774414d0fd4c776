#include "client/file/unreported_losses.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <vector>

namespace exnode::client {

using Event = LossLog::Event;

/// The event that gives a file each ReportLevel.
constexpr std::array kReportEvents{Event::kLoss, Event::kEmptyCloseReport, Event::kCloseReport,
                                   Event::kRemoval};

void UnreportedLosses::attach_log(const std::filesystem::path& directory, uint64_t cluster_id) {
  const std::lock_guard lock(mutex_);
  auto log = LossLog::open(directory, cluster_id);
  if (!log) return spdlog::warn("cannot record lost writes below mount_point: {}", log.error());
  log_ = std::move(*log);
  read_log();
}

void UnreportedLosses::read_log() {
  if (!log_) return;
  // In this order, the last read follows the other process's last record.
  const bool is_shared = log_->is_shared();
  if (const auto records = log_->read_new_records()) {
    for (const LossLog::Record& record : *records) apply_record(record);
  } else if (!std::exchange(is_log_incomplete_, true)) {
    spdlog::warn("cannot read the lost writes of an earlier mount: {}", records.error());
  }
  is_log_shared_ = is_shared;
}

void UnreportedLosses::add_file(InodeId inode, const Error& cause) {
  const std::lock_guard lock(mutex_);
  commit_record(make_record(Event::kLoss, {cause.code, cause.posix_errno}, inode, inode));
}

void UnreportedLosses::remove_file(InodeId inode) {
  if (!is_log_shared_ && is_empty_) return;
  const std::lock_guard lock(mutex_);
  if (is_log_shared_) read_log();
  if (find_range(inode) != nullptr) commit_record(make_record(Event::kRemoval, {}, inode, inode));
}

Status UnreportedLosses::check_file(InodeId inode, ReportLevel level) {
  if (!is_log_shared_ && is_empty_) return {};
  const std::lock_guard lock(mutex_);
  if (is_log_shared_) read_log();
  const Range* range = find_range(inode);
  if (range == nullptr || range->report_level >= level) return {};
  return std::unexpected(Error{range->cause.code,
                               fmt::format("an earlier write to inode {} was not saved", inode),
                               range->cause.posix_errno});
}

void UnreportedLosses::record_report(InodeId inode, ReportLevel level) {
  const std::lock_guard lock(mutex_);
  if (const Range* range = find_range(inode); range != nullptr && range->report_level < level) {
    commit_record(
        make_record(kReportEvents.at(std::to_underlying(level)), range->cause, inode, inode));
  }
}

Status UnreportedLosses::check_all_files(uint64_t known_count,
                                         absl::FunctionRef<bool()> is_result_ignored) {
  std::unique_lock lock(mutex_);
  if (is_log_shared_) read_log();
  if (loss_count_ == known_count) return {};
  lock.unlock();
  const bool is_report = !is_result_ignored();
  lock.lock();
  if (is_report) commit_record({Event::kSyncfsReport});
  return std::unexpected(
      Error{last_cause_.code, "an earlier write was not saved", last_cause_.posix_errno});
}

void UnreportedLosses::add_user(uid_t user, const Error& cause) {
  const std::lock_guard lock(mutex_);
  commit_record(make_record(Event::kUserLoss, {cause.code, cause.posix_errno}, user, 0));
}

Status UnreportedLosses::check_user(uid_t user, bool is_report) {
  const std::lock_guard lock(mutex_);
  if (is_log_shared_) read_log();
  const auto entry = user_causes_.find(user);
  if (entry == user_causes_.end()) return {};
  const Cause cause = entry->second;
  if (is_report) commit_record(make_record(Event::kUserReport, {}, user, 0));
  return std::unexpected(Error{cause.code, "an earlier write was not saved", cause.posix_errno});
}

LossLog::Record UnreportedLosses::make_record(Event event, const Cause& cause, InodeId first_inode,
                                              InodeId last_inode) {
  return {event, std::to_underlying(cause.code), cause.posix_errno, first_inode, last_inode};
}

void UnreportedLosses::apply_record(const LossLog::Record& record) {
  const bool is_filtered =
      std::exchange(is_next_range_filtered_, record.event == Event::kFilteredRange);
  if (is_next_range_filtered_) return;
  if (record.event == Event::kFilterWord)
    return joined_inodes_.merge_word(record.posix_errno, record.first_inode);
  if (record.event == Event::kSyncfsReport) {
    syncfs_report_count_ = loss_count_;
    return;
  }
  const Cause cause{static_cast<ErrorCode>(record.error_code), record.posix_errno};
  if (record.event == Event::kUserLoss || record.event == Event::kUserReport) {
    const auto user = static_cast<uid_t>(record.first_inode);
    user_causes_.erase(user);
    if (record.event == Event::kUserLoss) user_causes_[user] = cause;
    return;
  }
  if (record.event != Event::kLoss) limit_range_count();
  exclude_inode(record.last_inode);
  if (record.first_inode < record.last_inode) {
    exclude_inode(record.first_inode);
    ranges_.erase(ranges_.lower_bound(record.first_inode), ranges_.lower_bound(record.last_inode));
  }
  const auto level = static_cast<ReportLevel>(std::ranges::find(kReportEvents, record.event) -
                                              kReportEvents.begin());
  if (level < ReportLevel::kSync) {
    const Membership membership = is_filtered                               ? Membership::kFiltered
                                  : record.first_inode == record.last_inode ? Membership::kSingle
                                                                            : Membership::kAll;
    ranges_[record.last_inode] = {record.first_inode, cause, level, membership};
  }
  if (record.event == Event::kLoss) {
    limit_range_count();
    ++loss_count_;
    last_cause_ = cause;
  }
  is_empty_ = ranges_.empty();
}

void UnreportedLosses::commit_record(const LossLog::Record& record) {
  read_log();
  apply_record(record);
  if (!log_) return;
  if (!is_log_incomplete_) is_log_incomplete_ = !log_->append_record(record);
  compact_log();
}

void UnreportedLosses::compact_log() {
  const bool is_too_long =
      ranges_.empty() ||
      log_->get_record_count() >= 2 * std::max(max_range_count_, snapshot_record_count_);
  if (!(is_log_incomplete_ || (is_too_long && !is_log_shared_)) || Clock::now() < log_retry_time_)
    return;
  const Status status = log_->replace_records(make_snapshot());
  snapshot_record_count_ = log_->get_record_count();
  is_log_incomplete_ = !status;
  if (status) return;
  log_retry_time_ = Clock::now() + 1s;  // Each attempt takes a snapshot.
  spdlog::warn("cannot record lost writes below mount_point, so a restart forgets them: {}",
               status.error());
}

std::vector<LossLog::Record> UnreportedLosses::make_snapshot() const {
  std::vector<LossLog::Record> records;
  const std::vector<uint64_t>& words = joined_inodes_.get_words();
  for (int32_t index = 0; index < std::ssize(words) && !ranges_.empty(); ++index) {
    if (words[index] != 0) records.push_back({Event::kFilterWord, 0, index, words[index]});
  }
  for (const auto& [last_inode, range] : ranges_) {
    if (range.membership == Membership::kFiltered) records.push_back({Event::kFilteredRange});
    records.push_back(make_record(kReportEvents.at(std::to_underlying(range.report_level)),
                                  range.cause, range.first_inode, last_inode));
  }
  if (records.empty()) return records;
  if (syncfs_report_count_ == loss_count_) records.push_back({Event::kSyncfsReport});
  for (const auto& [user, cause] : user_causes_)
    records.push_back(make_record(Event::kUserLoss, cause, user, 0));
  return records;
}

const UnreportedLosses::Range* UnreportedLosses::find_range(InodeId inode) const {
  const auto entry = ranges_.lower_bound(inode);
  if (entry == ranges_.end() || entry->second.first_inode > inode) return nullptr;
  const bool is_filtered = entry->second.membership == Membership::kFiltered;
  return is_filtered && !joined_inodes_.may_contain(inode) ? nullptr : &entry->second;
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
  for (const auto& [length, last] : gaps) {
    const auto entry = ranges_.find(last);
    const Range previous = entry->second;
    Range& next = ranges_.erase(entry)->second;
    for (const Range& range : {previous, next}) {
      if (range.membership == Membership::kSingle) joined_inodes_.add_value(range.first_inode);
    }
    next = {previous.first_inode,
            previous.cause == next.cause ? next.cause : Cause{ErrorCode::kIo, 0},
            ReportLevel::kNone,
            std::max({Membership::kFiltered, previous.membership, next.membership})};
  }
  spdlog::warn(
      "over {} files have unreported lost writes; the next fsync or close of other files may "
      "fail too",
      max_range_count_);
}

}  // namespace exnode::client
