#include "cli/tree_walk.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <memory>

#include "common/file.h"
#include "common/text.h"

namespace exnode::cli {
namespace {

/// An entry that keeps moving evades about one pass in three. The second limit applies once the
/// walk has seen a move.
constexpr int kMaxPassCount = 8;
constexpr int kMaxPassCountAfterMove = 32;
/// Each level holds a file descriptor.
constexpr int kMaxDepth = 1000;

class TreeWalk {
 public:
  explicit TreeWalk(InodeVisitor visitor) : visitor_(visitor) {}

  Status run_passes(const std::filesystem::path& root) {
    const FileDescriptor directory = TRY(open_file(root, O_RDONLY | O_DIRECTORY));
    for (pass_ = 1; pass_ <= max_pass_count_; ++pass_) {
      const size_t previous_digest = std::exchange(digest_, 0);
      read_status_ = {};
      has_lost_directory_ = false;
      TRY(walk_directory(directory.get(), ".", root, 0));
      if (digest_ == previous_digest && !has_lost_directory_) break;
    }
    TRY(Status(read_status_));
    for (const auto& [inode, record] : records_) {
      if (record.is_unlisted && record.pass == pass_ - 1 && record.has_moved) {
        return make_error(ErrorCode::kConflict,
                          "directory inode {} moved before every attempt to list it", inode);
      }
    }
    return {};
  }

 private:
  struct Record {
    uint32_t location = 0;  ///< A hash of the first entry that named the inode in `pass`.
    uint8_t pass = 0;
    bool has_moved = false;
    bool is_unlisted = false;  ///< A directory that no pass has opened.
  };

  /// Records errno.
  Status note_failure(const std::filesystem::path& path) {
    if (errno == ENOENT || errno == ENOTDIR || errno == ELOOP || errno == ESTALE) {
      has_lost_directory_ = true;
    } else {
      read_status_ = make_system_error("list", path.native());
    }
    return {};
  }

  Status visit_inode(InodeId inode, bool is_directory, uint32_t location,
                     const std::filesystem::path& path) {
    const auto [entry, is_new] =
        records_.try_emplace(inode, Record{.location = location, .is_unlisted = is_directory});
    Record& record = entry->second;
    if (std::exchange(record.pass, pass_) != pass_ &&
        std::exchange(record.location, location) != location) {
      record.has_moved = true;
      max_pass_count_ = kMaxPassCountAfterMove;
    }
    return is_new ? visitor_(inode, is_directory, path) : Status();
  }

  /// `path` is only for messages: an ancestor may have moved.
  Status walk_directory(int parent, const char* name, const std::filesystem::path& path,
                        int depth) {
    if (depth > kMaxDepth) {
      read_status_ = make_error(ErrorCode::kIo, "{} is more than {} directories deep",
                                escape_text(path.native()), kMaxDepth);
      return {};
    }
    const int descriptor = openat(parent, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
    if (descriptor < 0) return note_failure(path);
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(descriptor), closedir);
    const FileDescriptor unowned_descriptor(stream ? -1 : descriptor);
    struct stat status{};
    if (!stream || fstat(descriptor, &status) != 0) return note_failure(path);
    if (depth == 0) device_ = status.st_dev;
    if (status.st_dev != device_) return {};
    if (const auto record = records_.find(status.st_ino); record != records_.end())
      record->second.is_unlisted = false;
    while (true) {
      errno = 0;
      const dirent* entry = readdir(stream.get());  // NOLINT(concurrency-mt-unsafe): own stream.
      if (entry == nullptr) return errno == 0 ? Status() : note_failure(path);
      const std::string_view entry_name = entry->d_name;
      const bool is_directory = entry->d_type == DT_DIR;
      if (entry_name == "." || entry_name == ".." || (!is_directory && entry->d_type != DT_REG))
        continue;
      const size_t hash = absl::HashOf(status.st_ino, entry->d_ino, entry_name);
      digest_ += hash;
      const std::filesystem::path entry_path = path / entry_name;
      TRY(visit_inode(entry->d_ino, is_directory, static_cast<uint32_t>(hash), entry_path));
      if (is_directory) TRY(walk_directory(descriptor, entry->d_name, entry_path, depth + 1));
    }
  }

  InodeVisitor visitor_;
  absl::flat_hash_map<InodeId, Record> records_;
  int pass_ = 0;
  int max_pass_count_ = kMaxPassCount;
  dev_t device_ = 0;
  // Of the current pass.
  size_t digest_ = 0;
  bool has_lost_directory_ = false;
  Status read_status_;
};

}  // namespace

Status walk_tree(const std::filesystem::path& root, InodeVisitor visitor) {
  return TreeWalk(visitor).run_passes(root);
}

}  // namespace exnode::cli
