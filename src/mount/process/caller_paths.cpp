#include "mount/process/caller_paths.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace exnode::mount {
namespace {

namespace fs = std::filesystem;

constexpr int kOpenFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
/// A confined walk through `..` fails with EAGAIN if any rename on the host overlaps it.
constexpr int kMaxWalkAttempts = 64;

Result<FileDescriptor> open_directory(const FileDescriptor& start, const fs::path& path,
                                      uint64_t resolve_flags) {
  const open_how how{.flags = kOpenFlags, .resolve = resolve_flags | RESOLVE_NO_MAGICLINKS};
  for (int attempt = 1;; ++attempt) {
    const auto descriptor = syscall(SYS_openat2, start.get(), path.c_str(), &how, sizeof how);
    if (descriptor >= 0) return FileDescriptor(static_cast<int>(descriptor));
    if (errno != EAGAIN || attempt == kMaxWalkAttempts) return make_posix_error(errno);
  }
}

/// Compares the mounts too, since one directory can have different parents and submounts in each.
bool is_same_location(const FileDescriptor& first, const FileDescriptor& second) {
  const auto read_status = [](const FileDescriptor& directory, struct statx& status) {
    return statx(directory.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO | STATX_MNT_ID,
                 &status) == 0;
  };
  struct statx first_status{};
  struct statx second_status{};
  return read_status(first, first_status) && read_status(second, second_status) &&
         first_status.stx_mnt_id == second_status.stx_mnt_id &&
         first_status.stx_ino == second_status.stx_ino;
}

}  // namespace

Result<FileDescriptor> open_caller_directory(const CallerPath& path) {
  const fs::path process = fmt::format("/proc/{}", path.thread);
  const FileDescriptor root = TRY(open_file(process / "root", kOpenFlags));
  const bool shares_root = is_same_location(root, TRY(open_file("/", kOpenFlags)));
  const fs::path target = path.path.empty() ? "." : path.path;
  if (target.is_absolute()) return open_directory(root, target, shares_root ? 0 : RESOLVE_IN_ROOT);

  const fs::path start_link = path.start_descriptor == AT_FDCWD
                                  ? process / "cwd"
                                  : process / "fd" / std::to_string(path.start_descriptor);
  const FileDescriptor start = TRY(open_file(start_link, kOpenFlags));
  auto directory = open_directory(start, target, shares_root ? 0 : RESOLVE_BENEATH);
  if (directory || directory.error().posix_errno != EXDEV) return directory;
  // The walk leaves `start`. RESOLVE_IN_ROOT can begin only at the root, so it needs a prefix.
  std::error_code error;
  const fs::path prefix = fs::read_symlink(start_link, error)
                              .lexically_relative(fs::read_symlink(process / "root", error));
  if (!is_same_location(start, TRY(open_directory(root, prefix, RESOLVE_IN_ROOT))))
    return directory;
  return open_directory(root, prefix / target, RESOLVE_IN_ROOT);
}

}  // namespace exnode::mount
