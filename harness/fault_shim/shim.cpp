// Initialization, the source address of connections, and the wall clock.
#include "shim.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <string>
#include <string_view>

namespace fault_shim {

const Process* current_process = nullptr;

namespace {

int (*read_real_clock)(clockid_t, timespec*) = [](clockid_t clock, timespec* time) {
  return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
};

/// Returns an address in 127.0.0.0/8. Must equal get_source_address in faults.py.
uint32_t get_source_address(std::string_view name) {
  uint32_t hash = 0;
  for (const unsigned char byte : name) hash = (hash * 257 + byte) % 16'777'213;
  return (127U << 24) + 1 + hash;
}

/// A daemon runs as `exnode ROLE --config CLUSTER/config/NAME/config.toml`.
[[gnu::constructor]] void initialize_shim(int argument_count, char** arguments) {
  read_real_clock = reinterpret_cast<decltype(read_real_clock)>(dlsym(RTLD_NEXT, "clock_gettime"));
  if (argument_count < 4 || std::string_view(arguments[2]) != "--config") return;
  const auto config_directory = std::filesystem::canonical(arguments[3]).parent_path();
  const std::string name = config_directory.filename();
  const auto cluster_directory = config_directory.parent_path().parent_path();
  const auto directory = cluster_directory / "faults" / name;
  create_directories(directory / "undo");
  const int file = open((directory / "control").c_str(), O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, sizeof(Control)) != 0) abort();
  auto& control = *static_cast<Control*>(
      mmap(nullptr, sizeof(Control), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  close(file);
  current_process = new Process{control, cluster_directory / "data" / name, directory / "undo",
                                get_source_address(name)};
  if (control.is_power_lost != 0) drop_unsynced_writes();
  control.is_power_lost = 0;
}

int64_t get_clock_offset() {
  return current_process == nullptr ? 0 : current_process->control.clock_offset_seconds.load();
}

}  // namespace
}  // namespace fault_shim

using fault_shim::current_process;
using fault_shim::get_clock_offset;

extern "C" {

/// Gives each process its own loopback address, by which packet filter rules identify it.
int connect(int socket, const sockaddr* address, socklen_t size) {
  if (current_process != nullptr && address->sa_family == AF_INET) {
    const sockaddr_in source{AF_INET, 0, {htonl(current_process->source_address)}};
    if (bind(socket, reinterpret_cast<const sockaddr*>(&source), sizeof source) != 0) return -1;
  }
  return static_cast<int>(syscall(SYS_connect, socket, address, size));
}

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = fault_shim::read_real_clock(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += get_clock_offset();
  return result;
}

int gettimeofday(timeval* result, void* /*time_zone*/) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  *result = {now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* result) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != nullptr) *result = now.tv_sec;
  return now.tv_sec;
}

// The kernel compares deadlines with the true wall clock. No daemon or library of ours creates a
// condition variable with another clock; std::condition_variable calls pthread_cond_clockwait.

int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                           const timespec* deadline) {
  const timespec true_deadline{deadline->tv_sec - get_clock_offset(), deadline->tv_nsec};
  return pthread_cond_clockwait(condition, mutex, CLOCK_REALTIME, &true_deadline);
}

int pthread_mutex_timedlock(pthread_mutex_t* mutex, const timespec* deadline) noexcept {
  const timespec true_deadline{deadline->tv_sec - get_clock_offset(), deadline->tv_nsec};
  // Not pthread_mutex_clocklock, which ThreadSanitizer does not intercept.
  static const auto lock_mutex = reinterpret_cast<decltype(&pthread_mutex_timedlock)>(
      dlsym(RTLD_NEXT, "pthread_mutex_timedlock"));
  return lock_mutex(mutex, &true_deadline);
}

}  // extern "C"
