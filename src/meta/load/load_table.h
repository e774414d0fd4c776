#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "common/ids.h"
#include "protocol/operations/load.h"

namespace exnode::meta {

/// What one mount would use of a limit.
struct Demand {
  double rate = 0;
  bool is_throttled = false;
};

/// Returns the max-min fair rate that each mount may use, so that all together use `limit`. The
/// mounts with lower demands keep theirs, and the others share the rest equally.
double compute_fair_share(double limit, std::vector<Demand> demands);

/// The last reports of each mount. Holds at most kReportCount * op::kMaxLoadSampleCount samples for
/// a mount, whatever the number of users and jobs.
class LoadTable {
 public:
  static constexpr size_t kReportCount = 3;

  struct Report {
    TimePoint time;
    double duration_seconds = 0;
    std::string samples;  ///< A serialized pb::ReportLoadRequest, which takes far less memory.
  };
  struct Mount {
    std::string name;
    pb::MountDescription description;
    TimePoint report_time;
    std::deque<Report> reports;  ///< Oldest first.
  };

  Status add_report(SessionId session, const std::string& name, pb::ReportLoadRequest request,
                    TimePoint now);
  void expire_reports(TimePoint now);

  const Mount* find_mount(SessionId session) const;
  pb::GetLoadReply compute_load(const pb::GetLoadRequest& request) const;
  /// Returns the part of each of the cluster's `limits` that one mount may use.
  pb::UserLimits compute_mount_limits(pb::UserLimits limits) const;

 private:
  absl::flat_hash_map<SessionId, Mount> mounts_;
};

}  // namespace exnode::meta
