#include "cli/trash_restore.h"

#include <sys/stat.h>

#include <future>
#include <map>

#include "common/paths.h"
#include "common/text.h"
#include "proto/control.pb.h"
#include "rpc/error_conversion.h"

namespace exnode::cli {
namespace {

namespace fs = std::filesystem;

/// Each has one command in flight.
constexpr size_t kMaxThreadCount = 32;
constexpr size_t kBatchSize = 32;

/// A path that has entries at or below it.
struct PathNode {
  std::vector<const pb::TrashEntry*> entries;  ///< Newest first.
  std::map<std::string, PathNode> children;
};

/// One name to restore, or an existing directory to descend into.
struct Step {
  const PathNode* node;
  const pb::TrashEntry* entry;  ///< Null for an existing directory.
  fs::path source_path;
  fs::path target_path;
  InodeId target_directory;
  Status status;
};

/// Returns 0 unless `path` is a directory.
InodeId find_directory(const fs::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) ? status.st_ino : 0;
}

Status send_batch(mount::ControlClient& client, std::span<Step*> steps) {
  pb::ControlRequest request;
  for (const Step* step : steps) {
    pb::TrashEntry& entry = *request.mutable_trash()->mutable_restore()->add_entries();
    *entry.mutable_key() = step->entry->key();
    entry.set_inode(step->entry->inode());
    entry.set_directory(step->target_directory);
    entry.set_name(step->target_path.filename());
  }
  const auto reply = TRY(client.send<pb::TrashRestoreReply>(request));
  for (const auto& [index, error] : reply.errors())
    steps[index]->status = std::unexpected(rpc::decode_error(error));
  return {};
}

class TrashRestorer {
 public:
  explicit TrashRestorer(fs::path control_directory)
      : control_directory_(std::move(control_directory)) {}

  /// Restores one level of the tree at a time, since a name needs its directory.
  Result<RestoreReport> run(Step first_step) {
    for (std::vector<Step> level{std::move(first_step)}; !level.empty();) {
      TRY(send_steps(level));
      for (const Step& step : std::exchange(level, {})) finish_step(step, level);
    }
    return report_;
  }

 private:
  Status send_steps(std::vector<Step>& level) const {
    std::vector<Step*> steps;
    for (Step& step : level) {
      if (step.entry != nullptr) steps.push_back(&step);
    }
    std::atomic<size_t> next_index = 0;
    const auto send_batches = [&]() -> Status {
      auto client = TRY(mount::ControlClient::connect(control_directory_));
      for (size_t index = 0; (index = next_index.fetch_add(kBatchSize)) < steps.size();) {
        TRY(send_batch(
            client, std::span(steps).subspan(index, std::min(kBatchSize, steps.size() - index))));
      }
      return {};
    };
    std::vector<std::future<Status>> threads;
    while (threads.size() < kMaxThreadCount && threads.size() * kBatchSize < steps.size())
      threads.push_back(std::async(std::launch::async, send_batches));
    for (auto& thread : threads) TRY(thread.get());
    return {};
  }

  void report_failure(const Step& step, std::string_view cause) {
    fmt::print(stderr, "exnode: cannot restore {}: {}\n", escape_text(step.target_path.native()),
               cause);
    ++report_.failed_count;
  }

  void finish_step(const Step& step, std::vector<Step>& next_level) {
    if (step.entry != nullptr && step.status) {
      ++report_.restored_count;
      // The names that earlier directories had at this path stay in the trash.
      if (S_ISDIR(step.entry->mode()))
        add_children(step, step.entry->inode(), {step.entry->inode()}, next_level);
      return;
    }
    if (!step.status && step.status.error().posix_errno != EEXIST)
      return report_failure(step, fmt::format("{}", step.status.error()));
    const InodeId existing_source = find_directory(step.source_path);
    if (step.entry == nullptr && existing_source != 0 && step.source_path != step.target_path) {
      std::error_code error;
      fs::create_directory(step.target_path, step.source_path, error);
      if (error) return report_failure(step, error.message());
    }
    const InodeId directory = find_directory(step.target_path);
    if (step.entry != nullptr && (directory == 0 || !S_ISDIR(step.entry->mode())))
      ++report_.existing_count;
    if (directory != 0) {
      add_children(step, directory, {existing_source, find_latest_directory(*step.node)},
                   next_level);
    } else if (step.entry == nullptr) {
      report_failure(step,
                     "this directory is not in your trash; create it, and repeat the command");
    }
  }

