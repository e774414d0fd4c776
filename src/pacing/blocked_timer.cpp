#include "pacing/blocked_timer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <ctime>

#include "common/file.h"

namespace exnode {
namespace {

/// Returns 0 if the kernel does not report it.
Duration get_run_queue_time() {
  thread_local const FileDescriptor file(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  if (pread(file.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  const char* second_field = std::strchr(text.data(), ' ');
  return std::chrono::nanoseconds(second_field ? std::strtoll(second_field, nullptr, 10) : 0);
}

Duration get_runnable_time() {
  timespec cpu_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  return std::chrono::seconds(cpu_time.tv_sec) + std::chrono::nanoseconds(cpu_time.tv_nsec) +
         get_run_queue_time();
}

}  // namespace

BlockedTimer::BlockedTimer()
    : initial_runnable_time_(get_runnable_time()), start_time_(Clock::now()) {}

Duration BlockedTimer::get_elapsed_time() const {
  // In this order, a preemption between the two samples can only lower the result.
  const Duration elapsed_time = Clock::now() - start_time_;
  return std::max(elapsed_time - (get_runnable_time() - initial_runnable_time_), Duration{});
}

}  // namespace exnode
