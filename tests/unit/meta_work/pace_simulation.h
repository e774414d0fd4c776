#pragma once

#include <cmath>
#include <deque>
#include <random>

#include "pacing/pace_controller.h"

namespace exnode::meta {

/// The p90 of reads and of synced appends in consecutive seconds, in ms, recorded on 24 virtual
/// machines that lost 6 to 40% of their time to the hypervisor. None of it depends on the simulated
/// rate.
inline constexpr std::array<std::array<uint16_t, 120>, 2> kRecordedNoise{
    {{18, 18, 19, 30, 34, 16, 9,  9,  6,  7,  7,  6,  6,  7,  5,  8,  8,  14, 28, 30,
      27, 7,  5,  6,  5,  7,  6,  5,  8,  5,  9,  9,  9,  14, 12, 26, 28, 27, 24, 32,
      46, 23, 38, 23, 32, 32, 36, 41, 32, 19, 14, 15, 22, 35, 24, 54, 22, 35, 54, 50,
      43, 22, 20, 39, 37, 39, 37, 22, 32, 18, 36, 32, 37, 26, 51, 48, 27, 56, 21, 28,
      31, 40, 25, 31, 27, 27, 24, 8,  8,  10, 9,  10, 8,  12, 15, 23, 36, 28, 31, 36,
      28, 20, 18, 9,  25, 13, 21, 24, 21, 21, 30, 15, 37, 11, 20, 30, 9,  8,  24, 10},
     {46,  37,  59,  56,  48, 49,  32,  27,  22, 24, 24, 20, 24, 24, 27, 26,  28,  43, 75,  94,
      66,  42,  22,  24,  28, 37,  37,  37,  47, 33, 41, 44, 94, 92, 41, 78,  104, 97, 128, 96,
      177, 142, 154, 167, 99, 125, 269, 214, 61, 43, 52, 38, 41, 72, 69, 94,  73,  89, 113, 140,
      72,  46,  70,  100, 74, 72,  74,  65,  76, 97, 90, 52, 59, 68, 88, 122, 179, 89, 60,  111,
      69,  126, 80,  156, 55, 50,  50,  29,  21, 24, 27, 36, 24, 35, 33, 80,  61,  79, 67,  76,
      22,  42,  43,  37,  38, 43,  58,  31,  51, 53, 29, 41, 39, 33, 47, 56,  41,  22, 47,  58}}};

/// Mounts with a class of requests of each kind, and migrators that slow them.
struct PaceSimulation {
  static constexpr size_t kClassCount = 4;

  struct Summary {
    double mean_rate = 0;
    double p99_ratio = 0;  ///< The worst class's, over the same requests without migration.
  };

  Summary run_for(Duration duration) {
    std::array<LatencyHistogram, kClassCount> loaded;
    std::array<LatencyHistogram, kClassCount> unloaded;
    double rate_sum = 0;
    const int64_t interval_count = duration / PaceController::kInterval;
    for (int64_t interval = 0; interval < interval_count; ++interval, ++interval_index) {
      // Migrators learn of a rate one interval late.
      const double rate =
          std::min(std::exchange(next_rate, controller.get_rate().value_or(max_rate)), max_rate);
      for (size_t index = 0; index < kClassCount; ++index) {
        for (int count = 0; count < requests_per_interval; ++count) {
          const Duration latency = draw_latency(index);
          unloaded[index].add_samples(LatencyHistogram::get_bucket_index(latency), 1);
          const size_t bucket = LatencyHistogram::get_bucket_index(add_delay(latency, rate));
          loaded[index].add_samples(bucket, 1);
          ++(*get_report(index, count % report_interval_count).mutable_counts())[bucket];
        }
      }
      send_reports();
      controller.finish_interval({rate, 0.25, (1 + report_interval_count) * controller.kInterval});
      rate_sum += rate;
    }
    Summary summary{.mean_rate = rate_sum / static_cast<double>(interval_count)};
    for (size_t index = 0; index < kClassCount; ++index) {
      summary.p99_ratio = std::max(summary.p99_ratio, loaded[index].get_quantile(0.99) * 1.0 /
                                                          unloaded[index].get_quantile(0.99));
    }
    return summary;
  }

  Duration draw_latency(size_t class_index) {
    const auto& noise = kRecordedNoise[class_index % kRecordedNoise.size()];
    const auto second = static_cast<size_t>(interval_index * controller.kInterval / 1s);
    const double factor =
        has_noise ? noise[(seed * 13 + class_index / 2 * 47 + second) % noise.size()] / 10.0 : 1;
    return duration_cast<Duration>(median_latency * factor * distribution(random));
  }

  Duration add_delay(Duration latency, double rate) {
    const double factor =
        1 + std::min(0.25 * std::max(0.0, rate - harmless_rate) / knee_rate, max_slowdown);
    const bool is_delayed =
        std::bernoulli_distribution(std::min(1.0, rate / delaying_rate / 100))(random);
    return duration_cast<Duration>(latency * factor) + (is_delayed ? 5ms : 0ms);
  }

  /// Returns the report that is sent after `delay` more intervals.
  pb::LatencySamples& get_report(size_t class_index, int delay) {
    reports.resize(report_interval_count);
    pb::LatencySamples& samples = reports[delay][class_index];
    samples.set_kind(static_cast<pb::LatencySamples::Kind>(class_index));
    samples.set_tier(tier);
    return samples;
  }

  void send_reports() {
    if (reports.empty()) return;
    for (const pb::LatencySamples& samples : reports.front()) controller.add_samples(samples);
    reports.pop_front();
  }

  uint64_t seed = 1;
  int requests_per_interval = 40;  ///< Of each class.
  int report_interval_count = 1;   ///< 5 with 2,000 mounts.
  bool has_noise = false;
  std::string tier = "ssd";
  Duration median_latency = 2ms;
  double max_rate = 0;          ///< What the hardware allows; 0 without a job.
  double knee_rate = 1e15;      ///< Slows every request by 25%.
  double harmless_rate = 0;     ///< Does not count towards `knee_rate`.
  double max_slowdown = 100;    ///< Bounds that slowdown.
  double delaying_rate = 1e15;  ///< Delays 1% of the requests by 5 ms.

  double next_rate = 0;
  int64_t interval_index = 0;
  std::deque<std::array<pb::LatencySamples, kClassCount>> reports;
  PaceController controller;
  std::mt19937_64 random{seed};
  std::lognormal_distribution<double> distribution{0, 0.3};
};

}  // namespace exnode::meta
