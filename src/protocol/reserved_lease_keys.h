#pragma once

// Lease keys for values other than records and entries. No entry's name contains a slash.

#include "protocol/lease_key.h"

namespace exnode::client {

/// The set of names in `directory`. A change of any of its entries also changes this key, although
/// replies list only the entry.
inline LeaseKey make_listing_key(InodeId directory) { return {directory, "/"}; }

/// Never leased. A shard counts it as pending while a client may serve a name in `directory` as
/// it was before a change.
inline LeaseKey make_all_entries_key(InodeId directory) { return {directory, "/entries"}; }

/// Never leased. Its revocation, or its grant beside the record of `inode`, says that another
/// session is about to change that record. A call must then ask the shard, although the lease
/// remains.
inline LeaseKey make_intent_key(InodeId inode) { return {inode, "/intent"}; }

/// Never leased. Follows the record in the intent of a command that removes bytes of `inode`. Its
/// revocation asks the record's holders to drop their pages, which programs read without a call.
inline LeaseKey make_truncation_key(InodeId inode) { return {inode, "/truncation"}; }

/// Never leased. One session at a time has an intent with this key, and the commits and resizes of
/// `inode` by other sessions wait for its end.
inline LeaseKey make_commit_key(InodeId inode) { return {inode, "/commit"}; }

/// The mode, owner, group and extended attributes of the regular file `inode`. Writes do not change
/// it, so the mounts that only append to one file need not revoke each other's leases.
inline LeaseKey make_permissions_key(InodeId inode) { return {inode, "/permissions"}; }

}  // namespace exnode::client
