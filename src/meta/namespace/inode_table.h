#pragma once

#include "meta/mutation.h"
#include "meta/namespace/inode_ids.h"
#include "proto/inode.pb.h"

namespace exnode::meta {

inline constexpr uint64_t kDirectorySize = 4096;

std::optional<pb::Inode> find_inode(const Reader& store, InodeId id);

/// As find_inode, with ESTALE for an inode that does not exist.
Result<pb::Inode> load_inode(const Reader& store, InodeId id);

/// Stores `inode` with its version increased, invalidates its leases and offers one to the caller.
/// Keeps its owners' usage current, and never fails on a quota; see check_quota.
void store_inode(CommandContext& context, pb::Inode& inode);

/// Stores a change of the policy fields only, which no client cache depends on. The caller
/// accounts for a new policy with a PolicyUsageEditor.
void store_inode_policy(CommandContext& context, const pb::Inode& inode);

/// As store_inode, for a change that leaves the owner, policy and mapped bytes alone. Without
/// `invalidates_leases`, other mounts may serve the old record until their leases expire.
void store_inode_links(CommandContext& context, pb::Inode& inode, bool invalidates_leases,
                       InodeChange change = InodeChange::kLinks);

/// As store_inode, for an inode that does not exist yet.
void insert_inode(CommandContext& context, pb::Inode& inode);

void erase_inode(CommandContext& context, const pb::Inode& inode);

/// Visits the inodes from `start` on, in ID order, until `visitor` returns false.
void scan_inodes(const Reader& store, InodeId start,
                 absl::FunctionRef<bool(const pb::Inode&)> visitor);
/// As scan_inodes, for a bulk read that must not displace cached records. `visitor` may move from
/// its argument.
void scan_inodes_uncached(const Reader& store, InodeId start,
                          absl::FunctionRef<bool(pb::Inode&)> visitor);

}  // namespace exnode::meta
