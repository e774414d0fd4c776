#include "meta/cluster/maintenance.h"

#include <spdlog/spdlog.h>

#include <map>
#include <utility>

#include "common/text.h"
#include "common/units.h"
#include "exnode/maintenance.h"
#include "meta/cluster/map_table.h"
#include "meta/leader_service.h"
#include "protocol/operations/maintenance.h"

namespace exnode::meta {
namespace {

/// A forgotten window would otherwise suspend the repair of its depots indefinitely.
constexpr Duration kMaxWindowDuration = 30 * 24h;

Result<pb::Empty> start_maintenance(CommandContext& context, const pb::MaintenanceWindow& request) {
  const pb::MaintenanceScope& scope = request.scope();
  if (scope.room().empty() == scope.host().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "maintenance needs either a room or a host");
  }
  if (request.duration_ms() == 0 ||
      std::cmp_greater(request.duration_ms(), kMaxWindowDuration / 1ms)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "maintenance must last between 1ms and {}, not {}ms",
                      format_duration(kMaxWindowDuration), request.duration_ms());
  }
  pb::ClusterMap map = TRY(load_map(context.store));
  if (std::ranges::none_of(map.depots(), std::bind_front(is_in_scope, scope))) {
    return make_error(ErrorCode::kNotFound, "no depot has the room or host '{}'",
                      escape_text(scope.room() + scope.host()));
  }
  auto& windows = *map.mutable_maintenance_windows();
  const auto existing = std::ranges::find_if(windows, [&](const pb::MaintenanceWindow& window) {
    return is_same_scope(window.scope(), scope);
  });
  pb::MaintenanceWindow& window = existing == windows.end() ? *windows.Add() : *existing;
  window = request;
  window.set_end_time_ns(context.time_ns + static_cast<int64_t>(request.duration_ms()) * 1'000'000);
  return store_map(context, std::move(map));
}

Result<pb::Empty> stop_maintenance(CommandContext& context,
                                   const pb::StopMaintenanceRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  auto& windows = *map.mutable_maintenance_windows();
  const auto is_stopped = [&](const pb::MaintenanceWindow& window) {
    return std::ranges::any_of(request.windows(), [&](const pb::MaintenanceWindow& stopped) {
      return is_same_scope(window.scope(), stopped.scope()) &&
             window.end_time_ns() == stopped.end_time_ns();
    });
  };
  const auto end = std::remove_if(windows.begin(), windows.end(), is_stopped);
  if (end == windows.end()) return pb::Empty();
  windows.erase(end, windows.end());
  return store_map(context, std::move(map));
}

/// On the first shard, stops each window at its end time. If the wall clock is behind, a window
/// ends once this leader has seen it for its whole duration.
class MaintenanceExpiry final : public LeaderService {
 public:
  explicit MaintenanceExpiry(LeaderContext& context) : context_(context) {}

  void tick() override {
    if (context_.get_shard_id() != kRootShard || is_stopping_) return;
    const auto cluster = context_.get_cluster();
    auto previous_deadlines = std::exchange(deadlines_, {});
    pb::StopMaintenanceRequest request;
    for (const pb::MaintenanceWindow& window : cluster->get_map().maintenance_windows()) {
      const std::pair key(window.end_time_ns(), window.duration_ms());
      const TimePoint deadline = deadlines_[key] =
          previous_deadlines.try_emplace(key, context_.get_time() + window.duration_ms() * 1ms)
              .first->second;
      if (context_.get_wall_time_ns() < window.end_time_ns() && context_.get_time() < deadline)
        continue;
      spdlog::warn("the maintenance of '{}{}' has expired", window.scope().room(),
                   window.scope().host());
      *request.add_windows() = window;
    }
    if (request.windows().empty()) return;
    is_stopping_ = true;
    context_.propose(op::kStopMaintenance, request, pb::PRIORITY_FOREGROUND,
                     [this](auto) { is_stopping_ = false; });
  }

 private:
  LeaderContext& context_;
  std::map<std::pair<int64_t, uint64_t>, TimePoint> deadlines_;  ///< By end time and duration.
  bool is_stopping_ = false;
};

}  // namespace

void register_maintenance(Registry& registry) {
  registry.add_command(op::kStartMaintenance, start_maintenance);
  registry.add_command(op::kStopMaintenance, stop_maintenance);
  registry.add_service<MaintenanceExpiry>();
}

}  // namespace exnode::meta
