#include "workload/open_loop.h"

#include <sys/prctl.h>

#include <bit>
#include <condition_variable>
#include <mutex>
#include <ranges>

namespace exnode::workload {
namespace {

constexpr size_t kWorkersPerClass = 16;
constexpr int kHistogramBits = 8;  // Rounds a latency down by under 1%.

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

struct LabeledSample {
  Duration latency;
  Duration time_in_label;

  auto operator<=>(const LabeledSample&) const = default;
};

nlohmann::json summarize_latencies(std::vector<LabeledSample>& samples) {
  std::ranges::sort(samples);
  const auto get_index = [&](double quantile) {
    return static_cast<size_t>(std::ceil(quantile * samples.size())) - 1;
  };
  const auto get_milliseconds = [&](double quantile) {
    return std::round(get_seconds(samples[get_index(quantile)].latency) * 1e6) / 1e3;
  };
  std::vector<int64_t> tail_times_ms;
  for (const LabeledSample& sample : samples | std::views::drop(get_index(0.99))) {
    tail_times_ms.push_back(sample.time_in_label / 1ms);
  }
  std::ranges::sort(tail_times_ms);
  std::map<int64_t, uint64_t> histogram;
  for (const LabeledSample& sample : samples) {
    const auto microseconds = static_cast<uint64_t>(sample.latency / 1us);
    const int shift = std::max<int>(std::bit_width(microseconds), kHistogramBits) - kHistogramBits;
    ++histogram[microseconds >> shift << shift];
  }
  return {{"count", samples.size()},         {"histogram_us", histogram},
          {"p50_ms", get_milliseconds(0.5)}, {"p99_ms", get_milliseconds(0.99)},
          {"max_ms", get_milliseconds(1)},   {"tail_times_ms", tail_times_ms}};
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

Result<nlohmann::json> OpenLoop::finish() {
  for (Worker& worker : workers_) worker.thread.request_stop();
  std::map<std::string, std::map<std::string, std::vector<LabeledSample>>> latencies;
  for (Worker& worker : workers_) {
    worker.thread.join();
    TRY(worker.status);
    for (const Sample& sample : worker.samples) {
      const auto& [start_time, label] = *std::prev(labels_.upper_bound(sample.scheduled_time));
      latencies[label][worker.class_name].push_back(
          {sample.latency, sample.scheduled_time - start_time});
    }
  }
  nlohmann::json report = nlohmann::json::object();
  for (auto& [label, classes] : latencies) {
    for (auto& [name, values] : classes) report[label][name] = summarize_latencies(values);
  }
  return report;
}

}  // namespace exnode::workload
