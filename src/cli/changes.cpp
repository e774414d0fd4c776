#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <sys/stat.h>

#include <future>

#include "cli/command.h"
#include "cli/directory_paths.h"
#include "cli/output.h"
#include "common/crc32c.h"
#include "common/text.h"
#include "common/units.h"
#include "protocol/operations/change_feed.h"

namespace exnode::cli {
namespace {

constexpr ptrdiff_t kMaxReaderCount = 8;
constexpr size_t kOutputBlockSize = size_t{64} << 10;

/// By pb::FileChange::Kind.
constexpr std::array kKindNames{"create", "write", "attributes",   "rename",
                                "remove", "link",  "links_changed"};

struct ChangesOptions {
  std::string mount_path;
  std::optional<std::string> cursor;
  uint64_t limit = UINT64_MAX;
  Duration retention{};
  uint64_t max_change_count = 0;
  bool is_json = false;
};

struct ShardChanges {
  pb::ChangePosition position;
  uint64_t count = 0;
  std::vector<const pb::ReadChangeFeedReply*> pages;
};

struct ChangeBatch {
  /// Owns the pages.
  std::unique_ptr<google::protobuf::Arena> arena = std::make_unique<google::protobuf::Arena>();
  std::vector<ShardChanges> shards;
  pb::ChangeFeedCursor cursor;
  bool has_more = false;
};

uint32_t compute_checksum(pb::ChangeFeedCursor cursor) {
  cursor.clear_checksum();
  return compute_crc32c(cursor.SerializeAsString());
}

std::string format_cursor(pb::ChangeFeedCursor cursor) {
  cursor.set_checksum(compute_checksum(cursor));
  return absl::WebSafeBase64Escape(cursor.SerializeAsString());
}

Result<pb::ChangeFeedCursor> parse_cursor(const std::string& text) {
  std::string bytes;
  pb::ChangeFeedCursor cursor;
  if (!absl::WebSafeBase64Unescape(text, &bytes) || !cursor.ParseFromString(bytes) ||
      cursor.shards().empty() || cursor.checksum() != compute_checksum(cursor)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--since '{}' is not a cursor that `exnode changes` has printed, or is incomplete",
        escape_text(text));
  }
  return cursor;
}

Status read_page(mount::ControlClient& client, ShardId shard,
                 const pb::ReadChangeFeedRequest& request, pb::ReadChangeFeedReply& page) {
  auto body = client.call_raw(op::kReadChangeFeed, shard, request.SerializeAsString(),
                              mount::ControlClient::kDefaultTimeout);
  if (!body && body.error().code == ErrorCode::kConflict)
    body.error().message += "; get a new cursor without --since, and then scan the whole tree";
  if (page.ParseFromString(TRY(std::move(body)))) return {};
  return make_error(ErrorCode::kCorrupt, "cannot parse the changes of shard {}", shard);
}

/// Reads `changes.count` changes, and advances `changes.position` past them.
Status read_shard(mount::ControlClient& client, ShardId shard, google::protobuf::Arena& arena,
                  ShardChanges& changes) {
  for (uint64_t remaining_count = changes.count; remaining_count != 0;) {
    pb::ReadChangeFeedRequest request;
    *request.mutable_position() = changes.position;
    request.set_limit(std::min<uint64_t>(remaining_count, op::kMaxChangePageSize));
    auto& page = *google::protobuf::Arena::CreateMessage<pb::ReadChangeFeedReply>(&arena);
    TRY(read_page(client, shard, request, page));
    if (std::cmp_not_equal(page.changes_size(), request.limit())) {
      return make_error(ErrorCode::kConflict,
                        "shard {} returned {} changes; expected {}: it was restored meanwhile",
                        shard, page.changes_size(), request.limit());
    }
    changes.pages.push_back(&page);
    changes.position = page.position();
    remaining_count -= page.changes_size();
  }
  return {};
}

/// Reads several shards at a time, each through its own descriptor of the mount.
Status read_shards(const std::string& mount_path, ChangeBatch& batch) {
  const auto busy_count = std::ranges::count_if(
      batch.shards, [](const ShardChanges& changes) { return changes.count != 0; });
  std::atomic<ShardId> next_shard = 0;
  const auto read_next_shards = [&](mount::ControlClient client) -> Status {
    for (ShardId shard = next_shard++; shard < batch.shards.size(); shard = next_shard++)
      TRY(read_shard(client, shard, *batch.arena, batch.shards[shard]));
    return {};
  };
  std::vector<std::future<Status>> readers;
  while (std::ssize(readers) < std::min(busy_count, kMaxReaderCount)) {
    auto client = TRY(mount::ControlClient::connect(mount_path));
    readers.push_back(std::async(std::launch::async, read_next_shards, std::move(client)));
  }
  for (std::future<Status>& reader : readers) TRY(reader.get());
  return {};
}

/// Lowers the shards' counts to a total of `limit`. A busy shard gets only what the others leave of
/// their equal parts.
void apply_limit(uint64_t limit, ChangeBatch& batch) {
  std::vector<uint64_t*> counts;
  counts.reserve(batch.shards.size());
  for (ShardChanges& changes : batch.shards) counts.push_back(&changes.count);
  std::ranges::stable_sort(counts, {}, [](const uint64_t* count) { return *count; });
  for (size_t index = 0; index < counts.size(); ++index) {
    const uint64_t share = limit == 0 ? 0 : (limit - 1) / (counts.size() - index) + 1;
    batch.has_more |= *counts[index] > share;
    *counts[index] = std::min(*counts[index], share);
    limit -= *counts[index];
  }
}

Result<ChangeBatch> read_changes(mount::ControlClient& client,
                                 const std::optional<pb::ChangeFeedCursor>& start,
                                 const ChangesOptions& options) {
  const auto cluster = TRY(client.fetch_cluster());
  ChangeBatch batch;
  batch.cursor.set_cluster_id(cluster->get_map().cluster_id());
  if (start && start->cluster_id() != batch.cursor.cluster_id()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cursor belongs to cluster {:016x}, not {:016x}", start->cluster_id(),
                      batch.cursor.cluster_id());
  }
  const ShardId shard_count = cluster->get_shard_count();
  if (start && std::cmp_greater(start->shards_size(), shard_count)) {
    return make_error(ErrorCode::kConflict,
                      "the cursor predates a restore: it has {} shards, but the cluster has {}",
                      start->shards_size(), shard_count);
  }
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    pb::ReadChangeFeedRequest request;
    if (start && std::cmp_less(shard, start->shards_size())) {
      *request.mutable_position() = start->shards(static_cast<int>(shard));
    } else if (start) {
      request.set_is_from_creation(true);
    }
    pb::ReadChangeFeedReply page;
    TRY(read_page(client, shard, request, page));
    batch.shards.push_back({page.position(), page.remaining_count()});
  }
  apply_limit(options.limit, batch);
  TRY(read_shards(options.mount_path, batch));
  for (const ShardChanges& changes : batch.shards) *batch.cursor.add_shards() = changes.position;
  return batch;
}

