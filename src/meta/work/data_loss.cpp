#include "meta/work/data_loss.h"

#include "exnode/segment_health.h"
#include "meta/layout/exnode_table.h"

namespace exnode::meta {
namespace {

DataLoss assess_segment_loss(const pb::SegmentRecord& record, const ClusterView& cluster) {
  const pb::Segment& segment = record.segment();
  const SegmentHealth health =
      assess_segment(segment, cluster, {.damaged_mask = record.damaged_fragments()});
  if (health.is_readable) return DataLoss::kNone;
  uint32_t destroyed_count = 0;
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const pb::DepotInfo* depot = cluster.find_depot(segment.fragments(index).depot());
    if (depot == nullptr || health.fragments[index] == FragmentState::kEmpty) continue;
    if (depot->state() == pb::DEPOT_STATE_DOWN) return DataLoss::kNone;
    if (depot->state() == pb::DEPOT_STATE_REPLACED ||
        (depot->state() == pb::DEPOT_STATE_LOST && depot->is_draining()) ||
        health.fragments[index] == FragmentState::kDamaged) {
      ++destroyed_count;
    }
  }
  return destroyed_count > segment.parity_count() ? DataLoss::kPermanent : DataLoss::kLostDepots;
}

}  // namespace

DataLoss assess_data_loss(const Reader& store, const ClusterView& cluster, const FileRange& range,
                          PolicyId policy) {
  SegmentSet segments;
  scan_extents(store, range.inode, range.begin, range.end, [&](const Extent& extent) {
    segments.insert(extent.segment);
    return true;
  });
  std::optional<DataLoss> loss;
  for (const SegmentId id : segments) {
    const pb::SegmentRecord record = find_segment(store, id).value();
    if (is_in_policy_layout(record.segment(), policy)) continue;
    loss = std::min(loss.value_or(DataLoss::kPermanent), assess_segment_loss(record, cluster));
  }
  return loss.value_or(DataLoss::kNone);
}

}  // namespace exnode::meta
