#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <random>

#include "exnode/placement.h"
#include "meta/layout/copy_placer.h"
#include "meta/layout/staging_limit.h"
#include "meta/leader_service.h"
#include "meta/rules/eviction_monitor.h"
#include "proto/layout.pb.h"
#include "proto/layout_records.pb.h"

namespace exnode::meta {

/// A command event: the reservations of `session` are abandoned.
struct WriterSessionClosed {
  SessionId session;
};

Result<pb::ReserveReply> open_segments(CommandContext& context,
                                       const pb::OpenSegmentsRequest& request);
Result<pb::Empty> close_reservations(CommandContext& context,
                                     const pb::CloseReservationsRequest& request);

/// Places and opens reservations, and closes them when they are finished, when their session ends,
/// or after a third of a lease period without a heartbeat.
class ReservationService : public LeaderService {
 public:
  explicit ReservationService(LeaderContext& context);

  void tick() override;
  void handle_event(const std::any& event) override;

  void reserve_segments(const Caller& caller, pb::ReserveRequest request,
                        ReplyCallback<pb::ReserveReply> callback);
  void reserve_fragment(const Caller& caller, pb::ReserveFragmentRequest request,
                        ReplyCallback<pb::ReserveFragmentReply> callback);
  void keep_reservations(const Caller& caller, pb::KeepReservationsRequest request,
                         ReplyCallback<pb::KeepReservationsReply> callback);

 private:
  struct Reservation {
    SessionId session = 0;
    TimePoint heartbeat_time;
    uint64_t written_length = 0;  ///< Known once the writer has finished.
    bool is_inherited = false;    ///< From an earlier term, and no writer has listed it since.
  };

  struct Plan {
    pb::OpenSegmentsRequest command;
    pb::ReserveAccess reserve_access = pb::RESERVE_ACCESS_NONE;
  };
  struct ReplacementPlan {
    pb::OpenReplacementRequest command;
    pb::ReserveAccess reserve_access = pb::RESERVE_ACCESS_NONE;
  };

  /// A period in which no compaction of one layout has found space.
  struct CompactionStall {
    TimePoint start_time;
    TimePoint last_failure_time;
  };

  const Placer& get_placer();
  Result<const pb::Policy*> find_policy(PolicyId id);
  Result<Plan> place_segments(const pb::ReserveRequest& request, uint32_t count,
                              SpaceClass space_class);
  /// Once the layout's tier has lacked its reserve for a while, uses other tiers, or else exceeds
  /// the depots' configured capacity (I11).
  Result<Plan> place_compaction(const pb::Policy& policy, PlacementOptions options);
  /// Places one segment, as a reservation made in advance would evade the cache tier's limit.
  Result<Plan> place_copy_segment(const pb::ReserveRequest& request);
  Result<Plan> plan_segments(SessionId session, const pb::ReserveRequest& request);
  Result<ReplacementPlan> plan_replacement(const pb::SegmentRecord* record,
                                           const pb::ReserveFragmentRequest& request);
  void seal_segment(SegmentId segment, std::move_only_function<void(Status)> callback);
  void track_reservation(ReservationId reservation, SessionId session);
  void forget_reservation(ReservationId reservation);
  /// Closes the open segments that a depot's failure or new labels leave unprotected, so that their
  /// writers' commits fail and are repeated elsewhere.
  void check_depot_changes();
  /// Returns whether this shard may be an old copy that lacks a commit to the reservation `id`, of
  /// which only depots that have not reported would know.
  bool may_lack_commit(ReservationId id) const;
  /// Closes a reservation that its writer has not finished, once may_lack_commit() is false.
  void request_closing(ReservationId id);
  void propose_closing();

  LeaderContext& context_;
  std::mt19937_64 random_;
  std::unique_ptr<Placer> placer_;
  std::shared_ptr<const ClusterView> checked_cluster_;  ///< By check_depot_changes.
  absl::btree_map<ReservationId, Reservation> open_reservations_;
  absl::flat_hash_map<SessionId, uint32_t> session_reservation_counts_;
  absl::btree_set<ReservationId> closing_queue_;
  absl::btree_set<ReservationId> postponed_closings_;
  /// By policy and is_staged.
  absl::flat_hash_map<std::pair<PolicyId, bool>, CompactionStall> compaction_stalls_;
  CopyPlacer copy_placer_;
  StagingLimit staging_limit_{context_};
  EvictionMonitor evictions_{context_};
  bool is_closing_ = false;
  TimePoint next_expiry_check_time_;
  TimePoint next_recovery_grant_time_;
};

}  // namespace exnode::meta
