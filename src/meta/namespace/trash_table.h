#pragma once

#include "meta/context.h"
#include "proto/trash.pb.h"

/// The removed names that this shard's inodes have in the trash. Each keeps its inode from joining
/// the list of unlinked inodes.
namespace exnode::meta {

/// The event of a new entry.
struct TrashEntryAdded {
  int64_t expiry_ns;
};

pb::TrashState load_trash_state(const Reader& store);
void store_trash_time(Transaction& store, int64_t time_ns);
/// Returns true if a directory of the cluster may have a trash period.
bool is_trash_in_use(const Reader& store);
void start_trash(CommandContext& context);

std::optional<pb::TrashEntry> find_trash_entry(const Reader& store, const pb::TrashKey& key);
/// Visits the entries from `start` on, by expiry time, until `visitor` returns false. If `user` is
/// set, visits only those with that owner or remover.
void scan_trash_entries(const Reader& store, std::optional<uint32_t> user,
                        const pb::TrashKey& start,
                        absl::FunctionRef<bool(const pb::TrashEntry&)> visitor);

/// Returns the user who may purge `entry`, which names `inode`.
uint32_t get_trash_owner(const CommandContext& context, const pb::TrashEntry& entry,
                         const pb::Inode& inode);
/// Gives the entries of `inode` its current owner.
void update_trash_owner(Transaction& store, const pb::Inode& inode);

/// Both count the entry in `inode`, which the caller stores. A command adds at most one entry.
void add_trash_entry(CommandContext& context, const pb::TrashEntry& entry, pb::Inode& inode);
void erase_trash_entry(Transaction& store, const pb::TrashEntry& entry, pb::Inode& inode);

}  // namespace exnode::meta
