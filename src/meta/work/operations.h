#pragma once

#include "proto/segment_swap.pb.h"
#include "proto/work_store.pb.h"
#include "protocol/operations/work.h"

/// The operations that only shards issue.
namespace exnode::op {

/// Bounds the inodes that one command reads or writes, for about 1 ms of apply time.
inline constexpr int kMaxInodesPerCommand = 128;
/// Likewise for the files whose policies a command changes in policy pages.
inline constexpr int kMaxPolicyChangesPerCommand = 256;
/// Likewise for the tasks in task pages that a command erases without reading their inodes.
inline constexpr int kMaxPagedTasksPerCommand = 2048;

inline constexpr Operation<pb::JobReference, pb::Empty> kMarkJobDiscovered{
    {330, "mark_job_discovered", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::Job, pb::Empty> kEndJob{
    {331, "end_job", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::JobTable, pb::Empty> kSetShardJobs{
    {332, "set_shard_jobs", Kind::kIdempotentCommand, kMeta}};
inline constexpr Operation<pb::VisitRequest, pb::Empty> kVisitInodes{
    {333, "visit_inodes", Kind::kIdempotentCommand, kMeta}};
inline constexpr Operation<pb::FinishScansRequest, pb::Empty> kFinishScans{
    {334, "finish_scans", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::TrimForwardsRequest, pb::Empty> kTrimForwards{
    {335, "trim_forwards", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::JobReference, pb::Empty> kPurgeJob{
    {336, "purge_job", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::JobReference, pb::JobProgress> kGetJobProgress{
    {337, "get_job_progress", Kind::kQuery, kMeta}};
inline constexpr Operation<pb::WaitForJobRequest, pb::WaitForJobReply> kWaitForJob{
    {338, "wait_for_job", Kind::kLeaderCall, kMeta}};
/// Returns the inodes whose tasks changed meanwhile and remain.
inline constexpr Operation<pb::CompleteTasksRequest, pb::InodeBatch> kCompleteTasks{
    {339, "complete_tasks", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::AddRewriteTasksRequest, pb::Empty> kAddRewriteTasks{
    {340, "add_rewrite_tasks", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::SetJobStageRequest, pb::Empty> kSetJobStage{
    {341, "set_job_stage", Kind::kIdempotentCommand, kInternal, 2}};
inline constexpr Operation<pb::Job, pb::Empty> kFinalizeJob{
    {342, "settle_job", Kind::kIdempotentCommand, kInternal, 2}};
inline constexpr Operation<pb::Empty, pb::JobTable> kGetJobTable{
    {343, "get_job_table", Kind::kQuery, kMeta}};
inline constexpr Operation<pb::JobTable, pb::Empty> kReconcileJobs{
    {344, "reconcile_jobs", Kind::kIdempotentCommand, kInternal, 3}};
inline constexpr Operation<pb::InodeBatch, pb::Empty> kRecordAbandonedFiles{
    {345, "record_abandoned_files", Kind::kIdempotentCommand, kInternal, 3}};
inline constexpr Operation<pb::JobReference, pb::Empty> kRaiseLastJob{
    {346, "raise_last_job", Kind::kIdempotentCommand, kMeta, 3}};
inline constexpr Operation<pb::Empty, pb::Empty> kSkipLostJobs{
    {349, "skip_lost_jobs", Kind::kIdempotentCommand, kInternal, 2}};
inline constexpr Operation<pb::PreparedSwap, pb::PreparedSwap> kPrepareSegmentSwap{
    {1200, "prepare_segment_swap", Kind::kIdempotentCommand, kInternal, 4}};

}  // namespace exnode::op
