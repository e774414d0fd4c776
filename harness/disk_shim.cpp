// Preloaded into a depot on tmpfs, this makes its file I/O as slow as a disk's. The disk serves one
// request at a time, in order of arrival and without preemption, below an unbounded page cache.
//
// EXNODE_EMULATED_DISK is "MODEL REQUESTS_PER_SECOND BYTES_PER_SECOND". With the model "seek", each
// request takes a seek and then its transfer. With "quota", as on a cloud volume, requests and
// bytes have a token bucket each, and the disk stalls for 100 ms when one runs out.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <sstream>
#include <thread>
#include <unordered_map>
#include <unordered_set>
#include <utility>

namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kPageSize = 4096;
constexpr size_t kMaxRequestSize = 4 << 20;
constexpr auto kBucketDuration = std::chrono::milliseconds(100);
constexpr auto kStallDuration = std::chrono::milliseconds(100);

class Disk {
 public:
  explicit Disk(const char* description) {
    std::string model;
    std::istringstream(description) >> model >> requests_per_second_ >> bytes_per_second_;
    has_seeks_ = model == "seek";
    if ((has_seeks_ || model == "quota") && requests_per_second_ > 0 && bytes_per_second_ > 0)
      return;
    std::fprintf(stderr, "EXNODE_EMULATED_DISK='%s' is invalid\n", description);
    std::abort();
  }

  void charge_read(int descriptor, size_t size, off_t offset) {
    if ((fcntl(descriptor, F_GETFL) & O_DIRECT) == 0) size = cache_pages(descriptor, size, offset);
    if (size > 0) serve_request(size);
  }

  void charge_write(int descriptor, size_t size, off_t offset) {
    if ((fcntl(descriptor, F_GETFL) & (O_DIRECT | O_DSYNC)) != 0) return serve_request(size);
    cache_pages(descriptor, size, offset);
    const std::lock_guard lock(mutex_);
    get_file(descriptor).dirty_size += size;
  }

  void charge_writeback(int descriptor, size_t max_size) {
    std::unique_lock lock(mutex_);
    size_t& dirty_size = get_file(descriptor).dirty_size;
    const size_t size = std::min(dirty_size, max_size);
    dirty_size -= size;
    lock.unlock();
    if (size > 0) serve_request(size);
  }

  void charge_sync(int descriptor) {
    charge_writeback(descriptor, SIZE_MAX);
    serve_request(kPageSize);  // The file system's journal.
  }

  bool is_cached(int descriptor, size_t size, off_t offset) {
    const std::lock_guard lock(mutex_);
    const File& file = get_file(descriptor);
    for (size_t page = offset / kPageSize; page * kPageSize < offset + size; ++page) {
      if (!file.cached_pages.contains(page)) return false;
    }
    return true;
  }

 private:
  struct File {
    std::unordered_set<size_t> cached_pages;
    size_t dirty_size = 0;
  };

  static Clock::duration get_duration(size_t count, size_t count_per_second) {
    return std::chrono::nanoseconds(count * 1'000'000'000 / count_per_second);
  }

  File& get_file(int descriptor) {
    struct stat status{};
    fstat(descriptor, &status);
    return files_[status.st_ino];
  }

  /// Returns the size of the pages that were not cached.
  size_t cache_pages(int descriptor, size_t size, off_t offset) {
    const std::lock_guard lock(mutex_);
    File& file = get_file(descriptor);
    size_t missing_size = 0;
    for (size_t page = offset / kPageSize; page * kPageSize < offset + size; ++page) {
      if (file.cached_pages.insert(page).second) missing_size += kPageSize;
    }
    return missing_size;
  }

  void serve_request(size_t size) {
    const auto request_duration =
        get_duration((size + kMaxRequestSize - 1) / kMaxRequestSize, requests_per_second_);
    const auto transfer_duration = get_duration(size, bytes_per_second_);
    std::unique_lock lock(mutex_);
    const auto now = Clock::now();
    if (has_seeks_) {
      transfer_end_ = std::max(transfer_end_, now) + request_duration + transfer_duration;
    } else {
      const auto start_time = std::max(now, resume_time_);
      request_end_ = std::max(request_end_, start_time - kBucketDuration) + request_duration;
      transfer_end_ = std::max(transfer_end_, start_time - kBucketDuration) + transfer_duration;
      const auto refill_time = std::max(request_end_, transfer_end_);
      if (refill_time > start_time)
        resume_time_ = std::max(refill_time, start_time + kStallDuration);
    }
    const auto end_time = has_seeks_ ? transfer_end_ : resume_time_;
    lock.unlock();
    std::this_thread::sleep_until(end_time);
  }

  bool has_seeks_ = false;
  size_t requests_per_second_ = 0;
  size_t bytes_per_second_ = 0;
  std::mutex mutex_;
  std::unordered_map<ino_t, File> files_;
  Clock::time_point resume_time_;
  Clock::time_point request_end_;
  Clock::time_point transfer_end_;
};

Disk* disk = nullptr;  // Null in any process but a depot.

[[gnu::constructor]] void initialize_disk(int argument_count, char** arguments) {
  const char* description = std::getenv("EXNODE_EMULATED_DISK");
  if (description != nullptr && argument_count > 1 && std::string_view(arguments[1]) == "depot") {
    disk = new Disk(description);
  }
}

}  // namespace

extern "C" {

ssize_t pread(int descriptor, void* output, size_t size, off_t offset) {
  if (disk != nullptr) disk->charge_read(descriptor, size, offset);
  return syscall(SYS_pread64, descriptor, output, size, offset);
}

/// Depots call it only with one part and RWF_NOWAIT.
ssize_t preadv2(int descriptor, const iovec* parts, int part_count, off_t offset, int flags) {
  if (disk == nullptr) return syscall(SYS_preadv2, descriptor, parts, part_count, offset, 0, flags);
  if (disk->is_cached(descriptor, parts->iov_len, offset)) {
    return preadv(descriptor, parts, part_count, offset);
  }
  errno = EAGAIN;
  return -1;
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if (disk != nullptr) disk->charge_write(descriptor, size, offset);
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}

int sync_file_range(int descriptor, off_t offset, off_t size, unsigned flags) {
  if (disk != nullptr) disk->charge_writeback(descriptor, size);
  return static_cast<int>(syscall(SYS_sync_file_range, descriptor, offset, size, flags));
}

int fsync(int descriptor) {
  if (disk != nullptr) disk->charge_sync(descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

int fdatasync(int descriptor) { return fsync(descriptor); }

}  // extern "C"
