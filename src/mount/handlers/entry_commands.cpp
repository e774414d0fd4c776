#include "mount/handlers/entry_commands.h"

#include <cstdio>

#include "client/namespace/project_resolver.h"
#include "common/hash.h"
#include "common/random.h"
#include "exnode/inode_flags.h"
#include "exnode/privilege_bits.h"
#include "mount/permissions/permission_check.h"
#include "protocol/operations/trash.h"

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
/// always check the flags. This waits for no intent, since the rename holds its own.
Status check_movable(Request& request, InodeId inode, InodeId directory) {
  if (inode == 0 || get_shard(inode) == get_shard(directory)) return {};
  MountState& mount = request.mount;
  if (const auto cached = mount.names.get_cache().find_inode(inode))
    return check_inode_flags(*cached->record);
  pb::GetInodesRequest query;
  query.add_inodes(inode);
  const auto reply = TRY(mount.meta.call(op::kGetInodes, get_shard(inode), query,
                                         {.stop_token = request.get_stop_token()}));
  // A dangling entry stays movable.
  return reply.inodes().empty() ? Status() : check_inode_flags(reply.inodes(0));
}

/// `command` goes to `shard`, and may remove a name.
template <typename Command>
Status start_trash_options(Request& request, Command& command, ShardId shard) {
  const bool is_repetition = command.has_trash();
  command.mutable_trash()->set_user(request.caller.uid);
  return is_repetition
             ? request.mount.trash_periods.refresh_trash_use(shard, request.get_stop_token())
             : Status();
}

/// No shard verifies the period, so this must run as a client::DependencyReader.
Status set_trash_period(Request& request, pb::TrashOptions& options, InodeId directory,
                        std::string_view name) {
  client::TrashPeriods& periods = request.mount.trash_periods;
  if (!periods.is_trash_in_use()) return {};
  options.set_period_ms(
      name.starts_with(op::kPartialCopyPrefix)
          ? 0
          : TRY(periods.find_period(directory, request.get_stop_token())).period_ms());
  return {};
}

/// Returns whether the trash may keep the last name of `state`. It keeps a directory also for the
/// entries below it.
bool may_keep_name(const pb::TrashOptions& options, const pb::ObservedState& state) {
  const InodeId inode = state.entries().rbegin()->inode();
  const bool is_file = std::ranges::count(state.inodes(), inode, &pb::InodeVersion::inode) > 0;
  return options.has_period_ms() && (options.period_ms() != 0 || !is_file);
}

}  // namespace

pb::Removal describe_removal(const Request& request) {
  constexpr int kIdBitCount = 48;
  static const uint64_t mount_nonce = generate_random_id();
  pb::Removal removal;
  const auto process = request.inspector.find_process();
  if (!process) return removal;
  // A file server removes names for many users.
  uint64_t id = mount_nonce;
  for (const uint64_t value :
       {static_cast<uint64_t>(process->id), process->start_ticks, uint64_t{request.caller.uid}})
    id = mix_bits(id + value);
  removal.set_id(std::max<uint64_t>(id >> (64 - kIdBitCount), 1));
  removal.set_program(process->name);
  return removal;
}

Result<pb::Inode> send_creation(Request& request, pb::CreateRequest command) {
  const auto check_change = [&](PermissionCheck& check, pb::CreateRequest& change) -> Status {
    TRY(check.check_addition(change.directory()));
    if ((get_privilege_bits(change.mode()) & S_ISGID) &&
        !TRY(check.can_create_setgid_file(change.directory()))) {
      change.set_mode(change.mode() & ~S_ISGID);
    }
    return {};
  };
  const InodeId directory = command.directory();
  request.mount.removals.record_addition(directory);
  auto record =
      request.mount.names.create(std::move(command), request.get_stop_token(),
                                 make_authorizer<pb::CreateRequest>(request, check_change));
  if (record && !S_ISDIR(record->mode()))
    request.mount.removals.record_creation(directory, request.caller.pid, record->id());
  return record;
}

