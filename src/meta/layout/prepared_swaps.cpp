#include "meta/layout/prepared_swaps.h"

#include "meta/layout/exnode_table.h"
#include "meta/layout/keys.h"

namespace exnode::meta {
namespace {

constexpr int kMaxPreparedSwapCount = 128;
/// A file with more extents is assumed to reference every segment whose inode range contains it.
constexpr size_t kMaxCheckedExtentCount = 128;

Key make_table_key() { return make_layout_key(LayoutTable::kPreparedSwaps); }

pb::PreparedSwapTable load_prepared_swaps(const Reader& store) {
  return store.load<pb::PreparedSwapTable>(make_table_key()).value_or(pb::PreparedSwapTable());
}

/// Returns whether `should_erase` selected any.
template <typename Predicate>
bool erase_swaps(pb::PreparedSwapTable& table, Predicate should_erase) {
  auto& swaps = *table.mutable_swaps();
  const auto first_erased = std::remove_if(swaps.begin(), swaps.end(), should_erase);
  const bool has_erased = first_erased != swaps.end();
  swaps.erase(first_erased, swaps.end());
  return has_erased;
}

void store_table(Transaction& store, const pb::PreparedSwapTable& table) {
  table.swaps().empty() ? store.erase(make_table_key()) : store.store(make_table_key(), table);
}

}  // namespace

std::optional<pb::PreparedSwap> find_prepared_swap(const Reader& store, SegmentId segment) {
  const pb::PreparedSwapTable table = load_prepared_swaps(store);
  const auto swap = std::ranges::find(table.swaps(), segment, &pb::PreparedSwap::segment);
  return swap == table.swaps().end() ? std::nullopt : std::optional(*swap);
}

Result<pb::PreparedSwap> prepare_segment_swap(CommandContext& context,
                                              const pb::PreparedSwap& request) {
  const auto existing = find_prepared_swap(context.store, request.segment());
  if (existing && existing->policy() == request.policy()) return *existing;
  pb::PreparedSwapTable table = load_prepared_swaps(context.store);
  erase_swaps(table, [&](const auto& swap) { return swap.segment() == request.segment(); });
  if (table.swaps_size() == kMaxPreparedSwapCount) table.mutable_swaps()->DeleteSubrange(0, 1);
  pb::PreparedSwap& swap = *table.add_swaps() = request;
  swap.set_id(context.index);
  store_table(context.store, table);
  return swap;
}

pb::PreparedSwapTable& PreparedSwapEditor::load_table() {
  if (!table_) table_ = load_prepared_swaps(context_.store);
  return *table_;
}

void PreparedSwapEditor::cancel_segment(SegmentId segment) {
  if (erase_swaps(load_table(), [&](const auto& swap) { return swap.segment() == segment; })) {
    store_table(context_.store, *table_);
  }
}

void PreparedSwapEditor::cancel_conflicting_swaps(const pb::Inode& file) {
  const auto may_conflict = [&](const pb::PreparedSwap& swap) {
    return swap.policy() != file.policy() && swap.first_inode() <= file.id() &&
           file.id() <= swap.last_inode();
  };
  if (file.mapped_bytes() == 0 || std::ranges::none_of(load_table().swaps(), may_conflict)) return;
  std::vector<SegmentId> segments;
  scan_extents(context_.store, file.id(), 0, kEndOfOffsets, [&](const Extent& extent) {
    segments.push_back(extent.segment);
    return segments.size() <= kMaxCheckedExtentCount;
  });
  const auto conflicts = [&](const pb::PreparedSwap& swap) {
    return may_conflict(swap) && (segments.size() > kMaxCheckedExtentCount ||
                                  std::ranges::count(segments, swap.segment()) > 0);
  };
  if (erase_swaps(*table_, conflicts)) store_table(context_.store, *table_);
}

}  // namespace exnode::meta
