// Runs one POSIX operation in a closed loop on several threads, and prints one JSON object.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <barrier>
#include <chrono>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "posix_load/worker.h"

namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

struct Measurement {
  Clock::time_point start_time;
  Clock::time_point end_time;
  std::vector<double> latencies;
};

Measurement run_worker(const posix_load::Options& options, size_t index, std::barrier<>& start) {
  posix_load::Worker worker(options, index);
  const posix_load::Operation operation = posix_load::get_operations().at(options.operation);
  start.arrive_and_wait();
  Measurement result{.start_time = Clock::now()};
  Clock::time_point time = result.start_time;
  while (result.latencies.size() < options.count &&
         time - result.start_time < Seconds(options.seconds)) {
    (worker.*operation)(result.latencies.size());
    const Clock::time_point previous_time = std::exchange(time, Clock::now());
    result.latencies.push_back(Seconds(time - previous_time).count());
  }
  worker.finish_stream();
  result.end_time = Clock::now();
  return result;
}

nlohmann::json summarize_measurements(const std::vector<Measurement>& measurements) {
  std::vector<double> latencies;
  size_t min_count = SIZE_MAX;
  for (const Measurement& measurement : measurements) {
    std::ranges::copy(measurement.latencies, std::back_inserter(latencies));
    min_count = std::min(min_count, measurement.latencies.size());
  }
  std::ranges::sort(latencies);
  const Seconds duration = std::ranges::max(measurements, {}, &Measurement::end_time).end_time -
                           std::ranges::min(measurements, {}, &Measurement::start_time).start_time;
  return {{"per_second", static_cast<double>(latencies.size()) / duration.count()},
          {"p50_ms", latencies.at(latencies.size() / 2) * 1e3},
          {"p99_ms", latencies.at(latencies.size() * 99 / 100) * 1e3},
          {"min_count", min_count}};
}

}  // namespace

int main(int argc, char** argv) try {
  posix_load::Options options;
  CLI::App app("Times one operation on any file system, and checks the bytes that it reads");
  app.add_option("OPERATION", options.operation)
      ->required()
      ->check(CLI::IsMember(posix_load::get_operations()));
  app.add_option("DIRECTORY", options.directory)->required();
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--files", options.file_count, "Stream files; by default one for each thread");
  app.add_option("--count", options.count, "Operations of each thread")->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "Time limit")->check(CLI::PositiveNumber);
  app.add_option("--blocks", options.block_count, "4 KiB blocks in one read or write");
  app.add_option("--seed", options.seed, "Selects the contents that are written and expected");
  app.add_flag("--shared", options.is_shared, "All threads use DIRECTORY itself");
  CLI11_PARSE(app, argc, argv);
  if (options.file_count == 0) options.file_count = options.thread_count;

  std::vector<Measurement> measurements(options.thread_count);
  std::barrier start(static_cast<ptrdiff_t>(options.thread_count));
  std::vector<std::jthread> threads;
  threads.reserve(options.thread_count);
  for (size_t index = 0; index < options.thread_count; ++index) {
    threads.emplace_back([&, index] { measurements[index] = run_worker(options, index, start); });
  }
  threads.clear();
  std::cout << summarize_measurements(measurements) << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
