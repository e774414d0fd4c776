#include "mount/handlers/reply_timeouts.h"

#include "mount/fuse/fuse_channel.h"

namespace exnode::mount {
namespace {

/// Stops tracking the timeouts of `entry`, and returns their grants.
PendingGrants::GrantList take_entry_grants(MountState& mount, const LeaseKey& entry) {
  PendingGrants::GrantList grants = mount.pending_grants.list_grants(entry.inode);
  std::erase_if(grants, [&](const auto& grant) {
    return grant->entry != entry || !grant->has_entry_timeout.exchange(false);
  });
  return grants;
}

void add_moved_grants(MountState& mount, const PendingGrants::GrantList& grants,
                      const LeaseKey& new_entry) {
  for (const auto& grant : grants) {
    if (grant->inode == 0) continue;
    const auto moved_grant = std::make_shared<PendingGrant>();
    moved_grant->thread = grant->thread;
    moved_grant->reply_token = grant->reply_token;
    moved_grant->entry = new_entry;
    moved_grant->inode = grant->inode;
    moved_grant->has_entry_timeout = true;
    moved_grant->reply_time = grant->reply_time;
    mount.pending_grants.add_grant(moved_grant);
    if (grant->is_applied) moved_grant->mark_applied();
  }
}

}  // namespace

fuse_entry_param track_entry_reply(Request& request, const LeaseKey& entry, fuse_entry_param reply,
                                   uint64_t version) {
  if (reply.entry_timeout == 0 && reply.attr_timeout == 0) return reply;
  if (!request.reply_token) request.reply_token = std::make_shared<bool>();
  const auto grant = std::make_shared<PendingGrant>();
  grant->thread = request.caller.pid;
  grant->reply_token = request.reply_token;
  grant->entry = entry;
  grant->inode = reply.attr.st_ino;
  // Only a revalidation holds no lock, and it takes no timeout from the reply for an absent entry.
  grant->holds_directory_lock = reply.ino == 0 || !is_lookup_request();
  grant->has_entry_timeout = reply.entry_timeout > 0;
  grant->has_attribute_timeout = reply.attr_timeout > 0;
  if (!request.mount.late_replies.track_grant(grant, version))
    reply.entry_timeout = reply.attr_timeout = 0;
  return reply;
}

double track_attribute_reply(Request& request, const pb::Inode& record, double timeout) {
  fuse_entry_param reply{.attr_timeout = timeout};
  reply.attr.st_ino = record.id();
  return track_entry_reply(request, {}, reply, record.version()).attr_timeout;
}

KernelTimeouts::Mutation start_mutation(Request& request, const LeaseKey& entry) {
  MountState& mount = request.mount;
  // Each node of a directory has its own lock.
  if (mount.directory_nodes.list_nodes(entry.inode).size() == 1)
    mount.pending_grants.confirm_lock_holders(entry.inode);
  // Other mounts can see the change before this kernel does, and then wait for this deadline.
  const TimePoint max_deadline = Clock::now() + kMaxKernelTimeout + kKernelTimeoutSlack;
  for (const auto& grant : mount.pending_grants.list_grants(entry.inode)) {
    if (grant->entry == entry && grant->has_entry_timeout) {
      mount.timeouts.extend_deadline(entry, std::min(grant->expiry_time.load(), max_deadline),
                                     grant->inode);
    }
  }
  return {mount.timeouts, entry};
}

void track_entry_change(MountState& mount, const LeaseKey& entry) {
  take_entry_grants(mount, entry);
}

void track_rename(MountState& mount, const LeaseKey& source, const LeaseKey& target,
                  bool is_exchange) {
  const auto target_grants = take_entry_grants(mount, target);
  add_moved_grants(mount, take_entry_grants(mount, source), target);
  if (is_exchange) add_moved_grants(mount, target_grants, source);
}

}  // namespace exnode::mount
