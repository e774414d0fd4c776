#include "meta/changes/change_recorder.h"

#include <sys/stat.h>

#include "meta/changes/change_table.h"
#include "meta/namespace/inode_table.h"
#include "proto/namespace_store.pb.h"

namespace exnode::meta {
namespace {

constexpr uint32_t kMovedInodeFormatVersion = 5;

using Change = pb::FileChange;
using Record = pb::NamespaceTransaction;

void set_name(pb::Inode::LinkName& output, InodeId directory, std::string_view name) {
  output.set_directory(directory);
  output.set_name(name.data(), name.size());
}

Change make_change(Change::Kind kind, InodeId inode, uint32_t mode) {
  Change change;
  change.set_kind(kind);
  change.set_inode(inode);
  change.set_type(mode & S_IFMT);
  return change;
}

void append_inode_change(CommandContext& context, Change::Kind kind, const pb::Inode& inode) {
  if (inode.link_count() == 0) return;
  Change change = make_change(kind, inode.id(), inode.mode());
  if (inode.id() != kRootInode) {
    if (!inode.is_link_name_removed())
      set_name(*change.add_names(), inode.link_directory(), inode.link_name());
    change.mutable_names()->MergeFrom(inode.other_link_names());
  }
  change.set_has_unknown_names(!S_ISDIR(inode.mode()) &&
                               std::cmp_less(change.names_size(), inode.link_count()));
  append_change(context, change);
}

bool has_several_names(const pb::Inode& inode) {
  return !S_ISDIR(inode.mode()) && inode.link_count() > 1;
}

void record_stored_inode(CommandContext& context, const InodeStored& stored) {
  if (context.format_version < op::kChangeFeedFormatVersion) return;
  const pb::Inode& inode = stored.inode;
  if (stored.change == InodeChange::kData) {
    append_inode_change(context, Change::KIND_WRITE, inode);
  } else if (stored.change == InodeChange::kAttributes) {
    append_inode_change(context, Change::KIND_ATTRIBUTES, inode);
  } else if (stored.change == InodeChange::kLinks && has_several_names(inode)) {
    append_inode_change(context, Change::KIND_LINKS_CHANGED, inode);
  }
}

/// The other shard may have recorded the rename before this one recorded a change under the old
/// name.
void record_moved_inode(CommandContext& context, const InodeMoved& moved) {
  if (context.format_version < kMovedInodeFormatVersion) return;
  const pb::Inode inode = find_inode(context.store, moved.inode).value();
  if (!has_several_names(inode)) append_inode_change(context, Change::KIND_LINKS_CHANGED, inode);
}

Change make_entry_change(Change::Kind kind, const EntryChange& entry) {
  Change change = make_change(kind, entry.child, entry.type);
  set_name(*change.add_names(), entry.directory, entry.name);
  return change;
}

bool is_rename(const EntryChange& entry) {
  return entry.transaction != nullptr && entry.transaction->kind() == Record::KIND_RENAME;
}

/// Returns the entry of a rename that is not `entry`.
const pb::TransactionEntry& get_other_entry(const EntryChange& entry) {
  const pb::TransactionEntry& source = entry.transaction->source();
  const bool is_source = source.directory() == entry.directory && source.name() == entry.name;
  return is_source ? entry.transaction->target() : source;
}

void record_added_entry(CommandContext& context, const EntryAdded& entry) {
  if (context.format_version < op::kChangeFeedFormatVersion) return;
  const bool is_created =
      entry.transaction != nullptr && entry.transaction->kind() == Record::KIND_CREATE;
  Change change = make_entry_change(is_created ? Change::KIND_CREATE : Change::KIND_LINK, entry);
  if (is_rename(entry)) {
    change.set_kind(Change::KIND_RENAME);
    const pb::TransactionEntry& old_entry = get_other_entry(entry);
    set_name(*change.mutable_old_name(), old_entry.directory(), old_entry.name());
  }
  append_change(context, change);
}

void record_removed_entry(CommandContext& context, const EntryRemoved& entry) {
  if (context.format_version < op::kChangeFeedFormatVersion) return;
  const bool is_moved =
      is_rename(entry) && (entry.child == entry.transaction->source().inode() ||
                           (entry.transaction->rename_flags() & RENAME_EXCHANGE) != 0);
  if (!is_moved) {
    Change change = make_entry_change(Change::KIND_REMOVE, entry);
    return append_change(context, change);
  }
  // The other shard records the rename, which a reader may get before this directory's new mtime.
  if (get_shard(get_other_entry(entry).directory()) == context.shard) return;
  if (const auto directory = find_inode(context.store, entry.directory))
    append_inode_change(context, Change::KIND_ATTRIBUTES, *directory);
}

}  // namespace

void register_change_recorder(Registry& registry) {
  subscribe_to_mutation<InodeStored>(registry.hooks, record_stored_inode);
  subscribe_to_mutation<InodeMoved>(registry.hooks, record_moved_inode);
  subscribe_to_mutation<EntryAdded>(registry.hooks, record_added_entry);
  subscribe_to_mutation<EntryRemoved>(registry.hooks, record_removed_entry);
}

}  // namespace exnode::meta
