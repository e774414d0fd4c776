#pragma once

#include "client/meta/meta_client.h"
#include "rpc/runtime.h"

namespace exnode::client {

/// The values are those of pb::LatencySamples::Kind.
enum class RequestKind : uint8_t { kQuery, kCommand, kRead, kWrite };

/// Larger transfers mostly wait for their own bytes.
inline constexpr size_t kMaxReportedTransferSize = size_t{128} << 10;

/// Adds a job's request to the next report. Does nothing in a process without a LatencyReporter.
void record_job_latency(RequestKind kind, std::string_view tier, Duration latency);

/// Sends this process's latencies to shard 0, which paces migration by them. A process has one at
/// most.
class LatencyReporter {
 public:
  LatencyReporter(MetaClient& meta, rpc::Runtime& runtime);
  ~LatencyReporter();

 private:
  rpc::Timer timer_;
};

}  // namespace exnode::client
