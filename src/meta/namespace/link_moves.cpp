#include "meta/namespace/link_moves.h"

#include <google/protobuf/wrappers.pb.h>

#include "meta/namespace/keys.h"

namespace exnode::meta {
namespace {

/// Replaces the inode in the keys of the ring.
constexpr InodeId kRingKey = 0;
constexpr uint64_t kRingSize = 1 << 18;
constexpr int kMaxPageSize = 1024;

}  // namespace

void store_latest_link_move(Transaction& store, const pb::LinkMove& move) {
  const Key key = make_key(NamespaceTable::kLinkMoves, move.inode(), move.link().id());
  if (const auto stored = store.load<pb::LinkMove>(key)) {
    // A later rename may arrive first. The count alone decreases when a shard loses renames.
    if (stored->link().rename_count() > move.link().rename_count() &&
        stored->start_time_ns() > move.start_time_ns())
      return;
  } else if (get_shard(move.target_directory()) == get_shard(move.inode())) {
    return;
  }
  store.store(key, move);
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
