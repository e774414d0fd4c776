// `exnode prefetch` and `exnode evict`.
#include "cli/copies.h"

#include <deque>
#include <thread>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/tree_walk.h"
#include "common/text.h"
#include "common/units.h"
#include "proto/control.pb.h"
#include "protocol/operations/copies.h"
#include "protocol/operations/work.h"
#include "rpc/error_conversion.h"

namespace exnode::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxListedFailures = 10;
constexpr Duration kMinPollInterval = 20ms;
constexpr Duration kMaxPollInterval = 500ms;
constexpr Duration kDelayCheckInterval = 3s;

struct CopyOptions {
  std::vector<std::string> paths;
  Duration duration = std::chrono::days(1);
  bool is_recursive = false;
  bool should_wait = false;
  bool is_json = false;
};

struct File {
  InodeId inode = 0;
  pb::CopyControl::Entry entry;
  std::string path;
};

class FailureList {
 public:
  void add_failure(const File& file, std::string_view cause) {
    if (++count_ <= kMaxListedFailures)
      fmt::print(stderr, "{}: {}\n", escape_text(file.path), cause);
  }
  /// Combines the failures with `walk_status`, that of the search for the files.
  Status get_status(std::string_view action, Status walk_status) const {
    if (count_ == 0) return walk_status;
    if (!walk_status) fmt::print(stderr, "{}\n", walk_status.error().message);
    return make_error(ErrorCode::kConflict, "cannot {} {} file(s)", action, count_);
  }

 private:
  uint64_t count_ = 0;
};

/// Checks every path, so that a bad one changes nothing, and then visits their regular files.
Status visit_files(const mount::ControlClient& client, const CopyOptions& options,
                   absl::FunctionRef<Status(File)> visitor) {
  std::vector<File> files;
  std::vector<File> directories;
  for (const std::string& path : options.paths) {
    File file{TRY(client.resolve_inode(path)), TRY(resolve_entry(client, path)), path};
    std::error_code error;
    const fs::file_status status = fs::status(path, error);
    if (fs::is_directory(status) ? !options.is_recursive : !fs::is_regular_file(status)) {
      return make_error(ErrorCode::kInvalidArgument, "{} is {}", escape_text(path),
                        fs::is_directory(status) ? "a directory: add --recursive for its files"
                                                 : "not a regular file");
    }
    (fs::is_directory(status) ? directories : files).push_back(std::move(file));
  }
  for (File& file : files) TRY(visitor(std::move(file)));
  for (const File& root : directories) {
    // The walk visits a directory before its entries.
    std::map<fs::path, InodeId> inodes{{(fs::path(root.path) / "x").parent_path(), root.inode}};
    TRY(walk_tree(root.path, [&](InodeId inode, bool is_directory, const fs::path& path) -> Status {
      if (is_directory) {
        inodes[path] = inode;
        return {};
      }
      File file{.inode = inode, .path = path};
      // A directory that has moved is not visited again under its new path.
      const auto parent = inodes.find(path.parent_path());
      file.entry.set_directory(
          parent != inodes.end() ? parent->second : TRY(client.resolve_inode(path.parent_path())));
      file.entry.set_name(path.filename());
      return visitor(std::move(file));
    }));
  }
  return {};
}

class Prefetcher {
 public:
  Prefetcher(mount::ControlClient& client, Duration duration)
      : client_(client), duration_(duration) {}

  Status add_file(File file) {
    new_files_.push_back(std::move(file));
    return std::ssize(new_files_) < op::kMaxCachedFilesPerCall ? Status() : start_prefetches();
  }

  Status start_prefetches() {
    pb::ControlRequest request;
    request.mutable_copies()->set_prefetch_duration_ns(duration_.count());
    return send_request(std::move(request), std::exchange(new_files_, {}));
  }

  Status wait_for_prefetches() {
    TimePoint check_time = Clock::now() + kDelayCheckInterval;
    Duration interval = kMinPollInterval;
    while (!pending_files_.empty()) {
      const size_t initial_count = pending_files_.size();
      const auto end = pending_files_.begin() +
                       std::min<ptrdiff_t>(std::ssize(pending_files_), op::kMaxCachedFilesPerCall);
      std::vector<File> files(pending_files_.begin(), end);
      pending_files_.erase(pending_files_.begin(), end);
      pb::ControlRequest request;
      request.mutable_copies()->mutable_get_status();
      TRY(send_request(std::move(request), std::move(files)));
      if (pending_files_.size() < initial_count) {
        interval = kMinPollInterval;
        check_time = Clock::now() + kDelayCheckInterval;
        continue;
      }
      if (Clock::now() >= check_time) {
        report_delay();
        check_time = Clock::now() + kDelayCheckInterval;
      }
      std::this_thread::sleep_for(interval);
      interval = std::min(interval * 5 / 4, kMaxPollInterval);
    }
    return {};
  }

