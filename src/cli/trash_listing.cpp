#include "cli/trash_listing.h"

#include <sys/stat.h>

#include "common/paths.h"
#include "proto/control.pb.h"

namespace exnode::cli {

std::string format_trash_id(InodeId inode, uint64_t index) {
  return fmt::format("{}.{}", get_shard(inode), index);
}

std::string format_trash_id(const pb::TrashEntry& entry) {
  return format_trash_id(entry.inode(), entry.key().index());
}

std::string format_removal_id(const pb::TrashEntry& entry) {
  return entry.removal().id() == 0 ? "unknown" : fmt::format("{:012x}", entry.removal().id());
}

bool TrashListing::is_removed_later(const pb::TrashEntry& entry,
                                    const pb::TrashEntry& other) const {
  if (entry.directory() != other.directory() && directories.contains(entry.directory()) &&
      directories.contains(other.directory()))
    return is_removed_later(*directories.at(entry.directory()), *directories.at(other.directory()));
  if (entry.directory() == other.directory() &&
      entry.directory_version() != other.directory_version())
    return entry.directory_version() > other.directory_version();
  return entry.removal_time_ns() > other.removal_time_ns();
}

Result<pb::TrashDirectory> fetch_trash_directory(mount::ControlClient& client, InodeId directory) {
  pb::ControlRequest request;
  request.mutable_trash()->set_describe_directory(directory);
  auto state = TRY(client.send<pb::TrashDirectory>(request));
  if (S_ISDIR(state.mode())) return state;
  return make_error(ErrorCode::kUnsupportedVersion,
                    "this mount runs an earlier release; remount it to restore a directory");
}

Result<bool> can_access_foreign_trash(MountPath& path) {
  pb::ControlRequest request;
  pb::TrashControl::List& list = *request.mutable_trash()->mutable_list();
  list.set_root(TRY(path.client.resolve_inode(path.client.get_mount_point())));
  list.mutable_page()->set_user(UINT32_MAX);  // No process has this ID.
  const auto page = path.client.send<pb::ListTrashReply>(request);
  if (page || page.error().code == ErrorCode::kPermissionDenied) return page.has_value();
  return std::unexpected(page.error());
}

Result<TrashListing> fetch_trash(MountPath& path, std::optional<uint32_t> user) {
  pb::ControlRequest request;
  pb::TrashControl::List& list = *request.mutable_trash()->mutable_list();
  list.set_root(TRY(path.client.resolve_inode(path.client.get_mount_point())));
  list.set_path(path.relative_path);
  if (user) list.mutable_page()->set_user(*user);
  TrashListing listing;
  const auto add_entry = [&](pb::TrashEntry& entry) {
    (is_path_within(entry.path(), path.relative_path) ? listing.entries : listing.ancestors)
        .push_back(std::move(entry));
  };
  const uint32_t shard_count = TRY(path.client.fetch_cluster())->get_shard_count();
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    list.set_shard(shard);
    list.mutable_page()->clear_start();
    for (bool has_more = true; has_more;) {
      auto page = TRY(path.client.send<pb::ListTrashReply>(request));
      for (pb::TrashEntry& entry : *page.mutable_entries()) add_entry(entry);
      has_more = page.has_next_start();
      *list.mutable_page()->mutable_start() = page.next_start();
    }
  }
  const auto is_before = [](const pb::TrashEntry& left, const pb::TrashEntry& right) {
    const auto order = left.path() <=> right.path();
    return order != 0 ? order < 0 : left.removal_time_ns() > right.removal_time_ns();
  };
  std::ranges::sort(listing.entries, is_before);
  std::ranges::sort(listing.ancestors, is_before);
  // A directory's contents belong to its removal, also if that has got an ID of its own.
  for (auto* entries : {&listing.ancestors, &listing.entries}) {
    for (pb::TrashEntry& entry : *entries) {
      if (entry.relation() == pb::TrashEntry::RELATION_CONTENT &&
          listing.directories.contains(entry.directory()))
        entry.mutable_removal()->set_id(listing.directories.at(entry.directory())->removal().id());
      if (S_ISDIR(entry.mode())) listing.directories[entry.inode()] = &entry;
    }
  }
  return listing;
}

}  // namespace exnode::cli
