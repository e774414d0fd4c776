#include "meta/namespace/namespace_editor.h"

#include "meta/namespace/inode_table.h"

namespace exnode::meta {

NamespaceEditor::CachedInode& NamespaceEditor::load(InodeId id) {
  const auto [position, is_new] = inodes_.try_emplace(id);
  if (is_new) position->second.record = meta::find_inode(context_.store, id);
  return position->second;
}

const pb::Inode* NamespaceEditor::find_inode(InodeId id) {
  const auto& record = load(id).record;
  return record ? &*record : nullptr;
}

pb::Inode& NamespaceEditor::edit_inode(InodeId id, bool invalidates_leases) {
  CachedInode& cached = load(id);
  CHECK(cached.record);
  cached.is_edited = true;
  cached.invalidates_leases |= invalidates_leases;
  return *cached.record;
}

EntryBucket& NamespaceEditor::get_bucket(InodeId directory, std::string_view name) {
  const uint64_t hash = EntryBucket::hash_name(directory, name);
  return buckets_.try_emplace({directory, hash}, context_.store, directory, hash).first->second;
}

std::vector<pb::Inode> NamespaceEditor::flush() {
  for (auto& [key, bucket] : buckets_) bucket.flush(context_.store);
  std::vector<pb::Inode> changed_inodes;
  for (auto& [id, cached] : inodes_) {
    if (!cached.is_edited) continue;
    store_inode_links(context_, *cached.record, cached.invalidates_leases);
    changed_inodes.push_back(std::move(*cached.record));
  }
  return changed_inodes;
}

}  // namespace exnode::meta
