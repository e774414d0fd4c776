#include "meta/layout/data_changes.h"

#include "meta/layout/exnode_table.h"
#include "meta/layout/keys.h"
#include "meta/namespace/inode_table.h"
#include "protocol/operations/data_changes.h"
#include "protocol/operations/namespace.h"

namespace exnode::meta {
namespace {

/// A change stays for at least this many log entries.
constexpr uint64_t kSlotCount = uint64_t{1} << 18;
/// Bounds one traversal. A range costs 1.
constexpr size_t kMaxTraversalCost = size_t{1} << 18;
constexpr size_t kRecordCost = 64;
/// For the query of a merge, which would otherwise have to compare values. Covers all slots.
constexpr size_t kMaxMergeTraversalCost = 2 * kRecordCost * kSlotCount;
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

/// Visits the ranges of the changes after `data_version`, except the commits of `session`. Returns
/// false if `visitor` does, if some changes are unknown, or at a resize without `allows_resizes`.
bool visit_changes(const Reader& store, const pb::Inode& inode, uint64_t data_version,
                   SessionId session,
                   absl::FunctionRef<bool(uint64_t begin, uint64_t end, bool is_exact)> visitor,
                   bool allows_resizes = true, size_t max_cost = kMaxTraversalCost) {
  uint32_t slot = inode.change_slot();
  size_t cost = 0;
  for (uint64_t version = inode.data_version(); version > data_version; --version) {
    const auto change = store.load<pb::DataChange>(make_change_key(slot));
    if (!change || change->inode() != inode.id() || change->data_version() != version) return false;
    cost += kRecordCost + change->ranges_size() / 2;
    if (cost > max_cost || (change->session() == 0 && !allows_resizes)) return false;
    slot = change->previous_slot();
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

/// Returns those of the sorted `extents` that overlap [begin, end).
std::span<const Extent> find_overlaps(std::span<const Extent> extents, uint64_t begin,
                                      uint64_t end) {
  if (begin >= end) return {};
  return {std::ranges::upper_bound(extents, begin, {}, &Extent::get_end),
          std::ranges::lower_bound(extents, end, {}, &Extent::offset)};
}

void add_ranges(const ExtentMap& source,
                google::protobuf::RepeatedPtrField<pb::ByteRange>& ranges) {
  source.visit(0, kEndOfOffsets, [&](const Extent& extent) {
    pb::ByteRange& range = *ranges.Add();
    range.set_begin(extent.offset);
    range.set_end(extent.get_end());
  });
}

Result<pb::ListDataChangesReply> list_data_changes(QueryContext& context,
                                                   const pb::ListDataChangesRequest& request) {
  const pb::Inode inode = TRY(load_inode(context.store, request.inode()));
  // These map each changed offset to itself.
  ExtentMap ranges;
  ExtentMap exact_ranges;
  const auto add_change = [&](uint64_t begin, uint64_t end, bool is_exact) {
    if (request.has_range()) {
      begin = std::max(begin, request.range().begin());
      end = std::min(end, request.range().end());
    }
    if (begin >= end) return true;
    ranges.insert({begin, end - begin, 0, begin});
    if (is_exact && request.has_range()) exact_ranges.insert({begin, end - begin, 0, begin});
    return true;
  };
  pb::ListDataChangesReply reply;
  reply.set_data_version(inode.data_version());
  reply.set_is_complete(visit_changes(
      context.store, inode, request.data_version(), context.caller.session, add_change,
      /*allows_resizes=*/true, request.has_range() ? kMaxMergeTraversalCost : kMaxTraversalCost));
  if (reply.is_complete()) add_ranges(ranges, *reply.mutable_ranges());
  add_ranges(exact_ranges, *reply.mutable_exact_ranges());
  return reply;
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
  registry.add_command(op::kMarkSharedRange, mark_shared_range);
  registry.add_query(op::kWaitForRevocations, wait_for_revocations);
}

}  // namespace exnode::meta
