#include "meta/layout/exnode_trim.h"

#include "meta/layout/copy_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/snapshots/file_versions.h"
#include "proto/exnode_trim.pb.h"

namespace exnode::meta {
namespace {

/// One command deletes many files.
constexpr size_t kExtentsPerDeletion = 128;

Key make_trim_key(InodeId inode) { return make_layout_key(LayoutTable::kTrims, inode); }

std::optional<pb::ExnodeTrim> find_trim(const Reader& store, InodeId inode) {
  return store.load<pb::ExnodeTrim>(make_trim_key(inode));
}

/// As find_prefix_end, for all the exnodes that a removal of the range passes.
uint64_t find_step_end(const Reader& store, InodeId inode, uint64_t begin, uint64_t end,
                       size_t extent_limit) {
  end = find_prefix_end(store, inode, begin, end, extent_limit);
  end = find_prefix_end(store, inode, begin, end, extent_limit, LayoutTable::kCopyPages);
  return find_preservation_end(store, inode, begin, end, extent_limit);
}

uint64_t count_mapped_bytes(const Reader& store, InodeId inode, uint64_t begin, uint64_t end) {
  uint64_t byte_count = 0;
  scan_extents(store, inode, begin, end, [&](const Extent& extent) {
    byte_count += extent.length;
    return true;
  });
  return byte_count;
}

/// Extends the trim that `inode` may have.
void store_trim(Transaction& store, const pb::Inode& inode, uint64_t begin) {
  pb::ExnodeTrim trim = find_trim(store, inode.id()).value_or(pb::ExnodeTrim());
  trim.set_begin(begin);
  trim.set_end(std::max(trim.end(), inode.size()));
  trim.set_policy(inode.policy());
  store.store(make_trim_key(inode.id()), trim);
}

}  // namespace

uint64_t find_prefix_end(const Reader& store, InodeId inode, uint64_t begin, uint64_t end,
                         size_t extent_limit, LayoutTable table) {
  uint64_t prefix_end = end;
  size_t count = 0;
  const auto count_extent = [&](const Extent& extent) {
    if (++count > extent_limit) prefix_end = extent.offset;
    return count <= extent_limit;
  };
  scan_extents(store, inode, begin, end, count_extent, table);
  return prefix_end;
}

bool has_trim(const Reader& store, InodeId inode) { return find_trim(store, inode).has_value(); }

Status check_trim(const CommandContext& context, const pb::Inode& inode, uint64_t end) {
  if (end <= inode.size()) return {};
  const auto trim = find_trim(context.store, inode.id());
  if (!trim || end <= trim->begin()) return {};
  return make_error(ErrorCode::kBusy, "a truncation of inode {} has yet to unmap [{}, {})",
                    inode.id(), trim->begin(), trim->end());
}

pb::Inode load_extent_owner(const Reader& store, InodeId inode) {
  if (auto record = find_inode(store, inode)) return std::move(*record);
  pb::Inode record;
  record.set_id(inode);
  record.set_policy(find_trim(store, inode).value().policy());
  return record;
}

bool try_trim_truncated_file(CommandContext& context, pb::Inode& inode, uint64_t offset) {
  const uint64_t size = inode.size();
  if (context.format_version < kTrimFormatVersion || offset >= size ||
      find_step_end(context.store, inode.id(), offset, size, kExtentsPerTrim) == size) {
    return false;
  }
  // This reads the pages of the shorter part, and so none for a truncation to 0.
  inode.set_mapped_bytes(offset < size / 2
                             ? count_mapped_bytes(context.store, inode.id(), 0, offset)
                             : inode.mapped_bytes() -
                                   count_mapped_bytes(context.store, inode.id(), offset, size));
  store_trim(context.store, inode, offset);
  return true;
}

bool try_trim_deleted_file(CommandContext& context, const pb::Inode& inode) {
  if (context.format_version < kTrimFormatVersion || inode.snapshot_file() != 0) return false;
  if (!has_trim(context.store, inode.id()) &&
      find_step_end(context.store, inode.id(), 0, inode.size(), kExtentsPerDeletion) ==
          inode.size()) {
    return false;
  }
  store_trim(context.store, inode, 0);
  return true;
}

bool advance_trim(CommandContext& context, InodeId inode) {
  auto trim = find_trim(context.store, inode);
  if (!trim) return true;
  const uint64_t begin = trim->begin();
  SegmentEditor segments(context);
  const uint64_t end = preserve_trimmed_prefix(
      context, segments, inode, begin,
      find_step_end(context.store, inode, begin, trim->end(), kExtentsPerTrim));
  CopyEditor copies(context.store, segments, inode);
  copies.drop_range(begin, end);
  copies.flush();
  ExnodeEditor exnode(context.store, inode);
  exnode.unmap_backward(begin, end, SIZE_MAX,
                        [&](const Extent& removed) { segments.remove_reference(removed); });
  exnode.flush();
  segments.flush();
  const bool is_finished = end == trim->end();
  trim->set_begin(end);
  is_finished ? context.store.erase(make_trim_key(inode))
              : context.store.store(make_trim_key(inode), *trim);
  return is_finished;
}

}  // namespace exnode::meta
