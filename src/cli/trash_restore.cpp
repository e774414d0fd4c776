#include "cli/trash_restore.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <future>
#include <map>
#include <ranges>

#include "cli/copied_attributes.h"
#include "common/crc32c.h"
#include "common/paths.h"
#include "common/text.h"
#include "exnode/posix_acl.h"
#include "proto/control.pb.h"
#include "rpc/error_conversion.h"

namespace exnode::cli {
namespace {

namespace fs = std::filesystem;

/// Each has one command in flight.
constexpr size_t kMaxThreadCount = 32;
constexpr size_t kBatchSize = 32;

/// A path that has selected entries at or below it.
struct PathNode {
  std::vector<const pb::TrashEntry*> entries;
  std::map<std::string, PathNode> children;
};

/// One name to restore, or an existing directory to descend into.
struct Step {
  const PathNode* node;
  const pb::TrashEntry* entry;  ///< Null for an existing directory.
  fs::path source_path;
  fs::path target_path;
  InodeId target_directory = 0;
  Status status;
};

/// Returns 0 unless `path` is a directory of `mount`. Another mount point hides the directory that
/// has entries, and its inode numbers may mean others.
InodeId find_directory(const MountPath& mount, const fs::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE | STATX_INO, &status) != 0 ||
      !S_ISDIR(status.stx_mode))
    return 0;
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 &&
      path != mount.client.get_mount_point())
    return 0;
  return mount.client.resolve_inode(path).value_or(0);
}

/// Fails if the `live` directory might give a user a right that the `removed` one did not.
Status check_merge(mount::ControlClient& client, InodeId removed, InodeId live) {
  const pb::TrashDirectory old_state = TRY(fetch_trash_directory(client, removed));
  const pb::TrashDirectory new_state = TRY(fetch_trash_directory(client, live));
  const auto get_acl = [](const pb::TrashDirectory& state) {
    const auto acl = std::ranges::find(state.acls(), kAccessAclName, &pb::Xattr::name);
    return acl == state.acls().end() ? std::string() : acl->value();
  };
  const uint32_t old_mode = old_state.mode();
  const bool has_same_classes =
      new_state.gid() == old_state.gid() && get_acl(new_state) == get_acl(old_state);
  const uint32_t common_rights =
      get_acl(old_state).empty() ? old_mode >> 3 & old_mode & S_IRWXO : 0;
  uint32_t allowed_bits = has_same_classes ? old_mode : common_rights << 3 | common_rights;
  // Whoever could replace all its files gains nothing by owning the directory.
  const bool has_known_owner = new_state.uid() == old_state.uid() || new_state.uid() == 0 ||
                               new_state.uid() == geteuid() ||
                               ((old_mode & S_ISVTX) == 0 && get_acl(old_state).empty() &&
                                (allowed_bits & S_IRWXG) == S_IRWXG);
  if ((old_mode & ~new_state.mode() & S_ISVTX) != 0) allowed_bits &= ~(S_IWGRP | S_IWOTH);
  if (has_known_owner && (new_state.mode() & (S_IRWXG | S_IRWXO) & ~allowed_bits) == 0) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "this directory admits other users than the removed one, which had mode {:o}, "
                    "owner {} and group {}; restrict it, or use --to",
                    old_state.mode() & ALLPERMS, old_state.uid(), old_state.gid());
}