  /// Returns the directory at the path of `node` that has had the latest removal.
  static InodeId find_latest_directory(const PathNode& node) {
    const pb::TrashEntry* latest = nullptr;
    for (const auto& [name, child] : node.children) {
      if (!child.entries.empty() &&
          (latest == nullptr || child.entries[0]->removal_time_ns() > latest->removal_time_ns()))
        latest = child.entries[0];
    }
    return latest != nullptr ? latest->directory() : 0;
  }

  /// Adds a step for each name that was removed from one of `source_directories`.
  static void add_children(const Step& step, InodeId target_directory,
                           std::array<InodeId, 2> source_directories, std::vector<Step>& steps) {
    for (const auto& [name, child] : step.node->children) {
      const auto entry = std::ranges::find_if(child.entries, [&](const pb::TrashEntry* candidate) {
        return std::ranges::count(source_directories, candidate->directory()) != 0;
      });
      const bool has_entry = entry != child.entries.end();
      const fs::path source_path = step.source_path / name;
      if (has_entry || child.entries.empty() || find_directory(source_path) != 0) {
        steps.push_back({&child, has_entry ? *entry : nullptr, source_path, step.target_path / name,
                         target_directory});
      }
    }
  }

  const fs::path control_directory_;
  RestoreReport report_;
};

PathNode build_tree(const std::string& root_path, const std::vector<pb::TrashEntry>& entries) {
  PathNode root;
  for (const pb::TrashEntry& entry : entries) {
    PathNode* node = &root;
    for (const fs::path& name : fs::path(entry.path().substr(root_path.size())).relative_path())
      node = &node->children[name];
    node->entries.push_back(&entry);
  }
  return root;
}

/// Restores the absent directories above `source`, without their other names. Returns their number.
Result<uint64_t> restore_ancestors(MountPath& source, const TrashListing& listing) {
  uint64_t restored_count = 0;
  for (const pb::TrashEntry& entry : listing.ancestors) {
    const fs::path path = source.get_absolute_path(entry.path());
    const InodeId parent = find_directory(path.parent_path());
    if (parent == 0 || find_directory(path) != 0) continue;
    Step step{nullptr, &entry, path, path, parent};
    std::array steps{&step};
    TRY(send_batch(source.client, steps));
    if (!step.status) {
      return make_error(step.status.error().code, "cannot restore {}: {}; try --to",
                        escape_text(path.native()), step.status.error());
    }
    ++restored_count;
  }
  return restored_count;
}

}  // namespace

Result<RestoreReport> restore_trash(MountPath& source, const MountPath* target,
                                    const TrashListing& listing) {
  const fs::path target_path = (target != nullptr ? *target : source).get_absolute_path();
  if (target != nullptr) TRY(source.client.resolve_inode(target->existing_directory));
  const uint64_t ancestor_count = target != nullptr ? 0 : TRY(restore_ancestors(source, listing));
  const InodeId parent = find_directory(target_path.parent_path());
  if (parent == 0) {
    return make_error(ErrorCode::kNotFound, "the directory {} does not exist",
                      escape_text(target_path.parent_path().native()));
  }
  const PathNode root = build_tree(source.relative_path, listing.entries);
  RestoreReport report = TRY(TrashRestorer(source.existing_directory)
                                 .run({&root, root.entries.empty() ? nullptr : root.entries[0],
                                       source.get_absolute_path(), target_path, parent}));
  report.restored_count += ancestor_count;
  return report;
}

}  // namespace exnode::cli
