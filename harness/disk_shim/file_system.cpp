#include "file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ctime>

namespace disk_shim {
namespace {

constexpr uint64_t kPageSize = 4096;
/// About 1% of what a depot stores in a benchmark.
constexpr size_t kCachePageCount = (16 << 20) / kPageSize;
constexpr Request kJournalCommit{.position = kCapacity / 2, .size = kPageSize, .is_write = true};

struct stat get_status(int descriptor) {
  struct stat status{};
  fstat(descriptor, &status);
  return status;
}

void append_page(std::vector<Request>& requests, uint64_t page, bool is_write) {
  if (requests.empty() || requests.back().position + requests.back().size != page * kPageSize) {
    requests.push_back({.position = page * kPageSize, .is_write = is_write});
  }
  requests.back().size += kPageSize;
}

}  // namespace

void FileSystem::charge_read(int descriptor, size_t size, off_t offset) {
  const bool is_direct = (fcntl(descriptor, F_GETFL) & O_DIRECT) != 0;
  const PageRange range = locate_pages(descriptor, size, offset);
  std::unique_lock lock(mutex_);
  Requests requests;
  for (uint64_t page = range.begin; page < range.end; ++page) {
    if (is_direct || !touch_page(page)) append_page(requests, page, /*is_write=*/false);
  }
  wait_for_requests(requests, std::move(lock));
}

void FileSystem::charge_write(int descriptor, size_t size, off_t offset, bool is_synchronous,
                              const std::function<void()>& copy_bytes) {
  is_synchronous |= (fcntl(descriptor, F_GETFL) & (O_DIRECT | O_DSYNC)) != 0;
  const PageRange range = locate_pages(descriptor, size, offset);
  const ino_t inode = get_status(descriptor).st_ino;
  std::unique_lock lock(mutex_);
  Metadata& metadata = get_metadata(inode);
  // A direct write allocates its blocks at once, and a buffered one at its writeback.
  if (is_synchronous) {
    metadata = {std::max<off_t>(metadata.size, offset + size), running_transaction_};
  }
  Requests requests;
  for (uint64_t page = range.begin; page < range.end; ++page) {
    if (is_synchronous) {
      append_page(requests, page, /*is_write=*/true);
    } else {
      touch_page(page);
      dirty_pages_.insert(page);
    }
  }
  if (dirty_pages_.size() > kCachePageCount) requests = take_dirty_pages({0, UINT64_MAX});
  wait_for_requests(requests, std::move(lock), copy_bytes);
}

void FileSystem::charge_writeback(int descriptor, size_t size, off_t offset) {
  if (size == 0) size = std::max<off_t>(get_status(descriptor).st_size - offset, 0);
  const PageRange range = locate_pages(descriptor, size, offset);
  std::unique_lock lock(mutex_);
  const Requests requests = take_dirty_pages(range);
  wait_for_requests(requests, std::move(lock));
}

void FileSystem::charge_sync(int descriptor) {
  const struct stat status = get_status(descriptor);
  const PageRange range = locate_pages(descriptor, status.st_size, 0);
  std::unique_lock lock(mutex_);
  Requests requests = take_dirty_pages(range);
  uint64_t transaction = creation_transaction_;
  if (!S_ISDIR(status.st_mode)) {
    Metadata& metadata = get_metadata(status.st_ino);
    if (metadata.size != status.st_size) metadata = {status.st_size, running_transaction_};
    transaction = metadata.transaction;
  }
  // As in ext4, the commit starts only once the data is written.
  wait_for_requests(requests, std::move(lock));
  lock = std::unique_lock(mutex_);
  if (transaction != running_transaction_) return;
  ++running_transaction_;
  wait_for_requests({kJournalCommit}, std::move(lock));
}

bool FileSystem::is_cached(int descriptor, size_t size, off_t offset) {
  const PageRange range = locate_pages(descriptor, size, offset);
  const std::lock_guard lock(mutex_);
  for (uint64_t page = range.begin; page < range.end; ++page) {
    if (!cached_pages_.contains(page)) return false;
  }
  return true;
}

FileSystem::PageRange FileSystem::locate_pages(int descriptor, size_t size, off_t offset) {
  if (size == 0) return {};
  uint64_t hash = get_status(descriptor).st_ino;
  for (int round = 0; round < 3; ++round) hash = (hash ^ hash >> 31) * 0x9e3779b97f4a7c15;
  const uint64_t first_page = (hash >> 32) % (kCapacity / kPageSize);
  return {first_page + offset / kPageSize, first_page + (offset + size - 1) / kPageSize + 1};
}

bool FileSystem::touch_page(uint64_t page) {
  const auto [entry, is_new] = cached_pages_.try_emplace(page);
  if (!is_new) pages_by_recency_.erase(entry->second);
  entry->second = pages_by_recency_.insert(pages_by_recency_.end(), page);
  if (cached_pages_.size() > kCachePageCount) {
    cached_pages_.erase(pages_by_recency_.front());
    pages_by_recency_.pop_front();
  }
  return !is_new;
}

FileSystem::Requests FileSystem::take_dirty_pages(PageRange range) {
  Requests requests;
  auto page = dirty_pages_.lower_bound(range.begin);
  for (; page != dirty_pages_.end() && *page < range.end; page = dirty_pages_.erase(page)) {
    append_page(requests, *page, /*is_write=*/true);
  }
  return requests;
}

FileSystem::Metadata& FileSystem::get_metadata(ino_t inode) {
  const auto [entry, is_new] = files_.try_emplace(inode);
  if (is_new) creation_transaction_ = running_transaction_;
  return entry->second;
}

void FileSystem::wait_for_requests(const Requests& requests, std::unique_lock<std::mutex> lock,
                                   const std::function<void()>& overlapped_work) {
  if (requests.empty() || access(switch_path_.c_str(), F_OK) != 0) {
    lock.unlock();
    return overlapped_work();
  }
  const auto now = std::chrono::steady_clock::now();
  Seconds end_time{};
  for (const Request& request : requests) {
    end_time = device_->schedule_request(request, now.time_since_epoch());
  }
  lock.unlock();
  overlapped_work();
  // bench/site/trace.py recognizes a wait for the disk by this clock and flag.
  const int64_t nanoseconds = std::chrono::ceil<std::chrono::nanoseconds>(end_time).count();
  const timespec deadline{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, nullptr) == EINTR) {
  }
}

}  // namespace disk_shim
