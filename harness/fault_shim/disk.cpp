// Failed syncs and power loss. Before a write under the data directory, the bytes that it replaces
// go to the file's undo log, which a sync deletes. A directory's undo log lists the files created
// since its last sync. Renames, deletions, truncations and mkdir count as durable at once.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdarg>
#include <mutex>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "shim.h"

namespace fault_shim {
namespace {

namespace fs = std::filesystem;

/// Followed by `byte_count` bytes: the old contents, or the name of a directory's new file.
struct UndoHeader {
  int64_t offset;
  int64_t write_size;
  int64_t old_file_size;
  int64_t byte_count;
};

struct UndoRecord {
  UndoHeader header;
  std::string bytes;
};

int open_directly(const fs::path& path, int flags, mode_t mode = 0600) {
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path.c_str(), flags, mode));
}

/// A file or directory under the data directory, locked against other writes and syncs.
class TrackedFile {
 public:
  explicit TrackedFile(int descriptor) {
    if (current_process == nullptr) return;
    if (statx(descriptor, "", AT_EMPTY_PATH, STATX_TYPE | STATX_INO | STATX_BTIME | STATX_NLINK,
              &status_) != 0 ||
        status_.stx_nlink == 0 || !(S_ISREG(status_.stx_mode) || S_ISDIR(status_.stx_mode))) {
      return;
    }
    path_ = "/proc/self/fd/" + std::to_string(descriptor);
    if (!(read_symlink(path_) / "")
             .native()
             .starts_with((current_process->data_directory / "").native())) {
      return;
    }
    static std::array<std::mutex, 1024> mutexes;
    lock_ = std::unique_lock(mutexes[status_.stx_ino % mutexes.size()]);
    // The birth time tells a file from an earlier one with the same inode number.
    undo_path_ = current_process->undo_directory / (std::to_string(status_.stx_ino) + "." +
                                                    std::to_string(status_.stx_btime.tv_nsec));
  }

  explicit operator bool() const { return lock_.owns_lock(); }

  bool holds_allocation_data() const {
    const std::string name =
        read_symlink(path_).lexically_relative(current_process->data_directory);
    return name.starts_with("allocations/") || name.starts_with("journal.");
  }

  void record_write(int64_t offset, int64_t size) const {
    const auto file_size = static_cast<int64_t>(fs::file_size(path_));
    std::string bytes(std::clamp<int64_t>(file_size - offset, 0, size), 0);
    if (!bytes.empty()) {
      const int reader = open_directly(path_, O_RDONLY);
      if (pread(reader, bytes.data(), bytes.size(), offset) < 0) abort();
      close(reader);
    }
    append_record({{offset, size, file_size, std::ssize(bytes)}, bytes});
  }

  void record_creation(const std::string& name) const {
    append_record({{.byte_count = std::ssize(name)}, name});
  }

  void delete_undo_log() const { syscall(SYS_unlinkat, AT_FDCWD, undo_path_.c_str(), 0); }

  void remove_new_files() const {
    for (const UndoRecord& record : read_records()) {
      syscall(SYS_unlinkat, AT_FDCWD, (path_ / record.bytes).c_str(), 0);
    }
  }

  /// With `keeps_size`, appended bytes read as zeros, like pages that were never written back.
  void revert_writes(bool keeps_size) const {
    if (!S_ISREG(status_.stx_mode)) return;
    std::vector<UndoRecord> records = read_records();
    const int file = open_directly(path_, O_WRONLY);
    for (auto& [header, bytes] : records | std::views::reverse) {
      if (keeps_size) bytes.resize(header.write_size);
      syscall(SYS_pwrite64, file, bytes.data(), bytes.size(), header.offset);
      if (!keeps_size && ftruncate(file, header.old_file_size) != 0) abort();
    }
    close(file);
    delete_undo_log();
  }

 private:
  void append_record(const UndoRecord& record) const {
    const std::string bytes =
        std::string(reinterpret_cast<const char*>(&record.header), sizeof record.header) +
        record.bytes;
    const int log = open_directly(undo_path_, O_WRONLY | O_CREAT | O_APPEND);
    if (syscall(SYS_write, log, bytes.data(), bytes.size()) != std::ssize(bytes)) abort();
    close(log);
  }

  /// SIGKILL may have cut the last record short; its write had not started then.
  std::vector<UndoRecord> read_records() const {
    std::vector<UndoRecord> records;
    const int log = open_directly(undo_path_, O_RDONLY);
    for (UndoHeader header{}; read(log, &header, sizeof header) == sizeof header;) {
      std::string bytes(header.byte_count, 0);
      if (read(log, bytes.data(), bytes.size()) != header.byte_count) break;
      records.push_back({header, std::move(bytes)});
    }
    close(log);
    return records;
  }

