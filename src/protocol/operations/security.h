#pragma once

#include "proto/cluster.pb.h"
#include "protocol/operations/operation.h"

/// Operations of shard 0 on the cluster map's keys and restrictions.
namespace exnode::op {

inline constexpr Operation<pb::RestrictClientRequest, pb::Empty> kRestrictClient{
    {32, "restrict_client", Kind::kCommand, kAdmin | kRootUser}, kCacheNeutral};
inline constexpr Operation<pb::RevokeCertificateRequest, pb::Empty> kRevokeCertificate{
    {33, "revoke_certificate", Kind::kCommand, kAdmin | kRootUser}, kCacheNeutral};
/// Only `grace_period_ms` is used.
inline constexpr Operation<pb::KeyRotation, pb::Empty> kStartKeyRotation{
    {34, "start_key_rotation", Kind::kCommand, kAdmin | kRootUser}, kCacheNeutral};
inline constexpr Operation<pb::AdvanceKeyRotationRequest, pb::Empty> kAdvanceKeyRotation{
    {35, "advance_key_rotation", Kind::kIdempotentCommand, kInternal}, kCacheNeutral};
/// Adds the request's policies, restrictions and revoked serials to the map if the shard has not
/// passed through its `settings_position`, and replies whether that is so. From format version 3
/// on, also raises the map's version above the request's.
inline constexpr Operation<pb::ClusterMap, pb::RollbackState> kRestoreSettings{
    {36, "restore_settings", Kind::kIdempotentCommand, kMeta, 2}, kCacheNeutral};

}  // namespace exnode::op
