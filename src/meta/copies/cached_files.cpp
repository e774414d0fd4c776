#include "meta/copies/cached_files.h"

#include <absl/container/btree_set.h>
#include <sys/stat.h>

#include "meta/layout/copy_table.h"
#include "meta/layout/exnode_trim.h"
#include "meta/layout/number_record.h"
#include "meta/layout/segment_table.h"
#include "meta/layout_changes.h"
#include "meta/namespace/inode_table.h"

namespace exnode::meta {
namespace {

/// A reply of kGetCopies takes no further file once it has visited this many extents.
constexpr size_t kMaxVisitedExtents = 16384;
/// Marks an evicted file whose remaining copies await kExpireCopies. They stay valid until then.
constexpr int64_t kEvictedExpiryNs = 1;

Key make_file_key(InodeId inode) { return make_layout_key(LayoutTable::kCachedFiles, inode); }
Key make_prefetch_key(InodeId inode) { return make_layout_key(LayoutTable::kPrefetches, inode); }
Key make_expiry_key(InodeId inode, const pb::CachedFile& record) {
  return make_layout_key(LayoutTable::kCopyExpiries, uint64_t(record.expiry_ns()), inode);
}

Status check_file_count(int file_count) {
  if (file_count <= op::kMaxCachedFilesPerCall) return {};
  return make_error(ErrorCode::kInvalidArgument, "a request has {} files, but the limit is {}",
                    file_count, op::kMaxCachedFilesPerCall);
}

void queue_prefetch(CommandContext& context, InodeId inode) {
  store_number(context.store, make_prefetch_key(inode), context.index);
}

void erase_records(CommandContext& context, InodeId inode, const pb::CachedFile& record) {
  context.store.erase(make_file_key(inode));
  context.store.erase(make_expiry_key(inode, record));
  context.store.erase(make_prefetch_key(inode));
}

/// Erases cached files within one command's budget of extents, and marks the rest as evicted.
class CachedFileEraser {
 public:
  explicit CachedFileEraser(CommandContext& context) : context_(context), segments_(context) {}

  void erase_file(InodeId inode, pb::CachedFile record) {
    uint64_t end = kEndOfOffsets;
    if (context_.format_version >= kTrimFormatVersion) {
      const auto spend_budget = [&](const Extent& extent) {
        if (extent_budget_ == 0) {
          end = extent.offset;
          return false;
        }
        --extent_budget_;
        return true;
      };
      scan_extents(context_.store, inode, 0, kEndOfOffsets, spend_budget, LayoutTable::kCopyPages);
    }
    CopyEditor copies(context_.store, segments_, inode);
    copies.drop_range(0, end);
    copies.flush();
    erase_records(context_, inode, record);
    if (end == kEndOfOffsets) return add_layout_change(context_, {.inode = inode, .end = end});
    record.set_expiry_ns(kEvictedExpiryNs);
    context_.store.store(make_file_key(inode), record);
    context_.store.put(make_expiry_key(inode, record), {});
    context_.events.emplace_back(CopyExpirySet{kEvictedExpiryNs});
  }

  void flush() { segments_.flush(); }

