#include "meta/snapshots/version_editor.h"

#include <sys/stat.h>

#include "exnode/inode_flags.h"
#include "exnode/link_names.h"
#include "meta/layout/exnode_table.h"
#include "meta/layout/exnode_trim.h"
#include "meta/layout/prepared_swaps.h"
#include "meta/layout/segment_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/usage.h"
#include "meta/work/jobs/policy_editor.h"
#include "protocol/operations/snapshots.h"

namespace exnode::meta {
namespace {

constexpr uint32_t kVersionProtectionFormatVersion = 5;

Key make_version_key(uint64_t snapshot, InodeId file) {
  return make_key(NamespaceTable::kFileVersions, snapshot, file);
}

void store_version_id(Transaction& store, uint64_t snapshot, InodeId file, InodeId version) {
  pb::FileVersion record;
  record.set_inode(version);
  store.store(make_version_key(snapshot, file), record);
}

/// No client knows a version inode, so this revokes no lease and publishes no mutation.
void store_version(Transaction& store, const pb::Inode& version) {
  const auto old_version = find_inode(store, version.id());
  update_usage(store, old_version ? &*old_version : nullptr, &version);
  store.store(make_key(NamespaceTable::kInodes, version.id()), version);
}

pb::Inode create_version(CommandContext& context, uint64_t snapshot, pb::Inode file,
                         const pb::Inode& source) {
  pb::Inode version;
  version.set_id(make_inode_id(context));
  version.set_creation_index(context.index);
  version.set_snapshot_file(file.id());
  version.set_mode(S_IFREG);
  version.set_flags(kImmutableFlag);
  version.set_uid(op::kSnapshotOwner);
  version.set_gid(op::kSnapshotOwner);
  version.set_size(file.size());
  // Never explicit: no command could change it, so it would pin its tier.
  version.set_policy(source.policy());
  // For rules.
  select_existing_name(file);
  version.set_link_directory(file.link_directory());
  version.set_link_name(file.link_name());
  version.set_atime_ns(file.atime_ns());
  version.set_mtime_ns(file.mtime_ns());
  version.set_ctime_ns(file.ctime_ns());
  if (file.has_last_access_time_ns()) version.set_last_access_time_ns(file.last_access_time_ns());
  reserve_inode_id(context, version.id());
  store_version_id(context.store, snapshot, file.id(), version.id());
  return version;
}

/// Returns how many lost fragments the policy of `file` tolerates, if its first extent at or after
/// `offset` shows that. A command cannot read the cluster map.
std::optional<uint32_t> find_parity_count(const Reader& store, SegmentEditor& segments,
                                          const pb::Inode& file, uint64_t offset) {
  std::optional<uint32_t> parity_count;
  scan_extents(store, file.id(), offset, kEndOfOffsets, [&](const Extent& extent) {
    const pb::Segment& segment = segments.find(extent.segment)->segment();
    if (segment.policy() == file.policy()) parity_count = segment.parity_count();
    return false;
  });
  return parity_count;
}

/// Returns whether the bytes that `version` holds keep their protection under the policy of
/// `source`, which has an extent at `offset`.
bool keeps_protection(const Reader& store, SegmentEditor& segments, const pb::Inode& version,
                      const pb::Inode& source, uint64_t offset) {
  if (version.mapped_bytes() == 0) return true;
  const auto old_count = find_parity_count(store, segments, version, 0);
  const auto new_count = find_parity_count(store, segments, source, offset);
  return old_count && new_count && *new_count >= *old_count;
}

/// Gives the stored `version` the policy of `source` if `adopts_policy` is set. The new
/// `extents` have left the tasks of `source`, so those outside the policy get one here.
void apply_policy(CommandContext& context, SegmentEditor& segments, pb::Inode& version,
                  const pb::Inode& source, std::span<const Extent> extents, bool adopts_policy) {
  if (adopts_policy) {
    PolicyEditor policies(context);
    policies.set_policy(version, source.policy(), /*is_explicit=*/false);
    return policies.flush();
  }
  QueueEditor queues(context);
  for (const Extent& extent : extents) {
    const pb::Segment& segment = segments.find(extent.segment)->segment();
    if (is_in_policy_layout(segment, version.policy())) continue;
    const QueueKind kind =
        segment.policy() == version.policy() ? QueueKind::kStaged : QueueKind::kPolicy;
    queues.add_task(make_queue_id(kind, version.policy()), version, extent.offset,
                    extent.get_end());
  }
  queues.flush();
}

}  // namespace

InodeId find_version(const Reader& store, uint64_t snapshot, InodeId file) {
  return store.load<pb::FileVersion>(make_version_key(snapshot, file))
      .value_or(pb::FileVersion())
      .inode();
}

void add_to_version(CommandContext& context, SegmentEditor& segments, uint64_t snapshot,
                    const pb::Inode& file, InodeId source,
                    std::span<const std::pair<uint64_t, uint64_t>> ranges) {
  const pb::Inode source_record = load_extent_owner(context.store, source);
  const InodeId id = find_version(context.store, snapshot, file.id());
  pb::Inode version = id != 0 ? find_inode(context.store, id).value()
                              : create_version(context, snapshot, file, source_record);
  ExnodeEditor coverage(context.store, get_coverage_id(version.id()));
  ExnodeEditor exnode(context.store, version.id());
  const auto expect_no_overlap = [](const Extent&) { CHECK(!"the range is covered already"); };
  std::vector<Extent> extents;
  for (const auto& [begin, end] : ranges) {
    coverage.map({begin, end - begin, make_id(context.shard, 0), begin}, expect_no_overlap);
    scan_extents(context.store, source, begin, end, [&](const Extent& extent) {
      extents.push_back(extent);
      return true;
    });
  }
  // A rule's choice stays.
  const bool adopts_policy =
      !extents.empty() && version.policy() != source_record.policy() &&
      version.rule_time_ns() == 0 &&
      (context.format_version < kVersionProtectionFormatVersion ||
       keeps_protection(context.store, segments, version, source_record, extents[0].offset));
  PreparedSwapEditor prepared_swaps(context);
  for (const Extent& extent : extents) {
    prepared_swaps.cancel_segment(extent.segment);
    exnode.map(extent, expect_no_overlap);
    segments.duplicate_reference(extent, version.id());
    version.set_mapped_bytes(version.mapped_bytes() + extent.length);
  }
  coverage.flush();
  exnode.flush();
  store_version(context.store, version);
  if (!extents.empty())
    apply_policy(context, segments, version, source_record, extents, adopts_policy);
}

void remove_from_version(CommandContext& context, SegmentEditor& segments, InodeId version,
                         uint64_t begin, uint64_t end) {
  pb::Inode record = find_inode(context.store, version).value();
  ExnodeEditor exnode(context.store, version);
  exnode.unmap_backward(begin, end, SIZE_MAX, [&](const Extent& removed) {
    segments.remove_reference(removed);
    record.set_mapped_bytes(record.mapped_bytes() - removed.length);
  });
  exnode.flush();
  ExnodeEditor coverage(context.store, get_coverage_id(version));
  coverage.unmap_backward(begin, end, SIZE_MAX, [](const Extent&) {});
  coverage.flush();
  store_version(context.store, record);
}

bool try_reassign_version(Transaction& store, uint64_t snapshot, uint64_t new_snapshot,
                          const pb::Inode& file) {
  pb::Inode version = find_inode(store, find_version(store, snapshot, file.id())).value();
  if (version.size() > file.size()) return false;
  version.set_size(file.size());
  store_version(store, version);
  store.erase(make_version_key(snapshot, file.id()));
  store_version_id(store, new_snapshot, file.id(), version.id());
  return true;
}

void erase_version(CommandContext& context, uint64_t snapshot, InodeId file) {
  const pb::Inode version =
      find_inode(context.store, find_version(context.store, snapshot, file)).value();
  CHECK(version.mapped_bytes() == 0);
  publish_mutation(context, InodeDeleted{version});
  erase_inode(context, version);
  context.store.erase(make_version_key(snapshot, file));
}

}  // namespace exnode::meta
