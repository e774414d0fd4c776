#pragma once

#include "meta/layout/exnode_table.h"
#include "meta/layout/segment_editor.h"

/// A file's second exnode, which maps its bytes to their cached copies. Its extents hold the bytes
/// that the protected extents hold: an installation is conditional (I4), and the command that
/// replaces a range unmaps it. An extent whose segment is dead or gone is a gap.
namespace exnode::meta {

/// Only a file with a pb::CachedFile has copies.
inline bool is_cached_file(const Reader& store, InodeId inode) {
  return store.get(make_layout_key(LayoutTable::kCachedFiles, inode)).has_value();
}

/// Returns the depot of a segment of copies, if that is live and undamaged, and the depot is up.
const pb::DepotInfo* find_serving_depot(const Reader& store, const ClusterView& cluster,
                                        SegmentId segment);

/// Visits the bytes of `inode` from `begin` on, in order, until `visitor` returns false. It passes
/// each copy whose segment `is_usable`, and the protected extents of all other ranges.
void scan_extents_with_copies(const Reader& store, InodeId inode, uint64_t begin,
                              absl::FunctionRef<bool(SegmentId)> is_usable,
                              absl::FunctionRef<bool(const Extent&, bool is_copy)> visitor);

/// As scan_extents_with_copies, with the copies that their depots can serve promptly.
void scan_fastest_extents(const Reader& store, const ClusterView& cluster, InodeId inode,
                          uint64_t begin, absl::FunctionRef<bool(const Extent&)> visitor);

/// Changes the copies of one file within a command, and accounts for them in `segments`.
class CopyEditor {
 public:
  CopyEditor(Transaction& store, SegmentEditor& segments, InodeId inode)
      : segments_(segments), inode_(inode), exnode_(store, inode, LayoutTable::kCopyPages) {}

  /// Maps `copy`, whose bytes the file must hold now. Returns false for a repetition.
  Result<bool> install_copy(const Extent& copy);
  void drop_range(uint64_t begin, uint64_t end);
  /// The editor must not be used afterwards.
  void flush() { exnode_.flush(); }

 private:
  void remove_reference(const Extent& extent);

  SegmentEditor& segments_;
  InodeId inode_;
  ExnodeEditor exnode_;
};

}  // namespace exnode::meta
