#pragma once

#include "meta/work/queues/task_queue.h"

/// Divides the job slots among administrators and users (I12), and says which jobs may not run.
namespace exnode::meta {

/// Administrators have this many slots, and all other users share as many.
inline constexpr int kMaxActiveJobs = 256;
inline constexpr int kMaxActiveJobsPerUser = 64;
/// A user gets this many slots even if the shared ones are taken, up to kMaxUserJobs for all users.
inline constexpr int kReservedJobsPerUser = 2;
inline constexpr int kMaxUserJobs = 16384;

inline bool is_administrator_job(const pb::JobSpec& spec) {
  return spec.user() == 0 && !spec.lacks_administration();
}

inline bool can_change(const pb::JobSpec& spec, const pb::Inode& inode) {
  return (spec.user() == 0 && !spec.lacks_file_override()) || spec.user() == inode.uid();
}

/// Returns true while an administrator's pause or limit is in force on another user's job.
inline bool is_held(const pb::JobSpec& spec) { return spec.last_job_before_hold() != 0; }

inline bool is_paused(const pb::WorkQueue& queue) {
  return queue.spec().is_paused() &&
         (queue.state() == pb::WorkQueue::STATE_ACTIVE || queue.is_retained());
}

/// Fails with kBusy and the limit that is reached, unless `table` has a slot for `job`.
Status admit_job(const pb::JobTable& table, const pb::JobSpec& job, uint32_t format_version);

}  // namespace exnode::meta
