#include "meta/work/queues/job_admission.h"

namespace exnode::meta {

Status admit_job(const pb::JobTable& table, const pb::JobSpec& job, uint32_t format_version) {
  const bool is_administrator = is_administrator_job(job);
  const auto has_same_class = [&](const pb::JobSpec& other) {
    return is_administrator_job(other) == is_administrator;
  };
  const auto has_same_owner = [&](const pb::JobSpec& other) {
    return other.user() == job.user() && has_same_class(other);
  };
  const auto active_count = std::ranges::count_if(table.jobs(), has_same_owner);
  if ((format_version < 2 ? table.jobs_size() : active_count) >= kMaxActiveJobs) {
    return make_error(ErrorCode::kBusy, "the limit of {} active jobs is reached", kMaxActiveJobs);
  }
  const int owner_limit = is_administrator ? kMaxActiveJobs : kMaxActiveJobsPerUser;
  if (active_count >= owner_limit) {
    return make_error(ErrorCode::kBusy, "user {} has reached the limit of {} active jobs",
                      job.user(), owner_limit);
  }
  const auto ended_count = std::ranges::count_if(table.ended_jobs(), has_same_owner);
  if (active_count + ended_count >= ptrdiff_t{2} * owner_limit) {
    return make_error(ErrorCode::kBusy,
                      "user {} has reached the limit of {} jobs, with {} ended ones that still "
                      "have tasks or are held",
                      job.user(), 2 * owner_limit, ended_count);
  }
  if (is_administrator) return {};
  const auto shared_count = std::ranges::count_if(table.jobs(), has_same_class) +
                            std::ranges::count_if(table.ended_jobs(), has_same_class);
  if (shared_count >= kMaxUserJobs) {
    return make_error(ErrorCode::kBusy, "the limit of {} jobs of all users is reached",
                      kMaxUserJobs);
  }
  if (shared_count >= kMaxActiveJobs && active_count + ended_count >= kReservedJobsPerUser) {
    return make_error(ErrorCode::kBusy,
                      "the limit of {} jobs that users share is reached, and user {} has used the "
                      "{} slots that each user has beyond it",
                      kMaxActiveJobs, job.user(), kReservedJobsPerUser);
  }
  return {};
}

}  // namespace exnode::meta
