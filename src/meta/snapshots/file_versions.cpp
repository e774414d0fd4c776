#include "meta/snapshots/file_versions.h"

#include <ranges>

#include "meta/layout/exnode_table.h"
#include "meta/layout/exnode_trim.h"
#include "meta/namespace/keys.h"
#include "meta/snapshots/version_editor.h"

namespace exnode::meta {
namespace {

/// Bound one command of a sweep.
constexpr size_t kVersionsPerSweep = 64;
constexpr int kExtentsPerSweep = 1024;

/// The snapshot under whose ID a file's lost bytes are stored.
struct Holder {
  uint64_t snapshot;
  pb::Inode record;  ///< Of the file in that snapshot.
};

/// Returns the latest live snapshot before `limit` in which `file` has a name and `min_size` bytes.
std::optional<Holder> find_holder(const Reader& store, const pb::ShardSnapshots& state,
                                  InodeId file, uint64_t limit, uint64_t min_size = 0) {
  const Key key = make_key(NamespaceTable::kInodes, file);
  std::optional<std::string> old_record;
  for (const ShardSnapshot& snapshot : std::views::reverse(state.snapshots())) {
    if (file >= snapshot.first_new_inode()) break;
    if (auto record = store.get(make_old_record_key(snapshot.id(), key.get_bytes())))
      old_record = std::move(record);
    if (snapshot.is_deleted() || snapshot.id() >= limit) continue;
    auto record = parse_record<pb::Inode>(old_record ? *old_record : store.get(key).value_or(""));
    if (record.link_count() > 0 && record.size() >= min_size)
      return Holder{snapshot.id(), std::move(record)};
  }
  return std::nullopt;
}

std::vector<InodeId> list_versions(const Reader& store, InodeId file,
                                   std::span<const uint64_t> snapshot_ids) {
  std::vector<InodeId> versions;
  for (const uint64_t snapshot : snapshot_ids) {
    if (const InodeId version = find_version(store, snapshot, file)) versions.push_back(version);
  }
  return versions;
}

/// Returns the versions of `file` from `holder` up to, and without, the snapshot `limit`.
std::vector<InodeId> list_versions(const Reader& store, const pb::ShardSnapshots& state,
                                   const Holder& holder, uint64_t limit) {
  std::vector<uint64_t> snapshot_ids;
  for (const ShardSnapshot& snapshot : state.snapshots()) {
    if (snapshot.id() >= holder.snapshot && snapshot.id() < limit)
      snapshot_ids.push_back(snapshot.id());
  }
  return list_versions(store, holder.record.id(), snapshot_ids);
}

using SourceVisitor = absl::FunctionRef<bool(InodeId version, uint64_t begin, uint64_t end)>;

/// Splits [begin, end) by the first of `versions` that covers each part, which is 0 if none does.
/// Returns false if `visitor` did.
bool visit_sources(const Reader& store, std::span<const InodeId> versions, uint64_t begin,
                   uint64_t end, SourceVisitor visitor) {
  if (begin >= end) return true;
  if (versions.empty()) return visitor(0, begin, end);
  bool should_continue = true;
  scan_extents(store, get_coverage_id(versions[0]), begin, end, [&](const Extent& covered) {
    should_continue = visit_sources(store, versions.subspan(1), begin, covered.offset, visitor) &&
                      visitor(versions[0], covered.offset, covered.get_end());
    begin = covered.get_end();
    return should_continue;
  });
  return should_continue && visit_sources(store, versions.subspan(1), begin, end, visitor);
}

/// Adds to the version of `holder` the parts of [begin, end) of `source` that `versions` lack.
void copy_uncovered_parts(CommandContext& context, SegmentEditor& segments, const Holder& holder,
                          std::span<const InodeId> versions, InodeId source, uint64_t begin,
                          uint64_t end) {
  std::vector<std::pair<uint64_t, uint64_t>> parts;
  visit_sources(context.store, versions, begin, std::min(end, holder.record.size()),
                [&](InodeId version, uint64_t part_begin, uint64_t part_end) {
                  if (version == 0) parts.emplace_back(part_begin, part_end);
                  return true;
                });
  if (!parts.empty())
    add_to_version(context, segments, holder.snapshot, holder.record, source, parts);
}

void preserve_range(CommandContext& context, SegmentEditor& segments, InodeId file, uint64_t begin,
                    uint64_t end) {
  const pb::ShardSnapshots state = load_shard_snapshots(context.store);
  const auto holder = find_holder(context.store, state, file, UINT64_MAX);
  if (!holder || begin >= holder->record.size()) return;
  copy_uncovered_parts(context, segments, *holder,
                       list_versions(context.store, state, *holder, UINT64_MAX), file, begin, end);
}

/// Returns the first covered range of `version`, cut to the remaining `extent_budget`.
std::optional<Extent> take_first_range(const Reader& store, InodeId version, int& extent_budget) {
  std::optional<Extent> range;
  scan_extents(store, get_coverage_id(version), 0, kEndOfOffsets, [&](const Extent& covered) {
    range = covered;
    return false;
  });
  if (!range) return range;
  scan_extents(store, version, range->offset, range->get_end(), [&](const Extent& extent) {
    if (--extent_budget <= 0) range->length = extent.get_end() - range->offset;
    return extent_budget > 0;
  });
  return range;
}

/// Returns false if `extent_budget` has ended first.
bool sweep_version(CommandContext& context, const pb::ShardSnapshots& state, uint64_t snapshot,
                   InodeId file, int& extent_budget) {
  // Each range costs about as much as this many extents.
  constexpr int kRangeCost = 16;
  const InodeId version = find_version(context.store, snapshot, file);
  const auto holder = find_holder(context.store, state, file, snapshot);
  if (holder && list_versions(context.store, state, *holder, snapshot).empty() &&
      try_reassign_version(context.store, snapshot, holder->snapshot, holder->record))
    return true;
  while (const auto range = take_first_range(context.store, version, extent_budget)) {
    SegmentEditor segments(context);
    if (holder) {
      copy_uncovered_parts(context, segments, *holder,
                           list_versions(context.store, state, *holder, snapshot), version,
                           range->offset, range->get_end());
    }
    remove_from_version(context, segments, version, range->offset, range->get_end());
    segments.flush();
    extent_budget -= kRangeCost;
    if (extent_budget <= 0) return false;
  }
  erase_version(context, snapshot, file);
  return true;
}

}  // namespace

void preserve_replaced_range(CommandContext& context, const RangeReplaced& range) {
  preserve_range(context, range.segments, range.inode, range.begin, range.end);
}

void preserve_deleted_file(CommandContext& context, const pb::Inode& file) {
  if (file.snapshot_file() != 0) return;
  SegmentEditor segments(context);
  preserve_range(context, segments, file.id(), 0, file.size());
  segments.flush();
}

uint64_t preserve_trimmed_prefix(CommandContext& context, SegmentEditor& segments, InodeId file,
                                 uint64_t begin, uint64_t end) {
  const pb::ShardSnapshots state = load_shard_snapshots(context.store);
  // In a snapshot that follows the truncation, the file ends at or before `begin`.
  const auto holder = find_holder(context.store, state, file, UINT64_MAX, begin + 1);
  if (!holder) return end;
  copy_uncovered_parts(context, segments, *holder,
                       list_versions(context.store, state, *holder, UINT64_MAX), file, begin, end);
  return std::min(end, holder->record.size());
}

uint64_t find_preservation_end(const Reader& store, InodeId file, uint64_t begin, uint64_t end,
                               size_t range_limit) {
  const pb::ShardSnapshots state = load_shard_snapshots(store);
  const auto holder = find_holder(store, state, file, UINT64_MAX, begin + 1);
  if (!holder) return end;
  for (const InodeId version : list_versions(store, state, *holder, UINT64_MAX))
    end = find_prefix_end(store, get_coverage_id(version), begin, end, range_limit);
  return end;
}

void scan_snapshot_extents(const Reader& live, const SnapshotReader& snapshot, InodeId file,
                           uint64_t begin, uint64_t end,
                           absl::FunctionRef<bool(const Extent&)> visitor) {
  bool should_continue = true;
  visit_sources(live, list_versions(live, file, snapshot.get_snapshot_ids()), begin, end,
                [&](InodeId version, uint64_t part_begin, uint64_t part_end) {
                  scan_extents(
                      live, version != 0 ? version : file, part_begin, part_end,
                      [&](const Extent& extent) { return should_continue = visitor(extent); });
                  return should_continue;
                });
}

bool sweep_file_versions(CommandContext& context, uint64_t snapshot, InodeId& start_file) {
  std::vector<InodeId> files;
  const Key prefix = make_key(NamespaceTable::kFileVersions, snapshot);
  const Key start = make_key(NamespaceTable::kFileVersions, snapshot, start_file);
  context.store.scan(prefix, start, [&](std::string_view key, std::string_view) {
    files.push_back(get_key_number(key, 1));
    return files.size() < kVersionsPerSweep;
  });
  const pb::ShardSnapshots state = load_shard_snapshots(context.store);
  int extent_budget = kExtentsPerSweep;
  for (const InodeId file : files) {
    start_file = file;
    if (!sweep_version(context, state, snapshot, file, extent_budget)) break;
  }
  return !files.empty();
}

}  // namespace exnode::meta
