#pragma once

#include "common/clock.h"
#include "proto/pace.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

/// Of one caller's calls. Replies lengthen it in a large cluster.
inline constexpr Duration kMinPaceInterval = 200ms;

// Both go to shard 0.
inline constexpr Operation<pb::ReportLatenciesRequest, pb::ReportLatenciesReply> kReportLatencies{
    {380, "report_latencies", Kind::kLeaderCall, kMount}};
inline constexpr Operation<pb::GetPaceRequest, pb::Pace> kGetPace{
    {381, "get_pace", Kind::kLeaderCall, kMigrator}};

}  // namespace exnode::op
