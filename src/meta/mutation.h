#pragma once

#include <variant>

#include "meta/context.h"

/// What commands change in files and directories. A subscriber runs within the command on every
/// replica, so it must be deterministic, and its writes are discarded if the command fails.
namespace exnode::pb {
class NamespaceTransaction;
}

namespace exnode::meta {

class SegmentEditor;

enum class InodeChange : uint8_t {
  kCreation,
  kData,        ///< A write, truncation, extension or hole punch.
  kAttributes,  ///< Mode, owner, explicit times or extended attributes.
  kLinks,       ///< Names, link count, or a directory's entries and their locks.
  kAccessTime,
  /// Policy or project, which no client cache depends on. A policy page's change is not published.
  kPlacement,
};

/// Published before the write, so find_inode still returns the old record. Extents and extended
/// attributes are already stored.
struct InodeStored {
  const pb::Inode& inode;
  InodeChange change;
};

/// Published before the record and the extended attributes of an unlinked inode are erased.
struct InodeDeleted {
  const pb::Inode& inode;
};

/// An entry of a local directory. `child` may be on another shard.
struct EntryChange {
  InodeId directory;
  std::string_view name;
  InodeId child;
  uint32_t type;                                ///< S_IFMT bits.
  const pb::NamespaceTransaction* transaction;  ///< Null for a namespace repair.
};
/// Both are published after the command has stored its entries and inodes, all removals first. An
/// entry that a rename replaces is removed and added.
struct EntryRemoved : EntryChange {};
struct EntryAdded : EntryChange {};

/// A local inode has stored the name that a rename has given it in a directory of another shard.
struct InodeMoved {
  InodeId inode;
};

/// A write, truncation or hole punch is about to replace [begin, end). scan_extents still returns
/// the old extents, which still hold their references in `segments`. A swap changes no content and
/// publishes nothing.
struct RangeReplaced {
  InodeId inode;
  uint64_t begin;
  uint64_t end;
  SegmentEditor& segments;  ///< The command's only editor.
};

struct Mutation
    : std::variant<InodeStored, InodeDeleted, EntryRemoved, EntryAdded, InodeMoved, RangeReplaced> {
  using variant::variant;
};

inline void publish_mutation(CommandContext& context, const Mutation& mutation) {
  for (const auto& hook : context.hooks.on_mutation) hook(context, mutation);
}

/// Calls `subscriber(context, mutation)` for each mutation of type `Kind`, in subscription order.
template <typename Kind, typename Subscriber>
void subscribe_to_mutation(Hooks& hooks, Subscriber subscriber) {
  hooks.on_mutation.emplace_back([subscriber](CommandContext& context, const Mutation& mutation) {
    if (const Kind* typed_mutation = std::get_if<Kind>(&mutation))
      subscriber(context, *typed_mutation);
  });
}

}  // namespace exnode::meta
