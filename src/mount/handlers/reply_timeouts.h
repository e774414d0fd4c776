// Registers the timeouts of replies, and this mount's own changes of entries, with PendingGrants.
#pragma once

#include "mount/request.h"

namespace exnode::mount {

/// Returns `reply`, which must be sent, without its timeouts if they have been revoked meanwhile.
/// `version` is that of the record behind its attributes.
fuse_entry_param track_entry_reply(Request& request, const LeaseKey& entry, fuse_entry_param reply,
                                   uint64_t version = 0);

/// As track_entry_reply, for the `timeout` in seconds of a GETATTR reply with `record`.
double track_attribute_reply(Request& request, const pb::Inode& record, double timeout);

/// Must span a change of `entry` by `request`, which holds the lock of the directory.
KernelTimeouts::Mutation start_mutation(Request& request, const LeaseKey& entry);

/// The kernel is about to create or remove `entry` itself, which no late reply can undo.
void track_entry_change(MountState& mount, const LeaseKey& entry);

/// The kernel is about to move the dentry of `source`, whose late reply then applies to `target`.
void track_rename(MountState& mount, const LeaseKey& source, const LeaseKey& target,
                  bool is_exchange);

}  // namespace exnode::mount