/// Creates the target of `step` like the directory `source`, unless it exists.
Status copy_directory(mount::ControlClient& client, const Step& step, InodeId source) {
  const pb::TrashDirectory state = TRY(fetch_trash_directory(client, source));
  const auto parent = TRY(open_file(step.target_path.parent_path(), O_PATH | O_DIRECTORY));
  if (struct stat status{};
      fstat(parent.get(), &status) != 0 || status.st_ino != step.target_directory)
    return make_error(ErrorCode::kConflict, "its directory has been replaced");
  const std::string name = step.target_path.filename();
  if (mkdirat(parent.get(), name.c_str(), S_IRWXU) != 0)
    return errno == EEXIST ? Status() : make_system_error("create", "the directory");
  const FileDescriptor directory(
      openat(parent.get(), name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  TRY(check_call(directory.get(), "open"));
  pb::Inode record;
  record.set_mode(state.mode());
  record.set_uid(state.uid());
  record.set_gid(state.gid());
  record.set_atime_ns(get_wall_time_ns());
  record.set_mtime_ns(record.atime_ns());
  return copy_attributes(directory.get(), record, state.acls());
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
  TrashRestorer(MountPath& source, MountPath& target, const TrashListing& listing,
                RestoreReport& report)
      : source_(source), target_(target), listing_(listing), report_(report) {}

  /// Restores one level of the tree at a time, since a name needs its directory. Unless
  /// `skips_existing_paths`, one existing path below the top refuses the whole restore.
  Status run(const TrashEntrySet& selected, bool skips_existing_paths = false) {
    PathNode root;
    for (const pb::TrashEntry& entry : listing_.entries) {
      if (S_ISDIR(entry.mode())) removed_directories_.insert(entry.inode());
      if (!selected.contains(&entry)) continue;
      PathNode* node = &root;
      for (const fs::path& name :
           fs::path(entry.path().substr(source_.relative_path.size())).relative_path())
        node = &node->children[name];
      node->entries.push_back(&entry);
    }
    const pb::TrashEntry* top = find_newest_entry(root, [](const auto&) { return true; });
    const fs::path target_path = target_.get_absolute_path();
    if (!skips_existing_paths && find_directory(target_, target_path) != 0)
      TRY(check_target_paths({&root, top, source_.get_absolute_path(), target_path}));
    if (is_in_place() && top != nullptr) TRY(restore_ancestors(*top));
    const InodeId parent = find_directory(target_, target_path.parent_path());
    if (parent == 0 && (top != nullptr || !target_.relative_path.empty())) {
      return make_error(ErrorCode::kNotFound, "the directory {} does not exist",
                        escape_text(target_path.parent_path().native()));
    }
    for (std::vector<Step> level{{&root, top, source_.get_absolute_path(), target_path, parent}};
         !level.empty();) {
      TRY(send_steps(level));
      for (const Step& step : std::exchange(level, {})) finish_step(step, level);
    }
    return {};
  }

  /// Adds the entries that `run` has not attempted to the report.
  void report_other_entries() {
    std::vector<const pb::TrashEntry*> entries;
    for (const pb::TrashEntry& entry : listing_.entries) {
      if (!attempted_entries_.contains(&entry)) entries.push_back(&entry);
    }
    report_.other_count = entries.size();
    report_.other_removals = describe_removals(source_, entries);
  }

 private:
  bool is_in_place() const { return &source_ == &target_; }

  template <typename Predicate>
  const pb::TrashEntry* find_newest_entry(const PathNode& node, Predicate predicate) const {
    const pb::TrashEntry* newest = nullptr;
    for (const pb::TrashEntry* entry : node.entries) {
      if (predicate(*entry) && (newest == nullptr || listing_.is_removed_later(*entry, *newest)))
        newest = entry;
    }
    return newest;
  }

  /// Restores the absent directories that `top` was in, without their other names.
  Status restore_ancestors(const pb::TrashEntry& top) {
    std::vector<const pb::TrashEntry*> chain{&top};
    for (const pb::TrashEntry& entry : std::views::reverse(listing_.ancestors)) {
      if (entry.inode() == chain.back()->directory()) chain.push_back(&entry);
    }
    for (const pb::TrashEntry* entry : chain | std::views::drop(1) | std::views::reverse) {
      const fs::path path = source_.get_absolute_path(entry->path());
      Step step{nullptr, entry, path, path, find_directory(source_, path.parent_path())};
      if (step.target_directory == 0) break;
      if (const InodeId live = find_directory(source_, path)) {
        step.status = check_merge(source_.client, entry->inode(), live);
      } else {
        std::array steps{&step};
        TRY(send_batch(source_.client, steps));
        ++report_.restored_count;
      }
      if (!step.status) {
        return make_error(step.status.error().code, "cannot restore {}: {}; try --to",
                          escape_text(path.native()), step.status.error());
      }
    }
    return {};
  }

  Status send_steps(std::vector<Step>& level) const {
    std::vector<Step*> steps;
    for (Step& step : level) {
      if (step.entry != nullptr) steps.push_back(&step);
    }
    std::atomic<size_t> next_index = 0;
    const auto send_batches = [&]() -> Status {
      auto client = TRY(mount::ControlClient::connect(source_.existing_directory));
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
    if (step.entry != nullptr) attempted_entries_.insert(step.entry);
    if (!step.status && step.status.error().posix_errno != EEXIST)
      return report_failure(step, step.status.error().message);
    const bool is_restored = step.entry != nullptr && step.status;
    report_.restored_count += is_restored ? 1 : 0;
    report_.shared_count += step.entry != nullptr && step.entry->may_have_hidden_entries() ? 1 : 0;
    if (step.entry != nullptr && !S_ISDIR(step.entry->mode())) {
      report_.existing_count += is_restored ? 0 : 1;
      if (is_restored || find_directory(source_, step.source_path) == 0) return;
    }
    const auto directory = is_restored ? step.entry->inode() : prepare_directory(step);
    if (!directory) return report_failure(step, directory.error().message);
    if (*directory != 0) add_children(step, *directory, next_level);
  }

  /// Returns the directory at the target of a step that has restored nothing, or 0 if a file is.
  Result<InodeId> prepare_directory(const Step& step) {
    const InodeId source = find_directory(source_, step.source_path);
    if (step.entry == nullptr && source != 0 && find_directory(target_, step.target_path) == 0)
      TRY(copy_directory(source_.client, step, source));
    const InodeId directory = find_directory(target_, step.target_path);
    if (directory == 0) {
      std::error_code error;
      if (fs::is_directory(fs::symlink_status(step.target_path, error)) ||
          (source == 0 && fs::is_directory(fs::symlink_status(step.source_path, error))))
        return make_error(ErrorCode::kConflict, "another file system is mounted on this directory");
      if (step.entry == nullptr) {
        return make_error(ErrorCode::kNotFound,
                          "this directory is not in your trash; create it, and repeat the command");
      }
      report_.existing_count += S_ISDIR(step.entry->mode()) ? 1 : 0;
    } else if (step.entry != nullptr && S_ISDIR(step.entry->mode()) && is_in_place() &&
               !step.node->children.empty()) {
      TRY(check_merge(source_.client, step.entry->inode(), directory));
    }
    return directory;
  }

  /// Fails if a file has a path below `step` that a selected entry needs. The other names of that
  /// removal might not fit that file, as an old journal does not fit a new database.
  Status check_target_paths(const Step& step) const {
    std::vector<Step> children;
    add_children(step, 0, children);
    for (const Step& child : children) {
      std::error_code error;
      const fs::file_status status = fs::symlink_status(child.target_path, error);
      if (!fs::exists(status)) continue;
      if (fs::is_directory(status) && (child.entry == nullptr || S_ISDIR(child.entry->mode()))) {
        TRY(check_target_paths(child));
      } else if (child.entry != nullptr) {
        return make_error(ErrorCode::kConflict,
                          "nothing was restored, since {} exists and the removal has a file of "
                          "that path; move it away, or restore with --to",
                          escape_text(child.target_path.native()));
      }
    }
    return {};
  }

  /// The names that other removed directories had at this path stay in the trash.
  void add_children(const Step& step, InodeId target_directory, std::vector<Step>& steps) const {
    const auto is_own_entry = [&](const pb::TrashEntry& entry) {
      return !removed_directories_.contains(entry.directory()) ||
             (step.entry != nullptr && entry.directory() == step.entry->inode());
    };
    for (const auto& [name, child] : step.node->children) {
      const pb::TrashEntry* entry = find_newest_entry(child, is_own_entry);
      const fs::path source_path = step.source_path / name;
      if (entry != nullptr || child.entries.empty() || find_directory(source_, source_path) != 0)
        steps.push_back({&child, entry, source_path, step.target_path / name, target_directory});
    }
  }

  MountPath& source_;
  MountPath& target_;
  const TrashListing& listing_;
  RestoreReport& report_;
  absl::flat_hash_set<InodeId> removed_directories_;
  TrashEntrySet attempted_entries_;
};

/// Returns nullopt unless `path` is a directory.
Result<std::optional<pb::DirectoryRemoval>> fetch_last_removal(MountPath& path) {
  const InodeId directory = find_directory(path, path.get_absolute_path());
  if (directory == 0) return std::nullopt;
  return TRY(fetch_trash_directory(path.client, directory)).last_removal();
}

/// Returns whether the directory at `target` is the one that a restore of `source` has brought
/// back, and whether `filter` would select it again.
Result<bool> is_restored_from(const MountPath& source, const TrashListing& listing,
                              MountPath& target, const TrashFilter& filter) {
  const auto removal = TRY(fetch_last_removal(target));
  if (!removal || removal->index() == 0) return false;
  const fs::path path = source.get_absolute_path();
  if (!filter.id.empty()) {
    return filter.id ==
           format_trash_id(find_directory(target, target.get_absolute_path()), removal->index());
  }
  return &source != &target &&
         removal->name_checksum() == compute_crc32c(path.filename().native()) &&
         (removal->parent() == find_directory(source, path.parent_path()) ||
          std::ranges::count(listing.ancestors, removal->parent(), &pb::TrashEntry::inode) != 0);
}

/// Restores what is left below `target` of the directories that an interrupted restore has moved
/// there. `selected` is what that restore has still found at its source.
Status finish_moved_directories(MountPath& target, const TrashEntrySet& selected,
                                std::optional<uint32_t> user, RestoreReport& report) {
  const TrashListing listing = TRY(fetch_trash(target, user));
  TrashEntrySet unfinished = select_unfinished_entries(listing);
  absl::flat_hash_set<uint64_t> removal_ids;
  for (const pb::TrashEntry* entry : selected.empty() ? unfinished : selected)
    removal_ids.insert(entry->removal().id());
  if (selected.empty() && removal_ids.size() > 1) return {};
  absl::erase_if(unfinished, [&](const pb::TrashEntry* entry) {
    return !removal_ids.contains(entry->removal().id());
  });
  return unfinished.empty() ? Status()
                            : TrashRestorer(target, target, listing, report).run(unfinished);
}

}  // namespace

Result<RestoreReport> restore_trash(MountPath& source, const std::string& target_path,
                                    const TrashFilter& filter, std::optional<uint32_t> user) {
  std::optional<MountPath> other_path;
  if (!target_path.empty()) other_path = TRY(MountPath::resolve(target_path));
  MountPath& target = other_path ? *other_path : source;
  TRY(target.client.resolve_writable_inode(target.existing_directory));
  TRY(source.client.resolve_writable_inode(source.existing_directory));
  TRY(source.client.resolve_inode(target.existing_directory));
  const TrashListing listing = TRY(fetch_trash(source, user));
  // An earlier mount does not relate the entries to the removals of their directories.
  if (std::ranges::any_of(listing.entries, [](const auto& entry) { return S_ISDIR(entry.mode()); }))
    TRY(fetch_trash_directory(source.client,
                              TRY(source.client.resolve_inode(source.existing_directory))));
  // The remaining entries of an interrupted restore have followed their directory.
  if (TRY(is_restored_from(source, listing, target, filter))) {
    TrashFilter remaining = filter;
    remaining.id.clear();
    if (!filter.removals.empty()) return restore_trash(target, {}, remaining, user);
    const TrashListing moved = other_path ? TRY(fetch_trash(target, user)) : listing;
    const TrashEntrySet unfinished = select_unfinished_entries(moved);
    if (unfinished.empty()) {
      return make_error(ErrorCode::kConflict, "{} is the restored directory already",
                        escape_text(target.get_absolute_path().native()));
    }
    RestoreReport report;
    TrashRestorer restorer(target, target, moved, report);
    TRY(restorer.run(unfinished));
    restorer.report_other_entries();
    return report;
  }
  RestoreReport report;
  const auto selected = select_entries(source, listing, filter, TRY(fetch_last_removal(source)));
  if (other_path && find_directory(target, target.get_absolute_path()) != 0 &&
      (selected || listing.entries.empty()))
    TRY(finish_moved_directories(target, selected.value_or(TrashEntrySet()), user, report));
  if (!selected)
    return report.restored_count != 0 ? Result<RestoreReport>(report)
                                      : std::unexpected(selected.error());
  for (const pb::TrashEntry* entry : *selected) {
    if (other_path && entry->path() == source.relative_path)
      TRY(check_target_type(target_path, entry->mode()));
  }
  TrashRestorer restorer(source, target, listing, report);
  TRY(restorer.run(*selected, std::ranges::count(filter.removals, "all") != 0));
  restorer.report_other_entries();
  return report;
}

}  // namespace exnode::cli
