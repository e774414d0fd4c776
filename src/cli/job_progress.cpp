#include "cli/job_progress.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include "client/operations/work.h"
#include "common/text.h"
#include "common/units.h"

namespace exnode::cli {
namespace {

constexpr const char* kClearLine = "\r\033[K";

void print_progress_bar(const pb::Job& job) {
  constexpr size_t kWidth = 20;
  const double fraction = std::min(1.0, 1.0 * job.swapped_bytes() / (job.found_bytes() + 1));
  const auto remaining_time = estimate_remaining_time(job);
  fmt::print(stderr, "{}[{:{}}] {}/{} files, {}, {}/s, ETA {}", kClearLine,
             std::string(static_cast<size_t>(fraction * kWidth), '#'), kWidth, job.finished_files(),
             job.found_files(), format_byte_count(job.swapped_bytes()),
             format_byte_count(job.swapped_bytes() / get_seconds(get_elapsed_time(job))),
             remaining_time ? format_duration(*remaining_time) : "unknown");
}

}  // namespace

Duration get_elapsed_time(const pb::Job& job) {
  const int64_t end_time_ns = job.end_time_ns() != 0 ? job.end_time_ns() : get_wall_time_ns();
  return std::max<Duration>(1ms, std::chrono::nanoseconds(end_time_ns - job.start_time_ns()));
}

std::optional<Duration> estimate_remaining_time(const pb::Job& job) {
  if (job.state() != pb::Job::STATE_RUNNING || job.swapped_bytes() == 0) return std::nullopt;
  const double ratio = std::max(0.0, 1.0 * job.found_bytes() / job.swapped_bytes() - 1);
  const double seconds = std::min(1e9, get_seconds(get_elapsed_time(job)) * ratio);
  return std::chrono::seconds(std::llround(seconds));
}

std::unexpected<Error> make_skip_error(uint64_t skipped_count) {
  return make_error(ErrorCode::kPermissionDenied, "skipped {} files that belong to other users",
                    skipped_count);
}

Result<pb::Job> wait_for_job(mount::ControlClient& client, uint64_t job_id) {
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  const char* line_start = is_terminal ? kClearLine : "";
  const absl::Cleanup clear_bar = [&] { fmt::print(stderr, "{}", line_start); };
  std::string printed_reason;
  const auto print_reason = [&](const std::string& reason) {
    if (reason != printed_reason && !reason.empty()) {
      fmt::print(stderr, "{}job {} is delayed: {}\n", line_start, job_id, escape_text(reason));
    }
    printed_reason = reason;
  };
  pb::GetJobRequest request;
  request.set_job(job_id);
  request.set_wait_ms(is_terminal ? 200 : 500);
  while (true) {
    const auto reply = client.call(op::kGetJob, kRootShard, request, 5s);
    if (!reply && reply.error().code == ErrorCode::kTimeout) {
      print_reason("metadata shard 0 does not answer");
      continue;
    }
    pb::Job job = TRY(reply);
    switch (job.state()) {
      case pb::Job::STATE_SUCCEEDED:
        return job;
      case pb::Job::STATE_FAILED:
        return make_error(ErrorCode::kConflict, "job {} failed: {}", job_id,
                          escape_text(job.reason()));
      case pb::Job::STATE_CANCELLED:
        return make_error(ErrorCode::kCancelled, "job {} was cancelled", job_id);
      default:
        print_reason(job.state() == pb::Job::STATE_PAUSED ? "it is paused" : job.reason());
        if (is_terminal) print_progress_bar(job);
    }
  }
}

}  // namespace exnode::cli
