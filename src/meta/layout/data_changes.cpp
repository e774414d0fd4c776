#include "meta/layout/data_changes.h"

#include "client/operations/data_changes.h"
#include "client/operations/namespace.h"
#include "meta/layout/exnode_table.h"
#include "meta/layout/keys.h"
#include "meta/namespace/inode_table.h"

namespace exnode::meta {
namespace {

/// A change stays for at least this many log entries.
constexpr uint64_t kSlotCount = uint64_t{1} << 18;
/// Bounds one traversal. A range costs 1.
constexpr size_t kMaxTraversalCost = size_t{1} << 18;
constexpr size_t kRecordCost = 64;

Key make_change_key(uint32_t slot) { return make_layout_key(LayoutTable::kDataChanges, slot); }

void record_change(CommandContext& context, pb::Inode& inode, SessionId session,
                   std::span<const Extent> extents) {
  // At data version 0 a file is empty, and so has no page.
  if (context.format_version < op::kDataChangesFormatVersion || inode.data_version() == 0) return;
  pb::DataChange change;
  change.set_inode(inode.id());
  change.set_data_version(inode.data_version() + 1);
  change.set_previous_slot(inode.change_slot());
  change.set_session(session);
  uint64_t position = 0;
  for (const Extent& extent : extents) {
    change.add_ranges(extent.offset - std::exchange(position, extent.get_end()));
    change.add_ranges(extent.length);
  }
  inode.set_change_slot(context.index % kSlotCount);
  context.store.store(make_change_key(inode.change_slot()), change);
}

/// Visits the ranges of the changes after `data_version`, except the commits of `session`. Returns
/// false if `visitor` does, or if some changes are unknown.
bool visit_changes(const Reader& store, const pb::Inode& inode, uint64_t data_version,
                   SessionId session,
                   absl::FunctionRef<bool(uint64_t begin, uint64_t end)> visitor) {
  uint32_t slot = inode.change_slot();
  size_t cost = 0;
  for (uint64_t version = inode.data_version(); version > data_version; --version) {
    const auto change = store.load<pb::DataChange>(make_change_key(slot));
    if (!change || change->inode() != inode.id() || change->data_version() != version) return false;
    cost += kRecordCost + change->ranges_size() / 2;
    if (cost > kMaxTraversalCost) return false;
    slot = change->previous_slot();
    if (change->session() == session) continue;
    uint64_t end = 0;
    for (int index = 0; index < change->ranges_size(); index += 2) {
      const uint64_t begin = end + change->ranges(index);
      end = begin + change->ranges(index + 1);
      if (!visitor(begin, end)) return false;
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

Result<pb::ListDataChangesReply> list_data_changes(QueryContext& context,
                                                   const pb::ListDataChangesRequest& request) {
  const pb::Inode inode = TRY(load_inode(context.store, request.inode()));
  ExtentMap ranges;  // Maps each changed offset to itself.
  pb::ListDataChangesReply reply;
  reply.set_data_version(inode.data_version());
  reply.set_is_complete(visit_changes(context.store, inode, request.data_version(),
                                      context.caller.session, [&](uint64_t begin, uint64_t end) {
                                        ranges.insert({begin, end - begin, 0, begin});
                                        return true;
                                      }));
  if (!reply.is_complete()) return reply;
  ranges.visit(0, kEndOfOffsets, [&](const Extent& extent) {
    pb::ByteRange& range = *reply.add_ranges();
    range.set_begin(extent.offset);
    range.set_end(extent.get_end());
  });
  return reply;
}

/// The ShardLeader delays the reply.
Result<pb::Empty> wait_for_revocations(QueryContext& context,
                                       const pb::WaitForRevocationsRequest& request) {
  context.settled_key = {request.inode()};
  return pb::Empty();
}

}  // namespace

void record_commit(CommandContext& context, pb::Inode& inode, std::span<const Extent> extents) {
  record_change(context, inode, context.caller.session, extents);
}

void record_removal(CommandContext& context, pb::Inode& inode, uint64_t begin, uint64_t end) {
  const Extent range{begin, end - begin};
  record_change(context, inode, /*session=*/0, {&range, begin < end ? 1U : 0U});
}

Status check_commit_conditions(CommandContext& context, const pb::Inode& inode,
                               const pb::CommitWriteRequest& request,
                               std::span<const Extent> extents) {
  if (request.has_expected_data_version() &&
      request.expected_data_version() != inode.data_version()) {
    return make_posix_error(op::kOutdatedStateErrno,
                            fmt::format("inode {} no longer has data version {}", inode.id(),
                                        request.expected_data_version()));
  }
  if (request.keeps_size() && !extents.empty() && extents.back().get_end() > inode.size()) {
    return make_error(ErrorCode::kConflict, "inode {} was truncated to {} bytes", inode.id(),
                      inode.size());
  }
  if (request.has_base_data_version() &&
      !visit_changes(context.store, inode, request.base_data_version(), context.caller.session,
                     [&](uint64_t begin, uint64_t end) {
                       return find_overlaps(extents, begin, end).empty();
                     })) {
    return make_error(ErrorCode::kConflict, "inode {} has changed since data version {}",
                      inode.id(), request.base_data_version());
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
  registry.add_query(op::kWaitForRevocations, wait_for_revocations);
}

}  // namespace exnode::meta
