#pragma once

#include <map>

#include "meta/context.h"
#include "meta/namespace/directory_table.h"

namespace exnode::meta {

/// Caches the inodes and entries of one command, so that each is read and written at most once.
/// References stay valid for the editor's lifetime.
class NamespaceEditor {
 public:
  explicit NamespaceEditor(CommandContext& context) : context_(context) {}

  /// Returns null if the inode does not exist.
  const pb::Inode* find_inode(InodeId id);
  /// Returns an existing inode for a change of its links, times or entry counts.
  pb::Inode& edit_inode(InodeId id, bool invalidates_leases);
  EntryBucket& get_bucket(InodeId directory, std::string_view name);

  /// Writes every change, and returns the changed inodes.
  std::vector<pb::Inode> flush();

 private:
  struct CachedInode {
    std::optional<pb::Inode> record;
    bool is_edited = false;
    bool invalidates_leases = false;
  };

  CachedInode& load(InodeId id);

  CommandContext& context_;
  std::map<InodeId, CachedInode> inodes_;
  std::map<std::pair<InodeId, uint64_t>, EntryBucket> buckets_;
};

}  // namespace exnode::meta