  uint64_t get_pending_count() const { return pending_files_.size(); }

  uint64_t cached_file_count = 0;
  uint64_t cached_bytes = 0;
  uint64_t skipped_file_count = 0;  ///< Their policy is on the cache tier.
  FailureList failures;

 private:
  Status send_request(pb::ControlRequest request, std::vector<File> files) {
    if (files.empty()) return {};
    for (const File& file : files) *request.mutable_copies()->add_entries() = file.entry;
    const auto reply = TRY(client_.send<pb::CopyControlReply>(request));
    for (int index = 0; index < reply.files_size(); ++index)
      record_reply(std::move(files.at(index)), reply.files(index));
    return {};
  }

  void record_reply(File file, const pb::CopyControlReply::File& reply) {
    const pb::CopyStatus& status = reply.status();
    if (reply.has_error()) {
      failures.add_failure(file, rpc::decode_error(reply.error()).message);
    } else if (status.is_on_cache_tier()) {
      ++skipped_file_count;
    } else if (status.is_pending()) {
      pending_files_.push_back(std::move(file));
    } else if (!status.has_record()) {
      failures.add_failure(file, "its copy was evicted or has expired, or the file was replaced");
    } else if (!status.record().failure().empty()) {
      failures.add_failure(file, status.record().failure());
    } else {
      ++cached_file_count;
      cached_bytes += status.cached_bytes();
    }
  }

  void report_delay() {
    const auto work =
        client_.call(op::kGetWorkStatus, get_shard(pending_files_.front().inode), {}, 1s);
    const bool lacks_migrator = work && work->migrators().empty();
    if (!std::exchange(lacks_migrator_, lacks_migrator) && lacks_migrator)
      fmt::print(stderr, "waiting: no migrator is available\n");
  }

  mount::ControlClient& client_;
  const Duration duration_;
  std::vector<File> new_files_;
  std::deque<File> pending_files_;
  bool lacks_migrator_ = false;
};

Status prefetch_paths(const CopyOptions& options) {
  if (options.duration < op::kMinCopyDuration || options.duration > op::kMaxCopyDuration) {
    return make_error(ErrorCode::kInvalidArgument, "--for is {}; expected {} to {}",
                      format_duration(options.duration), format_duration(op::kMinCopyDuration),
                      format_duration(op::kMaxCopyDuration));
  }
  const TimePoint start_time = Clock::now();
  auto client = TRY(mount::ControlClient::connect(options.paths.front()));
  TRY(op::check_copy_format(*TRY(client.fetch_cluster())));
  Prefetcher prefetcher(client, options.duration);
  Status walk_status =
      visit_files(client, options, [&](File file) { return prefetcher.add_file(std::move(file)); });
  if (!walk_status && walk_status.error().code == ErrorCode::kInvalidArgument) return walk_status;
  TRY(prefetcher.start_prefetches());
  if (options.should_wait) TRY(prefetcher.wait_for_prefetches());
  const uint64_t file_count = prefetcher.cached_file_count + prefetcher.get_pending_count();
  if (options.is_json) {
    Json document{{"files", file_count}, {"skipped_files", prefetcher.skipped_file_count}};
    if (options.should_wait) {
      document["bytes"] = prefetcher.cached_bytes;
      document["seconds"] = get_seconds(Clock::now() - start_time);
    }
    print_json(document);
  } else {
    if (options.should_wait) {
      fmt::print("{} file(s), {}, have cached copies for at least {}\n", file_count,
                 format_byte_count(prefetcher.cached_bytes), format_duration(options.duration));
    } else {
      fmt::print("Started to prefetch {} file(s); `exnode show` reports on each\n", file_count);
    }
    if (prefetcher.skipped_file_count > 0) {
      fmt::print("{} file(s) need no copy, as their policy is on tier {}\n",
                 prefetcher.skipped_file_count, kCacheTier);
    }
  }
  return prefetcher.failures.get_status("prefetch", std::move(walk_status));
}

