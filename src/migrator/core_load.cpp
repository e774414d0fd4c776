#include "migrator/core_load.h"

#include <sched.h>

#include <array>
#include <fstream>
#include <mutex>
#include <numeric>
#include <sstream>

#include "common/clock.h"
#include "common/error.h"

namespace exnode::migrator {
namespace {

constexpr Duration kSampleInterval = 250ms;
constexpr double kMaxIdleShare = 0.2;

struct CoreTicks {
  double idle = 0;
  double total = 0;
};

CoreTicks read_core_ticks() {
  cpu_set_t cores;
  CHECK(sched_getaffinity(0, sizeof cores, &cores) == 0);
  CoreTicks ticks;
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum over all cores.
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    size_t core = 0;
    std::array<double, 8> columns{};  // user, nice, system, idle, iowait, irq, softirq, steal.
    fields >> core;
    if (!CPU_ISSET(core, &cores)) continue;
    for (double& column : columns) fields >> column;
    ticks.idle += columns[3] + columns[4];
    ticks.total += std::reduce(columns.begin(), columns.end());
  }
  return ticks;
}

}  // namespace

bool has_busy_cores() {
  static std::mutex mutex;
  static TimePoint next_sample_time;
  static CoreTicks last_ticks;
  static bool is_busy = false;
  const std::lock_guard lock(mutex);
  if (Clock::now() < next_sample_time) return is_busy;
  next_sample_time = Clock::now() + kSampleInterval;
  const CoreTicks ticks = read_core_ticks();
  is_busy = ticks.idle - last_ticks.idle < kMaxIdleShare * (ticks.total - last_ticks.total);
  last_ticks = ticks;
  return is_busy;
}

}  // namespace exnode::migrator
