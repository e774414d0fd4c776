#include "cli/snapshot_restore.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <condition_variable>
#include <map>
#include <thread>

#include "common/paths.h"
#include "common/text.h"
#include "common/timespec.h"
#include "exnode/posix_acl.h"
#include "proto/control.pb.h"

namespace exnode::cli {
namespace {

namespace fs = std::filesystem;
using mount::ControlClient;

/// Each file waits for its own sync at its close.
constexpr int kThreadCount = 16;

Result<pb::ControlRequest> make_request(MountPath& source, uint64_t snapshot) {
  pb::ControlRequest request;
  request.mutable_snapshot()->set_snapshot(snapshot);
  request.mutable_snapshot()->set_root(
      TRY(source.client.resolve_inode(source.client.get_mount_point())));
  request.mutable_snapshot()->set_path(source.relative_path);
  return request;
}

Status check_call(long result, const char* action) {
  return result >= 0 ? Status() : make_system_error(action, "the copy");
}

/// Only root may keep another user as the owner. The setuid and setgid bits stay only with theirs.
Result<mode_t> copy_owner(int directory, const char* name, int flags, const pb::Inode& record) {
  if (fchownat(directory, name, record.uid(), record.gid(), flags) == 0)
    return record.mode() & ALLPERMS;
  if (errno != EPERM && errno != EINVAL) return make_system_error("set the owner of", "the copy");
  const bool keeps_group =
      fchownat(directory, name, static_cast<uid_t>(-1), record.gid(), flags) == 0;
  return record.mode() & ALLPERMS & ~(S_ISUID | (keeps_group ? 0 : S_ISGID));
}

std::array<timespec, 2> get_times(const pb::Inode& record) {
  return {make_timespec(record.atime_ns()), make_timespec(record.mtime_ns())};
}

Status copy_attributes(int descriptor, const pb::SnapshotFile& file) {
  const mode_t mode = TRY(copy_owner(descriptor, "", AT_EMPTY_PATH, file.inode()));
  // The target's directory may have had a default ACL.
  for (const std::string_view name : {kAccessAclName, kDefaultAclName}) {
    if (fgetxattr(descriptor, std::string(name).c_str(), nullptr, 0) > 0)
      TRY(check_call(fremovexattr(descriptor, std::string(name).c_str()), "remove the ACL of"));
  }
  // A `user.` attribute needs write permission, which the ACL may remove.
  for (const bool is_acl : {false, true}) {
    for (const pb::Xattr& xattr : file.xattrs()) {
      if (xattr.name().starts_with("system.") != is_acl) continue;
      const int result = fsetxattr(descriptor, xattr.name().c_str(), xattr.value().data(),
                                   xattr.value().size(), 0);
      if (result != 0 && errno == EPERM && xattr.name().starts_with("security.")) continue;
      TRY(check_call(result, "set an extended attribute of"));
    }
  }
  TRY(check_call(fchmod(descriptor, mode), "set the mode of"));
  return check_call(futimens(descriptor, get_times(file.inode()).data()), "set the times of");
}

/// All calls are relative to a descriptor, and a new directory is private until it is complete. So
/// no other user can redirect the copy through a symbolic link.
class TreeCopier {
 public:
  TreeCopier(pb::ControlRequest request, FileDescriptor parent, fs::path parent_path)
      : request_(std::move(request)),
        parent_(std::move(parent)),
        parent_path_(std::move(parent_path)) {}

  CopyReport run(std::vector<ControlClient>& clients, const std::string& name) {
    tasks_.push_back({nullptr, request_.snapshot().path(), name});
    std::vector<std::jthread> threads;
    threads.reserve(clients.size());
    for (ControlClient& client : clients) threads.emplace_back([&] { run_tasks(client); });
    threads.clear();
    return {file_count_, byte_count_, failed_count_};
  }

 private:
  struct Directory;
  struct Task {
    std::shared_ptr<Directory> directory;  ///< Null for the top of the tree.
    std::string source_path;
    std::string target_path;  ///< Relative to `parent_`.
  };

