#include "cli/daemon_runner.h"

#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>
#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "common/logging.h"
#include "common/metrics.h"
#include "rpc/credentials.h"
#include "rpc/metrics_server.h"

#ifdef EXNODE_USES_JEMALLOC
#include <jemalloc/jemalloc.h>
#endif

namespace exnode::cli {
namespace {

/// Libraries throw std::system_error for an I/O error or a lack of descriptors or threads, which is
/// no programming error.
[[noreturn]] void handle_uncaught_exception() {
  try {
    if (const auto exception = std::current_exception()) std::rethrow_exception(exception);
  } catch (const std::system_error& error) {
    spdlog::critical("stopping, because a system call failed: {}", error.what());
    std::fprintf(stderr, "exnode: %s\n", error.what());
    std::_Exit(EXIT_FAILURE);
  } catch (const std::exception& error) {
    spdlog::critical("terminate called after an exception: {}", error.what());
  }
  std::abort();
}

void raise_descriptor_limit() {
  rlimit limit{};
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  limit.rlim_cur = limit.rlim_max;
  CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
}

/// Once a process has threads, each doubling of the kernel's descriptor table blocks open() and
/// accept() for an RCU grace period of 15 to 30 ms. The table never shrinks.
void expand_descriptor_table() {
  constexpr int kHighestDescriptor = 8191;
  close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, kHighestDescriptor));
}

/// Waits for `address`, which the process of a mount keeps for about 2 s after `umount` returns.
Status serve_metrics(const std::string& address) {
  constexpr Duration kListenTimeout = 5s;
  if (address.empty()) return {};
  for (const TimePoint deadline = Clock::now() + kListenTimeout;;
       std::this_thread::sleep_for(100ms)) {
    Status status = rpc::start_metrics_server(address);
    if (status || Clock::now() >= deadline) return status;
  }
}

/// Revocation and root squash select a process by the name in its certificate.
Status check_certificate_name(const DaemonConfig& config) {
  const std::string name = TRY(rpc::Credentials::load(config.credentials_dir)).get_identity().name;
  if (name == config.name) return {};
  return make_error(ErrorCode::kInvalidArgument, "the certificate in {} is for '{}', but name='{}'",
                    config.credentials_dir.native(), name, config.name);
}

/// Repeats `start` while it times out, as it does when this host boots before the metadata nodes.
/// Returns null after a stop signal.
Result<std::unique_ptr<Daemon>> start_with_retries(const DaemonStarter& start,
                                                   const sigset_t& stop_signals,
                                                   int ready_descriptor) {
  while (true) {
    auto daemon = start();
    if (daemon || daemon.error().code != ErrorCode::kTimeout) return daemon;
    // The reader of the pipe was interrupted, and does not expect a later start.
    if (pollfd pipe{.fd = ready_descriptor}; poll(&pipe, 1, 0) == 1) return daemon;
    if (const timespec no_wait{}; sigtimedwait(&stop_signals, nullptr, &no_wait) > 0)
      return nullptr;
    spdlog::warn("waiting for the cluster: {}", daemon.error());
    sd_notify(/*unset_environment=*/0, "READY=1");  // The host's boot must not wait for it too.
  }
}

/// Returns the pages that have been free for 10 s to the system. jemalloc does that only for arenas
/// in use, and its background threads would wait on the wall clock (journal/memory-growth.md).
void release_unused_pages() {
#ifdef EXNODE_USES_JEMALLOC
  const std::string name = fmt::format("arena.{}.decay", MALLCTL_ARENAS_ALL);
  CHECK(mallctl(name.c_str(), nullptr, nullptr, nullptr, 0) == 0);
#endif
}

/// Returns the signal's number. Releases unused pages meanwhile.
int wait_for_stop_signal(const sigset_t& stop_signals) {
  constexpr timespec kReleaseInterval{.tv_sec = 1};
  while (true) {
    const int signal_number = sigtimedwait(&stop_signals, nullptr, &kReleaseInterval);
    if (signal_number > 0) return signal_number;
    release_unused_pages();
  }
}

}  // namespace

CLI::App& add_daemon_command(CLI::App& app, const std::string& name, const std::string& help,
                             DaemonOptions& options) {
  CLI::App& command = *app.add_subcommand(name, help)->group("Daemons");
  command.add_option("--config", options.config_path, "The daemon's TOML file")->type_name("FILE");
  command.add_option("--ready-fd", options.ready_descriptor,
                     "Write a newline to this file descriptor once the daemon serves");
  command.footer(fmt::format("Example:\n  exnode {0} --config /etc/exnode/{0}.toml", name));
  return command;
}

Status run_daemon(const DaemonOptions& options, const DaemonConfig& config,
                  const DaemonStarter& start) {
  absl::InitializeSymbolizer(program_invocation_name);
  absl::InstallFailureSignalHandler({});
  std::set_terminate(handle_uncaught_exception);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // The write then fails with EFBIG.
  // Blocked before any thread starts, so that only sigwait receives them.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  CHECK(pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr) == 0);
  raise_descriptor_limit();
  umask(S_IRWXO | S_IWGRP);  // Logs hold file names.
  TRY(check_certificate_name(config));
  expand_descriptor_table();
  TRY(configure_logging(config.name, config.log_file));
  get_gauge("exnode_start_time_seconds", "When the process started").SetToCurrentTime();
  TRY(serve_metrics(config.metrics_address));

  std::unique_ptr<Daemon> daemon =
      TRY(start_with_retries(start, stop_signals, options.ready_descriptor));
  if (!daemon) return {};
  spdlog::info("started, version={}", EXNODE_VERSION);
  sd_notify(/*unset_environment=*/0, "READY=1");
  if (options.ready_descriptor >= 0) {
    std::ignore = write(options.ready_descriptor, "\n", 1);
    close(options.ready_descriptor);
  }
  const int signal_number = wait_for_stop_signal(stop_signals);
  spdlog::info("stopping on signal={}", signal_number);
  daemon.reset();
  spdlog::info("stopped");
  return {};
}

}  // namespace exnode::cli
