#include "meta/work/jobs/scan_round.h"

#include <sys/stat.h>

#include <thread>

#include "meta/namespace/directory_table.h"
#include "meta/work/jobs/removal_log.h"

namespace exnode::meta {
namespace {

/// Bounds the time of one call on the service's strand. A directory counts as kDirectoryCost.
constexpr size_t kEntriesPerRead = 2048;
constexpr size_t kDirectoryCost = 16;
/// A request's thread that shares the core waits for at most this many entries, about 0.1 ms.
constexpr size_t kEntriesPerYield = 256;
constexpr uint64_t kMaxDirectoryCount = 16384;
/// Bounds the time for which new directories can postpone the visits of files.
constexpr int kMaxLevelCount = 32;
/// A cookie with this bit holds an inode of the removal log. Those of entries have 62 bits.
constexpr uint64_t kRemovalCookieBit = uint64_t{1} << 63;

void move_inodes(std::vector<InodeId>& inodes, google::protobuf::RepeatedField<uint64_t>& output,
                 int limit) {
  for (; output.size() < limit && !inodes.empty(); inodes.pop_back()) output.Add(inodes.back());
}

}  // namespace

ScanRound::ScanRound(const pb::WorkQueue& queue, size_t max_entry_count)
    : job_(queue.spec().id()),
      max_entry_count_(max_entry_count),
      max_tail_(queue.scans().head() + kMaxDirectoryCount),
      tail_(std::min(queue.scans().tail(), max_tail_)),
      finished_head_(queue.scans().head()),
      head_(finished_head_) {}

void ScanRound::read_entries(const Reader& store) {
  // From the same snapshot as the entries: logging may have begun since the last call.
  if (const auto queue = find_queue(store, make_job_queue_id(job_))) {
    log_start_index_ = queue->log_start_index();
  }
  for (size_t cost = 0; cost < kEntriesPerRead && is_reading_; cost += kDirectoryCost) {
    // The record is missing if the job has ended.
    const auto scan =
        store.load<pb::DirectoryScan>(make_work_key(WorkTable::kScans, {job_, head_}));
    if (scan) cost += read_directory(store, *scan, kEntriesPerRead - cost);
    is_reading_ = scan && head_ < tail_ && files_.size() + directories_.size() < max_entry_count_;
  }
  if (!is_reading_) end_reading();
}

void ScanRound::end_reading() {
  should_descend_ = !directories_.empty() && head_ == tail_ && tail_ < max_tail_ &&
                    files_.size() < max_entry_count_ && ++level_count_ < kMaxLevelCount;
  std::ranges::sort(directories_, std::greater());
  if (!should_descend_) std::ranges::sort(files_, std::greater());
}

void ScanRound::descend(const Reader& store) {
  if (const auto queue = find_queue(store, make_job_queue_id(job_)))
    tail_ = std::min(queue->scans().tail(), max_tail_);
  should_descend_ = false;
  is_reading_ = head_ < tail_;
  if (!is_reading_) end_reading();
}

void ScanRound::add_entry(InodeId inode, uint32_t type) {
  if (inode != 0 && S_ISREG(type)) files_.push_back(inode);
  if (inode != 0 && S_ISDIR(type)) directories_.push_back(inode);
}

size_t ScanRound::read_directory(const Reader& store, const pb::DirectoryScan& scan, size_t limit) {
  size_t count = 0;
  cookie_ = std::max(cookie_, scan.cookie());
  if (cookie_ < kRemovalCookieBit) {
    scan_stored_entries(store, scan.directory(), cookie_,
                        [&](const pb::StoredEntry& entry, uint64_t cookie) {
                          add_entry(entry.inode(), entry.type());
                          cookie_ = cookie;
                          if (count % kEntriesPerYield == 0) std::this_thread::yield();
                          return ++count < limit;
                        });
  }
  if (count < limit && log_start_index_ != 0) {
    scan_removed_entries(store, scan.directory(),
                         std::max(cookie_, kRemovalCookieBit) - kRemovalCookieBit,
                         [&](InodeId inode, const pb::RemovedEntry& entry) {
                           if (entry.index() >= log_start_index_) add_entry(inode, entry.type());
                           cookie_ = kRemovalCookieBit | inode;
                           return ++count < limit;
                         });
  }
  if (count < limit) {
    ++head_;
    cookie_ = 0;
  }
  return count;
}

std::optional<pb::VisitRequest> ScanRound::take_visit() {
  if (!has_visits() || has_ended_level()) return std::nullopt;
  pb::VisitRequest request;
  request.set_job(job_);
  move_inodes(directories_, *request.mutable_directories(), op::kMaxInodesPerCommand);
  if (should_descend_) return request;
  move_inodes(files_, *request.mutable_files(),
              op::kMaxPolicyChangesPerCommand - 2 * request.directories_size());
  return request;
}

std::optional<pb::FinishScansRequest> ScanRound::take_finish() {
  if (is_finished_) return std::nullopt;
  finished_head_ = std::min(head_, finished_head_ + op::kMaxInodesPerCommand);
  is_finished_ = finished_head_ == head_;
  pb::FinishScansRequest request;
  request.set_job(job_);
  request.set_head(finished_head_);
  if (is_finished_) request.set_cookie(cookie_);
  return request;
}

}  // namespace exnode::meta
