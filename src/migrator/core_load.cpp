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
constexpr double kSaturatedIdleShare = 0.1;
constexpr double kBusyIdleShare = 0.5;
/// Shards still name the cores as a bottleneck for about this long after the load has ended.
constexpr Duration kBusyLifetime = 3s;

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
    std::array<double, 7> columns{};  // user, nice, system, idle, iowait, irq, softirq.
    fields >> core;
    if (!CPU_ISSET(core, &cores)) continue;
    for (double& column : columns) fields >> column;
    ticks.idle += columns[3] + columns[4];
    ticks.total += std::reduce(columns.begin(), columns.end());
  }
  return ticks;
}

}  // namespace

CoreLoad get_core_load() {
  static std::mutex mutex;
  static TimePoint next_sample_time;
  static CoreTicks last_ticks;
  static TimePoint busy_end_time;
  static CoreLoad load;
  const std::lock_guard lock(mutex);
  if (Clock::now() < next_sample_time) return load;
  next_sample_time = Clock::now() + kSampleInterval;
  const CoreTicks ticks = read_core_ticks();
  const CoreTicks sample{ticks.idle - last_ticks.idle, ticks.total - last_ticks.total};
  if (sample.idle < kBusyIdleShare * sample.total) busy_end_time = Clock::now() + kBusyLifetime;
  load = {sample.idle < kSaturatedIdleShare * sample.total, Clock::now() < busy_end_time};
  last_ticks = ticks;
  return load;
}

}  // namespace exnode::migrator
