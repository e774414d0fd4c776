#include "cli/job_progress.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <set>

#include "cli/bottleneck.h"
#include "cli/tree_walk.h"
#include "common/text.h"
#include "common/units.h"
#include "protocol/operations/work.h"

namespace exnode::cli {
namespace {

constexpr const char* kClearLine = "\r\033[K";
/// A job that ends sooner gets no line about its bottleneck.
constexpr Duration kFirstBottleneckDelay = 2s;
constexpr Duration kMinBottleneckInterval = 10s;
constexpr Duration kPathSearchTimeout = 10s;

uint64_t get_remaining_bytes(const pb::Job& job) {
  const uint64_t uncopied_bytes =
      job.found_bytes() - std::min(job.found_bytes(), job.swapped_bytes());
  return job.has_remaining_bytes() ? job.remaining_bytes() : uncopied_bytes;
}

/// Returns the current time while the job may still copy bytes.
int64_t get_end_time_ns(const pb::Job& job) {
  const bool is_copying =
      job.end_time_ns() == 0 || (job.is_settling() && job.state() == pb::Job::STATE_FAILED);
  return is_copying ? get_wall_time_ns() : job.end_time_ns();
}

bool is_outage(ErrorCode code) {
  return code == ErrorCode::kTimeout || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kNotLeader || code == ErrorCode::kBusy;
}

std::string describe_delay(const pb::Job& job) {
  if (job.is_paused_by_administrator()) return describe_hold(job);
  if (job.state() == pb::Job::STATE_PAUSED) return "it is paused";
  return job.reason().empty() ? describe_hold(job) : job.reason();
}

void print_progress_bar(const pb::Job& job) {
  constexpr size_t kWidth = 20;
  const double fraction =
      1.0 * (job.found_bytes() - get_remaining_bytes(job)) / (job.found_bytes() + 1);
  const auto remaining_time = estimate_remaining_time(job);
  fmt::print(stderr, "{}[{:{}}] {}/{} files, {}, {}/s, ETA {}", kClearLine,
             std::string(static_cast<size_t>(fraction * kWidth), '#'), kWidth, job.finished_files(),
             job.found_files(), format_byte_count(job.swapped_bytes()),
             format_byte_count(job.swapped_bytes() / get_seconds(get_running_time(job))),
             remaining_time ? format_duration(*remaining_time) : "unknown");
}

/// Returns a line for each unreadable file that a bounded search of `roots` finds. The cluster
/// cannot supply the paths, because a file's inode does not name its directories.
std::string describe_unreadable_files(const mount::ControlClient& client, const pb::Job& job,
                                      const std::vector<std::string>& roots) {
  std::set<InodeId> inodes(job.unreadable_inodes().begin(), job.unreadable_inodes().end());
  const TimePoint deadline = Clock::now() + kPathSearchTimeout;
  std::string lines;
  const auto visit_inode = [&](InodeId inode, bool, const std::filesystem::path& path) -> Status {
    if (inodes.erase(inode) != 0) {
      lines += fmt::format("\n  inode {}: {}", inode, escape_text(path.native()));
    }
    if (!inodes.empty() && Clock::now() < deadline) return {};
    return make_error(ErrorCode::kCancelled, "the search for paths has ended");
  };
  for (const std::string& root : roots) {
    if (inodes.empty()) break;
    const auto inode = client.resolve_inode(root);
    // The walk fails at once if `root` is not a directory.
    if (inode && visit_inode(*inode, false, root)) std::ignore = walk_tree(root, visit_inode);
  }
  return lines;
}

}  // namespace

std::string describe_hold(const pb::Job& job) {
  if (job.is_paused_by_administrator()) return "it is paused by an administrator";
  if (job.administrator_limit() == 0) return {};
  return fmt::format("it is limited to {}/s by an administrator",
                     format_byte_count(job.administrator_limit()));
}

Duration get_elapsed_time(const pb::Job& job) {
  return std::max<Duration>(1ms,
                            std::chrono::nanoseconds(get_end_time_ns(job) - job.start_time_ns()));
}

Duration get_running_time(const pb::Job& job) {
  const int64_t end_time_ns = job.has_pause_time_ns() ? job.pause_time_ns() : get_end_time_ns(job);
  return std::max<Duration>(
      1ms, std::chrono::nanoseconds(end_time_ns - job.start_time_ns() - job.paused_ns()));
}

std::optional<Duration> estimate_remaining_time(const pb::Job& job) {
  if (job.state() != pb::Job::STATE_RUNNING || job.swapped_bytes() == 0) return std::nullopt;
  const double ratio = 1.0 * get_remaining_bytes(job) / job.swapped_bytes();
  const double seconds = std::min(1e9, get_seconds(get_running_time(job)) * ratio);
  return std::chrono::seconds(std::llround(seconds));
}

std::unexpected<Error> make_skip_error(uint64_t skipped_count) {
  return make_error(ErrorCode::kPermissionDenied,
                    "skipped {} files or directories that belong to other users", skipped_count);
}

Result<pb::Job> wait_for_job(mount::ControlClient& client, uint64_t job_id, bool is_watching) {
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
  pb::ResourceWait printed_bottleneck;
  TimePoint next_bottleneck_time;
  const auto print_bottleneck = [&](const pb::Job& job) {
    const pb::ResourceWait& bottleneck = job.bottleneck();
    const bool has_changed = bottleneck.resource() != printed_bottleneck.resource() ||
                             bottleneck.tier() != printed_bottleneck.tier();
    if (!job.has_bottleneck() || !has_changed || Clock::now() < next_bottleneck_time ||
        get_elapsed_time(job) < kFirstBottleneckDelay) {
      return;
    }
    fmt::print(stderr, "{}job {} is limited by {}\n", line_start, job_id,
               describe_bottleneck(bottleneck));
    printed_bottleneck = bottleneck;
    next_bottleneck_time = Clock::now() + kMinBottleneckInterval;
  };
  pb::GetJobRequest request;
  request.set_job(job_id);
  request.set_wait_ms(is_terminal ? 200 : 500);
  while (true) {
    const auto reply = client.call(op::kGetJob, kRootShard, request, 5s);
    if (!reply && is_outage(reply.error().code)) {
      print_reason("metadata shard 0 does not answer");
      continue;
    }
    pb::Job job = TRY(reply);
    if (job.state() != pb::Job::STATE_RUNNING && job.state() != pb::Job::STATE_PAUSED) return job;
    print_reason(describe_delay(job));
    if (printed_reason.empty() && (is_terminal || is_watching)) print_bottleneck(job);
    if (is_terminal) print_progress_bar(job);
  }
}

Status check_job_outcome(const mount::ControlClient& client, const pb::Job& job,
                         const std::vector<std::string>& roots) {
  if (job.state() == pb::Job::STATE_SUCCEEDED) return {};
  if (job.state() == pb::Job::STATE_CANCELLED) {
    return make_error(ErrorCode::kCancelled, "job {} was cancelled", job.id());
  }
  return make_error(ErrorCode::kConflict, "job {} failed: {}{}", job.id(),
                    escape_text(job.reason()), describe_unreadable_files(client, job, roots));
}

}  // namespace exnode::cli
