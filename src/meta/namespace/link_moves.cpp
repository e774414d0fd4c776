#include "meta/namespace/link_moves.h"

#include <google/protobuf/wrappers.pb.h>

#include "meta/namespace/keys.h"
#include "meta/namespace/repair_steps.h"

namespace exnode::meta {
namespace {

/// Replaces the inode in the keys of the ring.
constexpr InodeId kRingKey = 0;
constexpr uint64_t kRingSize = 1 << 18;
constexpr int kMaxPageSize = 1024;
/// The rename counts that one link can use between two repairs.
constexpr uint64_t kGenerationSize = uint64_t{1} << 40;
constexpr uint32_t kMaxRemovedLinkCount = 256;

bool is_later_move(const pb::LinkMove& move, const pb::LinkMove& other) {
  return move.link().rename_count() > other.link().rename_count() &&
         (is_ordered_move(move) || move.start_time_ns() > other.start_time_ns());
}

/// Returns the position of the coordinator of `move` in `transactions`, or their end.
auto find_coordinator(auto& transactions, const pb::LinkMove& move) {
  return std::ranges::find(transactions, get_shard(move.transaction()),
                           [](uint64_t transaction) { return get_shard(transaction); });
}

void record_applied_move(pb::Inode& inode, const pb::LinkMove& move) {
  inode.set_link_move_time_ns(std::max(inode.link_move_time_ns(), move.start_time_ns()));
  if (move.transaction() == 0) return;
  auto& transactions = *inode.mutable_link_move_transactions();
  const auto last = find_coordinator(transactions, move);
  if (last == transactions.end()) return transactions.Add(move.transaction());
  *last = std::max(*last, move.transaction());
}

}  // namespace

uint64_t get_min_rename_count(const CommandContext& context) {
  if (context.format_version < kOrderedMovesFormatVersion) return 0;
  return (load_repair_state(context.store).generation() + 1) * kGenerationSize;
}

bool is_ordered_move(const pb::LinkMove& move) {
  return move.link().rename_count() >= kGenerationSize;
}

bool records_all_removed_links(const pb::Inode& inode) {
  return inode.removed_link_count() < kMaxRemovedLinkCount;
}

bool follows_applied_moves(const pb::LinkMove& move, const pb::Inode& inode) {
  // A clock can go back, and a restored shard can repeat IDs, so either may be the only evidence.
  if (move.start_time_ns() > inode.link_move_time_ns()) return true;
  if (move.transaction() == 0 || inode.link_count() == 0) return false;
  const auto last = find_coordinator(inode.link_move_transactions(), move);
  return last == inode.link_move_transactions().end() || move.transaction() > *last;
}

void store_latest_link_move(Transaction& store, pb::Inode& inode, const pb::LinkMove& move) {
  record_applied_move(inode, move);
  const Key key = make_key(NamespaceTable::kLinkMoves, move.inode(), move.link().id());
  const auto stored = store.load<pb::LinkMove>(key);
  const bool needs_record = stored || move.link().has_move_record();
  if (move.target_directory() == 0) {
    if (!needs_record) return;
    if (!is_ordered_move(move) || !records_all_removed_links(inode)) return store.erase(key);
    inode.set_removed_link_count(inode.removed_link_count() + 1);
  } else if (stored
                 ? is_later_move(*stored, move)  // A later change may arrive first.
                 : !needs_record && get_shard(move.target_directory()) == get_shard(move.inode())) {
    return;
  }
  store.store(key, move);
}

void erase_removed_links(Transaction& store, pb::Inode& inode) {
  if (inode.removed_link_count() == 0) return;
  inode.set_removed_link_count(kMaxRemovedLinkCount);  // A repair may link the inode again.
  std::vector<uint64_t> link_ids;
  const Key prefix = make_key(NamespaceTable::kLinkMoves, inode.id());
  store.scan(prefix, prefix, [&](std::string_view, std::string_view value) {
    link_ids.push_back(parse_record<pb::LinkMove>(value).link().id());
    return true;
  });
  for (const uint64_t link_id : link_ids) erase_latest_link_move(store, inode.id(), link_id);
}

void erase_latest_link_move(Transaction& store, InodeId inode, uint64_t link_id) {
  const Key key = make_key(NamespaceTable::kLinkMoves, inode, link_id);
  if (store.get(key)) store.erase(key);
}

void append_outgoing_link_move(Transaction& store, const pb::LinkMove& move) {
  using Count = google::protobuf::UInt64Value;
  const Key count_key = make_key(NamespaceTable::kOutgoingMoveCount);
  Count count = store.load<Count>(count_key).value_or(Count());
  store.store(make_key(NamespaceTable::kLinkMoves, kRingKey, count.value() % kRingSize), move);
  count.set_value(count.value() + 1);
  store.store(count_key, count);
}

Result<pb::ScanLinkMovesReply> scan_link_moves(QueryContext& context,
                                               const pb::ScanLinkMovesRequest& request) {
  pb::ScanLinkMovesReply reply;
  context.store.scan_uncached(make_key(NamespaceTable::kLinkMoves),
                              make_key(NamespaceTable::kLinkMoves).add_bytes(request.start()),
                              [&](std::string_view key, std::string_view value) {
                                if (reply.moves_size() == kMaxPageSize) {
                                  reply.set_next_start(std::string(key.substr(1)));
                                  return false;
                                }
                                *reply.add_moves() = parse_record<pb::LinkMove>(value);
                                return true;
                              });
  return reply;
}

}  // namespace exnode::meta
