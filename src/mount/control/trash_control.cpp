#include "mount/control/trash_control.h"

#include <latch>

#include "client/namespace/path_resolver.h"
#include "common/paths.h"
#include "mount/permissions/permission_check.h"
#include "mount/permissions/user_rights.h"
#include "protocol/operations/trash.h"
#include "protocol/reserved_lease_keys.h"
#include "rpc/error_conversion.h"

namespace exnode::mount {
namespace {

/// The kernel does not know that an ioctl has changed `keys`. So this treats them as another
/// mount's changes, and waits until the kernel cannot serve their old values.
void revoke_own_changes(MountState& mount, std::vector<LeaseKey> keys) {
  const auto completion = std::make_shared<std::latch>(std::ssize(keys));
  mount.invalidator.revoke(std::move(keys), [completion](size_t) { completion->count_down(); });
  completion->wait();
}

Status set_period(Request& request, InodeId directory, uint64_t period_ms) {
  MountState& mount = request.mount;
  if (mount.meta.get_cluster()->get_map().format_version() < op::kTrashFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the trash needs format version {}; upgrade every metadata node",
                      op::kTrashFormatVersion);
  }
  const auto check_change = [&](PermissionCheck& check, const pb::SetAttributesRequest&) -> Status {
    Status ownership = check.check_ownership(directory);
    if (!ownership && ownership.error().posix_errno == EPERM) {
      return make_error(
          ErrorCode::kPermissionDenied,
          "permission denied: only the directory's owner or root with CAP_FOWNER may change its "
          "trash");
    }
    return ownership;
  };
  PermissionCheck first_check(request, pb::Preconditions{});
  TRY(check_change(first_check, {}));
  if (period_ms != 0) TRY(mount.trash_periods.start_trash(request.get_stop_token()));
  pb::SetAttributesRequest change;
  change.set_inode(directory);
  change.set_trash_period_ms(period_ms);
  TRY(mount.names.set_attributes(
      change, request.get_stop_token(),
      make_authorizer<pb::SetAttributesRequest>(request, check_change, pb::Preconditions())));
  revoke_own_changes(mount, {{directory}});
  return {};
}

Result<pb::TrashPeriod> configure_trash(Request& request,
                                        const pb::TrashControl::Configure& configure) {
  if (configure.has_new_period_ms())
    TRY(set_period(request, configure.directory(), configure.new_period_ms()));
  return request.mount.trash_periods.find_period(configure.directory(), request.get_stop_token());
}

Result<pb::ListTrashReply> list_entries(Request& request, const pb::TrashControl::List& list) {
  client::MetaClient& meta = request.mount.meta;
  if (meta.get_cluster()->get_map().format_version() < op::kTrashFormatVersion) return {};
  pb::ListTrashReply page = TRY(meta.call(op::kListTrash, list.shard(), list.page(),
                                          make_user_call_options(request, op::kListTrash)));
  std::vector<InodeId> directories;
  for (const pb::TrashEntry& entry : page.entries()) directories.push_back(entry.directory());
  const auto paths = TRY(client::resolve_directory_paths(meta, list.root(), directories,
                                                         {.stop_token = request.get_stop_token()}));
  google::protobuf::RepeatedPtrField<pb::TrashEntry> selected_entries;
  for (pb::TrashEntry& entry : *page.mutable_entries()) {
    const auto directory = paths.find(entry.directory());
    if (directory == paths.end()) continue;
    entry.set_path(join_path(directory->second, entry.name()));
    if (is_path_within(entry.path(), list.path()) ||
        (S_ISDIR(entry.mode()) && is_path_within(list.path(), entry.path()))) {
      *selected_entries.Add() = std::move(entry);
    }
  }
  page.mutable_entries()->Swap(&selected_entries);
  return page;
}

Status restore_entry(Request& request, const pb::TrashEntry& entry, bool has_file_override) {
  MountState& mount = request.mount;
  pb::LinkRequest link;
  link.set_directory(entry.directory());
  link.set_name(entry.name());
  link.set_inode(entry.inode());
  link.mutable_trash()->set_user(request.caller.uid);
  link.mutable_trash()->set_has_file_override(has_file_override);
  *link.mutable_trash()->mutable_restored_entry() = entry.key();
  // The owner of a read-only directory could change its mode, and a restore must keep that mode.
  const auto check_change = [&](PermissionCheck& check, const pb::LinkRequest&) {
    return check.check_ownership(entry.directory()) ? Status()
                                                    : check.check_addition(entry.directory());
  };
  mount.kernel_inodes.get_link_removals().finish_removal(entry.inode());
  TRY(mount.names.link(
      std::move(link), request.get_stop_token(),
      make_authorizer<pb::LinkRequest>(request, check_change, pb::Preconditions())));
  mount.removed_inodes.erase_record(entry.inode());
  return {};
}

Result<pb::TrashRestoreReply> restore_entries(Request& request,
                                              const pb::TrashControl::Restore& restore) {
  if (restore.entries_size() > op::kMaxTrashBatch) {
    return make_error(ErrorCode::kInvalidArgument, "a restore has {} entries; the limit is {}",
                      restore.entries_size(), op::kMaxTrashBatch);
  }
  const client::CallOptions caller = make_user_call_options(request, op::kPurgeTrash);
  const bool has_file_override = caller.user == 0 && !caller.user_rights.lacks_file_override();
  pb::TrashRestoreReply reply;
  std::map<InodeId, Status> directories;
  std::vector<LeaseKey> changed_keys;
  for (int index = 0; index < restore.entries_size(); ++index) {
    const pb::TrashEntry& entry = restore.entries(index);
    const auto [directory, is_new] = directories.try_emplace(entry.directory());
    if (is_new) {
      directory->second =
          PermissionCheck(request, pb::Preconditions()).check_ancestors(entry.directory());
      changed_keys.push_back({entry.directory()});
      changed_keys.push_back(client::make_listing_key(entry.directory()));
    }
    Status status = directory->second;
    if (status) status = restore_entry(request, entry, has_file_override);
    if (!status) (*reply.mutable_errors())[index] = rpc::encode_error(status.error());
    changed_keys.push_back({entry.directory(), entry.name()});
    changed_keys.push_back({entry.inode()});
  }
  revoke_own_changes(request.mount, std::move(changed_keys));
  return reply;
}

}  // namespace

Result<std::string> run_trash_request(Request& request, const pb::TrashControl& control) {
  if (control.has_configure())
    return TRY(configure_trash(request, control.configure())).SerializeAsString();
  if (control.has_list()) return TRY(list_entries(request, control.list())).SerializeAsString();
  return TRY(restore_entries(request, control.restore())).SerializeAsString();
}

}  // namespace exnode::mount
