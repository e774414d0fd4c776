#include "mount/load/load_counters.h"

#include <algorithm>
#include <map>

#include "common/metrics.h"

namespace exnode::mount {
namespace {

/// A bucket of the metric spans one doubling of the latency.
constexpr size_t kBucketsPerMetricBucket = 8;
constexpr size_t kMetricBucketCount = LatencyHistogram::kBucketCount / kBucketsPerMetricBucket;
/// For the choice of the largest samples, this many bytes weigh as much as an operation.
constexpr uint64_t kBytesPerOperation = uint64_t{64} << 10;

struct ClassMetrics {
  prometheus::Counter* calls;
  prometheus::Counter* bytes;  ///< Null for a class without bytes.
  prometheus::Histogram* latency;
};

std::vector<ClassMetrics> create_metrics() {
  prometheus::Histogram::BucketBoundaries boundaries;
  for (size_t index = 0; index + 1 < kMetricBucketCount; ++index)
    boundaries.push_back(32e-6 * (1 << index));
  auto& latencies = prometheus::BuildHistogram()
                        .Name("exnode_mount_call_seconds")
                        .Help("The time that the mount takes for a call")
                        .Register(*get_metrics_registry());
  std::vector<ClassMetrics> metrics;
  for (const char* name : kCallClassNames) {
    const prometheus::Labels labels{{"class", name}};
    const bool has_bytes = metrics.size() <= static_cast<size_t>(CallClass::kWrite);
    metrics.push_back({&get_counter("exnode_mount_calls_total",
                                    "Applications' calls that reached the mount", labels),
                       has_bytes ? &get_counter("exnode_mount_bytes_total",
                                                "The bytes of applications' calls", labels)
                                 : nullptr,
                       &latencies.Add(labels, boundaries)});
  }
  return metrics;
}

}  // namespace

void LoadCounters::Counts::add_counts(const Counts& other) {
  operation_count += other.operation_count;
  read_bytes += other.read_bytes;
  written_bytes += other.written_bytes;
  exceeds_operation_limit |= other.exceeds_operation_limit;
  exceeds_byte_limit |= other.exceeds_byte_limit;
  std::ranges::transform(latencies, other.latencies, latencies.begin(), std::plus());
}

pb::LoadSample LoadCounters::Counts::build_sample() const {
  pb::LoadSample sample;
  sample.set_operations(operation_count);
  sample.set_read_bytes(read_bytes);
  sample.set_written_bytes(written_bytes);
  sample.set_exceeds_operation_limit(exceeds_operation_limit);
  sample.set_exceeds_byte_limit(exceeds_byte_limit);
  for (uint32_t index = 0; index < latencies.size(); ++index) {
    if (latencies[index] == 0) continue;
    sample.add_latency_buckets(index);
    sample.add_latency_counts(latencies[index]);
  }
  return sample;
}

bool LoadCounters::add_thread(uid_t user, pid_t thread) {
  Stripe& stripe = get_stripe(thread);
  const std::lock_guard lock(stripe.mutex);
  return thread != 0 && stripe.threads.size() < kMaxThreadsPerStripe &&
         stripe.threads.try_emplace({user, thread}).second;
}

void LoadCounters::set_job(uid_t user, pid_t thread, std::string job) {
  Stripe& stripe = get_stripe(thread);
  const std::lock_guard lock(stripe.mutex);
  if (const auto counts = stripe.threads.find({user, thread}); counts != stripe.threads.end())
    counts->second.job = std::move(job);
}

void LoadCounters::add_call(const Call& call) {
  const size_t bucket = LatencyHistogram::get_bucket_index(call.latency);
  Stripe& stripe = get_stripe(call.thread);
  const std::lock_guard lock(stripe.mutex);
  const auto position = stripe.threads.find({call.user, call.thread});
  Counts& counts =
      position != stripe.threads.end() ? position->second : stripe.threads[{call.user, 0}];
  ++counts.operation_count;
  (call.call_class == CallClass::kRead ? counts.read_bytes : counts.written_bytes) +=
      call.byte_count;
  counts.read_bytes += call.copied_byte_count;
  counts.written_bytes += call.copied_byte_count;
  for (const CallClass call_class : {CallClass::kRead, CallClass::kWrite})
    stripe.classes[static_cast<size_t>(call_class)].byte_count += call.copied_byte_count;
  counts.exceeds_operation_limit |= call.exceeds_operation_limit;
  counts.exceeds_byte_limit |= call.exceeds_byte_limit;
  // A wait for a lock is not slow service.
  if (call.call_class != CallClass::kLock) ++counts.latencies[bucket];
  ClassCounts& class_counts = stripe.classes[static_cast<size_t>(call.call_class)];
  class_counts.byte_count += call.byte_count;
  class_counts.total_latency += call.latency;
  ++class_counts.latencies[bucket];
}

void LoadCounters::export_metrics(const ClassTable& classes) {
  static const auto& metrics = *new std::vector(create_metrics());
  for (size_t index = 0; index < classes.size(); ++index) {
    const ClassCounts& counts = classes[index];
    std::vector<double> increments(kMetricBucketCount);
    double call_count = 0;
    for (size_t bucket = 0; bucket < counts.latencies.size(); ++bucket) {
      increments[bucket / kBucketsPerMetricBucket] += counts.latencies[bucket];
      call_count += counts.latencies[bucket];
    }
    metrics[index].calls->Increment(call_count);
    if (metrics[index].bytes)
      metrics[index].bytes->Increment(static_cast<double>(counts.byte_count));
    metrics[index].latency->ObserveMultiple(increments, get_seconds(counts.total_latency));
  }
}

std::vector<pb::LoadSample> LoadCounters::take_samples(
    absl::FunctionRef<bool(uid_t)> has_priority) {
  using JobTable = std::map<std::pair<uid_t, std::string>, Counts>;
  JobTable jobs;
  for (Stripe& stripe : stripes_) {
    std::unique_lock lock(stripe.mutex);
    const ThreadTable threads = std::exchange(stripe.threads, {});
    const ClassTable classes = std::exchange(stripe.classes, {});
    // A thread's job stays known for its calls in progress, until it is idle for a whole report.
    for (const auto& [key, counts] : threads) {
      if (counts.operation_count != 0 && !counts.job.empty()) stripe.threads[key].job = counts.job;
    }
    lock.unlock();
    export_metrics(classes);
    for (const auto& [key, counts] : threads) {
      if (counts.operation_count != 0) jobs[{key.first, counts.job}].add_counts(counts);
    }
  }
  std::vector<std::pair<std::pair<bool, uint64_t>, const JobTable::value_type*>> ranked_jobs;
  for (const auto& job : jobs) {
    const Counts& counts = job.second;
    const uint64_t weight =
        counts.operation_count + (counts.read_bytes + counts.written_bytes) / kBytesPerOperation;
    ranked_jobs.push_back({{has_priority(job.first.first), weight}, &job});
  }
  std::ranges::sort(ranked_jobs, std::greater(), [](const auto& job) { return job.first; });

  // Half of the samples are for jobs. The other jobs count toward their users, as far as those fit.
  std::vector<pb::LoadSample> samples;
  std::map<uid_t, Counts> users;
  Counts remainder;
  for (const auto& [rank, job] : ranked_jobs) {
    const auto& [user, name] = job->first;
    const bool has_space = samples.size() + users.size() + 1 < op::kMaxLoadSampleCount;
    if (has_space && !name.empty() && samples.size() < op::kMaxLoadSampleCount / 2) {
      samples.push_back(job->second.build_sample());
      samples.back().set_uid(user);
      samples.back().set_job(name);
    } else {
      (has_space || users.contains(user) ? users[user] : remainder).add_counts(job->second);
    }
  }
  for (const auto& [user, counts] : users)
    samples.emplace_back(counts.build_sample()).set_uid(user);
  if (remainder.operation_count != 0) samples.push_back(remainder.build_sample());
  return samples;
}

}  // namespace exnode::mount
