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
  /// {label: {class: {count, p50_ms, p99_ms, max_ms, tail_times_ms}}}. tail_times_ms says when
  /// the slowest 1% were scheduled, counted from the label's start. histogram_us has [latency,
  /// count] pairs, from which several programs' samples can be pooled.
  Result<nlohmann::json> finish();

 private:
  struct Sample {
    TimePoint scheduled_time;
    Duration latency;
  };
  struct Worker {
    std::string class_name;
    std::vector<Sample> samples;
    Status status;
    std::jthread thread;
  };

  std::map<TimePoint, std::string> labels_;
  std::deque<Worker> workers_;
};

}  // namespace exnode::workload