/// Keeps the order of each shard, whose leaders' clocks may differ, and merges the shards by time.
std::vector<const pb::FileChange*> merge_changes(const ChangeBatch& batch) {
  std::vector<std::pair<int64_t, const pb::FileChange*>> timed_changes;
  for (const ShardChanges& shard : batch.shards) {
    int64_t time_ns = INT64_MIN;
    for (const pb::ReadChangeFeedReply* page : shard.pages) {
      for (const pb::FileChange& change : page->changes())
        timed_changes.emplace_back(time_ns = std::max(time_ns, change.time_ns()), &change);
    }
  }
  std::ranges::stable_sort(timed_changes, {}, [](const auto& entry) { return entry.first; });
  std::vector<const pb::FileChange*> changes;
  changes.reserve(timed_changes.size());
  for (const auto& [time_ns, change] : timed_changes) changes.push_back(change);
  return changes;
}

Status fetch_paths(const std::vector<const pb::FileChange*>& changes, DirectoryPaths& paths) {
  std::vector<InodeId> directories;
  for (const pb::FileChange* change : changes) {
    if (change->kind() == pb::FileChange::KIND_REMOVE && S_ISDIR(change->type()))
      paths.add_removed_directory(change->inode(), change->names(0));
    for (const pb::Inode::LinkName& name : change->names()) directories.push_back(name.directory());
    if (change->has_old_name()) directories.push_back(change->old_name().directory());
  }
  return paths.fetch_names(std::move(directories));
}

