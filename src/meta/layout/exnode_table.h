#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "exnode/extent_map.h"
#include "meta/layout/keys.h"

namespace exnode::meta {

/// Visits the extents of `inode` that overlap [begin, end), clipped to that range, in order, until
/// `visitor` returns false. Costs one get for a small exnode. `visitor` may read the store.
void scan_extents(const Reader& store, InodeId inode, uint64_t begin, uint64_t end,
                  absl::FunctionRef<bool(const Extent&)> visitor,
                  LayoutTable table = LayoutTable::kExtentPages);

/// A command event: a write split a page, so [offset, offset + length) has many extents.
struct ExnodeFragmented {
  InodeId inode;
  uint64_t offset;
  uint64_t length;
};

/// A part of an exnode. The pages of a file tile [0, kEndOfOffsets) and are keyed by their ends, so
/// the last page, which for a small file is the only one, is found without a scan.
struct ExtentPage {
  uint64_t start_offset = 0;
  uint64_t end_offset = kEndOfOffsets;
  ExtentMap extents;
};

/// Changes one exnode within a command, and writes each changed page once. It does not account for
/// the segments' live bytes.
class ExnodeEditor {
 public:
  ExnodeEditor(Transaction& store, InodeId inode, LayoutTable table = LayoutTable::kExtentPages)
      : store_(store), inode_(inode), table_(table) {}

  /// Visits the extents that overlap [begin, end), clipped, until `visitor` returns false.
  void visit(uint64_t begin, uint64_t end, absl::FunctionRef<bool(const Extent&)> visitor);
  /// Maps `extent` and passes the parts that it replaces to `on_removed`.
  void map(const Extent& extent, ExtentMap::Visitor on_removed);
  /// Unmaps [begin, end) from its end, within at most `page_limit` pages. Returns the start of the
  /// unmapped range, which is `begin` if it finished.
  uint64_t unmap_backward(uint64_t begin, uint64_t end, size_t page_limit,
                          ExtentMap::Visitor on_removed);

  /// Splits, merges and stores the changed pages. The editor must not be used afterwards. Returns
  /// the ranges of the pages that were split.
  std::vector<ExnodeFragmented> flush();

 private:
  struct CachedPage : ExtentPage {
    bool is_changed = false;
  };

  CachedPage& load_page(uint64_t offset);
  void merge_with_previous(CachedPage& page);

  Transaction& store_;
  InodeId inode_;
  LayoutTable table_;
  std::map<uint64_t, CachedPage> pages_;  ///< By end_offset.
};

}  // namespace exnode::meta