 private:
  CommandContext& context_;
  SegmentEditor segments_;
  size_t extent_budget_ = kExtentsPerTrim;
};

/// Returns null unless `id` is a closed segment with live copies.
const pb::SegmentRecord* find_droppable_segment(SegmentEditor& segments, SegmentId id) {
  const pb::SegmentRecord* record = segments.find(id);
  const bool is_droppable = record != nullptr && holds_copies(record->segment()) &&
                            !record->is_open() && record->live_bytes() != 0;
  return is_droppable ? record : nullptr;
}

/// Returns the number of extents that it visited.
size_t count_copies(const QueryContext& context, pb::CopyStatus& status) {
  size_t visited_count = 0;
  absl::btree_set<DepotId> depots;
  const auto is_served = [&](SegmentId segment) {
    const pb::DepotInfo* depot = find_serving_depot(context.store, context.cluster, segment);
    if (depot != nullptr) depots.insert(depot->id());
    return depot != nullptr;
  };
  scan_extents_with_copies(context.store, status.inode(), 0, is_served,
                           [&](const Extent& extent, bool is_copy) {
                             if (is_copy)
                               status.set_cached_bytes(status.cached_bytes() + extent.length);
                             ++visited_count;
                             return true;
                           });
  status.mutable_depots()->Add(depots.begin(), depots.end());
  return visited_count;
}

}  // namespace

std::optional<pb::CachedFile> find_cached_file(const Reader& store, InodeId inode) {
  return store.load<pb::CachedFile>(make_file_key(inode));
}

uint64_t get_prefetch_index(const Reader& store, InodeId inode) {
  return load_number(store, make_prefetch_key(inode));
}

uint64_t get_cached_bytes(const Reader& store) {
  return load_number(store, make_layout_key(LayoutTable::kCachedBytes));
}

Result<pb::Empty> prefetch_files(CommandContext& context, const pb::PrefetchRequest& request) {
  TRY(check_file_count(request.files_size()));
  for (const pb::PrefetchRequest::File& file : request.files()) {
    if (file.duration_ns() <= 0 || file.duration_ns() > op::kMaxCopyDuration.count()) {
      return make_error(ErrorCode::kInvalidArgument, "duration_ns is {}; expected 1 to {}",
                        file.duration_ns(), op::kMaxCopyDuration.count());
    }
    const auto inode = find_inode(context.store, file.inode());
    // The extents of a version inode change without a RangeReplaced.
    if (!inode || !S_ISREG(inode->mode()) || inode->snapshot_file() != 0) continue;
    auto record = find_cached_file(context.store, file.inode()).value_or(pb::CachedFile());
    if (const int64_t expiry_ns = context.time_ns + file.duration_ns();
        expiry_ns > record.expiry_ns()) {
      if (record.expiry_ns() != 0) context.store.erase(make_expiry_key(file.inode(), record));
      record.set_expiry_ns(expiry_ns);
      request.has_user() ? record.set_user(request.user()) : record.clear_user();
      context.store.put(make_expiry_key(file.inode(), record), {});
      context.events.emplace_back(CopyExpirySet{expiry_ns});
    }
    record.clear_failure();
    context.store.store(make_file_key(file.inode()), record);
    queue_prefetch(context, file.inode());
  }
  context.events.emplace_back(PrefetchQueued{});
  return pb::Empty();
}

Result<pb::Empty> finish_prefetches(CommandContext& context,
                                    const pb::FinishPrefetchesRequest& request) {
  for (const pb::FinishPrefetchesRequest::File& file : request.files()) {
    auto record = find_cached_file(context.store, file.inode());
    if (!record || get_prefetch_index(context.store, file.inode()) != file.request_index())
      continue;
    context.store.erase(make_prefetch_key(file.inode()));
    if (record->failure() == file.failure()) continue;
    record->set_failure(file.failure());
    context.store.store(make_file_key(file.inode()), *record);
  }
  return pb::Empty();
}

Result<pb::EvictReply> evict_files(CommandContext& context, const pb::EvictRequest& request) {
  TRY(check_file_count(request.inodes_size()));
  pb::EvictReply reply;
  CachedFileEraser eraser(context);
  for (const InodeId id : request.inodes()) {
    const auto record = find_cached_file(context.store, id);
    if (!record) continue;
    if (context.caller.can_access(TRY(load_inode(context.store, id)).uid()) ||
        (record->has_user() && context.caller.can_access(record->user()))) {
      eraser.erase_file(id, *record);
    } else {
      reply.add_refused_inodes(id);
    }
  }
  eraser.flush();
  return reply;
}

Result<pb::Empty> expire_copies(CommandContext& context, const pb::ExpireCopiesRequest& request) {
  CachedFileEraser eraser(context);
  for (const InodeId id : request.inodes()) {
    const auto record = find_cached_file(context.store, id);
    if (record && record->expiry_ns() <= context.time_ns) eraser.erase_file(id, *record);
  }
  eraser.flush();
  return pb::Empty();
}

Result<pb::Empty> drop_copy_segments(CommandContext& context,
                                     const pb::DropCopySegmentsRequest& request) {
  SegmentEditor segments(context);
  for (const SegmentId id : request.evicted_segments()) {
    if (find_droppable_segment(segments, id) != nullptr) segments.discard_copies(id);
  }
  for (const SegmentId id : request.replaced_segments()) {
    const pb::SegmentRecord* record = find_droppable_segment(segments, id);
    if (record == nullptr) continue;
    for (const InodeId inode : list_segment_inodes(context.store, *record)) {
      if (is_cached_file(context.store, inode)) queue_prefetch(context, inode);
    }
    segments.discard_copies(id);
    context.events.emplace_back(PrefetchQueued{});
  }
  segments.flush();
  return pb::Empty();
}

Result<pb::GetCopiesReply> get_copies(QueryContext& context, const pb::GetCopiesRequest& request) {
  TRY(check_file_count(request.inodes_size()));
  pb::GetCopiesReply reply;
  size_t visited_count = 0;
  for (const InodeId id : request.inodes()) {
    if (visited_count >= kMaxVisitedExtents) break;
    pb::CopyStatus& status = *reply.add_files();
    status.set_inode(id);
    const auto inode = find_inode(context.store, id);
    status.set_is_on_cache_tier(inode && is_on_cache_tier(inode->policy(), context.cluster));
    auto record = find_cached_file(context.store, id);
    if (!record || record->expiry_ns() == kEvictedExpiryNs) continue;
    *status.mutable_record() = std::move(*record);
    status.set_is_pending(get_prefetch_index(context.store, id) != 0);
    visited_count += count_copies(context, status);
  }
  return reply;
}

void drop_replaced_copies(CommandContext& context, const RangeReplaced& range) {
  if (context.format_version < kCopyFormatVersion || !is_cached_file(context.store, range.inode))
    return;
  CopyEditor copies(context.store, range.segments, range.inode);
  copies.drop_range(range.begin, range.end);
  copies.flush();
}

void drop_deleted_copies(CommandContext& context, const InodeDeleted& deleted) {
  if (context.format_version < kCopyFormatVersion || !S_ISREG(deleted.inode.mode())) return;
  const auto record = find_cached_file(context.store, deleted.inode.id());
  if (!record) return;
  // The trim also drops the copies.
  if (has_trim(context.store, deleted.inode.id()))
    return erase_records(context, deleted.inode.id(), *record);
  CachedFileEraser eraser(context);
  eraser.erase_file(deleted.inode.id(), *record);
  eraser.flush();
}

}  // namespace exnode::meta
