#include "depot/allocation_directory.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

namespace exnode::depot {
namespace {

constexpr size_t kMaxOpenFileCount = 128;
constexpr size_t kFileNameSize = 16;

/// Each open file has two descriptors, so the cache takes at most a quarter of RLIMIT_NOFILE.
size_t get_open_file_limit() {
  rlimit limit{};
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return std::min<size_t>(kMaxOpenFileCount, limit.rlim_cur / 8);
}

Result<FileDescriptor> open_descriptor(const std::filesystem::path& path, bool should_create) {
  int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC | (should_create ? O_CREAT : 0), 0600);
  if (descriptor < 0 && !should_create && (errno == EROFS || errno == EACCES || errno == EPERM)) {
    descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  }
  if (descriptor >= 0) return FileDescriptor(descriptor);
  const bool lacks_resource = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
  auto failure = make_system_error("open", path.native());
  if (lacks_resource) failure.error().code = ErrorCode::kBusy;
  return failure;
}

}  // namespace

std::filesystem::path AllocationDirectory::get_path(AllocationId id) const {
  return path_ / fmt::format("{:0{}x}", id, kFileNameSize);
}

Status AllocationDirectory::check_access() const {
  if (access(path_.c_str(), R_OK | X_OK) != 0) return make_system_error("access", path_.native());
  return {};
}

Result<std::vector<AllocationId>> AllocationDirectory::scan() const {
  TRY(exnode::create_directories(path_));
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(path_.c_str()), closedir);
  if (!directory) return make_system_error("open", path_.native());
  std::vector<AllocationId> ids;
  errno = 0;
  while (const dirent* entry = readdir(directory.get())) {
    const std::string_view name = entry->d_name;
    AllocationId id = 0;
    if (name.size() == kFileNameSize &&
        std::from_chars(name.begin(), name.end(), id, 16).ptr == name.end()) {
      ids.push_back(id);
    }
    errno = 0;
  }
  if (errno != 0) return make_system_error("list", path_.native());
  std::ranges::sort(ids);
  return ids;
}

std::shared_ptr<AllocationFile> AllocationDirectory::find_open_allocation(AllocationId id) {
  const std::lock_guard lock(mutex_);
  const auto position = positions_.find(id);
  if (position == positions_.end()) return nullptr;
  open_files_.splice(open_files_.begin(), open_files_, position->second);
  return position->second->second;
}

Result<std::shared_ptr<AllocationFile>> AllocationDirectory::open_allocation(AllocationId id,
                                                                             bool should_create) {
  if (auto file = find_open_allocation(id)) return file;
  const uint64_t removal_count = removal_count_;
  const std::filesystem::path path = get_path(id);
  FileDescriptor descriptor = TRY(open_descriptor(path, should_create));
  FileDescriptor background_descriptor = TRY(open_descriptor(path, false));
  auto file = std::make_shared<AllocationFile>(
      id, path, std::move(descriptor), std::move(background_descriptor), device_, checksum_cache_);
  LruList evicted;  // Closed after the lock is released.
  const std::lock_guard lock(mutex_);
  // A cached descriptor of a file that was just removed would keep its space allocated.
  if (removal_count != removal_count_ || positions_.contains(id)) return file;
  positions_[id] = open_files_.emplace(open_files_.begin(), id, file);
  if (open_files_.size() > get_open_file_limit()) {
    positions_.erase(open_files_.back().first);
    evicted.splice(evicted.end(), open_files_, std::prev(open_files_.end()));
  }
  return file;
}

Status AllocationDirectory::remove_allocation(AllocationId id, TimePoint pacing_deadline) {
  const std::filesystem::path path = get_path(id);
  const auto file = open_allocation(id, false);
  if (unlink(path.c_str()) != 0 && errno != ENOENT)
    return make_system_error("remove", path.native());
  LruList evicted;
  {
    const std::lock_guard lock(mutex_);
    ++removal_count_;
    if (const auto position = positions_.extract(id)) {
      evicted.splice(evicted.end(), open_files_, position.mapped());
    }
  }
  // Closing the file frees whatever this leaves.
  if (file) (*file)->free_blocks(pacing_deadline);
  return {};
}

}  // namespace exnode::depot
