#include "common/process.h"

#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

namespace exnode {

Result<pid_t> spawn_program(std::vector<std::string> arguments,
                            const posix_spawn_file_actions_t* actions) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, pointers[0], actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  errno = error;
  if (error != 0) return make_system_error("run", arguments[0]);
  return pid;
}

Status detach_fuse_mount(const std::filesystem::path& path) {
  if (geteuid() == 0) {
    if (umount2(path.c_str(), MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) == 0) return {};
    return make_system_error("unmount", path.native());
  }
  const pid_t pid = TRY(spawn_program({"fusermount3", "-uzq", path}, nullptr));
  if (int status = 0; waitpid(pid, &status, 0) == pid && status == 0) return {};
  return make_error(ErrorCode::kIo, "fusermount3 cannot unmount {}", path.native());
}

}  // namespace exnode
