#include "mount/entry_commands.h"

#include <cstdio>

#include "exnode/privilege_bits.h"
#include "mount/permission_check.h"

namespace exnode::mount {
namespace {

/// A directory's move to another parent needs shard 0, and cannot be interrupted once it is sent.
Status wait_for_rename_lock_shard(Request& request, const LeaseKey& entry) {
  MountState& mount = request.mount;
  if (mount.meta.has_leader(kRootShard)) return {};
  const auto record = TRY(mount.names.look_up(entry, request.get_stop_token()));
  if (record && S_ISDIR(record->mode()))
    TRY(mount.names.fetch_inode(kRootInode, request.get_stop_token()));
  return {};
}

}  // namespace

Result<pb::Inode> send_creation(Request& request, pb::CreateRequest command) {
  return run_checked_change(request, [&](PermissionCheck& check) -> Result<pb::Inode> {
    TRY(check.check_addition(command.directory()));
    if ((get_privilege_bits(command.mode()) & S_ISGID) &&
        !TRY(check.can_create_setgid_file(command.directory()))) {
      command.set_mode(command.mode() & ~S_ISGID);
    }
    *command.mutable_preconditions() = check.get_preconditions();
    return request.mount.names.create(command, request.get_stop_token());
  });
}

Result<pb::Inode> send_link(Request& request, pb::LinkRequest command) {
  return run_checked_change(request, [&](PermissionCheck& check) -> Result<pb::Inode> {
    TRY(check.check_link_source(command.inode()));
    TRY(check.check_addition(command.directory()));
    *command.mutable_preconditions() = check.get_preconditions();
    return request.mount.names.link(command, request.get_stop_token());
  });
}

Result<pb::MutationReply> send_removal(Request& request, pb::RemoveRequest command) {
  return run_checked_change(request, [&](PermissionCheck& check) -> Result<pb::MutationReply> {
    TRY(check.check_removal({command.directory(), command.name()}));
    *command.mutable_preconditions() = check.get_preconditions();
    return request.mount.names.remove(command, request.get_stop_token());
  });
}

Result<pb::MutationReply> send_rename(Request& request, pb::RenameRequest command) {
  const LeaseKey source{command.source_directory(), command.source_name()};
  const LeaseKey target{command.target_directory(), command.target_name()};
  return run_checked_change(request, [&](PermissionCheck& check) -> Result<pb::MutationReply> {
    if (source.inode != target.inode) {
      for (const LeaseKey& entry : {source, target})
        TRY(wait_for_rename_lock_shard(request, entry));
    }
    TRY(check.check_removal(source));
    TRY(command.flags() & RENAME_NOREPLACE ? check.check_addition(target.inode)
                                           : check.check_removal(target));
    if (source.inode != target.inode) {
      TRY(check.check_parent_change(source));
      if (command.flags() & RENAME_EXCHANGE) TRY(check.check_parent_change(target));
    }
    *command.mutable_preconditions() = check.get_preconditions();
    return request.mount.names.rename(command, request.get_stop_token());
  });
}

}  // namespace exnode::mount
