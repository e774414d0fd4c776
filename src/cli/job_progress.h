#pragma once

#include <optional>
#include <string>
#include <vector>

#include "mount/control/control_client.h"
#include "proto/work.pb.h"

namespace exnode::cli {

/// Returns an empty string unless an administrator has paused or limited the job.
std::string describe_hold(const pb::Job& job);

Duration get_elapsed_time(const pb::Job& job);
/// Returns the elapsed time without pauses.
Duration get_running_time(const pb::Job& job);

/// Extrapolates from the bytes found so far; empty while there is no rate.
std::optional<Duration> estimate_remaining_time(const pb::Job& job);

/// Waits for the job to end, also through metadata outages. Prints
/// each new reason for a delay to standard error, and a progress bar if that is a terminal.
/// Names the job's bottleneck on a terminal, or if `is_watching`.
Result<pb::Job> wait_for_job(mount::ControlClient& client, uint64_t job_id,
                             bool is_watching = false);
/// Fails unless the ended `job` succeeded. The error names the job's unreadable files that are at
/// or below one of `roots`.
Status check_job_outcome(const mount::ControlClient& client, const pb::Job& job,
                         const std::vector<std::string>& roots);

/// The result of a job that left `skipped_count` files under their old policy.
std::unexpected<Error> make_skip_error(uint64_t skipped_count);

}  // namespace exnode::cli
