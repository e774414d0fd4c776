#include "meta/work/module.h"

#include "exnode/policy.h"
#include "meta/copies/cached_files.h"
#include "meta/layout/prepared_swaps.h"
#include "meta/layout/swap.h"
#include "meta/layout/target_checks.h"
#include "meta/work/dispatcher.h"
#include "meta/work/jobs/abandoned_file_scanner.h"
#include "meta/work/jobs/job_coordinator.h"
#include "meta/work/jobs/job_discovery.h"
#include "meta/work/jobs/job_scanner.h"
#include "meta/work/jobs/job_table.h"
#include "meta/work/jobs/policy_editor.h"
#include "meta/work/jobs/removal_log.h"
#include "meta/work/queues/displaced_bytes.h"
#include "meta/work/queues/file_work.h"
#include "meta/work/repair/outage_assessment.h"

namespace exnode::meta {
namespace {

/// The node's map may lack the policies of the last moment, so a client retries those IDs.
constexpr uint32_t kMaxNewPolicyCount = 16;

template <typename Request>
Status check_policy_exists(const ClusterView& cluster, const Request& request) {
  if (request.policy() == 0 || cluster.find_policy(request.policy()) != nullptr) return {};
  const bool may_be_new =
      is_derived_policy_id(request.policy()) ||
      request.policy() <= cluster.get_map().policies_size() + kMaxNewPolicyCount;
  return make_error(may_be_new ? ErrorCode::kBusy : ErrorCode::kInvalidArgument,
                    "no policy has ID {}", request.policy());
}

Status check_claim_targets(const Reader& store, const ClusterView& cluster,
                           const pb::SwapClaimRequest& request) {
  return check_swap_targets(store, cluster, request.swap());
}

Status check_segment_swap_target(const Reader& store, const ClusterView& cluster,
                                 const pb::SwapSegmentRequest& request) {
  pb::SwapRequest swap;
  *swap.add_progress() = request.progress();
  return check_swap_targets(store, cluster, swap);
}

void register_jobs(Registry& registry) {
  registry.add_command(op::kStartJob, start_job, check_policy_exists<pb::StartJobRequest>);
  registry.add_query(op::kGetLastJob, get_last_job);
  registry.add_query(op::kGetJobTable, get_job_table);
  registry.add_command(op::kUpdateJob, update_job);
  registry.add_command(op::kMarkJobDiscovered, mark_job_discovered);
  registry.add_command(op::kEndJob, end_job);
  registry.add_command(op::kSetJobStage, set_job_stage);
  registry.add_command(op::kFinalizeJob, finalize_job);
  registry.add_command(op::kSkipLostJobs, skip_lost_jobs);
  registry.add_command(op::kRaiseLastJob, raise_last_job);
  registry.add_service<JobCoordinator, JobChanged>();
  registry.add_leader_call(op::kGetJob, &JobCoordinator::get_job);
  registry.add_leader_call(op::kListJobs, &JobCoordinator::list_jobs);

  registry.add_command(op::kSetShardJobs, set_shard_jobs);
  registry.add_command(op::kReconcileJobs, reconcile_jobs);
  registry.add_command(op::kVisitInodes, visit_inodes);
  registry.add_command(op::kFinishScans, finish_scans);
  registry.add_command(op::kTrimForwards, trim_forwards);
  registry.add_command(op::kPurgeJob, purge_job);
  registry.add_query(op::kGetJobProgress, get_job_progress);
  registry.add_service<JobScanner, QueueChanged>();
  subscribe_to_mutation<EntryAdded>(registry.hooks, visit_added_entry);
  subscribe_to_mutation<EntryRemoved>(registry.hooks, log_removed_entry);
  registry.hooks.on_inode_created.emplace_back(drop_unknown_stamp);
  subscribe_to_mutation<InodeDeleted>(registry.hooks, preserve_directory_stamps);
}

void register_tasks(Registry& registry) {
  registry.add_command(op::kSetPolicy, set_policy, check_policy_exists<pb::SetPolicyRequest>);
  registry.add_command(op::kSwapClaim, swap_claim, check_claim_targets);
  registry.add_command(op::kPrepareSegmentSwap, prepare_segment_swap);
  registry.add_command(op::kSwapSegment, swap_segment, check_segment_swap_target);
  registry.add_command(op::kCompleteTasks, complete_tasks);
  registry.add_command(op::kAddRewriteTasks, add_rewrite_tasks);
  registry.add_query(op::kGetFileWork, get_file_work);
  registry.hooks.on_bytes_staged.emplace_back(add_staged_task);

  registry.add_service<Dispatcher, QueueChanged, SegmentDamaged, SegmentBecameSparse,
                       ExnodeFragmented, CompactionSwapped, PrefetchQueued>();
  registry.add_leader_call(op::kWaitForWork, &Dispatcher::wait_for_work);
  registry.add_leader_call(op::kTakeClaim, &Dispatcher::take_claim);
  registry.add_leader_call(op::kReportClaims, &Dispatcher::report_claims);
  registry.add_leader_call(op::kWaitForJob, &Dispatcher::wait_for_job);
  registry.add_leader_call(op::kGetWorkStatus, &Dispatcher::get_status);
}

}  // namespace

void register_work(Registry& registry) {
  register_jobs(registry);
  register_abandoned_file_scanner(registry);
  register_tasks(registry);
  register_displaced_bytes(registry);
  register_outage_assessment(registry);
}

}  // namespace exnode::meta
