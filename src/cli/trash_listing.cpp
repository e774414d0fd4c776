#include "cli/trash_listing.h"

#include "common/paths.h"
#include "common/text.h"
#include "proto/control.pb.h"

namespace exnode::cli {

std::string format_trash_id(const pb::TrashEntry& entry) {
  return fmt::format("{}.{}", get_shard(entry.inode()), entry.key().index());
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

Result<TrashListing> fetch_trash(MountPath& path, const TrashFilter& filter) {
  pb::ControlRequest request;
  pb::TrashControl::List& list = *request.mutable_trash()->mutable_list();
  list.set_root(TRY(path.client.resolve_inode(path.client.get_mount_point())));
  list.set_path(path.relative_path);
  if (filter.user) list.mutable_page()->set_user(*filter.user);
  TrashListing listing;
  bool has_selected_id = false;
  const auto add_entry = [&](pb::TrashEntry& entry) {
    if (!is_path_within(entry.path(), path.relative_path))
      return listing.ancestors.push_back(std::move(entry));
    if (!filter.id.empty() && entry.path() == path.relative_path) {
      if (format_trash_id(entry) != filter.id) return;
      has_selected_id = true;
    }
    if (filter.matches_age(entry)) listing.entries.push_back(std::move(entry));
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
  if (!filter.id.empty() && !has_selected_id) {
    return make_error(ErrorCode::kNotFound, "the trash has no entry with ID '{}' for {}",
                      escape_text(filter.id), escape_text(path.get_absolute_path().native()));
  }
  const auto is_before = [](const pb::TrashEntry& left, const pb::TrashEntry& right) {
    const auto order = left.path() <=> right.path();
    return order != 0 ? order < 0 : left.removal_time_ns() > right.removal_time_ns();
  };
  std::ranges::sort(listing.entries, is_before);
  std::ranges::sort(listing.ancestors, is_before);
  return listing;
}

}  // namespace exnode::cli