  /// Gets its attributes once the tasks of all names below it have ended.
  struct Directory {
    Directory(TreeCopier& owner, Task own_task, FileDescriptor opened, pb::SnapshotFile first_page)
        : copier(owner),
          task(std::move(own_task)),
          descriptor(std::move(opened)),
          file(std::move(first_page)) {}
    ~Directory() { copier.report_failure(task, copy_attributes(descriptor.get(), file)); }

    TreeCopier& copier;
    Task task;
    FileDescriptor descriptor;
    pb::SnapshotFile file;
  };

  void report_failure(const Task& task, const Status& status) {
    if (status) return;
    fmt::print(stderr, "exnode: cannot restore {}: {}\n",
               escape_text((parent_path_ / task.target_path).native()), status.error());
    ++failed_count_;
  }

  /// Takes the newest task first, which bounds the open directories.
  void run_tasks(ControlClient& client) {
    std::unique_lock lock(mutex_);
    while (true) {
      tasks_changed_.wait(lock, [&] { return !tasks_.empty() || running_count_ == 0; });
      if (tasks_.empty()) return;
      Task task = std::move(tasks_.back());
      tasks_.pop_back();
      ++running_count_;
      lock.unlock();
      const Status status = copy_entry(client, task);
      file_count_ += status ? 1 : 0;
      report_failure(task, status);
      task = {};
      lock.lock();
      if (--running_count_ == 0) tasks_changed_.notify_all();
    }
  }

  Result<pb::SnapshotFile> read_source(ControlClient& client, const Task& task, uint64_t position) {
    pb::ControlRequest request = request_;
    request.mutable_snapshot()->set_path(task.source_path);
    request.mutable_snapshot()->set_position(position);
    return client.send<pb::SnapshotFile>(request);
  }

  Status copy_entry(ControlClient& client, const Task& task) {
    pb::SnapshotFile file = TRY(read_source(client, task, 0));
    const int directory = task.directory ? task.directory->descriptor.get() : parent_.get();
    const std::string name = fs::path(task.target_path).filename();
    if (S_ISDIR(file.inode().mode()))
      return copy_directory(client, task, directory, name.c_str(), std::move(file));
    // A link is made only to a complete copy.
    std::unique_lock lock(links_mutex_, std::defer_lock);
    if (file.inode().link_count() > 1) lock.lock();
    if (lock && linked_paths_.contains(file.inode().id())) {
      return check_call(linkat(parent_.get(), linked_paths_[file.inode().id()].c_str(), directory,
                               name.c_str(), 0),
                        "link");
    }
    TRY(S_ISREG(file.inode().mode()) ? copy_file(client, task, directory, name.c_str(), file)
                                     : copy_special_file(directory, name.c_str(), file.inode()));
    if (lock) linked_paths_[file.inode().id()] = task.target_path;
    return {};
  }