Status evict_paths(const CopyOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.paths.front()));
  TRY(op::check_copy_format(*TRY(client.fetch_cluster())));
  std::map<ShardId, std::map<InodeId, File>> batches;
  FailureList failures;
  uint64_t file_count = 0;
  const auto send_batch = [&](ShardId shard) -> Status {
    const auto files = std::exchange(batches[shard], {});
    if (files.empty()) return {};
    pb::EvictRequest request;
    for (const auto& [inode, file] : files) request.add_inodes(inode);
    const pb::EvictReply reply = TRY(client.call(op::kEvict, shard, request));
    for (const InodeId inode : reply.refused_inodes()) {
      failures.add_failure(files.at(inode),
                           "permission denied: only the file's owner, the user who prefetched it "
                           "or root may evict its copy");
    }
    file_count += files.size() - reply.refused_inodes_size();
    return {};
  };
  Status walk_status = visit_files(client, options, [&](File file) {
    const InodeId inode = file.inode;
    auto& batch = batches[get_shard(inode)];
    batch.try_emplace(inode, std::move(file));
    return std::ssize(batch) < op::kMaxCachedFilesPerCall ? Status() : send_batch(get_shard(inode));
  });
  if (!walk_status && batches.empty()) return walk_status;
  for (const auto& [shard, batch] : batches) TRY(send_batch(shard));
  if (options.is_json) {
    print_json({{"files", file_count}});
  } else {
    fmt::print("{} file(s) have no cached copy now\n", file_count);
  }
  return failures.get_status("evict", std::move(walk_status));
}

CLI::App& add_file_command(CLI::App& app, const std::string& name, const std::string& summary,
                           CopyOptions& options) {
  auto& command = *app.add_subcommand(name, summary);
  command.group("Files");
  command.add_option("PATH", options.paths, "Files and directories on one mount")->required();
  command.add_flag("-r,--recursive", options.is_recursive, "Include all files below directories");
  add_json_flag(command, options.is_json);
  return command;
}

}  // namespace

Result<pb::CopyControl::Entry> resolve_entry(const mount::ControlClient& client,
                                             const fs::path& path) {
  std::error_code error;
  const fs::path resolved = fs::canonical(path, error);
  const bool is_directory = !error && fs::is_directory(resolved, error);
  errno = error.value();
  if (error) return make_system_error("resolve", path.native());
  pb::CopyControl::Entry entry;
  entry.set_directory(TRY(client.resolve_inode(is_directory ? resolved : resolved.parent_path())));
  if (!is_directory) entry.set_name(resolved.filename());
  return entry;
}

Result<pb::CopyStatus> fetch_copy_status(mount::ControlClient& client,
                                         const pb::CopyControl::Entry& entry) {
  pb::ControlRequest request;
  *request.mutable_copies()->add_entries() = entry;
  request.mutable_copies()->mutable_get_status();
  const auto reply = TRY(client.send<pb::CopyControlReply>(request));
  if (reply.files(0).has_error()) return std::unexpected(rpc::decode_error(reply.files(0).error()));
  return reply.files(0).status();
}

Result<pb::GetLayoutReply> fetch_readable_layout(mount::ControlClient& client,
                                                 const pb::CopyControl::Entry& entry,
                                                 const pb::GetLayoutRequest& request) {
  pb::ControlRequest control;
  *control.mutable_copies()->add_entries() = entry;
  *control.mutable_copies()->mutable_get_layout() = request;
  return client.send<pb::GetLayoutReply>(control);
}

void add_copy_commands(CLI::App& app) {
  auto options = std::make_shared<CopyOptions>();
  auto& prefetch =
      add_file_command(app, "prefetch", "Add a cached copy of files on the ssd tier", *options);
  prefetch.footer(
      "The files keep their policies and their protection.\n\n"
      "Example:\n  exnode prefetch results/2026 --recursive --for 3d --wait");
  add_duration_option(prefetch, "--for", options->duration, "How long the copies stay");
  prefetch.add_flag("-w,--wait", options->should_wait, "Return when the copies are complete");
  set_action(prefetch, [options] { return prefetch_paths(*options); });

  auto& evict = add_file_command(app, "evict", "Drop the cached copies of files", *options);
  evict.footer("Example:\n  exnode evict results/2026 --recursive");
  set_action(evict, [options] { return evict_paths(*options); });
}

}  // namespace exnode::cli
