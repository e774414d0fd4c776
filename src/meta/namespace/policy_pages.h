#pragma once

#include "common/ids.h"
#include "meta/store/store.h"
#include "proto/inode.pb.h"
#include "proto/policy_pages.pb.h"

namespace exnode::meta {

// Jobs and rules change the policies of many neighboring files at once. They store those changes
// in one policy page for every 256 inodes, and leave the files' own records unchanged.

/// Completes stored inode records. It keeps the last page, so it is fastest in inode order.
class PolicyPageReader {
 public:
  /// `store` must outlive the reader.
  explicit PolicyPageReader(const Reader& store) : reader_(store) {}

  /// Replaces the policy fields of the stored record `inode`, if its page has later ones.
  void apply_policy(pb::Inode& inode);

 protected:
  /// Returns whether `page_` is the page of `inode`.
  bool has_page(InodeId inode) const;
  void load_page(InodeId inode);

  std::optional<InodeId> page_start_;
  pb::PolicyPage page_;

 private:
  const Reader& reader_;
};

/// Changes policy pages within a command. Until flush, only this editor sees the last page's
/// changes.
class PolicyPageEditor : private PolicyPageReader {
 public:
  explicit PolicyPageEditor(Transaction& store) : PolicyPageReader(store), store_(store) {}

  void apply_policy(pb::Inode& inode);
  /// Stores the policy fields of `file`, whose policy epoch has just advanced. Returns false if the
  /// page is full; the caller must then store the file's own record.
  bool store_policy(const pb::Inode& file);
  void erase_policy(InodeId file);
  void flush();

 private:
  void select_page(InodeId inode);

  Transaction& store_;
  bool is_changed_ = false;
};

}  // namespace exnode::meta