std::optional<std::string> find_path(const pb::Inode::LinkName& name, DirectoryPaths& paths) {
  const std::string* directory = paths.find_path(name.directory());
  if (directory == nullptr) return std::nullopt;
  return *directory + "/" + escape_text(name.name());
}

/// Returns the paths that are known.
std::vector<std::string> list_paths(const pb::FileChange& change, DirectoryPaths& paths) {
  if (change.inode() == kRootInode) return {"/"};
  std::vector<std::string> known_paths;
  for (const pb::Inode::LinkName& name : change.names()) {
    if (auto path = find_path(name, paths)) known_paths.push_back(std::move(*path));
  }
  return known_paths;
}

const char* get_type_name(uint32_t type) {
  if (S_ISREG(type)) return "file";
  if (S_ISDIR(type)) return "directory";
  return S_ISLNK(type) ? "symlink" : "special";
}

/// Appends a path as a JSON string. escape_text has left only two characters to escape.
void append_quoted_path(std::string_view path, std::string& output) {
  output += '"';
  if (path.contains('"') || path.contains('\\')) {
    output += absl::StrReplaceAll({path.data(), path.size()}, {{"\\", "\\\\"}, {"\"", "\\\""}});
  } else {
    output += path;
  }
  output += '"';
}

/// Avoids a Json object, which would take most of the command's time.
void append_json_change(const pb::FileChange& change, DirectoryPaths& paths, std::string& output) {
  const std::vector<std::string> known_paths = list_paths(change, paths);
  absl::StrAppend(&output, R"({"kind":")", kKindNames.at(change.kind()), R"(","inode":)",
                  change.inode(), R"(,"type":")", get_type_name(change.type()), R"(","time_ns":)",
                  change.time_ns(), R"(,"path":)", known_paths.empty() ? "null" : "");
  if (!known_paths.empty()) append_quoted_path(known_paths[0], output);
  if (change.has_old_name()) {
    const auto old_path = find_path(change.old_name(), paths);
    absl::StrAppend(&output, R"(,"old_path":)", old_path ? "" : "null");
    if (old_path) append_quoted_path(*old_path, output);
  }
  if (known_paths.size() > 1) {
    absl::StrAppend(&output, R"(,"other_paths":)",
                    Json(std::vector(known_paths.begin() + 1, known_paths.end())).dump());
  }
  output += change.has_unknown_names() ? R"(,"has_unknown_paths":true})" : "}";
}

void print_json_changes(const std::vector<const pb::FileChange*>& changes, DirectoryPaths& paths) {
  std::string output;
  for (const pb::FileChange* change : changes) {
    if (change != changes.front()) output += ',';
    append_json_change(*change, paths, output);
    if (output.size() < kOutputBlockSize && change != changes.back()) continue;
    fmt::print("{}", output);
    output.clear();
  }
}

void print_text_change(const pb::FileChange& change, DirectoryPaths& paths) {
  std::vector<std::string> known_paths = list_paths(change, paths);
  if (known_paths.empty() || change.has_unknown_names()) known_paths.emplace_back("?");
  const std::string prefix =
      change.has_old_name() ? find_path(change.old_name(), paths).value_or("?") + " -> " : "";
  for (const std::string& path : known_paths)
    fmt::print("{:13}  {:>19}  {}{}\n", kKindNames.at(change.kind()), change.inode(), prefix, path);
}

