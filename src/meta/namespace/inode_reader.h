#pragma once

#include "meta/namespace/keys.h"
#include "meta/namespace/policy_pages.h"

namespace exnode::meta {

/// As find_inode, and about twice as fast for many inodes in ascending order. No policy page may
/// change during its lifetime.
class InodeReader {
 public:
  /// `store` must outlive the reader.
  explicit InodeReader(const Reader& store) : store_(store), pages_(store) {}

  /// Returns null if the inode does not exist. The record is valid until the next call.
  const pb::Inode* find_inode(InodeId id) {
    const auto bytes = store_.get(make_key(NamespaceTable::kInodes, id));
    if (!bytes) return nullptr;
    CHECK(inode_.ParseFromString(*bytes));
    pages_.apply_policy(inode_);
    return &inode_;
  }

 private:
  const Reader& store_;
  PolicyPageReader pages_;
  pb::Inode inode_;
};

}  // namespace exnode::meta
