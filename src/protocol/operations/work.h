#pragma once

#include "common/clock.h"
#include "proto/exnode.pb.h"
#include "proto/segment_swap.pb.h"
#include "proto/work.pb.h"
#include "proto/work_claims.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::op {

inline constexpr int kMaxJobRoots = 4096;
inline constexpr Duration kClaimHeartbeatInterval = 250ms;
inline constexpr Duration kMaxWorkWait = 10s;

inline constexpr Operation<pb::SetPolicyRequest, pb::Empty> kSetPolicy{
    {300, "set_policy", Kind::kCommand, kOwner}};
inline constexpr Operation<pb::StartJobRequest, pb::Job> kStartJob{
    {301, "start_job", Kind::kCommand, kUser}, {.latency_class = LatencyClass::kIgnored}};
inline constexpr Operation<pb::GetJobRequest, pb::Job> kGetJob{
    {302, "get_job", Kind::kLeaderCall, kUser}};
inline constexpr Operation<pb::Empty, pb::ListJobsReply> kListJobs{
    {303, "list_jobs", Kind::kLeaderCall, kUser}};
inline constexpr Operation<pb::UpdateJobRequest, pb::Job> kUpdateJob{
    {304, "update_job", Kind::kCommand, kUser}};
/// Returns the ID of the job that started last, or 0.
inline constexpr Operation<pb::Empty, pb::LastJobReply> kGetLastJob{
    {316, "get_last_job", Kind::kQuery, kUser}};
/// Answered by each shard for itself.
inline constexpr Operation<pb::Empty, pb::WorkStatus> kGetWorkStatus{
    {305, "get_work_status", Kind::kLeaderCall, kUser | kAdmin}};
inline constexpr Operation<pb::GetFileWorkRequest, pb::FileWork> kGetFileWork{
    {314, "get_file_work", Kind::kQuery, kOwner}};
inline constexpr Operation<pb::FileCursor, pb::UnfinishedFileCount> kCountUnfinishedFiles{
    {315, "count_unfinished_files", Kind::kQuery, kUser | kAdmin}};

/// Does not wait. A migrator calls it once for each idle worker, so that no claim queues behind a
/// slow migrator while others are idle.
inline constexpr Operation<pb::TakeClaimRequest, pb::Claim> kTakeClaim{
    {310, "take_claim", Kind::kLeaderCall, kMigrator}};
/// A long poll: returns as soon as the caller should try kTakeClaim, and within kMaxWorkWait.
inline constexpr Operation<pb::WaitForWorkRequest, pb::WaitForWorkReply> kWaitForWork{
    {313, "wait_for_work", Kind::kLeaderCall, kMigrator}};
inline constexpr Operation<pb::ReportClaimsRequest, pb::ReportClaimsReply> kReportClaims{
    {311, "report_claims", Kind::kLeaderCall, kMigrator}};
inline constexpr Operation<pb::SwapClaimRequest, pb::SwapReply> kSwapClaim{
    {312, "swap_claim", Kind::kIdempotentCommand, kMigrator}};
inline constexpr Operation<pb::SwapSegmentRequest, pb::SwapSegmentReply> kSwapSegment{
    {1201, "swap_segment", Kind::kIdempotentCommand, kMigrator, 4}};

}  // namespace exnode::op
