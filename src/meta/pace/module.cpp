#include "meta/pace/module.h"

#include "common/config.h"
#include "common/metrics.h"
#include "pacing/pace_controller.h"
#include "protocol/operations/pace.h"

namespace exnode::meta {
namespace {

/// Bounds the calls of all mounts, and those of all migrators, to 2,000 a second each.
constexpr Duration kIntervalPerCaller = 500us;
constexpr Duration kMountTimeout = 10s;
/// A tier with less free space needs migration more than jobs need their latency.
constexpr double kMinFreeShare = 0.1;
/// After a depot is lost, copies are unlimited for this long, which frees their workers for repair.
constexpr Duration kRepairStartTime = 30s;

Duration get_call_interval(size_t caller_count) {
  return std::max(op::kMinPaceInterval, kIntervalPerCaller * static_cast<int64_t>(caller_count));
}

bool has_nearly_full_tier(const ClusterView& cluster) {
  absl::flat_hash_map<std::string_view, double> spare_bytes;
  for (const pb::DepotInfo& depot : cluster.get_map().depots()) {
    if (depot.state() != pb::DEPOT_STATE_UP) continue;
    spare_bytes[depot.tier()] += static_cast<double>(depot.free_bytes()) -
                                 kMinFreeShare * static_cast<double>(depot.capacity_bytes());
  }
  return std::ranges::any_of(spare_bytes, [](const auto& entry) { return entry.second < 0; });
}

prometheus::Gauge& get_limit_gauge() {
  static auto& gauge = get_gauge("exnode_meta_migrator_limit_bytes_per_second",
                                 "The rate of each migrator that jobs tolerate; 0 is unlimited");
  return gauge;
}

class PaceService final : public LeaderService {
 public:
  explicit PaceService(LeaderContext& context)
      : context_(context), is_active_(context.get_shard_id() == kRootShard) {}
  ~PaceService() override {
    if (is_active_) get_limit_gauge().Set(0);
  }

  void tick() override {
    if (!is_active_ || ++tick_count_ % (PaceController::kInterval / kTickInterval) != 0) {
      return;
    }
    const TimePoint now = context_.get_time();
    absl::erase_if(mounts_, [&](const auto& entry) { return now - entry.second > kMountTimeout; });
    const Duration timeout = 3 * get_call_interval(migrators_.size());
    absl::erase_if(migrators_,
                   [&](const auto& entry) { return now - entry.second.time > timeout; });
    controller_.finish_interval({.used_rate = get_typical_rate(),
                                 .slowdown = slowdown_percent_ / 100.0,
                                 .feedback_delay = get_call_interval(migrators_.size()) +
                                                   get_call_interval(mounts_.size())});
    is_urgent_ = controller_.has_foreground() && detect_urgency(now);
    get_limit_gauge().Set(get_rate());
  }

  void report_latencies(const Caller& caller, pb::ReportLatenciesRequest request,
                        ReplyCallback<pb::ReportLatenciesReply> callback) {
    mounts_[caller.name] = context_.get_time();
    for (const pb::LatencySamples& samples : request.samples()) controller_.add_samples(samples);
    pb::ReportLatenciesReply reply;
    reply.set_interval_ms(get_call_interval(mounts_.size()) / 1ms);
    callback(std::move(reply));
  }

  void get_pace(const Caller& caller, pb::GetPaceRequest request,
                ReplyCallback<pb::Pace> callback) {
    migrators_[caller.name] = {context_.get_time(),
                               static_cast<double>(request.used_bytes_per_second())};
    if (request.has_slowdown_percent()) slowdown_percent_ = request.slowdown_percent();
    pb::Pace pace;
    pace.set_bytes_per_second(static_cast<uint64_t>(get_rate()));
    pace.set_has_foreground(controller_.has_foreground());
    pace.set_interval_ms(get_call_interval(migrators_.size()) / 1ms);
    callback(std::move(pace));
  }

 private:
  struct Usage {
    TimePoint time;
    double rate = 0;
  };

  /// Returns the mean of the migrators' rates, weighted by their bytes, so idle ones do not count.
  double get_typical_rate() const {
    double sum = 0;
    double square_sum = 0;
    for (const auto& [name, usage] : migrators_) {
      sum += usage.rate;
      square_sum += usage.rate * usage.rate;
    }
    return sum == 0 ? 0 : square_sum / sum;
  }

  bool detect_urgency(TimePoint now) {
    const auto cluster = context_.get_cluster();
    const auto count = std::ranges::count_if(cluster->get_map().depots(), [](const auto& depot) {
      return depot.state() == pb::DEPOT_STATE_LOST || depot.state() == pb::DEPOT_STATE_REPLACED;
    });
    if (std::exchange(lost_depot_count_, count) < count) repair_start_end_ = now + kRepairStartTime;
    return now < repair_start_end_ || has_nearly_full_tier(*cluster);
  }

  double get_rate() const {
    if (is_urgent_ || slowdown_percent_ >= PacingConfig::kUnlimitedSlowdownPercent) return 0;
    return controller_.get_rate().value_or(0);
  }

  LeaderContext& context_;
  const bool is_active_;
  PaceController controller_;
  absl::flat_hash_map<std::string, TimePoint> mounts_;
  absl::flat_hash_map<std::string, Usage> migrators_;
  uint32_t slowdown_percent_ = PacingConfig().slowdown_percent;
  int64_t tick_count_ = 0;
  ptrdiff_t lost_depot_count_ = 0;
  TimePoint repair_start_end_;
  bool is_urgent_ = false;
};

}  // namespace

void register_pace(Registry& registry) {
  registry.add_service<PaceService>();
  registry.add_leader_call(op::kReportLatencies, &PaceService::report_latencies);
  registry.add_leader_call(op::kGetPace, &PaceService::get_pace);
}

}  // namespace exnode::meta
