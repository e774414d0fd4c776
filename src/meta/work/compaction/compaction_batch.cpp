#include "meta/work/compaction/compaction_batch.h"

#include "meta/layout/exnode_table.h"
#include "meta/namespace/inode_table.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxSourceCount = 256;
constexpr size_t kMaxRangeCount = 8192;
constexpr size_t kMaxInodeCount = 65536;
/// The extents that one step visits. The store reads for a file cost as much as kFileCost extents.
constexpr int kStepBudget = 32768;
constexpr int kFileCost = 16;

}  // namespace

void CompactionBatch::add_source(const Reader& store, const pb::SegmentRecord& record,
                                 bool allows_other_policy) {
  sources_[record.segment().id()] = {record.segment(), allows_other_policy};
  source_order_.push_back(record.segment().id());
  const std::vector<InodeId> inodes = list_segment_inodes(store, record);
  remaining_inodes_.insert(inodes.begin(), inodes.end());
}

bool CompactionBatch::is_full() const {
  return sources_.size() >= kMaxSourceCount || remaining_inodes_.size() >= kMaxInodeCount;
}

bool CompactionBatch::collect_ranges(const Reader& store, const MigrationPredicate& is_migrating) {
  for (int budget = kStepBudget; budget > 0; budget -= kFileCost) {
    if (remaining_inodes_.empty() || sources_.empty()) return true;
    if (collect_file_ranges(store, *remaining_inodes_.begin(), is_migrating, budget)) {
      remaining_inodes_.erase(remaining_inodes_.begin());
      offset_ = 0;
    }
    while (ranges_.size() > kMaxRangeCount && sources_.size() > 1)
      drop_source(source_order_.back());
    if (ranges_.size() > kMaxRangeCount) {
      ranges_.resize(kMaxRangeCount);
      is_truncated_ = true;
      return true;
    }
  }
  return false;
}

bool CompactionBatch::collect_file_ranges(const Reader& store, InodeId inode_id,
                                          const MigrationPredicate& is_migrating, int& budget) {
  const auto inode = find_inode(store, inode_id);
  if (!inode) return true;
  const bool is_file_migrating = is_migrating(store, *inode);
  scan_extents(store, inode_id, offset_, kEndOfOffsets, [&](const Extent& extent) {
    offset_ = extent.get_end();
    const auto entry = sources_.find(extent.segment);
    if (entry == sources_.end()) return --budget > 0;
    const Source& source = entry->second;
    if ((source.allows_other_policy && !is_file_migrating) ||
        source.segment.policy() == inode->policy()) {
      pb::CopyRange& range = ranges_.emplace_back();
      range.set_inode(inode_id);
      *range.mutable_source() = to_proto(extent);
    } else {
      (source.allows_other_policy ? migrating_segments_ : other_policy_segments_)
          .push_back(extent.segment);
      drop_source(extent.segment);
    }
    return --budget > 0;
  });
  return budget > 0;
}

void CompactionBatch::drop_source(SegmentId id) {
  sources_.erase(id);
  std::erase(source_order_, id);
  std::erase_if(ranges_,
                [&](const pb::CopyRange& range) { return range.source().segment() == id; });
}

pb::CopyOrder CompactionBatch::make_order() const {
  pb::CopyOrder order;
  order.set_is_compaction(true);
  order.set_is_staged(is_target_staged_);
  order.set_is_reclaiming_space(true);  // For a migrator that does not know is_compaction.
  order.mutable_ranges()->Add(ranges_.begin(), ranges_.end());
  for (const SegmentId id : source_order_) {
    const pb::Segment& segment = *order.add_segments() = sources_.at(id).segment;
    order.set_policy(segment.policy());
  }
  return order;
}

}  // namespace exnode::meta
