// The oracle's check that a snapshot is the state of all shards at one instant, and never changes.

#include <sys/stat.h>

#include "meta/layout/exnode_table.h"
#include "meta/namespace/directory_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/transactions.h"
#include "meta/snapshots/file_versions.h"
#include "meta/snapshots/snapshot_catalog.h"
#include "protocol/operations/namespace_internal.h"
#include "protocol/operations/snapshots.h"
#include "support/file_system_registry.h"
#include "unit/meta_simulation/oracle.h"

namespace exnode::simulation {

/// `snapshot` is null for the live state. Omits the inodes without a name.
Oracle::ShardImage Oracle::make_image(ShardId shard, const meta::SnapshotReader* snapshot,
                                      const std::vector<InodeId>& inodes) const {
  const meta::Reader& live = get_store(shard);
  const meta::Reader& store = snapshot != nullptr ? *snapshot : live;
  ShardImage image;
  for (const InodeId id : inodes) {
    const auto inode = get_shard(id) == shard ? meta::find_inode(store, id) : std::nullopt;
    if (!inode || inode->link_count() == 0) continue;
    auto& [description, bytes] = image[id];
    description = fmt::format("{:o} {} {}", inode->mode(), inode->link_count(), inode->mtime_ns());
    meta::scan_entries(store, id, 0, [&](const pb::DirectoryEntry& entry) {
      description += fmt::format(" {}={:x}", entry.name(), entry.inode());
      return true;
    });
    if (!S_ISREG(inode->mode())) continue;
    bytes.resize(inode->size());
    const auto copy_extent = [&](const Extent& extent) {
      std::copy_n(&segment_bytes.at(extent.segment).at(extent.segment_offset), extent.length,
                  &bytes.at(extent.offset));
      return true;
    };
    if (snapshot != nullptr) {
      meta::scan_snapshot_extents(live, *snapshot, id, 0, inode->size(), copy_extent);
    } else {
      meta::scan_extents(live, id, 0, inode->size(), copy_extent);
    }
  }
  return image;
}

/// A change on a shard that is not yet cut must not be able to depend on one that follows a cut.
void Oracle::check_cut_order(ShardId shard, const Step& step, Tag tag) {
  if (tag == 0 || !step.has_changed(meta::Family::kNamespace) ||
      !op::is_paused_for_snapshot(
          meta::get_file_system_registry().handlers.at(step.entry.operation()).descriptor))
    return;
  ShardId coordinator = shard;
  if (step.entry.operation() == op::kAdvanceTransaction.id) {
    coordinator = get_shard(
        meta::parse_record<pb::AdvanceTransactionRequest>(step.entry.body()).transaction().id());
  }
  for (const auto& [id, last_tag] : last_tags_at_first_cut_) {
    if (!snapshot_images_.contains({id, shard}) &&
        (tag > last_tag || snapshot_images_.contains({id, coordinator})))
      torn_snapshots_.insert(id);
  }
}

/// `entry` has been applied to the reference store.
void Oracle::check_snapshots(ShardId shard, const pb::LogEntry& entry, bool has_succeeded) {
  const bool is_cut = entry.operation() == op::kCutSnapshot.id;
  if (!is_cut && snapshot_images_.empty()) return;
  const std::vector<InodeId> inodes(issued_inodes_.begin(), issued_inodes_.end());
  if (is_cut && has_succeeded) {
    const uint64_t id = meta::parse_record<pb::CutSnapshotRequest>(entry.body()).id();
    last_tags_at_first_cut_.try_emplace(id, commands_.size());
    if (snapshot_images_.try_emplace({id, shard}, make_image(shard, nullptr, inodes)).second &&
        !meta::list_pending_transactions(get_store(shard)).empty())
      torn_snapshots_.insert(id);
  }
  const pb::SnapshotCatalog catalog = meta::load_snapshot_catalog(get_store(kRootShard));
  for (const pb::SnapshotInfo& listed : catalog.snapshots()) {
    expect(!torn_snapshots_.contains(listed.id()), "P8: snapshot {} is not of one instant",
           listed.id());
    const auto snapshot = meta::SnapshotReader::open(get_store(shard), listed.id());
    expect(
        snapshot && make_image(shard, &*snapshot, inodes) == snapshot_images_[{listed.id(), shard}],
        "P8: snapshot {} is missing or has changed on shard {}", listed.id(), shard);
  }
}

}  // namespace exnode::simulation
