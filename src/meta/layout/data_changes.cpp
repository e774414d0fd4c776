#include "meta/layout/data_changes.h"

#include "meta/layout/exnode_table.h"
#include "meta/layout/keys.h"
#include "meta/namespace/inode_table.h"
#include "protocol/operations/data_change_pages.h"
#include "protocol/operations/data_changes.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/namespace.h"

namespace exnode::meta {
namespace {

/// A change stays for at least this many log entries.
constexpr uint64_t kSlotCount = uint64_t{1} << 18;
/// Bounds one traversal. A range costs 1.
constexpr size_t kMaxTraversalCost = size_t{1} << 18;
constexpr size_t kRecordCost = 64;
static_assert(kRecordCost + op::kMaxCommitExtents <= kMaxTraversalCost);
/// A commit that follows more changes is refused, unless it needs no traversal.
constexpr uint64_t kMaxDisjointChangeCount = 1024;
/// Files that share a slot replace each other's marks, which their clients then repeat.
constexpr uint64_t kSharedRangeSlotCount = 4093;
/// A mark lasts for this many changes of its file.
constexpr uint64_t kSharedRangeChangeCount = 1024;

Key make_change_key(uint32_t slot) { return make_layout_key(LayoutTable::kDataChanges, slot); }

Key make_shared_range_key(InodeId inode) {
  return make_layout_key(LayoutTable::kSharedRanges, inode % kSharedRangeSlotCount);
}

bool has_whole_pages(const pb::CommitWriteRequest& request) {
  return request.has_base_data_version() && !request.has_only_stores();
}

bool is_contended_append(const CommandContext& context, const pb::CommitWriteRequest& request) {
  return context.format_version >= op::kLateCommitFormatVersion && request.is_append() &&
         request.allows_disjoint_changes();
}

/// Returns the lowest data version of `inode` that only appends are known to have followed.
uint64_t find_append_base_version(const Reader& store, const pb::Inode& inode) {
  const auto change = store.load<pb::DataChange>(make_change_key(inode.change_slot()));
  const bool is_known = change && change->inode() == inode.id() &&
                        change->data_version() == inode.data_version() &&
                        change->append_base_version() != 0;
  return is_known ? change->append_base_version() : inode.data_version();
}

void record_change(CommandContext& context, pb::Inode& inode, SessionId session, bool is_exact,
                   std::span<const Extent> extents, uint64_t append_base_version = 0) {
  // At data version 0 a file is empty, and so has no page.
  if (context.format_version < op::kDataChangesFormatVersion || inode.data_version() == 0) return;
  pb::DataChange change;
  change.set_inode(inode.id());
  change.set_data_version(inode.data_version() + 1);
  change.set_previous_slot(inode.change_slot());
  change.set_session(session);
  change.set_is_exact(is_exact && context.format_version >= op::kExactChangesFormatVersion);
  change.set_append_base_version(append_base_version);
  uint64_t position = 0;
  for (const Extent& extent : extents) {
    change.add_ranges(extent.offset - std::exchange(position, extent.get_end()));
    change.add_ranges(extent.length);
  }
  inode.set_change_slot(context.index % kSlotCount);
  context.store.store(make_change_key(inode.change_slot()), change);
}

using ChangeVisitor = absl::FunctionRef<bool(uint64_t begin, uint64_t end, bool is_exact)>;

pb::DataChangeCursor make_latest_cursor(const pb::Inode& inode) {
  pb::DataChangeCursor cursor;
  cursor.set_data_version(inode.data_version());
  cursor.set_slot(inode.change_slot());
  return cursor;
}

/// Visits the ranges of the changes from `cursor` back to the one after `data_version`, except the
/// commits of `session`, and advances `cursor` by up to kMaxTraversalCost. Returns false if
/// `visitor` does, if a change is unknown, or at a resize without `allows_resizes`.
bool visit_change_page(const Reader& store, InodeId inode, pb::DataChangeCursor& cursor,
                       uint64_t data_version, SessionId session, ChangeVisitor visitor,
                       bool allows_resizes = true) {
  for (size_t cost = 0; cursor.data_version() > data_version;) {
    const auto change = store.load<pb::DataChange>(make_change_key(cursor.slot()));
    if (!change || change->inode() != inode || change->data_version() != cursor.data_version())
      return false;
    cost += kRecordCost + change->ranges_size() / 2;
    if (cost > kMaxTraversalCost) break;
    if (change->session() == 0 && !allows_resizes) return false;
    cursor.set_data_version(cursor.data_version() - 1);
    cursor.set_slot(change->previous_slot());
    if (change->session() == session) continue;
    uint64_t end = 0;
    for (int index = 0; index < change->ranges_size(); index += 2) {
      const uint64_t begin = end + change->ranges(index);
      end = begin + change->ranges(index + 1);
      if (!visitor(begin, end, change->is_exact() || change->session() == 0)) return false;
    }
  }
  return true;
}

/// As visit_change_page, but also returns false unless one page has all changes.
bool visit_changes(const Reader& store, const pb::Inode& inode, uint64_t data_version,
                   SessionId session, ChangeVisitor visitor, bool allows_resizes = true) {
  pb::DataChangeCursor cursor = make_latest_cursor(inode);
  return visit_change_page(store, inode.id(), cursor, data_version, session, visitor,
                           allows_resizes) &&
         cursor.data_version() <= data_version;
}

/// Returns those of the sorted `extents` that overlap [begin, end).
std::span<const Extent> find_overlaps(std::span<const Extent> extents, uint64_t begin,
                                      uint64_t end) {
  if (begin >= end) return {};
  return {std::ranges::upper_bound(extents, begin, {}, &Extent::get_end),
          std::ranges::lower_bound(extents, end, {}, &Extent::offset)};
}

Result<pb::ListDataChangePageReply> list_data_change_page(
    QueryContext& context, const pb::ListDataChangePageRequest& request) {
  const pb::ListDataChangesRequest& query = request.query();
  const pb::Inode inode = TRY(load_inode(context.store, query.inode()));
  op::ByteRangeUnion ranges;
  op::ByteRangeUnion exact_ranges;
  const auto add_change = [&](uint64_t begin, uint64_t end, bool is_exact) {
    if (query.has_range()) {
      begin = std::max(begin, query.range().begin());
      end = std::min(end, query.range().end());
    }
    if (begin >= end) return true;
    ranges.add_range(begin, end);
    if (is_exact && query.has_range()) exact_ranges.add_range(begin, end);
    return true;
  };
  pb::DataChangeCursor cursor = request.has_start() ? request.start() : make_latest_cursor(inode);
  pb::ListDataChangePageReply page;
  pb::ListDataChangesReply& changes = *page.mutable_changes();
  changes.set_data_version(inode.data_version());
  changes.set_is_complete(visit_change_page(context.store, inode.id(), cursor, query.data_version(),
                                            context.caller.session, add_change));
  exact_ranges.append_ranges(*changes.mutable_exact_ranges());
  if (!changes.is_complete()) return page;
  ranges.append_ranges(*changes.mutable_ranges());
  if (cursor.data_version() > query.data_version()) *page.mutable_next() = std::move(cursor);
  return page;
}

Result<pb::ListDataChangesReply> list_data_changes(QueryContext& context,
                                                   const pb::ListDataChangesRequest& query) {
  pb::ListDataChangePageRequest request;
  *request.mutable_query() = query;
  pb::ListDataChangePageReply page = TRY(list_data_change_page(context, request));
  if (page.has_next()) {
    page.mutable_changes()->set_is_complete(false);
    page.mutable_changes()->clear_ranges();
  }
  return std::move(*page.mutable_changes());
}

/// Returns the marked range of `inode`, which is empty if it has no mark in effect.
pb::ByteRange load_shared_range(const Reader& store, const pb::Inode& inode) {
  const auto mark = store.load<pb::SharedRange>(make_shared_range_key(inode.id()));
  const bool is_in_effect =
      mark && mark->inode() == inode.id() && inode.data_version() < mark->end_data_version();
  return is_in_effect ? mark->range() : pb::ByteRange();
}

Result<pb::Empty> mark_shared_range(CommandContext& context,
                                    const pb::MarkSharedRangeRequest& request) {
  if (request.range().begin() >= request.range().end()) {
    return make_error(ErrorCode::kInvalidArgument, "the shared range [{}, {}) is empty",
                      request.range().begin(), request.range().end());
  }
  const pb::Inode inode = TRY(load_inode(context.store, request.inode()));
  pb::SharedRange mark;
  mark.set_inode(inode.id());
  mark.set_end_data_version(inode.data_version() + kSharedRangeChangeCount);
  pb::ByteRange& range = *mark.mutable_range() = request.range();
  if (const pb::ByteRange previous = load_shared_range(context.store, inode); previous.end() != 0) {
    range.set_begin(std::min(range.begin(), previous.begin()));
    range.set_end(std::max(range.end(), previous.end()));
  }
  context.store.store(make_shared_range_key(inode.id()), mark);
  return pb::Empty();
}

/// The ShardLeader delays the reply.
Result<pb::Empty> wait_for_revocations(QueryContext& context,
                                       const pb::WaitForRevocationsRequest& request) {
  context.awaited_key = {request.inode()};
  return pb::Empty();
}

}  // namespace

void record_commit(CommandContext& context, pb::Inode& inode, const pb::CommitWriteRequest& request,
                   std::span<const Extent> extents) {
  record_change(
      context, inode, context.caller.session, !has_whole_pages(request), extents,
      is_contended_append(context, request) ? find_append_base_version(context.store, inode) : 0);
}

void record_removal(CommandContext& context, pb::Inode& inode, uint64_t begin, uint64_t end) {
  const Extent range{begin, end - begin};
  record_change(context, inode, /*session=*/0, /*is_exact=*/true, {&range, begin < end ? 1U : 0U});
}

Status check_commit_conditions(CommandContext& context, const pb::Inode& inode,
                               const pb::CommitWriteRequest& request,
                               std::span<const Extent> extents) {
  const auto is_disjoint = [&](uint64_t begin, uint64_t end, bool /*is_exact*/) {
    return find_overlaps(extents, begin, end).empty();
  };
  const auto has_only_disjoint_changes = [&](uint64_t data_version) {
    // Thousands of appenders would otherwise each traverse the others' changes.
    if (is_contended_append(context, request) && data_version <= inode.data_version() &&
        data_version >= find_append_base_version(context.store, inode)) {
      return true;
    }
    return context.format_version >= op::kLateCommitFormatVersion &&
           inode.data_version() - data_version <= kMaxDisjointChangeCount &&
           visit_changes(context.store, inode, data_version, context.caller.session, is_disjoint,
                         /*allows_resizes=*/false);
  };
  if (request.has_expected_data_version() &&
      request.expected_data_version() != inode.data_version() &&
      !(request.allows_disjoint_changes() &&
        has_only_disjoint_changes(request.expected_data_version()))) {
    return make_error(ErrorCode::kOutdatedState, "inode {} no longer has data version {}",
                      inode.id(), request.expected_data_version());
  }
  if (request.keeps_size() && !extents.empty() && extents.back().get_end() > inode.size()) {
    return make_error(ErrorCode::kConflict, "inode {} was truncated to {} bytes", inode.id(),
                      inode.size());
  }
  if (request.has_base_data_version() &&
      !visit_changes(context.store, inode, request.base_data_version(), context.caller.session,
                     is_disjoint)) {
    return make_error(ErrorCode::kConflict, "inode {} has changed since data version {}",
                      inode.id(), request.base_data_version());
  }
  if (context.format_version >= op::kExactChangesFormatVersion && has_whole_pages(request)) {
    const pb::ByteRange range = load_shared_range(context.store, inode);
    if (!find_overlaps(extents, range.begin(), range.end()).empty()) {
      return make_error(ErrorCode::kConflict, "several clients store to [{}, {}) of inode {}",
                        range.begin(), range.end(), inode.id());
    }
  }
  if (!request.is_exclusive() || extents.empty()) return {};
  const uint64_t offset = extents.front().offset;
  bool is_refused = offset > inode.size() && !request.allows_hole();
  scan_extents(context.store, inode.id(), offset, extents.back().get_end(), [&](const Extent&) {
    is_refused = true;
    return false;
  });
  if (!is_refused) return {};
  return make_posix_error(
      EAGAIN, fmt::format("offset {} is no longer the end of inode {}", offset, inode.id()));
}

void register_data_changes(Registry& registry) {
  registry.add_long_query(op::kListDataChanges, list_data_changes);
  registry.add_long_query(op::kListDataChangePage, list_data_change_page);
  registry.add_command(op::kMarkSharedRange, mark_shared_range);
  registry.add_query(op::kWaitForRevocations, wait_for_revocations);
}

}  // namespace exnode::meta
