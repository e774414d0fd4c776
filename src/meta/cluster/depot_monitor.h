#pragma once

#include <map>

#include "meta/leader_service.h"
#include "protocol/operations/cluster.h"

namespace exnode::meta {

/// Event of every command that changes the cluster map.
struct MapChanged {
  std::shared_ptr<const pb::ClusterMap> map;
  DepotId registered_depot = 0;
};

template <typename Source>
void copy_space(const Source& source, pb::DepotInfo& target) {
  target.set_capacity_bytes(source.capacity_bytes());
  target.set_free_bytes(source.free_bytes());
  target.set_used_bytes(source.used_bytes());
}

/// Turns depots' heartbeats, and their absence, into changes of the cluster map. Idle on every
/// shard but the first.
class DepotMonitor final : public LeaderService {
 public:
  static constexpr Duration kDownTimeout = 2s;

  explicit DepotMonitor(LeaderContext& context);

  void tick() override;
  void handle_event(const std::any& event) override;
  void handle_heartbeat(const Caller& caller, pb::DepotHeartbeatRequest request,
                        ReplyCallback<pb::DepotHeartbeatReply> callback);
  /// One client's own link may be at fault, so its report makes depots impaired, never down.
  void handle_client_report(const Caller& caller, pb::ReportUnreachableDepotsRequest request,
                            ReplyCallback<pb::Empty> callback);
  void list_faulty_clients(const Caller& caller, pb::Empty request,
                           ReplyCallback<pb::FaultyClients> callback);

 private:
  /// What a process other than the registered one says about a depot.
  struct Report {
    pb::DepotHealth health;
    TimePoint end_time;
    TimePoint confirmation_end_time;  ///< Until then, a second sender agrees.
    bool needs_confirmation = false;  ///< The sender reports so many depots that it is suspect.

    bool is_confirmed(TimePoint now) const { return now < confirmation_end_time; }
    bool is_credible(TimePoint now) const {
      return now < end_time && (!needs_confirmation || is_confirmed(now));
    }

    /// The first sender stays named while it reports, as each change makes a new map.
    void update_health(const pb::DepotHealth& new_health, TimePoint now,
                       bool is_sender_suspect = false);
    const pb::DepotHealth& get_health(TimePoint now) const {
      return now < end_time ? health : pb::DepotHealth::default_instance();
    }
  };
  /// The outages since the depot was last in service for a long time.
  struct OutageHistory {
    int count = 0;
    Duration total_duration{};
    TimePoint end_time;
    bool is_in_outage = false;
  };
  struct Observation {
    const pb::DepotInfo* published = nullptr;
    /// The heartbeat age counts from this leader's start at the earliest.
    TimePoint silent_since;
    TimePoint out_of_service_since;  ///< Likewise; time without heartbeats also counts as being out
                                     ///< of service.
    std::optional<pb::DepotHeartbeatRequest> heartbeat;
    /// From a process that could not register under the depot's name.
    Report refusal;
    Report duplicate;  ///< Likewise, but at another address.
    Report client_report;
    Report latency_report;
    OutageHistory outages;
  };

  void set_map(std::shared_ptr<const pb::ClusterMap> map);
  pb::DepotState infer_state(const Observation& depot, TimePoint now) const;
  pb::DepotHealth infer_health(const Observation& depot, TimePoint now) const;
  Duration get_repair_delay() const;
  /// Returns whether the depot is in maintenance, and does not report a failure of its disk.
  bool is_outage_planned(const Observation& depot, TimePoint now) const;
  void update_outages(Observation& depot, TimePoint now) const;
  /// Returns whether repeated outages have added up to the repair delay.
  bool is_flapping(const Observation& depot) const;
  bool is_space_update_due(TimePoint now) const;

  LeaderContext& context_;
  std::shared_ptr<const pb::ClusterMap> map_;
  std::map<DepotId, Observation> depots_;
  std::map<std::string, std::pair<TimePoint, std::string>>
      faulty_clients_;  ///< End time and cause.
  const TimePoint start_time_ = context_.get_time();
  TimePoint space_update_time_;
  TimePoint health_update_time_;
  bool is_updating_ = false;
};

}  // namespace exnode::meta