Status print_changes(const ChangesOptions& options) {
  std::optional<pb::ChangeFeedCursor> start;
  if (options.cursor) start = TRY(parse_cursor(*options.cursor));
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const ChangeBatch batch = TRY(read_changes(client, start, options));
  const std::vector<const pb::FileChange*> changes = merge_changes(batch);
  DirectoryPaths paths(client);
  TRY(fetch_paths(changes, paths));
  const std::string cursor = format_cursor(batch.cursor);
  if (options.is_json) {
    fmt::print(R"({{"changes":[)");
    print_json_changes(changes, paths);
    fmt::print("],\"has_more\":{},\"cursor\":\"{}\"}}\n", batch.has_more, cursor);
  } else {
    for (const pb::FileChange* change : changes) print_text_change(*change, paths);
    if (batch.has_more) fmt::print(stderr, "exnode: more changes follow the cursor\n");
    fmt::print("{}{}\n", start ? "cursor " : "", cursor);
  }
  if (std::fflush(stdout) != 0) return make_system_error("write", "standard output");
  return {};
}

Status update_retention(const ChangesOptions& options, bool sets_duration) {
  if (sets_duration && options.retention < 1s) {
    return make_error(ErrorCode::kInvalidArgument, "--keep is {}; expected at least 1s",
                      format_duration(options.retention));
  }
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  pb::ChangeRetention retention;
  retention.set_duration_ns(options.retention.count());
  retention.set_max_change_count(options.max_change_count);
  if (retention.ByteSizeLong() != 0)
    TRY(client.call(op::kSetChangeRetention, kRootShard, retention));
  retention = TRY(client.call(op::kGetChangeRetention, kRootShard, pb::Empty()));
  const Duration duration(retention.duration_ns());
  if (options.is_json) {
    print_json({{"keep_seconds", get_seconds(duration)},
                {"max_changes_per_shard", retention.max_change_count()}});
  } else {
    fmt::print("Each shard keeps the changes of {}, but at most {}.\n", format_duration(duration),
               retention.max_change_count());
  }
  return {};
}

}  // namespace

void add_changes_command(CLI::App& app) {
  auto options = std::make_shared<ChangesOptions>();
  auto& command =
      *app.add_subcommand("changes", "List the changes of files since a cursor (root only)");
  command.group("Operations")
      ->footer(
          "Without --since, prints only the current cursor.\n"
          "Example:\n  cursor=$(exnode changes)\n  exnode changes --since $cursor --json");
  auto* since =
      command.add_option("--since", options->cursor, "The cursor that an earlier call has printed")
          ->type_name("CURSOR");
  command
      .add_option("--limit", options->limit,
                  "Print at most this many changes, and the cursor after them")
      ->check(CLI::Range(uint64_t{1}, uint64_t{UINT64_MAX}))
      ->needs(since);
  add_mount_option(command, options->mount_path);
  add_json_flag(command, options->is_json);
  set_action(command, [options, &command] {
    return command.get_subcommands().empty() ? print_changes(*options) : Status();
  });

  auto& retention = *command.add_subcommand("retention", "Show or set how long changes are kept");
  retention.excludes(since);
  const auto* keep =
      add_duration_option(retention, "--keep", options->retention, "A duration such as 7d")
          ->default_str("");
  retention
      .add_option("--max-changes", options->max_change_count,
                  "The most changes that each shard keeps")
      ->check(CLI::Range(uint64_t{1}, uint64_t{UINT64_MAX}));
  add_mount_option(retention, options->mount_path);
  add_json_flag(retention, options->is_json);
  set_action(retention, [options, keep] { return update_retention(*options, !keep->empty()); });
}

}  // namespace exnode::cli
