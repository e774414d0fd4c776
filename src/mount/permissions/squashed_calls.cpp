#include "mount/permissions/squashed_calls.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "mount/permissions/root_squash.h"

namespace exnode::mount {
namespace {

/// One path of a system call.
struct PathCall {
  enum class Kind : uint8_t { kOther, kAccess, kOpen };

  int64_t number;
  size_t path_index;  ///< The mode or flags follow the path.
  Kind kind = Kind::kOther;
  bool follows_descriptor = path_index > 0;
};
using Kind = PathCall::Kind;

constexpr std::array kPathCalls = std::to_array<PathCall>({
    {SYS_faccessat, 1, Kind::kAccess},
    {SYS_faccessat2, 1, Kind::kAccess},
    {SYS_openat, 1, Kind::kOpen},
    {SYS_openat2, 1, Kind::kOpen},
    {SYS_newfstatat, 1},
    {SYS_statx, 1},
    {SYS_readlinkat, 1},
    {SYS_mkdirat, 1},
    {SYS_mknodat, 1},
    {SYS_unlinkat, 1},
    {SYS_fchmodat, 1},
    {SYS_fchownat, 1},
    {SYS_utimensat, 1},
    {SYS_statfs, 0},
    {SYS_truncate, 0},
    {SYS_getxattr, 0},
    {SYS_lgetxattr, 0},
    {SYS_listxattr, 0},
    {SYS_llistxattr, 0},
    {SYS_setxattr, 0},
    {SYS_lsetxattr, 0},
    {SYS_removexattr, 0},
    {SYS_lremovexattr, 0},
    {SYS_execve, 0},
    {SYS_execveat, 1},
    {SYS_symlinkat, 2},
    {SYS_linkat, 1},
    {SYS_linkat, 3},
    {SYS_renameat2, 1},
    {SYS_renameat2, 3},
#ifdef SYS_renameat
    {SYS_renameat, 1},
    {SYS_renameat, 3},
#endif
#ifdef SYS_open
    {SYS_access, 0, Kind::kAccess},
    {SYS_open, 0, Kind::kOpen},
    {SYS_stat, 0},
    {SYS_lstat, 0},
    {SYS_readlink, 0},
    {SYS_mkdir, 0},
    {SYS_rmdir, 0},
    {SYS_unlink, 0},
    {SYS_chmod, 0},
    {SYS_chown, 0},
    {SYS_lchown, 0},
    {SYS_symlink, 1, Kind::kOther, false},
    {SYS_link, 0},
    {SYS_link, 1, Kind::kOther, false},
    {SYS_rename, 0},
    {SYS_rename, 1, Kind::kOther, false},
#endif
});
/// These check a directory only for search permission.
constexpr std::array kSearchingCalls{SYS_chdir, SYS_fchdir, SYS_chroot};
constexpr std::array kSocketCalls{SYS_connect, SYS_sendto, SYS_sendmsg, SYS_sendmmsg};

/// Returns whether the path of `call` ends at `directory`, or nullopt if that is unknown.
std::optional<bool> is_call_target(Request& request, const SystemCall& call,
                                   const PathCall& path_call, InodeId directory) {
  const auto path =
      request.inspector.find_path(call, path_call.path_index, path_call.follows_descriptor);
  if (!path) return std::nullopt;
  const auto status = request.mount.self_client.walk_caller_path(*path, request.get_stop_token());
  return status && status->st_dev == request.mount.device && status->st_ino == directory;
}

Status check_directory(Request& request, const SystemCall& call, const PathCall& path_call,
                       InodeId directory) {
  // A refused LOOKUP makes older kernels invalidate the dentry, and detach the mounts below it.
  Status search = check_squashed_access(request, directory, X_OK);
  const auto mode = static_cast<int>(call.arguments[path_call.path_index + 1]);
  Status access =
      path_call.kind == Kind::kAccess ? check_squashed_access(request, directory, mode) : Status();
  if (search && access) return {};
  for (const PathCall& path : kPathCalls) {
    if (path.number != call.number) continue;
    const auto is_target = is_call_target(request, call, path, directory);
    if (!is_target) return {};
    if (*is_target) return access;
  }
  return search;
}

Status check_file(Request& request, const SystemCall& call, const PathCall& path_call,
                  InodeId file) {
  const uint64_t argument = call.arguments[path_call.path_index + 1];
  if (path_call.kind == Kind::kOther) return {};
  if (path_call.kind == Kind::kAccess)
    return check_squashed_access(request, file, static_cast<int>(argument));
  const auto flags = request.inspector.find_open_flags(call);
  return flags ? check_squashed_open(request, file, static_cast<int>(*flags & O_ACCMODE))
               : Status();
}

}  // namespace

Status check_squashed_call(Request& request, const pb::Inode& record) {
  if (!request.is_squashed || S_ISLNK(record.mode())) return {};
  const auto call = request.inspector.find_path_call();
  if (!call) return {};
  const InodeId inode = record.id();
  if (S_ISDIR(record.mode()) && std::ranges::count(kSearchingCalls, call->number) > 0)
    return check_squashed_access(request, inode, X_OK);
  if (S_ISSOCK(record.mode()) && std::ranges::count(kSocketCalls, call->number) > 0)
    return check_squashed_access(request, inode, W_OK);
  const auto* path_call = std::ranges::find(kPathCalls, call->number, &PathCall::number);
  if (path_call == kPathCalls.end()) return {};
  if (S_ISDIR(record.mode())) return check_directory(request, *call, *path_call, inode);
  // OPEN checks a regular file, and the call that has created one may open it with any mode.
  if (S_ISREG(record.mode()) && path_call->kind != Kind::kAccess) return {};
  return check_file(request, *call, *path_call, inode);
}

}  // namespace exnode::mount
