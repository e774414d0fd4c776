#include "workload/open_loop.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

namespace exnode::workload {
namespace {

constexpr size_t kWorkersPerClass = 16;

/// The arrival times of one class, which its idle workers take in turn.
class Schedule {
 public:
  Schedule(double rate, uint64_t seed) : random_(seed), gap_seconds_(rate) {}

  TimePoint take_next_time() {
    const std::lock_guard lock(mutex_);
    return next_time_ += std::chrono::duration_cast<Duration>(1s * gap_seconds_(random_));
  }

 private:
  std::mutex mutex_;
  std::mt19937_64 random_;
  std::exponential_distribution<double> gap_seconds_;
  TimePoint next_time_ = Clock::now();
};

nlohmann::json summarize_latencies(std::vector<Duration>& latencies) {
  std::ranges::sort(latencies);
  const auto get_milliseconds = [&](double quantile) {
    const size_t index = static_cast<size_t>(std::ceil(quantile * latencies.size())) - 1;
    return std::round(get_seconds(latencies[index]) * 1e6) / 1e3;
  };
  return {{"count", latencies.size()},
          {"p50_ms", get_milliseconds(0.5)},
          {"p99_ms", get_milliseconds(0.99)},
          {"max_ms", get_milliseconds(1)}};
}

}  // namespace

OpenLoop::OpenLoop(JobOperations& operations, const std::map<std::string, double>& rates,
                   uint64_t seed) {
  labels_[Clock::now()] = "unlabeled";
  for (const auto& [class_name, rate] : rates) {
    const auto schedule = std::make_shared<Schedule>(rate, ++seed);
    const JobOperations::Operation operation = JobOperations::find_operation(class_name);
    for (size_t index = 0; index < kWorkersPerClass; ++index) {
      Worker& worker = workers_.emplace_back(class_name);
      worker.thread = std::jthread([&, schedule, operation, seed = ++seed](std::stop_token stop) {
        prctl(PR_SET_TIMERSLACK, 1);
        worker.thread_id = gettid();
        JobOperations::Random random(seed);
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any timer;
        while (worker.status) {
          const TimePoint scheduled_time = schedule->take_next_time();
          timer.wait_until(lock, stop, scheduled_time, [] { return false; });
          if (stop.stop_requested()) return;
          worker.status = (operations.*operation)(random);
          worker.samples.push_back({scheduled_time, Clock::now() - scheduled_time});
        }
      });
    }
  }
}

void OpenLoop::set_label(const std::string& label) { labels_[Clock::now()] = label; }

Status OpenLoop::stop_workers() {
  for (Worker& worker : workers_) worker.thread.request_stop();
  for (Worker& worker : workers_) {
    worker.thread.join();
    TRY(worker.status);
  }
  return {};
}

Result<nlohmann::json> OpenLoop::collect_calls() {
  TRY(stop_workers());
  nlohmann::json calls = nlohmann::json::array();
  for (const Worker& worker : workers_) {
    for (const Sample& sample : worker.samples) {
      calls.push_back({worker.class_name, get_seconds(sample.scheduled_time.time_since_epoch()),
                       get_seconds(sample.latency), worker.thread_id});
    }
  }
  return nlohmann::json{{"calls", std::move(calls)}};
}

Result<nlohmann::json> OpenLoop::collect_summaries() {
  TRY(stop_workers());
  std::map<std::string, std::map<std::string, std::vector<Duration>>> latencies;
  for (const Worker& worker : workers_) {
    for (const Sample& sample : worker.samples) {
      const std::string& label = std::prev(labels_.upper_bound(sample.scheduled_time))->second;
      latencies[label][worker.class_name].push_back(sample.latency);
    }
  }
  nlohmann::json report = nlohmann::json::object();
  for (auto& [label, classes] : latencies) {
    for (auto& [name, values] : classes) report[label][name] = summarize_latencies(values);
  }
  return report;
}

}  // namespace exnode::workload
