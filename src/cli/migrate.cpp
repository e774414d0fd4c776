#include <fmt/ranges.h>

#include <thread>

#include "cli/command.h"
#include "cli/job_progress.h"
#include "cli/mount_access.h"
#include "cli/output.h"
#include "common/text.h"
#include "common/units.h"
#include "protocol/operations/work.h"

namespace exnode::cli {
namespace {

struct MigrateOptions {
  std::vector<std::string> paths;
  std::string policy_name;
  uint64_t bandwidth_limit = 0;
  bool is_recursive = false;
  bool should_wait = false;
  bool is_json = false;
};

/// Without --wait, the command waits this long for a job slot.
constexpr Duration kSlotTimeout = 20s;
/// Outlasts any outage. A start that times out may have taken effect, so it cannot be repeated.
constexpr Duration kStartTimeout = std::chrono::years(1);

Result<pb::Job> start_job(mount::ControlClient& client, const pb::StartJobRequest& request) {
  const TimePoint deadline = request.is_awaited() ? TimePoint::max() : Clock::now() + kSlotTimeout;
  std::string printed_reason;
  for (Duration delay = 50ms;; delay = std::min<Duration>(2 * delay, 1s)) {
    Result<pb::Job> job = client.call(op::kStartJob, kRootShard, request, kStartTimeout);
    if (job || job.error().code != ErrorCode::kConflict || Clock::now() >= deadline) return job;
    if (std::exchange(printed_reason, job.error().message) != job.error().message) {
      fmt::print(stderr, "waiting for a job slot: {}\n", printed_reason);
    }
    std::this_thread::sleep_for(delay);
  }
}

/// Lets later jobs of this user evict the job's record. After a failure it only lasts longer.
void acknowledge_job(mount::ControlClient& client, uint64_t job_id) {
  pb::UpdateJobRequest request;
  request.set_job(job_id);
  request.set_is_acknowledged(true);
  std::ignore = client.call(op::kUpdateJob, kRootShard, request, 1s);
}

/// Resolves every path before the first job starts, so that a bad path changes nothing.
Result<std::vector<uint64_t>> start_jobs(mount::ControlClient& client,
                                         const MigrateOptions& options) {
  const pb::Policy policy = TRY(resolve_policy(*TRY(client.fetch_cluster()), options.policy_name));
  std::vector<pb::StartJobRequest> requests;
  for (const std::string& path : options.paths) {
    if (requests.empty() || requests.back().roots_size() == op::kMaxJobRoots) {
      auto& request = requests.emplace_back();
      request.set_policy(policy.id());
      request.set_is_recursive(options.is_recursive);
      request.set_is_awaited(options.should_wait);
      request.set_reports_limit(true);
      request.set_description(std::filesystem::absolute(path).native().substr(0, 200) +
                              (options.paths.size() > 1 ? " ..." : ""));
    }
    requests.back().add_roots(TRY(client.resolve_writable_inode(path)));
    if (!options.is_recursive && std::filesystem::is_directory(path)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is a directory: add --recursive to migrate its files, or run `exnode "
                        "policy set` for new files only",
                        escape_text(path));
    }
  }
  std::vector<uint64_t> job_ids;
  for (auto& request : requests) {
    request.set_bandwidth_limit((options.bandwidth_limit + requests.size() - 1) / requests.size());
    Result<pb::Job> job = start_job(client, request);
    if (!job && !job_ids.empty()) {
      job.error().message +=
          fmt::format("; jobs {} have started for the first {} paths", fmt::join(job_ids, ", "),
                      job_ids.size() * op::kMaxJobRoots);
    }
    job_ids.push_back(TRY(std::move(job)).id());
  }
  return job_ids;
}

Status migrate_paths(const MigrateOptions& options) {
  const TimePoint start_time = Clock::now();
  auto client = TRY(mount::ControlClient::connect(options.paths.front()));
  const std::vector<uint64_t> job_ids = TRY(start_jobs(client, options));
  if (!options.should_wait) {
    if (options.is_json) print_json({{"jobs", job_ids}});
    for (const uint64_t id : options.is_json ? std::vector<uint64_t>() : job_ids) {
      fmt::print("Started job {0}; follow it with `exnode job watch {0}`\n", id);
    }
    return {};
  }
  uint64_t file_count = 0;
  uint64_t byte_count = 0;
  uint64_t skipped_count = 0;
  for (const uint64_t id : job_ids) {
    const pb::Job job = TRY(wait_for_job(client, id));
    acknowledge_job(client, id);
    TRY(check_job_outcome(client, job, options.paths));
    file_count += job.finished_files();
    byte_count += job.swapped_bytes();
    skipped_count += job.skipped_files();
  }
  const double seconds = get_seconds(Clock::now() - start_time);
  if (options.is_json) {
    print_json({{"files", file_count},
                {"bytes", byte_count},
                {"seconds", seconds},
                {"skipped_files", skipped_count},
                {"jobs", job_ids}});
  } else {
    print_table({{"FILES", "BYTES", "SECONDS", "MB/S", "FILES/S"},
                 {std::to_string(file_count), format_byte_count(byte_count),
                  fmt::format("{:.2f}", seconds), fmt::format("{:.1f}", byte_count / seconds / 1e6),
                  fmt::format("{:.0f}", file_count / seconds)}});
  }
  if (skipped_count == 0) return {};
  return make_skip_error(skipped_count);
}

}  // namespace

void add_migrate_command(CLI::App& app) {
  auto options = std::make_shared<MigrateOptions>();
  auto& command = *app.add_subcommand("migrate", "Re-encode files under another policy, online");
  command.group("Files")->footer(
      "The job runs in the cluster and outlives this command.\n\n"
      "Example:\n  exnode migrate results/2026 --policy archive --recursive --wait");
  command.add_option("PATH", options->paths, "Files and directories on one mount")->required();
  command.add_option("-p,--policy", options->policy_name, "See `exnode policy list`")->required();
  command.add_flag("-r,--recursive", options->is_recursive, "Include all files below directories");
  command.add_flag("-w,--wait", options->should_wait,
                   "Return when every byte saved so far is in the policy's own coding and tier");
  add_bytes_option(command, "--bandwidth-limit", options->bandwidth_limit, parse_byte_rate,
                   "Limit on logical bytes, such as 200MB/s");
  add_json_flag(command, options->is_json);
  set_action(command, [options] { return migrate_paths(*options); });
}

}  // namespace exnode::cli
