#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <future>
#include <map>
#include <mutex>

#include "common/buffer.h"
#include "common/file.h"
#include "raft/log/log_device.h"

namespace exnode::raft {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxSpareCount = 4;
constexpr size_t kZeroChunkBytes = 16 * kKiB;
/// One such piece at a time is in the device's queue, ahead of commits.
constexpr size_t kWritebackBytes = 8 * kZeroChunkBytes;

Status write_zero_file(const fs::path& path, size_t file_bytes) {
  const FileDescriptor descriptor = TRY(open_file(path, O_WRONLY | O_CREAT | O_TRUNC));
  const std::string zeros(kZeroChunkBytes, '\0');
  for (size_t offset = 0; offset < file_bytes; offset += zeros.size()) {
    TRY(write_at(descriptor.get(), zeros, offset));
    if ((offset + zeros.size()) % kWritebackBytes == 0 &&
        sync_file_range(descriptor.get(), 0, 0,
                        SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) != 0) {
      return make_system_error("write back", path.native());
    }
  }
  if (fsync(descriptor.get()) != 0) return make_system_error("fsync", path.native());
  return {};
}

class LogDirectory : public LogDevice {
 public:
  LogDirectory(fs::path directory, size_t file_bytes)
      : directory_(std::move(directory)), file_bytes_(file_bytes) {}

  Status open() {
    TRY(exnode::create_directories(directory_));
    for (const fs::path& path : TRY(open_files())) {
      if (unlink(path.c_str()) != 0) return make_system_error("unlink", path.native());
    }
    if (!descriptors_.empty()) TRY(drop_cached_pages(descriptors_.rbegin()->first));
    // A killed process may have left a rename unsynced.
    return sync_directory(directory_);
  }

  /// Locks the directory and opens its log files. Returns the spare files of an earlier process.
  Result<std::vector<fs::path>> open_files() {
    lock_ = TRY(open_file(directory_, O_RDONLY | O_DIRECTORY));
    if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
      return make_error(ErrorCode::kConflict, "{} is in use by another process",
                        directory_.native());
    }
    std::error_code error;
    std::vector<fs::path> spare_paths;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_, error)) {
      if (entry.path().extension() == ".spare") spare_paths.push_back(entry.path());
      TRY(adopt_file(entry.path()));
    }
    if (error) {
      return make_error(ErrorCode::kIo, "list {}: {}", directory_.native(), error.message());
    }
    return spare_paths;
  }

  std::vector<uint64_t> list_files() const override {
    const std::lock_guard lock(mutex_);
    std::vector<uint64_t> files;
    files.reserve(descriptors_.size());
    for (const auto& [file, descriptor] : descriptors_) files.push_back(file);
    return files;
  }

  Result<uint64_t> get_file_size(uint64_t file) const override {
    struct stat attributes{};
    if (fstat(get_descriptor(file), &attributes) != 0) {
      return make_system_error("fstat", get_path(file).native());
    }
    return attributes.st_size;
  }

  Result<size_t> read_file(uint64_t file, uint64_t offset, std::span<char> output) const override {
    return read_at(get_descriptor(file), output, offset);
  }

  Status add_file(uint64_t file) override {
    if (spares_.empty()) prepare_spare();
    if (preparation_.valid() && spares_.size() == 1 && !preparation_.get()) {
      // The cause, such as a full disk, may have passed since.
      TRY(write_zero_file(spares_.back(), file_bytes_));
    }
    TRY(rename_file(spares_.back(), get_path(file)));
    spares_.pop_back();
    TRY(open_descriptor(file));
    if (spares_.empty()) prepare_spare();
    return {};
  }

  Status write_file(uint64_t file, uint64_t offset, std::string_view bytes) override {
    const int descriptor = get_descriptor(file);
    TRY(write_at(descriptor, bytes, offset));
    if (fdatasync(descriptor) != 0) return make_system_error("fdatasync", get_path(file).native());
    return {};
  }

  Status release_file(uint64_t file) override {
    {
      const std::lock_guard lock(mutex_);
      descriptors_.erase(file);
    }
    const fs::path path = get_path(file);
    if (spares_.size() < kMaxSpareCount) {
      spares_.push_back(fs::path(path).replace_extension(".spare"));
      return rename_file(path, spares_.back());
    }
    if (unlink(path.c_str()) != 0) return make_system_error("unlink", path.native());
    return sync_directory(directory_);
  }

 private:
  fs::path get_path(uint64_t file) const { return directory_ / fmt::format("{:012}.log", file); }

  int get_descriptor(uint64_t file) const {
    const std::lock_guard lock(mutex_);
    auto found = descriptors_.find(file);
    return found == descriptors_.end() ? -1 : found->second.get();
  }

  Status adopt_file(const fs::path& path) {
    const std::string stem = path.stem();
    uint64_t file = 0;
    std::from_chars(stem.data(), stem.data() + stem.size(), file);
    return path == get_path(file) ? open_descriptor(file) : Status{};
  }

  /// Makes recovery read what the device holds. After a failed sync, Linux keeps the unwritten
  /// pages as clean ones, which no later sync writes.
  Status drop_cached_pages(uint64_t file) {
    TRY(write_file(file, 0, {}));
    posix_fadvise(get_descriptor(file), 0, 0, POSIX_FADV_DONTNEED);
    return {};
  }

  Status open_descriptor(uint64_t file) {
    FileDescriptor descriptor = TRY(open_file(get_path(file), O_RDWR));
    const std::lock_guard lock(mutex_);
    descriptors_[file] = std::move(descriptor);
    return {};
  }

  Status rename_file(const fs::path& from, const fs::path& to) {
    if (rename(from.c_str(), to.c_str()) != 0) return make_system_error("rename", from.native());
    return sync_directory(directory_);
  }

  /// The file in preparation is always the first spare, and so the last to be used.
  void prepare_spare() {
    spares_.push_back(directory_ / "new.spare");
    preparation_ = std::async(std::launch::async, write_zero_file, spares_.back(), file_bytes_);
  }

  const fs::path directory_;
  const size_t file_bytes_;
  FileDescriptor lock_;
  mutable std::mutex mutex_;
  std::map<uint64_t, FileDescriptor> descriptors_;  ///< Guarded by mutex_.
  std::vector<fs::path> spares_;
  std::future<Status> preparation_;
};

class ReadOnlyLogDirectory final : public LogDirectory {
 public:
  using LogDirectory::LogDirectory;

  Status add_file(uint64_t /*file*/) override { return {}; }
  Status write_file(uint64_t /*file*/, uint64_t /*offset*/, std::string_view /*bytes*/) override {
    return {};
  }
  Status release_file(uint64_t /*file*/) override { return {}; }
};

}  // namespace

Result<std::unique_ptr<LogDevice>> inspect_log_directory(const fs::path& directory) {
  auto device = std::make_unique<ReadOnlyLogDirectory>(directory, 0);
  TRY(device->open_files());
  return device;
}

Result<std::unique_ptr<LogDevice>> open_log_directory(const fs::path& directory,
                                                      size_t file_bytes) {
  auto device = std::make_unique<LogDirectory>(directory, file_bytes);
  TRY(device->open());
  return device;
}

}  // namespace exnode::raft
