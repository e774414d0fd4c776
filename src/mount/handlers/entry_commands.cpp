#include "mount/handlers/entry_commands.h"

#include <cstdio>

#include "client/namespace/project_resolver.h"
#include "exnode/inode_flags.h"
#include "exnode/privilege_bits.h"
#include "mount/permissions/permission_check.h"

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

/// Repeats a link or rename that has failed only because the scan of a project is in progress.
template <typename Send>
auto send_within_project(Request& request, InodeId source, InodeId target, Send send)
    -> decltype(send()) {
  // The scans of a few successive projects may each refuse the command.
  for (int remaining_count = 4;; --remaining_count) {
    auto reply = send();
    if (reply || reply.error().posix_errno != EXDEV || remaining_count == 0 ||
        !TRY(client::resolve_common_project(request.mount.meta, source, target,
                                            request.get_stop_token()))) {
      return reply;
    }
  }
}

/// A rename need not visit the shard of a moved inode before its decision, so that shard cannot
/// always check the flags.
Status check_movable(Request& request, const LeaseKey& entry) {
  const auto record = request.mount.names.look_up(entry, request.get_stop_token());
  if (record) return *record ? check_inode_flags(**record) : Status();
  // A dangling entry stays movable.
  return record.error().code == ErrorCode::kPosix ? Status() : std::unexpected(record.error());
}

/// `command` goes to `shard`, and may remove a name of `directory`.
template <typename Command>
Status set_trash_options(Request& request, Command& command, ShardId shard, InodeId directory) {
  const bool is_repetition = command.has_trash();
  command.mutable_trash()->set_user(request.caller.uid);
  return request.mount.trash_periods.prepare_removal(*command.mutable_trash(), is_repetition, shard,
                                                     directory, request.get_stop_token());
}

}  // namespace

Result<pb::Inode> send_creation(Request& request, pb::CreateRequest command) {
  const auto check_change = [&](PermissionCheck& check, pb::CreateRequest& change) -> Status {
    TRY(check.check_addition(change.directory()));
    if ((get_privilege_bits(change.mode()) & S_ISGID) &&
        !TRY(check.can_create_setgid_file(change.directory()))) {
      change.set_mode(change.mode() & ~S_ISGID);
    }
    return {};
  };
  return request.mount.names.create(std::move(command), request.get_stop_token(),
                                    make_authorizer<pb::CreateRequest>(request, check_change));
}

Result<pb::Inode> send_link(Request& request, pb::LinkRequest command) {
  const auto check_change = [&](PermissionCheck& check, const pb::LinkRequest& change) -> Status {
    TRY(check.check_link_source(change.inode()));
    TRY(check.check_addition(change.directory()));
    return {};
  };
  return send_within_project(request, command.inode(), command.directory(), [&] {
    return request.mount.names.link(command, request.get_stop_token(),
                                    make_authorizer<pb::LinkRequest>(request, check_change));
  });
}

Result<pb::MutationReply> send_removal(Request& request, pb::RemoveRequest command) {
  const auto check_change = [&](PermissionCheck& check, pb::RemoveRequest& change) -> Status {
    TRY(check.check_removal({change.directory(), change.name()}));
    return set_trash_options(request, change, get_shard(change.directory()), change.directory());
  };
  return request.mount.names.remove(std::move(command), request.get_stop_token(),
                                    make_authorizer<pb::RemoveRequest>(request, check_change));
}

Result<pb::MutationReply> send_rename(Request& request, pb::RenameRequest command) {
  const LeaseKey source{command.source_directory(), command.source_name()};
  const LeaseKey target{command.target_directory(), command.target_name()};
  const auto check_change = [&](PermissionCheck& check, pb::RenameRequest& change) -> Status {
    if (source.inode != target.inode) {
      for (const LeaseKey& entry : {source, target})
        TRY(wait_for_rename_lock_shard(request, entry));
    }
    TRY(check.check_removal(source));
    TRY(change.flags() & RENAME_NOREPLACE ? check.check_addition(target.inode)
                                          : check.check_removal(target));
    if (source.inode != target.inode) {
      TRY(check.check_parent_change(source));
      if (change.flags() & RENAME_EXCHANGE) TRY(check.check_parent_change(target));
    }
    TRY(check_movable(request, source));
    if (change.flags() & RENAME_EXCHANGE) TRY(check_movable(request, target));
    if (change.flags() == 0)
      return set_trash_options(request, change, get_shard(source.inode), target.inode);
    change.mutable_trash();  // Without options, the shard would look up the flags again.
    return {};
  };
  return send_within_project(request, source.inode, target.inode, [&] {
    return request.mount.names.rename(command, request.get_stop_token(),
                                      make_authorizer<pb::RenameRequest>(request, check_change));
  });
}

}  // namespace exnode::mount
