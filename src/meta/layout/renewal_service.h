#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "meta/leader_service.h"
#include "proto/renewal.pb.h"

namespace exnode::meta {

/// Answers depots' lease renewals from a snapshot, without a log entry unless one proves that
/// the metadata was rolled back.
class RenewalService : public LeaderService {
 public:
  explicit RenewalService(LeaderContext& context) : context_(context) {}

  void tick() override {}
  void handle_event(const std::any& event) override;

  void renew_leases(const Caller& caller, pb::RenewLeasesRequest request,
                    ReplyCallback<pb::RenewLeasesReply> callback);

 private:
  Status validate_request(const pb::RenewLeasesRequest& request) const;
  void record_rollback(const pb::RenewLeasesRequest& request, const std::string& evidence);
  void add_recent_releases(const Reader& snapshot, const pb::Lineage& lineage, DepotId depot,
                           pb::RenewLeasesReply& reply);

  LeaderContext& context_;
  bool is_recording_rollback_ = false;
  /// Releases that their depots have not been told. Only a shortcut: the digests find any that are
  /// lost to the size limit, a lost reply or a change of leader.
  absl::flat_hash_map<DepotId, std::vector<AllocationId>> recent_releases_;
};

}  // namespace exnode::meta
