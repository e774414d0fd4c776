#pragma once

#include "client/operations/operation.h"
#include "proto/layout.pb.h"

namespace exnode::op {

inline constexpr int kMaxCommitExtents = 1024;

inline constexpr Operation<pb::ReserveRequest, pb::ReserveReply> kReserve{
    {200, "reserve", Kind::kLeaderCall, kMount | kMigrator}};
inline constexpr Operation<pb::KeepReservationsRequest, pb::KeepReservationsReply>
    kKeepReservations{{201, "keep_reservations", Kind::kLeaderCall, kMount | kMigrator}};
inline constexpr Operation<pb::CommitWriteRequest, pb::CommitWriteReply> kCommitWrite{
    {202, "commit_write", Kind::kCommand, kMount}};
inline constexpr Operation<pb::ResizeRequest, pb::ResizeReply> kResize{
    {203, "resize", Kind::kCommand, kMount}};
inline constexpr Operation<pb::GetLayoutRequest, pb::GetLayoutReply> kGetLayout{
    {204, "get_layout", Kind::kQuery, kMount | kMigrator | kUser}};

}  // namespace exnode::op
