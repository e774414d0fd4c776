#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <mutex>

#include "common/latency_histogram.h"
#include "mount/load/call_class.h"
#include "protocol/operations/load.h"

namespace exnode::mount {

struct Call {
  CallClass call_class = CallClass::kQuery;
  uid_t user = 0;
  pid_t thread = 0;  ///< 0 if unknown.
  uint64_t byte_count = 0;
  Duration latency{};
  bool exceeds_operation_limit = false;
  bool exceeds_byte_limit = false;
  uint64_t copied_byte_count = 0;  ///< Counts as read and as written.
  uint32_t opcode = 0;             ///< 0 for a call of a control request.
};

/// Counts the calls since the last report, by thread, in bounded memory. Thread-safe; threads with
/// different IDs rarely share a mutex.
class LoadCounters {
 public:
  /// Adds `thread` to this report's table. Returns true if it is new there, so that its job should
  /// be looked up.
  bool add_thread(uid_t user, pid_t thread);
  void set_job(uid_t user, pid_t thread, std::string job);
  void add_call(const Call& call);

  /// Returns and resets the counts, and adds them to the process's metrics. The samples of the
  /// users that `has_priority` selects, and then the largest, stay separate; the others are summed.
  std::vector<pb::LoadSample> take_samples(absl::FunctionRef<bool(uid_t)> has_priority);

 private:
  static constexpr size_t kStripeCount = 16;
  /// Further threads count as thread 0 of their user.
  static constexpr size_t kMaxThreadsPerStripe = 256;

  using LatencyCounts = std::array<uint32_t, LatencyHistogram::kBucketCount>;
  struct Counts {
    void add_counts(const Counts& other);
    pb::LoadSample build_sample() const;

    uint64_t operation_count = 0;
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
    bool exceeds_operation_limit = false;
    bool exceeds_byte_limit = false;
    LatencyCounts latencies{};
  };
  struct ThreadCounts : Counts {
    std::string job;
  };
  struct ClassCounts {
    uint64_t byte_count = 0;
    Duration total_latency{};
    LatencyCounts latencies{};
  };
  using ThreadTable = absl::flat_hash_map<std::pair<uid_t, pid_t>, ThreadCounts>;
  using ClassTable = std::array<ClassCounts, kCallClassNames.size()>;
  struct alignas(64) Stripe {
    std::mutex mutex;
    ThreadTable threads;
    ClassTable classes;
  };

  Stripe& get_stripe(pid_t thread) { return stripes_[static_cast<size_t>(thread) % kStripeCount]; }
  static void export_metrics(const ClassTable& classes);

  std::array<Stripe, kStripeCount> stripes_;
};

}  // namespace exnode::mount
