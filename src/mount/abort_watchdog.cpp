#include "mount/abort_watchdog.h"

#include <fcntl.h>
#include <linux/oom.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "common/file.h"

namespace exnode::mount {
namespace {

/// Root uses a detached instance, since a container may lack the usual one. Others cannot make one.
Result<FileDescriptor> open_control_directory() {
  if (geteuid() != 0) return open_file("/sys/fs/fuse/connections", O_PATH);
  const FileDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (context.get() < 0 || fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return make_system_error("open", "the fusectl file system");
  }
  return FileDescriptor(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
}

Result<FileDescriptor> open_abort_file(dev_t device) {
  const FileDescriptor root = TRY(open_control_directory());
  const std::string path = fmt::format("{}/abort", minor(device));
  FileDescriptor file(openat(root.get(), path.c_str(), O_WRONLY | O_CLOEXEC));
  if (file.get() < 0) return make_system_error("open the fusectl file", path);
  return file;
}

/// Runs in the child of a multithreaded process, so it only makes system calls.
[[noreturn]] void abort_after_parent_exit(pid_t parent, int abort_file) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  setsid();
  dup2(abort_file, 0);
  closefrom(1);
  prctl(PR_SET_NAME, "abort-watchdog");
  // Sent when the forking thread exits, even if other threads of the parent cannot.
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  if (getppid() == parent) {
    while (sigwaitinfo(&signals, nullptr) != SIGUSR1) continue;
  }
  _exit(write(0, "1", 1) == 1 ? 0 : 1);
}

}  // namespace

Result<std::unique_ptr<AbortWatchdog>> AbortWatchdog::start(dev_t device) {
  const FileDescriptor abort_file = TRY(open_abort_file(device));
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return make_system_error("fork", "the abort watchdog");
  if (child == 0) abort_after_parent_exit(parent, abort_file.get());
  // Exempts it from the OOM killer, even under memory.oom.group. A container may forbid that.
  std::ofstream(fmt::format("/proc/{}/oom_score_adj", child)) << OOM_SCORE_ADJ_MIN;
  return std::unique_ptr<AbortWatchdog>(new AbortWatchdog(child));
}

AbortWatchdog::~AbortWatchdog() {
  kill(process_, SIGKILL);
  waitpid(process_, nullptr, 0);
}

}  // namespace exnode::mount
