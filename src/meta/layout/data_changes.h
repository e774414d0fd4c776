#pragma once

#include <span>

#include "exnode/extent_map.h"
#include "meta/registry.h"
#include "proto/layout.pb.h"

/// A bounded record of the ranges that commits and resizes have changed. A mount uses it to keep
/// its other pages, and to commit whole pages without undoing another mount's bytes.
namespace exnode::meta {

/// These precede the increment of the data version, and the caller stores `inode`.
void record_commit(CommandContext& context, pb::Inode& inode, const pb::CommitWriteRequest& request,
                   std::span<const Extent> extents);
/// For every resize; [begin, end) may be empty.
void record_removal(CommandContext& context, pb::Inode& inode, uint64_t begin, uint64_t end);

/// `extents` are those of `request` at their final offsets.
Status check_commit_conditions(CommandContext& context, const pb::Inode& inode,
                               const pb::CommitWriteRequest& request,
                               std::span<const Extent> extents);

void register_data_changes(Registry& registry);

}  // namespace exnode::meta
