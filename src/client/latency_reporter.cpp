#include "client/latency_reporter.h"

#include <mutex>

#include "common/latency_histogram.h"
#include "protocol/operations/pace.h"

namespace exnode::client {
namespace {

const CallOptions kCallOptions{.timeout = 2s};
/// Follows a report that has failed.
constexpr Duration kRetryDelay = 2s;

struct LatencyLog {
  std::atomic<bool> is_enabled = false;
  std::atomic<TimePoint> report_time;
  std::mutex mutex;
  pb::ReportLatenciesRequest request;
};

LatencyLog& get_log() {
  static auto* const log = new LatencyLog();
  return *log;
}

void send_report(MetaClient& meta) {
  LatencyLog& log = get_log();
  const TimePoint now = Clock::now();
  if (now + op::kMinPaceInterval / 2 < log.report_time.load()) return;
  pb::ReportLatenciesRequest request;
  {
    const std::lock_guard lock(log.mutex);
    request.Swap(&log.request);
  }
  if (request.samples().empty()) return;
  log.report_time = now + kRetryDelay;
  meta.call_async(op::kReportLatencies, kRootShard, request, kCallOptions,
                  [now](const Result<pb::ReportLatenciesReply>& reply) {
                    if (reply) get_log().report_time = now + reply->interval_ms() * 1ms;
                  });
}

}  // namespace

void record_job_latency(RequestKind kind, std::string_view tier, Duration latency) {
  LatencyLog& log = get_log();
  if (!log.is_enabled) return;
  const std::unique_lock lock(log.mutex, std::try_to_lock);
  if (!lock) return;  // A sample is not worth a wait.
  const auto wire_kind = static_cast<pb::LatencySamples::Kind>(kind);
  auto& list = *log.request.mutable_samples();
  const auto position = std::ranges::find_if(list, [&](const pb::LatencySamples& samples) {
    return samples.kind() == wire_kind && samples.tier() == tier;
  });
  pb::LatencySamples& samples = position == list.end() ? *list.Add() : *position;
  if (samples.counts().empty()) {
    samples.set_kind(wire_kind);
    samples.set_tier(std::string(tier));
  }
  ++(*samples.mutable_counts())[LatencyHistogram::get_bucket_index(latency)];
}

LatencyReporter::LatencyReporter(MetaClient& meta, rpc::Runtime& runtime)
    : timer_(runtime.start_periodic_timer(op::kMinPaceInterval, [&meta] { send_report(meta); })) {
  get_log().is_enabled = true;
}

LatencyReporter::~LatencyReporter() { get_log().is_enabled = false; }

}  // namespace exnode::client
