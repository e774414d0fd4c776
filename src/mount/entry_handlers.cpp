// Requests that read or change one directory entry.
#include "mount/entry_handlers.h"

#include <cstdio>

#include "mount/attributes.h"
#include "mount/root_squash.h"

namespace exnode::mount {
namespace {

/// Answers for the index directory of SelfClient, or for a file in it.
Status look_up_in_index(Request& request, const LeaseKey& entry) {
  if (!request.is_internal()) return make_posix_error(ENOENT);
  fuse_entry_param reply = make_index_entry();
  if (entry.inode == SelfClient::kIndexInode) {
    const InodeId inode = std::stoull(entry.name);
    reply = make_entry(request, entry,
                       TRY(request.mount.names.get_inode(inode, request.get_stop_token())));
  }
  fuse_reply_entry(request.prepare_reply(), &reply);
  return {};
}

Status handle_lookup(Request& request, fuse_ino_t directory, const char* name) {
  MountState& mount = request.mount;
  const LeaseKey entry{directory, name};
  if (directory == SelfClient::kIndexInode ||
      (directory == kRootInode && name == mount.self_client.get_index_name())) {
    return look_up_in_index(request, entry);
  }
  TRY(check_squashed_access(request, directory, X_OK));
  mount.directory_moves.finish_move(request.caller.pid, entry, request.get_stop_token());
  const auto record = TRY(mount.names.look_up(entry, request.get_stop_token()));
  if (record && S_ISDIR(record->mode()) && !request.is_internal()) {
    mount.directory_moves.record_lookup(record->id(), entry, request.caller.pid);
  }
  const fuse_entry_param reply =
      record ? make_entry(request, entry, *record) : make_absent_entry(mount, entry);
  fuse_reply_entry(request.prepare_reply(), &reply);
  return {};
}

Status handle_forget_multi(Request& request, size_t count, fuse_forget_data* inodes) {
  for (const fuse_forget_data& inode : std::span(inodes, count)) {
    if (request.mount.kernel_inodes.forget_inode(inode.ino, inode.nlookup)) {
      request.mount.removed_inodes.erase_record(inode.ino);
    }
  }
  fuse_reply_none(request.prepare_reply());
  return {};
}

Status handle_forget(Request& request, fuse_ino_t inode, uint64_t lookup_count) {
  fuse_forget_data data{inode, lookup_count};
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

Status handle_symlink(Request& request, const char* target, fuse_ino_t directory,
                      const char* name) {
  pb::CreateRequest details;
  details.set_mode(S_IFLNK | ACCESSPERMS);
  details.set_symlink_target(target);
  return create_and_reply(request, {directory, name}, std::move(details));
}

Status handle_link(Request& request, fuse_ino_t inode, fuse_ino_t directory, const char* name) {
  TRY(check_squashed_access(request, directory, W_OK | X_OK));
  const LeaseKey entry{directory, name};
  const KernelTimeouts::Mutation mutation(request.mount.timeouts, entry);
  pb::LinkRequest link;
  link.set_directory(directory);
  link.set_name(name);
  link.set_inode(inode);
  const pb::Inode record = TRY(request.mount.names.link(link, request.get_stop_token()));
  fuse_entry_param reply = make_entry(request, entry, record);
  reply.attr_timeout = 0;  // The kernel applies these attributes even over a later invalidation.
  fuse_reply_entry(request.prepare_reply(), &reply);
  return {};
}

template <bool kIsDirectory>
Status handle_remove(Request& request, fuse_ino_t directory, const char* name) {
  TRY(check_squashed_entry_change(request, {directory, name}));
  const KernelTimeouts::Mutation mutation(request.mount.timeouts, {directory, name});
  pb::RemoveRequest remove;
  remove.set_directory(directory);
  remove.set_name(name);
  remove.set_is_directory(kIsDirectory);
  const auto reply = TRY(request.mount.names.remove(remove, request.get_stop_token()));
  request.mount.removed_inodes.add_records(reply);
  return {};
}

Status handle_rename(Request& request, fuse_ino_t source_directory, const char* source_name,
                     fuse_ino_t target_directory, const char* target_name, unsigned flags) {
  TRY(check_squashed_entry_change(request, {source_directory, source_name}));
  TRY(check_squashed_entry_change(request, {target_directory, target_name}));
  if ((flags & ~(RENAME_NOREPLACE | RENAME_EXCHANGE)) != 0) return make_posix_error(EINVAL);
  MountState& mount = request.mount;
  const LeaseKey source{source_directory, source_name};
  const LeaseKey target{target_directory, target_name};
  const KernelTimeouts::Mutation source_mutation(mount.timeouts, source);
  const KernelTimeouts::Mutation target_mutation(mount.timeouts, target);
  const auto cached_source = mount.names.get_cache().find_entry(source);

  pb::RenameRequest rename;
  rename.set_source_directory(source_directory);
  rename.set_source_name(source_name);
  rename.set_target_directory(target_directory);
  rename.set_target_name(target_name);
  rename.set_flags(flags);
  const auto reply = TRY(mount.names.rename(rename, request.get_stop_token()));
  mount.removed_inodes.add_records(reply);
  if (S_ISDIR(reply.inode().mode())) {
    mount.directory_moves.record_location(reply.inode().id(), target);
  }

  // The kernel moves its entry to the new name, with the old name's inode and timeout.
  const auto has_timeout = [&](const LeaseKey& entry) {
    return mount.timeouts.get_deadline(entry) > Clock::now();
  };
  const bool is_covered = cached_source && cached_source->inode == reply.inode().id() &&
                          mount.timeouts.adopt_entry(target, cached_source->inode);
  if (!is_covered && has_timeout(source)) mount.invalidator.expire_entry(target);
  if ((flags & RENAME_EXCHANGE) && has_timeout(target)) mount.invalidator.expire_entry(source);
  return {};
}

}  // namespace

Result<pb::Inode> create_inode(Request& request, const LeaseKey& entry, pb::CreateRequest details) {
  TRY(check_squashed_access(request, entry.inode, W_OK | X_OK));
  const KernelTimeouts::Mutation mutation(request.mount.timeouts, entry);
  details.set_directory(entry.inode);
  details.set_name(entry.name);
  details.set_umask(S_ISLNK(details.mode()) ? 0 : request.caller.umask);
  details.set_uid(request.caller.uid);
  details.set_gid(request.caller.gid);
  return request.mount.names.create(std::move(details), request.get_stop_token());
}

void add_entry_handlers(fuse_lowlevel_ops& operations) {
  operations.lookup = serve<handle_lookup>;
  operations.forget = serve<handle_forget>;
  operations.forget_multi = serve<handle_forget_multi>;
  operations.mknod = serve<handle_mknod>;
  operations.mkdir = serve<handle_mkdir>;
  operations.symlink = serve<handle_symlink>;
  operations.link = serve<handle_link>;
  operations.unlink = serve<handle_remove<false>>;
  operations.rmdir = serve<handle_remove<true>>;
  operations.rename = serve<handle_rename>;
}

}  // namespace exnode::mount
