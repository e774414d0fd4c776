#include "cli/snapshot_restore.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <thread>

#include "cli/copied_attributes.h"
#include "common/paths.h"
#include "common/random.h"
#include "common/text.h"
#include "proto/control.pb.h"
#include "protocol/operations/trash.h"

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

std::string make_partial_name() {
  return fmt::format("{}{:016x}", op::kPartialCopyPrefix, generate_random_id());
}

/// Returns a path, relative to `directory`, for a copy that will get a name in it. An append-only
/// directory of another file system cannot lose a name, so the copy starts above it.
std::string make_partial_path(int directory) {
  constexpr size_t kMaxPrefixLength = 48;
  std::string prefix;
  for (; prefix.size() < kMaxPrefixLength; prefix += "../") {
    const FileDescriptor ancestor(
        openat(directory, (prefix + ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    long flags = 0;
    if (ioctl(ancestor.get(), FS_IOC_GETFLAGS, &flags) != 0 || (flags & FS_APPEND_FL) == 0) break;
  }
  return prefix + make_partial_name();
}

/// Returns whether `directory` can lose the name of a partial copy also if it is append-only.
Result<bool> accepts_partial_copy(const fs::path& directory) {
  auto client = ControlClient::connect(directory);
  return client &&
         TRY(client->fetch_cluster())->get_map().format_version() >= op::kPartialCopyFormatVersion;
}

/// Gives a complete copy its name.
Status publish_copy(int directory, const char* partial_name, const char* name) {
  int result = renameat2(directory, partial_name, directory, name, RENAME_NOREPLACE);
  // NFS has no RENAME_NOREPLACE.
  if (result != 0 && errno == EINVAL) result = renameat(directory, partial_name, directory, name);
  return check_call(result, "name");
}

/// All calls are relative to a descriptor, and a new directory is private until it is complete. So
/// no other user can redirect the copy through a symbolic link. The top of the tree and each file
/// get their names only once they are complete.
class TreeCopier {
 public:
  TreeCopier(pb::ControlRequest request, FileDescriptor parent, fs::path parent_path,
             std::string top_name)
      : request_(std::move(request)),
        parent_(std::move(parent)),
        parent_path_(std::move(parent_path)),
        top_name_(std::move(top_name)) {}

  CopyReport run(std::vector<ControlClient>& clients, const std::string& name) {
    const Task top{nullptr, request_.snapshot().path(), ""};
    top_path_ = parent_path_ / name;
    tasks_.push_back(top);
    std::vector<std::jthread> threads;
    threads.reserve(clients.size());
    for (ControlClient& client : clients) threads.emplace_back([&] { run_tasks(client); });
    threads.clear();
    // A tree of which only some files have failed is kept.
    Status status;
    if (file_count_ != 0) status = publish_copy(parent_.get(), top_name_.c_str(), name.c_str());
    if (!status && unlinkat(parent_.get(), top_name_.c_str(), 0) != 0)
      status.error().message += fmt::format("; it is {}", top_name_);
    if (!status) file_count_ = byte_count_ = 0;
    report_failure(top, status);
    return {file_count_, byte_count_, failed_count_};
  }

 private:
  struct Directory;
  struct Task {
    std::shared_ptr<Directory> directory;  ///< Null for the top of the tree.
    std::string source_path;
    std::string target_path;  ///< Relative to the top of the tree.
  };

  /// Gets its attributes once the tasks of all names below it have ended.
  struct Directory {
    Directory(TreeCopier& owner, Task own_task, FileDescriptor opened, pb::SnapshotFile first_page)
        : copier(owner),
          task(std::move(own_task)),
          descriptor(std::move(opened)),
          file(std::move(first_page)) {}
    ~Directory() {
      copier.report_failure(task, copy_attributes(descriptor.get(), file.inode(), file.xattrs()));
    }

    TreeCopier& copier;
    Task task;
    FileDescriptor descriptor;
    pb::SnapshotFile file;
  };

  void report_failure(const Task& task, const Status& status) {
    if (status) return;
    fmt::print(stderr, "exnode: cannot restore {}: {}\n",
               escape_text(join_path(top_path_.native(), task.target_path)), status.error());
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
    const std::string name =
        task.directory ? fs::path(task.target_path).filename().native() : top_name_;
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
                                     : copy_special_file(directory, name.c_str(), file));
    if (lock) linked_paths_[file.inode().id()] = join_path(top_name_, task.target_path);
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
                        const pb::SnapshotFile& file, uint64_t& byte_count) {
    pb::SnapshotFile later_part;
    for (const pb::SnapshotFile* part = &file;; part = &later_part) {
      TRY(write_data(descriptor, *part, byte_count));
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
  static Status write_data(int descriptor, const pb::SnapshotFile& part, uint64_t& byte_count) {
    constexpr size_t kBlockSize = 4096;
    const std::string_view data = part.data();
    const bool is_sparse = part.inode().mapped_bytes() < part.inode().size();
    const size_t step = is_sparse ? kBlockSize : data.size();
    for (size_t offset = 0; offset < data.size(); offset += step) {
      const std::string_view block = data.substr(offset, step);
      if (is_sparse && block.find_first_not_of('\0') == std::string_view::npos) continue;
      TRY(write_at(descriptor, block, part.data_offset() + offset));
      byte_count += block.size();
    }
    return {};
  }

  Status copy_file(ControlClient& client, const Task& task, int directory, const char* name,
                   const pb::SnapshotFile& file) {
    const std::string partial_name = task.directory ? make_partial_name() : name;
    const FileDescriptor descriptor(openat(directory, partial_name.c_str(),
                                           O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                           S_IRUSR | S_IWUSR));
    TRY(check_call(descriptor.get(), "create"));
    uint64_t byte_count = 0;
    Status status = write_contents(client, task, descriptor.get(), file, byte_count);
    if (status) status = copy_attributes(descriptor.get(), file.inode(), file.xattrs());
    if (status && task.directory) status = publish_copy(directory, partial_name.c_str(), name);
    if (status) byte_count_ += byte_count;
    if (!status) unlinkat(directory, partial_name.c_str(), 0);
    return status;
  }

  static Status copy_special_file(int directory, const char* name, const pb::SnapshotFile& file) {
    const pb::Inode& record = file.inode();
    TRY(check_call(S_ISLNK(record.mode())
                       ? symlinkat(record.symlink_target().c_str(), directory, name)
                       : mknodat(directory, name, record.mode() & S_IFMT, record.device()),
                   "create"));
    const FileDescriptor descriptor(openat(directory, name, O_PATH | O_NOFOLLOW | O_CLOEXEC));
    Status status = check_call(descriptor.get(), "open");
    if (status) status = copy_attributes(descriptor.get(), record, file.xattrs());
    if (!status) unlinkat(directory, name, 0);
    return status;
  }

  const pb::ControlRequest request_;
  const FileDescriptor parent_;
  const fs::path parent_path_;
  const std::string top_name_;
  fs::path top_path_;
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

Result<MountPath> resolve_snapshot_path(const fs::path& path, SnapshotFinder find_snapshot) {
  constexpr int kMaxLinkCount = 40;  // As in Linux.
  if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "the path is empty");
  std::error_code error;
  const fs::path absolute_path = fs::absolute(path, error);
  errno = error.value();
  if (error) return make_system_error("resolve", path.native());
  std::deque<fs::path> names(absolute_path.begin(), absolute_path.end());
  fs::path resolved;
  // Returns an empty path unless `resolved` is a symbolic link.
  const auto read_link = [&]() -> Result<fs::path> {
    if (!ControlClient::find_enclosing_mount_point(resolved))
      return fs::read_symlink(resolved, error);
    fs::path live_path = resolved;
    for (const fs::path& name : names) live_path /= name;
    MountPath prefix = TRY(MountPath::open_lexically(resolved, live_path));
    const pb::Inode record = TRY(fetch_snapshot_record(prefix, TRY(find_snapshot(prefix.client))));
    if (!S_ISLNK(record.mode()) && !S_ISDIR(record.mode())) return make_posix_error(ENOTDIR);
    return fs::path(record.symlink_target());
  };
  for (int link_count = 0; !names.empty();) {
    const fs::path name = std::move(names.front());
    names.pop_front();
    if (name.empty() || name == ".") continue;
    resolved = name == ".." ? resolved.parent_path() : resolved / name;
    // The last component is not followed, as the path may name a symbolic link.
    if (name == ".." || names.empty()) continue;
    const fs::path target = TRY(read_link());
    if (target.empty()) continue;
    if (++link_count > kMaxLinkCount) return make_posix_error(ELOOP);
    resolved = resolved.parent_path();
    names.insert(names.begin(), target.begin(), target.end());
  }
  return MountPath::open_lexically(resolved, resolved);
}

Result<CopyReport> copy_from_snapshot(MountPath& source, uint64_t snapshot,
                                      const fs::path& other_path) {
  const fs::path target = other_path.empty() ? source.get_absolute_path() : other_path;
  const auto record = fetch_snapshot_record(source, snapshot);
  if (!record) {
    return make_error(ErrorCode::kNotFound, "cannot find {} in the snapshot: {}",
                      escape_text(source.get_absolute_path().native()), record.error());
  }
  if (struct stat status{}; lstat(target.c_str(), &status) == 0) {
    return make_error(ErrorCode::kConflict, "{} exists; name another path with --to",
                      escape_text(target.native()));
  }
  TRY(check_target_type(target, record->mode()));
  const fs::path path = target.has_filename() ? target : target.parent_path();
  const fs::path parent_path = path.has_parent_path() ? path.parent_path() : ".";
  auto parent = TRY(open_file(parent_path, O_PATH | O_DIRECTORY));
  // The original path has no symbolic link, and its owner could aim a new one anywhere.
  if (std::error_code error;
      other_path.empty() && fs::read_symlink(fmt::format("/proc/self/fd/{}", parent.get()),
                                             error) != path.parent_path()) {
    return make_error(ErrorCode::kConflict,
                      "{} now leads through a symbolic link; name another path with --to",
                      escape_text(path.native()));
  }
  std::vector<ControlClient> clients;
  while (std::ssize(clients) < (S_ISDIR(record->mode()) ? kThreadCount : 1))
    clients.push_back(TRY(ControlClient::connect(source.existing_directory)));
  std::string top_name = TRY(accepts_partial_copy(parent_path)) ? make_partial_name()
                                                                : make_partial_path(parent.get());
  return TreeCopier(TRY(make_request(source, snapshot)), std::move(parent), path.parent_path(),
                    std::move(top_name))
      .run(clients, path.filename());
}

}  // namespace exnode::cli