  struct statx status_{};
  fs::path path_;
  fs::path undo_path_;
  std::unique_lock<std::mutex> lock_;
};

bool inject_sync_failure(const TrackedFile& file) {
  Control& control = current_process->control;
  if (control.is_sync_failing == 0) return false;
  if (control.awaits_data_sync != 0 && !file.holds_allocation_data()) return false;
  control.awaits_data_sync = 0;
  ++control.failed_sync_count;
  return true;
}

int fail_with_io_error() {
  errno = EIO;
  return -1;
}

/// As on Linux, a failed sync loses the dirty pages, and the next one reports success.
int sync_file(long system_call, int descriptor) {
  if (current_process != nullptr) {
    const Control& control = current_process->control;
    std::this_thread::sleep_for(std::chrono::milliseconds(control.sync_delay_ms));
    while (control.is_sync_blocked != 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  const TrackedFile file(descriptor);
  if (file && inject_sync_failure(file)) {
    file.revert_writes(/*keeps_size=*/true);
    return fail_with_io_error();
  }
  const int result = static_cast<int>(syscall(system_call, descriptor));
  if (file && result == 0) file.delete_undo_log();
  return result;
}

ssize_t write_file(int descriptor, const void* bytes, size_t size, std::optional<off_t> offset) {
  const TrackedFile file(descriptor);
  if (file) {
    const int flags = fcntl(descriptor, F_GETFL);
    if ((flags & O_DSYNC) == 0) {
      const int origin = (flags & O_APPEND) != 0 ? SEEK_END : SEEK_CUR;
      file.record_write(offset ? *offset : lseek(descriptor, 0, origin), size);
    } else if (inject_sync_failure(file)) {
      return fail_with_io_error();
    }
  }
  return offset ? syscall(SYS_pwrite64, descriptor, bytes, size, *offset)
                : syscall(SYS_write, descriptor, bytes, size);
}

int open_file(const char* path, int flags, mode_t mode) {
  const bool is_new =
      current_process != nullptr && (flags & O_CREAT) != 0 && access(path, F_OK) != 0;
  const int descriptor = open_directly(path, flags, mode);
  if (descriptor < 0 || !is_new) return descriptor;
  const int parent = open_directly(fs::path(path).parent_path(), O_PATH);
  if (const TrackedFile directory(parent); directory) {
    directory.record_creation(fs::path(path).filename());
  }
  close(parent);
  return descriptor;
}

void revert_path(const fs::path& path) {
  const int descriptor = open_directly(path, O_PATH | O_NOFOLLOW);
  if (const TrackedFile file(descriptor); file) {
    is_directory(path) ? file.remove_new_files() : file.revert_writes(/*keeps_size=*/false);
    file.delete_undo_log();
  }
  close(descriptor);
  if (!is_directory(path)) return;
  for (const auto& entry : fs::directory_iterator(path)) revert_path(entry);
}

}  // namespace

void drop_unsynced_writes() { revert_path(current_process->data_directory); }

}  // namespace fault_shim

extern "C" {

int fsync(int descriptor) { return fault_shim::sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return fault_shim::sync_file(SYS_fdatasync, descriptor); }

ssize_t write(int descriptor, const void* bytes, size_t size) {
  return fault_shim::write_file(descriptor, bytes, size, std::nullopt);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  return fault_shim::write_file(descriptor, bytes, size, offset);
}

[[gnu::alias("pwrite")]] ssize_t pwrite64(int descriptor, const void*, size_t, off_t);

ssize_t pwritev(int descriptor, const iovec* parts, int part_count, off_t offset) {
  ssize_t total_size = 0;
  for (const iovec& part : std::span(parts, part_count)) {
    const ssize_t size = pwrite(descriptor, part.iov_base, part.iov_len, offset + total_size);
    if (size < 0) return total_size > 0 ? total_size : size;
    total_size += size;
    if (static_cast<size_t>(size) < part.iov_len) break;
  }
  return total_size;
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  return fault_shim::open_file(path, flags, mode);
}

[[gnu::alias("open")]] int open64(const char*, int, ...);

int unlink(const char* path) noexcept {
  const int descriptor = fault_shim::open_directly(path, O_PATH | O_NOFOLLOW);
  // RocksDB's checkpoints are hard links to synced files, which have no undo log to lose.
  if (const fault_shim::TrackedFile file(descriptor); file) file.delete_undo_log();
  close(descriptor);
  return static_cast<int>(syscall(SYS_unlinkat, AT_FDCWD, path, 0));
}

}  // extern "C"
