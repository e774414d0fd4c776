#pragma once

#include "proto/layout.pb.h"
#include "proto/renewal.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

inline constexpr int kMaxCommitExtents = 1024;
inline constexpr int kMaxSwapRanges = 8192;
inline constexpr size_t kMaxReplacedExtents = 262144;
inline constexpr int kMaxDamageReportSize = 256;
inline constexpr int kMaxRenewalAllocations = 2048;
inline constexpr int kMaxRenewalBuckets = 32;

inline constexpr Operation<pb::ReserveRequest, pb::ReserveReply> kReserve{
    {200, "reserve", Kind::kLeaderCall, kMount | kMigrator}};
inline constexpr Operation<pb::KeepReservationsRequest, pb::KeepReservationsReply>
    kKeepReservations{{201, "keep_reservations", Kind::kLeaderCall, kMount | kMigrator}};
/// Its sender confirms it, with client::PositionSync.
inline constexpr Operation<pb::CommitWriteRequest, pb::CommitWriteReply> kCommitWrite{
    {202, "commit_write", Kind::kCommand, kMount},
    {.intent = Intent::kNone, .confirmation = Confirmation::kNone, .changes_file_data = true}};
inline constexpr Operation<pb::ResizeRequest, pb::ResizeReply> kResize{
    {203, "resize", Kind::kCommand, kMount},
    {.intent = Intent::kRequired,
     .confirmation = Confirmation::kShard,
     .is_destructive = true,
     .changes_file_data = true}};
inline constexpr Operation<pb::GetLayoutRequest, pb::GetLayoutReply> kGetLayout{
    {204, "get_layout", Kind::kQuery, kMount | kMigrator | kOwner}};
inline constexpr Operation<pb::SwapRequest, pb::SwapReply> kSwap{
    {205, "swap", Kind::kIdempotentCommand, kMigrator}};
inline constexpr Operation<pb::ReserveFragmentRequest, pb::ReserveFragmentReply> kReserveFragment{
    {206, "reserve_fragment", Kind::kLeaderCall, kMigrator}};
inline constexpr Operation<pb::ReplaceFragmentRequest, pb::Empty> kReplaceFragment{
    {207, "replace_fragment", Kind::kIdempotentCommand, kMigrator}};
inline constexpr Operation<pb::ReportDamageRequest, pb::Empty> kReportDamage{
    {208, "report_damage", Kind::kIdempotentCommand, kDepot | kMigrator | kMount}};
inline constexpr Operation<pb::RenewLeasesRequest, pb::RenewLeasesReply> kRenewLeases{
    {209, "renew_leases", Kind::kLeaderCall, kDepot}};
inline constexpr Operation<pb::GetExpectedFragmentRequest, pb::GetExpectedFragmentReply>
    kGetExpectedFragment{{214, "get_expected_fragment", Kind::kQuery, kDepot}};

// The queries of fsck.
inline constexpr Operation<pb::CheckAllocationsRequest, pb::AllocationStatuses> kCheckAllocations{
    {210, "check_allocations", Kind::kQuery, kMount | kAdmin}};
inline constexpr Operation<pb::ListExpectedAllocationsRequest, pb::ListExpectedAllocationsReply>
    kListExpectedAllocations{{211, "list_expected_allocations", Kind::kQuery, kMount | kAdmin}};
inline constexpr Operation<pb::ListSegmentsRequest, pb::ListSegmentsReply> kListSegments{
    {212, "list_segments", Kind::kQuery, kMount | kAdmin}};
inline constexpr Operation<pb::ListSegmentFilesRequest, pb::ListSegmentFilesReply>
    kListSegmentFiles{{213, "list_segment_files", Kind::kQuery, kMount | kAdmin}};

}  // namespace exnode::op
