#include "mount/cache/self_client.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/posix_acl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <climits>
#include <future>
#include <utility>

#include "common/error.h"
#include "common/file.h"
#include "common/random.h"
#include "exnode/posix_acl.h"
#include "mount/process/caller_inspector.h"

namespace exnode::mount {
namespace {

constexpr size_t kMaxThreadCount = 128;

struct Completion {
  std::mutex mutex;
  std::condition_variable_any finished;
  bool is_finished = false;
  bool has_synced_pages = false;
  std::optional<struct stat> attributes;
};

/// Finishes `completion` when it is destroyed, also if a stopped pool drops its task.
std::shared_ptr<Completion> make_notifier(const std::shared_ptr<Completion>& completion) {
  return {completion.get(), [completion](Completion*) {
            const std::lock_guard lock(completion->mutex);
            completion->is_finished = true;
            completion->finished.notify_all();
          }};
}

}  // namespace

SelfClient::SelfClient()
    : index_name_(fmt::format(".exnode-index-{:x}", generate_random_id())),
      threads_(kMaxThreadCount, "self-client"),
      lock_threads_(kMaxThreadCount, "self-lock"),
      write_back_threads_(kMaxThreadCount, "self-flush"),
      query_threads_(kMaxThreadCount, "self-query") {}

void SelfClient::set_identity(MountIdentity identity) {
  const std::lock_guard lock(mutex_);
  identity_ = std::move(identity);
}

Result<MountIdentity> SelfClient::get_identity() {
  const std::shared_lock lock(mutex_);
  if (!identity_) return make_posix_error(ENOTCONN);
  return *identity_;
}

Result<OwnRoot> SelfClient::open_root() { return open_own_root(TRY(get_identity())); }

Result<OwnFile> SelfClient::find_file(InodeId file, bool needs_new_mount) {
  const MountIdentity identity = TRY(get_identity());
  auto root = open_own_root(identity, needs_new_mount);
  if (!root) return open_through_descriptor(identity, file);
  return OwnFile{root->path / index_name_ / std::to_string(file), std::move(root->detached_mount)};
}

Result<FileDescriptor> SelfClient::open_inode(InodeId file) {
  const OwnFile target = TRY(find_file(file));
  return open_file(target.path, O_RDONLY | O_NONBLOCK);
}

bool SelfClient::is_own_thread(pid_t thread) {
  const std::shared_lock lock(mutex_);
  return thread_ids_.contains(thread);
}

std::optional<struct stat> SelfClient::walk_path(Path path, std::stop_token stop_token,
                                                 Duration timeout) {
  return run_walk([this, path = std::move(path)] { return read_cached_attributes(path); },
                  std::move(stop_token), timeout);
}

std::optional<struct stat> SelfClient::walk_caller_path(CallerPath path, std::stop_token stop_token,
                                                        Duration timeout) {
  auto walk = [path = std::move(path)]() -> std::optional<struct stat> {
    const auto directory = open_caller_directory(path);
    struct stat status{};
    if (!directory ||
        fstatat(directory->get(), "", &status, AT_EMPTY_PATH | AT_STATX_DONT_SYNC) != 0)
      return std::nullopt;
    return status;
  };
  return run_walk(std::move(walk), std::move(stop_token), timeout);
}

std::optional<struct stat> SelfClient::run_walk(std::function<std::optional<struct stat>()> walk,
                                                std::stop_token stop_token, Duration timeout) {
  const auto completion = std::make_shared<Completion>();
  threads_.post([this, walk = std::move(walk), notifier = make_notifier(completion)] {
    prepare_thread();
    notifier->attributes = walk();
  });
  std::unique_lock lock(completion->mutex);
  if (!completion->finished.wait_for(lock, stop_token, timeout,
                                     [&] { return completion->is_finished; })) {
    return std::nullopt;
  }
  return completion->attributes;
}

void SelfClient::wait_for_file_lock(InodeId file, TaskPool::Task done) {
  lock_threads_.post([this, file, done = std::move(done)]() mutable {
    prepare_thread();
    // The kernel takes the lock, then refuses a regular file's default ACL without a request.
    struct {
      posix_acl_xattr_header header{POSIX_ACL_XATTR_VERSION};
      posix_acl_xattr_entry entry{.e_tag = ACL_OTHER};
    } const acl;
    // A read-only mount refuses the call before the lock.
    for (const bool needs_new_mount : {false, true}) {
      const auto target = find_file(file, needs_new_mount);
      if (!target) break;
      const auto set_attribute =
          target->is_proc_link ? setxattr : lsetxattr;  // It may be a symlink.
      // NOLINTNEXTLINE(*-data-usage)
      set_attribute(target->path.c_str(), kDefaultAclName.data(), &acl, sizeof acl, 0);
      if (errno != EROFS || !get_identity().value_or(MountIdentity()).is_writable) break;
    }
    done();
  });
}

std::optional<Status> SelfClient::write_back_pages(InodeId file) {
  std::optional<int> close_errno;
  std::packaged_task<void()> task([&] {
    prepare_thread();
    const auto target = find_file(file);
    if (!target) return;
    const int descriptor = open(target->path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
    if (descriptor < 0) return;
    // fuse_flush (fs/fuse/file.c) writes the pages back.
    close_errno = close(descriptor) == 0 ? 0 : errno;
  });
  const auto completion = task.get_future();
  write_back_threads_.post(std::move(task));
  completion.wait();
  if (!close_errno) return std::nullopt;
  if (*close_errno != 0) return make_posix_error(*close_errno);
  return std::make_optional<Status>();
}

bool SelfClient::sync_pages(InodeId file, const std::stop_token& stop_token, Duration timeout) {
  const auto completion = std::make_shared<Completion>();
  write_back_threads_.post([this, file, notifier = make_notifier(completion)]() mutable {
    prepare_thread();
    const auto descriptor = open_inode(file);
    notifier->has_synced_pages =
        descriptor && sync_file_range(descriptor->get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0;
    notifier.reset();  // The close takes the file's lock.
  });
  std::unique_lock lock(completion->mutex);
  return completion->finished.wait_for(lock, stop_token, timeout, [&] {
    return completion->is_finished;
  }) && completion->has_synced_pages;
}

std::optional<bool> SelfClient::query_handle(pid_t thread, int descriptor) {
  const auto answer = std::make_shared<std::promise<std::optional<bool>>>();
  auto result = answer->get_future();
  query_threads_.post([this, process = CallerInspector(thread).get_process_id(), descriptor,
                       answer] {
    prepare_thread();
    std::unique_lock lock(mutex_);
    answers_[gettid()].reset();
    lock.unlock();
    const FileDescriptor source(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
    const auto duplicate = static_cast<int>(syscall(SYS_pidfd_getfd, source.get(), descriptor, 0));
    if (duplicate >= 0) close(duplicate);
    lock.lock();
    answer->set_value(answers_.extract(gettid()).mapped());
  });
  return result.wait_for(kWalkTimeout) == std::future_status::ready ? result.get() : std::nullopt;
}

void SelfClient::answer_flush(pid_t own_thread, bool answer) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = answers_.find(own_thread); entry != answers_.end()) entry->second = answer;
}

void SelfClient::prepare_thread() {
  thread_local bool is_prepared = false;
  if (std::exchange(is_prepared, true)) return;
  // If the process is killed, this thread waits for its request until /dev/fuse is closed, so it
  // must not share the descriptor table. It also gets a working directory of its own.
  CHECK(close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) == 0);
  CHECK(unshare(CLONE_FS) == 0);
  // Another process may get the ID of a thread that has exited.
  thread_local const absl::Cleanup forget_thread = [this] {
    const std::lock_guard lock(mutex_);
    thread_ids_.erase(gettid());
  };
  const std::lock_guard lock(mutex_);
  thread_ids_.insert(gettid());
}

std::optional<struct stat> SelfClient::refresh_file(InodeId file) {
  const auto target = find_file(file);
  struct stat status{};
  for (const int sync_flag : {AT_STATX_FORCE_SYNC, AT_STATX_DONT_SYNC}) {
    if (!target || fstatat(AT_FDCWD, target->path.c_str(), &status, sync_flag) != 0)
      return std::nullopt;
  }
  return status;
}

std::optional<struct stat> SelfClient::read_cached_attributes(const Path& path) {
  const auto root = open_root();
  if (!root) {
    return path.size() == 2 && path[0] == index_name_ ? refresh_file(std::stoull(path[1]))
                                                      : std::nullopt;
  }
  std::filesystem::path remainder = root->path;
  bool is_found = true;
  for (const std::string& name : path) {
    if (remainder.native().size() + name.size() + 1 >= PATH_MAX) {
      is_found = is_found && chdir(std::exchange(remainder, {}).c_str()) == 0;
    }
    remainder /= name;
  }
  struct stat status{};
  const auto read_status = [&](int sync_flag) {
    const int flags = sync_flag | (path.empty() ? 0 : AT_SYMLINK_NOFOLLOW);
    is_found = is_found && fstatat(AT_FDCWD, remainder.c_str(), &status, flags) == 0;
  };
  read_status(AT_STATX_DONT_SYNC);
  // Unlike an entry of the index, that of a directory may be cached, so that no request was sent.
  if (S_ISDIR(status.st_mode)) {
    read_status(AT_STATX_FORCE_SYNC);
    read_status(AT_STATX_DONT_SYNC);
  }
  if (remainder.is_relative()) CHECK(chdir("/") == 0);  // Keeps the mount from staying busy.
  return is_found ? std::optional(status) : std::nullopt;
}

}  // namespace exnode::mount
