// Requests that read or change one directory entry.
#include "mount/handlers/entry_handlers.h"

#include <cstdio>
#include <thread>

#include "mount/handlers/attributes.h"
#include "mount/handlers/entry_commands.h"
#include "mount/handlers/export_lookups.h"
#include "mount/handlers/rename_targets.h"
#include "mount/handlers/reply_timeouts.h"
#include "mount/permissions/permissions.h"

namespace exnode::mount {
namespace {

/// Answers for the index directory of SelfClient, or for a file in it.
Status look_up_in_index(Request& request, const LeaseKey& entry) {
  if (!request.is_internal()) return make_posix_error(ENOENT);
  fuse_entry_param reply = make_index_entry();
  if (entry.inode == SelfClient::kIndexInode) {
    const InodeId inode = std::stoull(entry.name);
    if (inode == 0) return make_posix_error(ENOENT);  // See SelfClient::pin_index.
    reply = make_entry(request, entry,
                       TRY(request.mount.names.get_inode(inode, request.get_stop_token())));
  }
  fuse_reply_entry(request.prepare_reply(), &reply);
  return {};
}

std::optional<DirectoryNodes::Choice> acquire_directory_node(Request& request, const char* name,
                                                             const pb::Inode& record) {
  if (!S_ISDIR(record.mode())) return std::nullopt;
  const NodeEntry entry{request.node, name};
  if (request.is_internal()) {
    return request.mount.directory_nodes.acquire_node(
        record.id(), entry, DirectoryNodes::Lookup::kProbe, request.caller.pid);
  }
  MountState& mount = request.mount;
  const auto choice = mount.directory_moves.acquire_node(record.id(), entry, request.caller.pid,
                                                         request.get_stop_token());
  // Just after a change of node, update_other_nodes would wait for each entry timeout granted now.
  if (mount.directory_nodes.get_activation_time(choice.node) > Clock::now() - kMaxKernelTimeout) {
    mount.timeouts.mark_shared(record.id());
  }
  return choice;
}

Status handle_lookup(Request& request, fuse_ino_t directory, const char* name) {
  if (is_export_lookup(name)) return handle_export_lookup(request, directory, name);
  MountState& mount = request.mount;
  const LeaseKey entry{directory, name};
  if (directory == SelfClient::kIndexInode ||
      (directory == kRootInode && name == mount.self_client.get_index_name())) {
    return look_up_in_index(request, entry);
  }
  TRY(check_search(request, directory));
  mount.directory_moves.finish_move(request.caller.pid, {request.node, name},
                                    request.get_stop_token());
  if (mount.directory_moves.take_refusal(request.caller.pid, {request.node, name}))
    return make_posix_error(ESTALE);
  const TimePoint start_time = Clock::now();
  const auto lookup = mount.invalidator.get_entry_notifier().start_lookup(directory);
  auto record = TRY(mount.names.look_up(entry, request.get_stop_token()));
  // The cache names a removed file until the reply to this mount's own removal, which can wait for
  // other mounts. Opening that file would fail.
  if (record && mount.open_inodes.is_released(record->id())) {
    mount.names.get_cache().erase(entry);
    record = TRY(mount.names.look_up(entry, request.get_stop_token()));
  }
  if (!request.is_internal()) {
    if (const auto substitute =
            record ? TRY(find_substitute_target(request, entry, *record, start_time))
                   : std::nullopt) {
      mount.recent_lookups.record_hidden_target(entry, record->id());
      fuse_reply_entry(request.prepare_reply(), &*substitute);
      return {};
    }
    mount.recent_lookups.add_lookup(request.caller.pid, entry, record ? record->id() : 0);
    mount.directory_moves.move_stale_dentry({request.node, name}, record ? record->id() : 0,
                                            request.get_stop_token());
  }
  const fuse_entry_param reply =
      record ? make_entry(request, entry, *record, acquire_directory_node(request, name, *record))
             : make_absent_entry(request, entry);
  fuse_reply_entry(request.prepare_reply(), &reply);
  return {};
}

Status handle_forget_multi(Request& request, size_t count, fuse_forget_data* nodes) {
  MountState& mount = request.mount;
  const TimePoint start_time = Clock::now();
  for (const fuse_forget_data& node : std::span(nodes, count)) {
    const InodeId inode = mount.directory_nodes.get_inode(node.ino);
    mount.directory_nodes.forget_node(node.ino, node.nlookup);
    if (!mount.kernel_inodes.forget_inode(inode, node.nlookup)) continue;
    mount.removed_inodes.erase_record(inode);
    mount.former_modes.forget_inode(inode);
    mount.pages.forget_inode(inode);
    mount.pending_grants.forget_inode(inode, start_time);
  }
  fuse_reply_none(request.prepare_reply());
  return {};
}

Status handle_forget(Request& request, NodeId node, uint64_t lookup_count) {
  fuse_forget_data data{node, lookup_count};
  return handle_forget_multi(request, 1, &data);
}

Status create_and_reply(Request& request, const LeaseKey& entry, pb::CreateRequest details) {
  const pb::Inode record = TRY(create_inode(request, entry, std::move(details)));
  const fuse_entry_param reply = make_entry(request, entry, record);
  fuse_reply_entry(request.prepare_reply(), &reply);
  return {};
}

Status handle_mknod(Request& request, fuse_ino_t directory, const char* name, mode_t mode,
                    dev_t device) {
  if (request.is_squashed && (S_ISCHR(mode) || S_ISBLK(mode))) return make_posix_error(EPERM);
  pb::CreateRequest details;
  details.set_mode(mode);
  details.set_device(device);
  return create_and_reply(request, {directory, name}, std::move(details));
}

Status handle_mkdir(Request& request, fuse_ino_t directory, const char* name, mode_t mode) {
  return handle_mknod(request, directory, name, S_IFDIR | mode, 0);
}

Status handle_symlink(Request& request, const char* target, NodeId parent, const char* name) {
  pb::CreateRequest details;
  details.set_mode(S_IFLNK | ACCESSPERMS);
  details.set_symlink_target(target);
  return create_and_reply(request, {request.resolve_node(parent), name}, std::move(details));
}

Status handle_link(Request& request, fuse_ino_t inode, NodeId parent, const char* name) {
  const InodeId directory = request.resolve_node(parent);
  request.mount.kernel_inodes.get_link_removals().finish_removal(inode);
  const LeaseKey entry{directory, name};
  const auto mutation = start_mutation(request, entry);
  pb::LinkRequest link;
  link.set_directory(directory);
  link.set_name(name);
  link.set_inode(inode);
  const pb::Inode record = TRY(send_link(request, std::move(link)));
  track_entry_change(request.mount, entry);
  request.mount.recent_lookups.add_name(entry, inode);
  request.mount.invalidator.update_other_nodes(parent, name);
  const ForcedReplyScope forced_reply(request, inode);
  fuse_entry_param reply = make_entry(request, entry, record);
  reply.attr_timeout = 0;  // The kernel applies these attributes even over a later invalidation.
  fuse_reply_entry(request.prepare_reply(), &reply);
  return {};
}

/// See LinkRemovals::start_removal.
Result<std::shared_ptr<void>> start_link_removal(Request& request, const LeaseKey& entry) {
  MountState& mount = request.mount;
  const auto record = mount.names.look_up(entry, request.get_stop_token());
  // A dangling entry stays removable.
  if (!record && record.error().code != ErrorCode::kPosix) return std::unexpected(record.error());
  if (!record || !*record) return nullptr;
  return mount.kernel_inodes.get_link_removals().start_removal(**record, mount.self_client);
}

template <bool kIsDirectory>
Status handle_remove(Request& request, fuse_ino_t directory, const char* name) {
  const auto mutation = start_mutation(request, {directory, name});
  const auto link_removal =
      kIsDirectory ? nullptr : TRY(start_link_removal(request, {directory, name}));
  pb::RemoveRequest remove;
  remove.set_directory(directory);
  remove.set_name(name);
  remove.set_is_directory(kIsDirectory);
  const TimePoint start_time = Clock::now();
  const auto reply = TRY(send_removal(request, std::move(remove)));
  track_entry_change(request.mount, {directory, name});
  if (kIsDirectory) request.mount.directory_nodes.record_removal({request.node, name}, start_time);
  request.mount.recent_lookups.remove_name({directory, name}, reply.inode().id());
  request.mount.removed_inodes.add_records(reply);
  request.mount.open_inodes.remove_holds(reply, request.caller.uid);
  request.mount.inode_count.invalidate_count();
  request.mount.invalidator.update_other_nodes(request.node, name);
  return {};
}

/// Returns the inode that an exchange has put at `entry`, or 0 if it finds none.
InodeId find_exchanged_inode(Request& request, const LeaseKey& entry) {
  const auto record = request.mount.names.look_up(entry, request.get_stop_token());
  return record && *record ? (*record)->id() : 0;
}

/// The kernel moves its `entry` with its timeout. If another mount had put `renamed_inode` there
/// instead, that timeout must pass first.
void wait_for_outdated_entry(KernelTimeouts& timeouts, const LeaseKey& entry,
                             InodeId renamed_inode) {
  const InodeId granted_inode = timeouts.get_granted_inode(entry);
  if (timeouts.is_shared(entry.inode) && granted_inode != renamed_inode)
    std::this_thread::sleep_until(timeouts.get_deadline(entry));
}

Status handle_rename(Request& request, fuse_ino_t source_directory, const char* source_name,
                     NodeId target_node, const char* target_name, unsigned flags) {
  MountState& mount = request.mount;
  const InodeId target_directory = mount.directory_nodes.get_inode(target_node);
  if ((flags & ~(RENAME_NOREPLACE | RENAME_EXCHANGE)) != 0) return make_posix_error(EINVAL);
  const LeaseKey source{source_directory, source_name};
  const LeaseKey target{target_directory, target_name};
  const auto source_mutation = start_mutation(request, source);
  const auto target_mutation = start_mutation(request, target);
  const auto cached_source = mount.names.get_cache().find_entry(source);
  const auto link_removal = flags == 0 ? TRY(start_link_removal(request, target)) : nullptr;

  pb::RenameRequest rename;
  std::optional<KernelTimeouts::CrossShardRename> cross_shard_rename;
  if (const ShardId shard = get_shard(target_directory); shard != get_shard(source_directory)) {
    rename.set_target_session(
        TRY(mount.meta.get_session(shard, {.stop_token = request.get_stop_token()})));
    cross_shard_rename.emplace(mount.timeouts, source, target);
  }
  rename.set_source_directory(source_directory);
  rename.set_source_name(source_name);
  rename.set_target_directory(target_directory);
  rename.set_target_name(target_name);
  rename.set_flags(flags);
  const TimePoint start_time = Clock::now();
  const auto reply = TRY(send_rename(request, std::move(rename)));
  cross_shard_rename.reset();
  track_rename(mount, source, target, (flags & RENAME_EXCHANGE) != 0);
  mount.recent_lookups.move_name(source, target, reply.inode().id());
  if (flags == 0) mount.directory_nodes.record_removal({target_node, target_name}, start_time);
  mount.removed_inodes.add_records(reply);
  mount.open_inodes.remove_holds(reply, request.caller.uid);
  mount.inode_count.invalidate_count();
  const auto exchanged_inode = (flags & RENAME_EXCHANGE)
                                   ? std::optional(find_exchanged_inode(request, source))
                                   : std::nullopt;
  wait_for_outdated_entry(mount.timeouts, source, reply.inode().id());
  if (exchanged_inode) {
    mount.recent_lookups.move_name(target, source, *exchanged_inode);
    wait_for_outdated_entry(mount.timeouts, target, *exchanged_inode);
  }
  // The kernel updates the link count and ctime only of the target that it has looked up.
  if (const InodeId hidden_inode = mount.recent_lookups.take_hidden_target(target))
    mount.synchronizer.invalidate_attributes(hidden_inode);
  mount.directory_nodes.record_rename({request.node, source_name}, {target_node, target_name},
                                      reply.inode().id(), exchanged_inode);
  mount.invalidator.update_other_nodes(request.node, source_name);
  mount.invalidator.update_other_nodes(target_node, target_name);

  // The kernel moves its entry to the new name, with the old name's inode and timeout.
  const auto has_timeout = [&](const LeaseKey& entry) {
    return mount.timeouts.get_deadline(entry) > Clock::now();
  };
  const bool is_covered = cached_source && cached_source->inode == reply.inode().id() &&
                          mount.directory_nodes.is_current(target_node) &&
                          mount.timeouts.adopt_entry(target, cached_source->inode);
  if (!is_covered && has_timeout(source)) mount.invalidator.expire_entry(target);
  if ((flags & RENAME_EXCHANGE) && has_timeout(target)) mount.invalidator.expire_entry(source);
  return {};
}

}  // namespace

Result<pb::Inode> create_inode(Request& request, const LeaseKey& entry, pb::CreateRequest details) {
  const auto mutation = start_mutation(request, entry);
  details.set_directory(entry.inode);
  details.set_name(entry.name);
  details.set_umask(S_ISLNK(details.mode()) ? 0 : request.caller.umask);
  details.set_uid(request.caller.uid);
  details.set_gid(request.caller.gid);
  pb::Inode record = TRY(send_creation(request, std::move(details)));
  track_entry_change(request.mount, entry);
  request.mount.recent_lookups.add_name(entry, record.id());
  request.mount.inode_count.invalidate_count();
  request.mount.invalidator.update_other_nodes(request.node, entry.name);
  return record;
}

void add_entry_handlers(fuse_lowlevel_ops& operations) {
  operations.lookup = serve_inode<handle_lookup>;
  operations.forget = serve<handle_forget>;
  operations.forget_multi = serve<handle_forget_multi>;
  operations.mknod = serve_inode<handle_mknod>;
  operations.mkdir = serve_inode<handle_mkdir>;
  operations.symlink = serve<handle_symlink>;
  operations.link = serve<handle_link>;
  operations.unlink = serve_inode<handle_remove<false>>;
  operations.rmdir = serve_inode<handle_remove<true>>;
  operations.rename = serve_inode<handle_rename>;
}

}  // namespace exnode::mount
