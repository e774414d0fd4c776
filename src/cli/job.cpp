#include <fmt/ranges.h>

#include <thread>

#include "cli/bottleneck.h"
#include "cli/command.h"
#include "cli/job_progress.h"
#include "cli/mount_access.h"
#include "cli/output.h"
#include "common/text.h"
#include "common/units.h"
#include "protocol/operations/work.h"

namespace exnode::cli {
namespace {

struct JobOptions {
  std::string mount_path;
  uint64_t job_id = 0;
  uint64_t bandwidth_limit = 0;
  bool is_json = false;
};

std::string get_reason(const pb::Job& job) {
  std::vector<std::string> reasons{escape_text(job.reason()), describe_hold(job)};
  if (job.is_settling() && job.state() == pb::Job::STATE_FAILED && job.remaining_bytes() != 0) {
    reasons.emplace_back(job.has_pause_time_ns() ? "its other files wait for `exnode job resume`"
                                                 : "its other files are still queued");
  }
  if (job.skipped_files() != 0)
    reasons.push_back(make_skip_error(job.skipped_files()).error().message);
  std::erase(reasons, "");
  return fmt::to_string(fmt::join(reasons, "; "));
}

Status print_jobs(mount::ControlClient& client, const auto& jobs, bool is_json) {
  const auto cluster = TRY(client.fetch_cluster());
  Json documents = Json::array();
  std::vector<Row> rows{
      {"ID", "STATE", "POLICY", "USER", "FILES", "BYTES", "RATE", "ETA", "PATH", "REASON"}};
  for (const pb::Job& job : jobs) {
    const std::string state =
        CLI::detail::to_lower(pb::Job::State_Name(job.state()).substr(std::strlen("STATE_")));
    const std::string policy = get_policy_name(*cluster, job.policy());
    const double running_seconds = get_seconds(get_running_time(job));
    const auto remaining_time = estimate_remaining_time(job);
    documents.push_back({{"id", job.id()},
                         {"state", state},
                         {"policy", policy},
                         {"user", job.user()},
                         {"path", escape_text(job.description())},
                         {"found_files", job.found_files()},
                         {"found_bytes", job.found_bytes()},
                         {"files", job.finished_files()},
                         {"skipped_files", job.skipped_files()},
                         {"deleted_files", job.deleted_files()},
                         {"unreadable_files", job.unreadable_files()},
                         {"unreadable_inodes", job.unreadable_inodes()},
                         {"bytes", job.swapped_bytes()},
                         {"seconds", get_seconds(get_elapsed_time(job))},
                         {"running_seconds", running_seconds},
                         {"eta_seconds", remaining_time ? Json(*remaining_time / 1s) : Json()},
                         {"bandwidth_limit", job.bandwidth_limit()},
                         {"held", !describe_hold(job).empty()},
                         {"settling", job.is_settling()},
                         {"bottleneck", convert_bottleneck(job.bottleneck())},
                         {"reason", get_reason(job)}});
    std::string reason = get_reason(job);
    if (reason.empty() && job.has_bottleneck()) {
      reason = "limited by " + describe_bottleneck(job.bottleneck());
    }
    rows.push_back({std::to_string(job.id()), state, policy, std::to_string(job.user()),
                    fmt::format("{}/{}", job.finished_files(), job.found_files()),
                    format_byte_count(job.swapped_bytes()),
                    format_byte_count(job.swapped_bytes() / running_seconds) + "/s",
                    remaining_time ? format_duration(*remaining_time) : "-",
                    escape_text(job.description()), reason});
  }
  is_json ? print_json({{"jobs", documents}}) : print_table(rows);
  return {};
}

Status list_jobs(const JobOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto reply = TRY(client.call(op::kListJobs, kRootShard, {}));
  return print_jobs(client, reply.jobs(), options.is_json);
}

Status watch_job(const JobOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const std::array jobs{TRY(wait_for_job(client, options.job_id, /*is_watching=*/true))};
  // The description is the job's path if it has one short path, and was started on this mount.
  TRY(check_job_outcome(client, jobs[0], {jobs[0].description(), client.get_mount_point()}));
  TRY(print_jobs(client, jobs, options.is_json));
  if (jobs[0].skipped_files() == 0) return {};
  return make_skip_error(jobs[0].skipped_files());
}

/// Returns the job with its counters. Those of a cancelled job are final within moments.
Result<pb::Job> fetch_job(mount::ControlClient& client, uint64_t job_id) {
  pb::GetJobRequest request;
  request.set_job(job_id);
  for (const TimePoint deadline = Clock::now() + 5s;; std::this_thread::sleep_for(20ms)) {
    pb::Job job = TRY(client.call(op::kGetJob, kRootShard, request));
    if (job.state() != pb::Job::STATE_CANCELLED || !job.is_settling() || Clock::now() >= deadline)
      return job;
  }
}

/// Sets the state, or without one the bandwidth limit.
Status update_job(const JobOptions& options, std::optional<pb::Job::State> state) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  pb::UpdateJobRequest request;
  request.set_job(options.job_id);
  state ? request.set_state(*state) : request.set_bandwidth_limit(options.bandwidth_limit);
  TRY(client.call(op::kUpdateJob, kRootShard, request));
  const std::array jobs{TRY(fetch_job(client, options.job_id))};
  if (state == pb::Job::STATE_CANCELLED) {
    fmt::print(stderr,
               "Files that the job did not finish stay readable, with their old protection, and "
               "are not compliant.\nRun `exnode migrate PATH --recursive --policy POLICY` with the "
               "job's policy to finish, or with the old one to undo.\n");
    if (const std::string hold = describe_hold(jobs[0]); !hold.empty()) {
      fmt::print(stderr, "Because {}, an administrator must first run `exnode job cancel {}`.\n",
                 hold, options.job_id);
    }
  }
  return print_jobs(client, jobs, options.is_json);
}

}  // namespace

void add_job_command(CLI::App& app) {
  auto options = std::make_shared<JobOptions>();
  auto& command = *app.add_subcommand("job", "List, watch and control migration jobs");
  command.group("Files")->require_subcommand(1);
  command.footer("Examples:\n  exnode job list\n  exnode job limit 12 200MB/s");
  const auto add_subcommand = [&](const char* name, const char* help, auto action) -> CLI::App& {
    auto& subcommand = *command.add_subcommand(name, help);
    if (subcommand.get_name() != "list") {
      subcommand.add_option("ID", options->job_id, "From `exnode job list`")->required();
    }
    add_mount_option(subcommand, options->mount_path);
    add_json_flag(subcommand, options->is_json);
    set_action(subcommand, [options, action] { return action(*options); });
    return subcommand;
  };
  const auto make_update = [](std::optional<pb::Job::State> state) {
    return [state](const JobOptions& job_options) { return update_job(job_options, state); };
  };
  add_subcommand("list", "List your running and recent jobs; root sees all", list_jobs);
  add_subcommand("watch", "Show a job's progress until it ends", watch_job);
  add_subcommand("pause", "Stop copying until resumed", make_update(pb::Job::STATE_PAUSED));
  add_subcommand("resume", "Continue a paused job", make_update(pb::Job::STATE_RUNNING));
  add_subcommand("cancel", "End a job", make_update(pb::Job::STATE_CANCELLED));
  auto& limit = add_subcommand("limit", "Cap a job's bandwidth", make_update(std::nullopt));
  add_bytes_option(limit, "RATE", options->bandwidth_limit, parse_byte_rate,
                   "Such as 200MB/s; 0 removes the limit")
      ->required();
}

}  // namespace exnode::cli
