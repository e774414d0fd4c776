#pragma once

#include "proto/maintenance.pb.h"
#include "proto/meta.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

/// Replaces the window of the same scope, if there is one.
inline constexpr Operation<pb::MaintenanceWindow, pb::Empty> kStartMaintenance{
    {1250, "start_maintenance", Kind::kCommand, kAdmin | kRootUser, 4}, kCacheNeutral};
inline constexpr Operation<pb::StopMaintenanceRequest, pb::Empty> kStopMaintenance{
    {1251, "stop_maintenance", Kind::kIdempotentCommand, kAdmin | kRootUser, 4}, kCacheNeutral};
inline constexpr Operation<pb::RemoveDepotRequest, pb::Empty> kRemoveDepot{
    {1252, "remove_depot", Kind::kCommand, kAdmin | kRootUser, 4}, kCacheNeutral};
/// The key in pb::OutageAssessment.unreadable_bytes of the raw bytes that only the metadata backup
/// references. No policy has this ID.
inline constexpr uint32_t kHeldBytesKey = 0;
/// Served by every shard.
inline constexpr Operation<pb::AssessOutageRequest, pb::OutageAssessment> kAssessOutage{
    {1253, "assess_outage", Kind::kQuery, kAdmin | kRootUser}, kCacheNeutral};

}  // namespace exnode::op
