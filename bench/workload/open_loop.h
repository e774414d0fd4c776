#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/clock.h"
#include "workload/job_operations.h"

namespace exnode::workload {

/// Issues each class of operation at Poisson arrival times, whatever the earlier ones take. Latency
/// counts from the scheduled time, so a stall shows in every operation that it delays.
class OpenLoop {
 public:
  /// `rates` maps a class name to operations per second. Starts at once.
  OpenLoop(JobOperations& operations, const std::map<std::string, double>& rates, uint64_t seed);

  /// Files the operations that are scheduled from now on under `label`.
  void set_label(const std::string& label);
  /// Ends the load. Returns the first wrong answer or error, or else the latencies as
  /// {label: {class: {count, p50_ms, p99_ms, max_ms}}}.
  Result<nlohmann::json> collect_summaries();
  /// Ends the load likewise, but returns every call as [class, scheduled time, latency, thread ID].
  /// Times are in seconds of CLOCK_BOOTTIME.
  Result<nlohmann::json> collect_calls();

 private:
  struct Sample {
    TimePoint scheduled_time;
    Duration latency;
  };
  struct Worker {
    std::string class_name;
    std::vector<Sample> samples;
    Status status;
    pid_t thread_id = 0;
    std::jthread thread;
  };

  Status stop_workers();

  std::map<TimePoint, std::string> labels_;
  std::deque<Worker> workers_;
};

}  // namespace exnode::workload