Result<pb::Inode> send_link(Request& request, pb::LinkRequest command) {
  const auto check_change = [&](PermissionCheck& check, const pb::LinkRequest& change) -> Status {
    TRY(check.check_link_source(change.inode()));
    TRY(check.check_addition(change.directory()));
    return {};
  };
  request.mount.removals.record_addition(command.directory());
  return send_within_project(request, command.inode(), command.directory(), [&] {
    return request.mount.names.link(command, request.get_stop_token(),
                                    make_authorizer<pb::LinkRequest>(request, check_change));
  });
}

Result<pb::MutationReply> send_removal(Request& request, pb::RemoveRequest command) {
  const auto check_change = [&](PermissionCheck& check, pb::RemoveRequest& change) -> Status {
    TRY(check.check_removal({change.directory(), change.name()}));
    return start_trash_options(request, change, get_shard(change.directory()));
  };
  RemovalTracker& removals = request.mount.removals;
  const InodeId directory = command.directory();
  const auto is_own_thread = [&](pid_t thread) {
    return thread == request.caller.pid || request.inspector.shares_process_with(thread);
  };
  uint64_t removal_id = 0;
  InodeId removed_inode = 0;
  const auto complete_change = [&](pb::RemoveRequest& change,
                                   const pb::ObservedState& state) -> Status {
    pb::TrashOptions& options = *change.mutable_trash();
    TRY(set_trash_period(request, options, directory, change.name()));
    if (!may_keep_name(options, state)) return {};
    *options.mutable_removal() = describe_removal(request);
    removal_id = options.removal().id();
    removed_inode = state.entries(0).inode();
    if (removal_id == 0) return {};
    // Each of a process's journals and lock files, and each directory that had no other files, is a
    // removal of its own: nothing tells which of them were one state.
    const uint64_t temporary_id = RemovalTracker::make_temporary_id(removal_id);
    if (change.is_directory()
            ? removals.find_pass(removed_inode, removal_id) == 0 &&
                  removals.find_pass(removed_inode, temporary_id) != 0
            : removals.is_temporary_file(directory, removed_inode, is_own_thread)) {
      removal_id = temporary_id;
      options.mutable_removal()->set_id(
          RemovalTracker::make_temporary_id(temporary_id + removed_inode));
    }
    options.mutable_removal()->set_pass(
        removals.record_removal(directory, removal_id, Clock::now(), is_own_thread));
    options.set_content_pass(removals.find_pass(removed_inode, removal_id));
    return {};
  };
  auto reply = request.mount.names.remove(std::move(command), request.get_stop_token(),
                                          make_authorizer<pb::RemoveRequest>(request, check_change),
                                          complete_change);
  if (removal_id == 0) return reply;
  removals.record_removal(directory, removal_id, Clock::now(), is_own_thread);
  if (reply) removals.erase_directory(removed_inode);
  return reply;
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
    if (change.flags() == 0) return start_trash_options(request, change, get_shard(source.inode));
    change.mutable_trash();  // Without options, the shard would look up the flags again.
    return {};
  };
  const auto complete_change = [&](pb::RenameRequest& change,
                                   const pb::ObservedState& state) -> Status {
    TRY(check_movable(request, state.entries(0).inode(), source.inode));
    if (change.flags() & RENAME_EXCHANGE)
      return check_movable(request, state.entries(1).inode(), target.inode);
    if (change.flags() != 0) return {};
    pb::TrashOptions& options = *change.mutable_trash();
    TRY(set_trash_period(request, options, target.inode, target.name));
    if (may_keep_name(options, state) && !options.has_removal())
      *options.mutable_removal() = describe_removal(request);
    return {};
  };
  request.mount.removals.record_addition(target.inode);
  return send_within_project(request, source.inode, target.inode, [&] {
    return request.mount.names.rename(command, request.get_stop_token(),
                                      make_authorizer<pb::RenameRequest>(request, check_change),
                                      complete_change);
  });
}

}  // namespace exnode::mount