  Status copy_directory(ControlClient& client, const Task& task, int parent, const char* name,
                        pb::SnapshotFile page) {
    TRY(check_call(mkdirat(parent, name, S_IRWXU), "create"));
    FileDescriptor descriptor(
        openat(parent, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    TRY(check_call(descriptor.get(), "open"));
    const auto directory = std::make_shared<Directory>(*this, task, std::move(descriptor), page);
    directory->file.clear_names();
    while (true) {
      std::unique_lock lock(mutex_);
      for (const std::string& child : page.names())
        tasks_.push_back(
            {directory, join_path(task.source_path, child), join_path(task.target_path, child)});
      lock.unlock();
      tasks_changed_.notify_all();
      if (!page.has_next_position()) return {};
      page = TRY(read_source(client, task, page.next_position()));
    }
  }

  Status write_contents(ControlClient& client, const Task& task, int descriptor,
                        const pb::SnapshotFile& file) {
    pb::SnapshotFile later_part;
    for (const pb::SnapshotFile* part = &file;; part = &later_part) {
      TRY(write_data(descriptor, *part));
      if (part->has_next_position()) {
        later_part = TRY(read_source(client, task, part->next_position()));
        continue;
      }
      if (file.inode().mapped_bytes() < file.inode().size())
        TRY(check_call(ftruncate(descriptor, static_cast<off_t>(file.inode().size())), "extend"));
      return check_call(fsync(descriptor), "save");
    }
  }

  /// Leaves the zero blocks of a sparse file as holes.
  Status write_data(int descriptor, const pb::SnapshotFile& part) {
    constexpr size_t kBlockSize = 4096;
    const std::string_view data = part.data();
    const bool is_sparse = part.inode().mapped_bytes() < part.inode().size();
    const size_t step = is_sparse ? kBlockSize : data.size();
    for (size_t offset = 0; offset < data.size(); offset += step) {
      const std::string_view block = data.substr(offset, step);
      if (is_sparse && block.find_first_not_of('\0') == std::string_view::npos) continue;
      TRY(write_at(descriptor, block, part.data_offset() + offset));
      byte_count_ += block.size();
    }
    return {};
  }

  Status copy_file(ControlClient& client, const Task& task, int directory, const char* name,
                   const pb::SnapshotFile& file) {
    const FileDescriptor descriptor(
        openat(directory, name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
    TRY(check_call(descriptor.get(), "create"));
    if (Status status = write_contents(client, task, descriptor.get(), file); !status) {
      unlinkat(directory, name, 0);  // A partial copy must not pass for the file.
      return status;
    }
    return copy_attributes(descriptor.get(), file);
  }

  static Status copy_special_file(int directory, const char* name, const pb::Inode& record) {
    const bool is_link = S_ISLNK(record.mode());
    TRY(check_call(is_link ? symlinkat(record.symlink_target().c_str(), directory, name)
                           : mknodat(directory, name, record.mode() & S_IFMT, record.device()),
                   "create"));
    const mode_t mode = TRY(copy_owner(directory, name, AT_SYMLINK_NOFOLLOW, record));
    if (!is_link)
      TRY(check_call(fchmodat(directory, name, mode, AT_SYMLINK_NOFOLLOW), "set the mode of"));
    return check_call(utimensat(directory, name, get_times(record).data(), AT_SYMLINK_NOFOLLOW),
                      "set the times of");
  }

  const pb::ControlRequest request_;
  const FileDescriptor parent_;
  const fs::path parent_path_;
  std::mutex mutex_;
  std::condition_variable tasks_changed_;
  std::vector<Task> tasks_;
  int running_count_ = 0;
  std::mutex links_mutex_;
  std::map<InodeId, std::string> linked_paths_;
  std::atomic<uint64_t> file_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;
  std::atomic<uint64_t> failed_count_ = 0;
};

}  // namespace

Result<pb::Inode> fetch_snapshot_record(MountPath& source, uint64_t snapshot) {
  return TRY(source.client.send<pb::SnapshotFile>(TRY(make_request(source, snapshot)))).inode();
}

Result<CopyReport> copy_from_snapshot(MountPath& source, uint64_t snapshot,
                                      const fs::path& target) {
  const auto record = fetch_snapshot_record(source, snapshot);
  if (!record) {
    return make_error(ErrorCode::kNotFound, "cannot find {} in the snapshot: {}",
                      escape_text(source.get_absolute_path().native()), record.error());
  }
  if (struct stat status{}; lstat(target.c_str(), &status) == 0) {
    return make_error(ErrorCode::kConflict, "{} exists; name another path with --to",
                      escape_text(target.native()));
  }
  const fs::path path = target.has_filename() ? target : target.parent_path();
  auto parent =
      TRY(open_file(path.has_parent_path() ? path.parent_path() : ".", O_PATH | O_DIRECTORY));
  std::vector<ControlClient> clients;
  while (std::ssize(clients) < (S_ISDIR(record->mode()) ? kThreadCount : 1))
    clients.push_back(TRY(ControlClient::connect(source.existing_directory)));
  return TreeCopier(TRY(make_request(source, snapshot)), std::move(parent), path.parent_path())
      .run(clients, path.filename());
}

}  // namespace exnode::cli
