#include "mount/control/trash_control.h"

#include <absl/container/flat_hash_set.h>
#include <unistd.h>

#include <latch>

#include "client/namespace/path_resolver.h"
#include "common/hash.h"
#include "common/paths.h"
#include "exnode/posix_acl.h"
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
  if (period_ms != 0 && period_ms != op::kInheritedTrashPeriodMs)
    TRY(mount.trash_periods.start_trash(request.get_stop_token()));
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

bool has_file_override(Request& request) {
  const client::CallOptions caller = make_user_call_options(request, op::kPurgeTrash);
  return caller.user == 0 && !caller.user_rights.lacks_file_override();
}

/// Relates `entry` to the last removal of its `directory`.
void set_relation(pb::TrashEntry& entry, const pb::Inode& directory) {
  const pb::DirectoryRemoval& last = directory.last_removal();
  pb::Removal& removal = *entry.mutable_removal();
  if (entry.directory_version() >= last.version() && directory.link_count() != 0) return;
  const bool has_same_process = removal.id() != 0 && removal.id() == last.removal_id();
  const bool is_content = has_same_process && removal.pass() != 0 && removal.pass() == last.pass();
  entry.set_relation(is_content ? pb::TrashEntry::RELATION_CONTENT
                                : pb::TrashEntry::RELATION_EARLIER);
  // What that process had removed before is a removal of its own.
  if (has_same_process && !is_content) removal.set_id(mix_bits(removal.id()) >> 16 | 1);
}

Result<pb::ListTrashReply> list_entries(Request& request, const pb::TrashControl::List& list) {
  client::MetaClient& meta = request.mount.meta;
  if (meta.get_cluster()->get_map().format_version() < op::kTrashFormatVersion) return {};
  pb::ListTrashReply page = TRY(meta.call(op::kListTrash, list.shard(), list.page(),
                                          make_user_call_options(request, op::kListTrash)));
  std::vector<InodeId> directories;
  for (const pb::TrashEntry& entry : page.entries()) directories.push_back(entry.directory());
  const client::InodeMap records = TRY(client::fetch_ancestors(
      meta, list.root(), directories, {.stop_token = request.get_stop_token()}));
  PermissionCheck check(request, pb::Preconditions());
  for (const auto& [id, record] : records) check.add_record(record);
  const bool sees_all = has_file_override(request);
  absl::flat_hash_set<uint64_t> own_removals;
  for (const pb::TrashEntry& entry : page.entries()) {
    if (entry.remover() == request.caller.uid && entry.removal().id() != 0)
      own_removals.insert(entry.removal().id());
  }
  const auto is_visible = [&](const pb::Inode& record, bool is_parent_hidden) -> Result<bool> {
    // The caller's trash has this directory's own entry, with its name.
    if (record.link_count() == 0 &&
        (check.is_owner(record) || own_removals.contains(record.last_removal().removal_id())))
      return true;
    if (is_parent_hidden) return false;
    // The owner of a directory could change its mode.
    const auto parent = records.find(record.parent());
    if (sees_all || parent == records.end() || check.is_owner(parent->second)) return true;
    const bool is_name_known = check.is_owner(record) ||
                               ("/" + list.path() + "/").contains("/" + record.link_name() + "/");
    const Status access = check.check_access(record.parent(), is_name_known ? X_OK : R_OK | X_OK);
    if (access || access.error().posix_errno == EACCES) return access.has_value();
    return std::unexpected(access.error());
  };
  const auto paths =
      TRY(client::resolve_directory_paths(records, list.root(), directories, is_visible));
  google::protobuf::RepeatedPtrField<pb::TrashEntry> selected_entries;
  for (pb::TrashEntry& entry : *page.mutable_entries()) {
    const auto directory = paths.find(entry.directory());
    if (directory == paths.end()) continue;
    entry.set_path(join_path(directory->second, entry.name()));
    if (records.contains(entry.directory())) set_relation(entry, records.at(entry.directory()));
    if (is_path_within(entry.path(), list.path()) ||
        (S_ISDIR(entry.mode()) && is_path_within(list.path(), entry.path()))) {
      *selected_entries.Add() = std::move(entry);
    }
  }
  page.mutable_entries()->Swap(&selected_entries);
  return page;
}

Result<pb::TrashDirectory> describe_directory(Request& request, InodeId directory) {
  PermissionCheck check(request, pb::Preconditions());
  const pb::Inode record =
      TRY(request.mount.names.fetch_inode(directory, request.get_stop_token()));
  if (!S_ISDIR(record.mode())) return make_posix_error(ENOTDIR);
  if (!has_file_override(request) && !check.is_owner(record)) TRY(check.check_ancestors(directory));
  pb::TrashDirectory description;
  description.set_mode(record.mode());
  description.set_uid(record.uid());
  description.set_gid(record.gid());
  *description.mutable_last_removal() = record.last_removal();
  for (const std::string_view name : {kAccessAclName, kDefaultAclName}) {
    const auto value = TRY(find_xattr(request, record, name));
    if (!value) continue;
    description.add_acls()->set_name(std::string(name));
    description.mutable_acls()->rbegin()->set_value(*value);
  }
  return description;
}

/// Whoever has removed another user's file may restore it only while they can reach its directory.
Status check_restore_source(Request& request, PermissionCheck& check, const pb::TrashEntry& entry) {
  const auto record = check.get_record(entry.inode());
  if (!record && record.error().posix_errno != ESTALE) return std::unexpected(record.error());
  if (record && check.is_owner(**record)) return {};
  pb::ListTrashRequest query;
  *query.mutable_start() = entry.key();
  query.set_limit(1);
  const auto page = TRY(request.mount.meta.call(op::kListTrash, get_shard(entry.inode()), query,
                                                make_user_call_options(request, op::kListTrash)));
  if (page.entries().empty() || page.entries(0).key().index() != entry.key().index())
    return make_posix_error(ENOENT, "the entry is no longer in your trash");
  TRY(check.check_ancestors(page.entries(0).directory()));
  return check.check_access(page.entries(0).directory(), X_OK);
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
  const auto check_change = [&](PermissionCheck& check, const pb::LinkRequest&) -> Status {
    if (!has_file_override) TRY(check_restore_source(request, check, entry));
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
  const bool restores_all = has_file_override(request);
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
    if (status) status = restore_entry(request, entry, restores_all);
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
  if (control.has_restore())
    return TRY(restore_entries(request, control.restore())).SerializeAsString();
  if (control.has_describe_directory())
    return TRY(describe_directory(request, control.describe_directory())).SerializeAsString();
  return make_error(ErrorCode::kUnsupportedVersion, "the mount does not know this trash request");
}

}  // namespace exnode::mount
