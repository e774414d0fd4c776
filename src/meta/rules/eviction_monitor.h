#pragma once

#include <map>
#include <set>

#include "meta/leader_service.h"
#include "proto/rules.pb.h"

namespace exnode::meta {

/// Decides whether the writers of a full tier wait for its watermark to free space. It asks the
/// shards about their evictions only while such writers retry.
class EvictionMonitor {
 public:
  explicit EvictionMonitor(LeaderContext& context) : context_(context) {}

  /// Call it when the tier of `policy` has no space for a user's segment. Fails as
  /// make_pending_space_error() while files can be evicted from that tier and the eviction
  /// advances.
  Status check_full_tier(const pb::Policy& policy);

 private:
  /// The sums over all shards at one time.
  struct Survey {
    uint64_t moved_file_count = 0;
    uint64_t backlog_bytes = 0;
    bool has_evictable_files = false;
  };
  /// A period in which a tier keeps refusing writers.
  struct Shortage {
    TimePoint refusal_time;
    TimePoint work_time;      ///< When a survey last found files to evict or to copy.
    TimePoint progress_time;  ///< When a survey last found that files had been selected or copied.
    TimePoint next_survey_time;
    Survey last_survey;
    Survey pending_survey;
    uint32_t pending_call_count = 0;
  };

  /// Returns whether the tier reaches `watermark` once its fill counts `policy`, unless such a
  /// demand has recently been in vain.
  bool can_demand_policy(const pb::Policy& policy, const ClusterView& cluster,
                         const pb::Watermark& watermark);
  void send_demand(PolicyId policy, bool has_ended);
  void start_survey(Shortage& shortage, const ClusterView& cluster, int watermark);
  void finish_survey(Shortage& shortage) const;

  LeaderContext& context_;
  std::map<std::string, Shortage> shortages_;  ///< By tier.
  std::set<PolicyId> pending_demands_;
  std::map<PolicyId, TimePoint> next_demand_times_;
};

}  // namespace exnode::meta
