#include "cli/local_cluster/supervisor.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <thread>

#include "cli/local_cluster/creation.h"
#include "common/clock.h"
#include "common/file.h"
#include "common/process.h"

namespace exnode::cli {
namespace {

constexpr Duration kStartTimeout = 60s;
constexpr Duration kStopTimeout = 15s;
constexpr int kReadyDescriptor = 3;
constexpr int kLockDescriptor = 4;

/// Removes what a killed mount process left. Nothing being mounted is the common case.
void detach_mount(const Manifest& manifest, const Process& process) {
  if (process.role != "mount") return;
  std::ignore = detach_fuse_mount(manifest.directory / process.mount_point);
}

/// Returns the pipe on which the daemon reports that it is ready.
Result<FileDescriptor> spawn_daemon(const Manifest& manifest, const Process& process) {
  const auto pid_path = manifest.get_pid_path(process);
  const FileDescriptor pid_file = TRY(open_file(pid_path, O_RDWR | O_CREAT, 0644));
  const struct flock lock{.l_type = F_WRLCK};
  if (fcntl(pid_file.get(), F_OFD_SETLK, &lock) != 0 || ftruncate(pid_file.get(), 0) != 0) {
    return make_system_error("lock", pid_path.native());
  }
  detach_mount(manifest, process);
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error("create", "a pipe");
  FileDescriptor read_end(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);

  // `write_end` may itself be kLockDescriptor, which the first dup2 overwrites.
  const FileDescriptor spare(fcntl(write_end.get(), F_DUPFD_CLOEXEC, kLockDescriptor + 1));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pid_file.get(), kLockDescriptor);
  posix_spawn_file_actions_adddup2(&actions, spare.get(), kReadyDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kLockDescriptor + 1);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO,
                                   manifest.get_error_log_path(process).c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  const auto pid = spawn_program(
      {std::filesystem::read_symlink("/proc/self/exe"), process.role, "--config",
       manifest.get_config_path(process), "--ready-fd", std::to_string(kReadyDescriptor)},
      &actions);
  posix_spawn_file_actions_destroy(&actions);
  TRY(write_at(pid_file.get(), std::to_string(TRY(pid)), 0));
  return read_end;
}

Status wait_until_ready(const Manifest& manifest, const Process& process, int pipe,
                        TimePoint deadline) {
  pollfd request{.fd = pipe, .events = POLLIN};
  if (poll(&request, 1, std::max<int>(0, (deadline - Clock::now()) / 1ms)) != 1) {
    return make_error(ErrorCode::kTimeout, "{} was not ready within {}s; see {}/logs/{}.log",
                      process.name, kStartTimeout / 1s, manifest.directory.native(), process.name);
  }
  if ((request.revents & POLLIN) != 0) return {};
  std::string output = TRY(read_file(manifest.get_error_log_path(process)));
  if (output.ends_with('\n')) output.pop_back();
  return make_error(ErrorCode::kUnavailable, "{} exited at start: {}", process.name,
                    output.substr(output.rfind('\n') + 1));
}

void signal_processes(const Manifest& manifest, std::span<const Process> processes, int signal) {
  for (const Process& process : processes) {
    const ProcessState state = get_process_state(manifest, process);
    if (state.is_running && state.pid > 0) kill(state.pid, signal);
  }
}

/// Returns a process that is still running after kStopTimeout, or null.
const Process* wait_for_exit(const Manifest& manifest, std::span<const Process> processes) {
  const TimePoint deadline = Clock::now() + kStopTimeout;
  for (const Process& process : processes) {
    while (get_process_state(manifest, process).is_running) {
      if (Clock::now() > deadline) return &process;
      std::this_thread::sleep_for(5ms);
    }
  }
  return nullptr;
}

}  // namespace

ProcessState get_process_state(const Manifest& manifest, const Process& process) {
  ProcessState state;
  const auto file = open_file(manifest.get_pid_path(process), O_RDONLY);
  if (!file) return state;
  struct flock lock{.l_type = F_RDLCK};
  state.is_running = fcntl(file->get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  std::array<char, 16> text{};
  std::from_chars(text.data(), text.data() + read_at(file->get(), text, 0).value_or(0), state.pid);
  return state;
}

Result<FileDescriptor> lock_cluster_directory(const std::filesystem::path& directory) {
  FileDescriptor lock = TRY(open_file(directory, O_RDONLY | O_DIRECTORY));
  if (flock(lock.get(), LOCK_EX) != 0) return make_system_error("lock", directory.native());
  return lock;
}

Status start_processes(const Manifest& manifest, std::span<const Process> processes) {
  TRY(grant_administration(manifest));
  TRY(exnode::create_directories(manifest.directory / "logs"));
  TRY(exnode::create_directories(manifest.directory / "run"));
  std::vector<std::pair<const Process*, FileDescriptor>> started;
  for (const Process& process : processes) {
    if (get_process_state(manifest, process).is_running) continue;
    started.emplace_back(&process, TRY(spawn_daemon(manifest, process)));
  }
  const TimePoint deadline = Clock::now() + kStartTimeout;
  for (const auto& [process, pipe] : started) {
    TRY(wait_until_ready(manifest, *process, pipe.get(), deadline));
  }
  return {};
}

Status stop_processes(const Manifest& manifest, std::span<const Process> processes) {
  signal_processes(manifest, processes, SIGTERM);
  signal_processes(manifest, processes, SIGCONT);
  if (const Process* process = wait_for_exit(manifest, processes)) {
    fmt::print(stderr, "exnode: {} did not stop within {}s; sending SIGKILL\n", process->name,
               kStopTimeout / 1s);
    signal_processes(manifest, processes, SIGKILL);
  }
  for (const Process& process : processes) detach_mount(manifest, process);
  if (const Process* process = wait_for_exit(manifest, processes)) {
    return make_error(ErrorCode::kTimeout, "{} is still running after SIGKILL", process->name);
  }
  return {};
}

}  // namespace exnode::cli
