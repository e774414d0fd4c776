#include "meta/work/queues/order_builder.h"

#include "common/buffer.h"
#include "exnode/segment_health.h"
#include "meta/layout/exnode_table.h"
#include "meta/work/repair/rewrite_protection.h"

namespace exnode::meta {
namespace {

/// Store reads and extents for one order, which bounds the time on the service's strand.
constexpr int kReadBudget = 12000;
constexpr size_t kMaxExtentsPerScan = 512;
constexpr int kMaxRangeCount = 2048;
constexpr int kMaxSourceCount = 256;
/// To leave an extent undivided, an order may exceed its size by this much, and at most double it.
constexpr uint64_t kMaxExcessLength = kMiB;

/// A rewrite merges runs of at least kMinFragmentedRun adjacent extents below kSmallExtentLength.
constexpr uint64_t kSmallExtentLength = 256 * kKiB;
constexpr size_t kMinFragmentedRun = 8;

/// An extent of these lengths decides under which hosts it and the shorter ones after it are
/// deferred. A later decision in the same range divides the file between segments, so it needs a
/// longer extent.
constexpr uint64_t kMinFirstRunLength = 128 * kKiB;
constexpr uint64_t kMinLaterRunLength = 2 * kMiB;

}  // namespace

OrderBuilder::OrderBuilder(const Reader& store, const ClusterView& cluster,
                           const pb::WorkQueue& queue, uint64_t max_bytes,
                           const SegmentSet& unrepairable_segments,
                           const SourceSegments& claimed_sources)
    : store_(store),
      cluster_(cluster),
      kind_(get_queue_kind(queue.id())),
      max_bytes_(max_bytes),
      unrepairable_segments_(unrepairable_segments),
      claimed_sources_(claimed_sources),
      budget_(kReadBudget) {
  order_.set_queue(queue.id());
  order_.set_policy(queue.policy());
}

OrderBuilder::Source& OrderBuilder::load_source(SegmentId id) {
  const auto [entry, is_new] = sources_.try_emplace(id);
  if (is_new) {
    spend_budget(1);
    const pb::SegmentRecord& record = entry->second.record = find_segment(store_, id).value();
    entry->second.is_misplaced = kind_ == QueueKind::kJob && !needs_copy(record) &&
                                 !list_misplaced_depots(record.segment(), cluster_).empty();
    entry->second.awaits_segment_swap =
        awaits_segment_swap_ && needs_copy(record) && awaits_segment_swap_(record);
  }
  return entry->second;
}

bool OrderBuilder::needs_copy(const pb::SegmentRecord& record) const {
  const pb::Segment& segment = record.segment();
  if (kind_ == QueueKind::kStaged)
    return segment.is_staged() && segment.policy() == order_.policy();
  if (kind_ != QueueKind::kRewrite) return !is_in_policy_layout(segment, order_.policy());
  return unrepairable_segments_.contains(segment.id()) &&
         !lowers_protection(cluster_, order_.policy(), segment);
}

std::vector<bool> OrderBuilder::select_extents(const std::vector<Extent>& extents) {
  std::vector<bool> is_selected(extents.size());
  size_t run_length = 0;
  for (size_t index = 0; index < extents.size(); ++index) {
    const Extent& extent = extents[index];
    const pb::SegmentRecord& record = load_source(extent.segment).record;
    is_selected[index] = needs_copy(record);
    if (kind_ != QueueKind::kRewrite) continue;
    if (index > 0 && extents[index - 1].offset + extents[index - 1].length != extent.offset) {
      run_length = 0;
    }
    const bool is_small = extent.length < kSmallExtentLength &&
                          is_in_policy_layout(record.segment(), order_.policy());
    run_length = is_small ? run_length + 1 : 0;
    if (run_length >= kMinFragmentedRun) {
      std::fill_n(is_selected.begin() + static_cast<ptrdiff_t>(index + 1 - kMinFragmentedRun),
                  kMinFragmentedRun, true);
    }
  }
  return is_selected;
}

void OrderBuilder::stop_deferring() {
  is_deferring_ = false;
  budget_ = kReadBudget;
}

pb::CopyOrder OrderBuilder::take_order() {
  std::sort(order_.mutable_ranges()->pointer_begin(), order_.mutable_ranges()->pointer_end(),
            [](const pb::CopyRange* left, const pb::CopyRange* right) {
              return std::pair(left->inode(), left->source().offset()) <
                     std::pair(right->inode(), right->source().offset());
            });
  return std::move(order_);
}

uint64_t OrderBuilder::add_extent(InodeId inode, const Extent& extent) {
  if (is_full_ || byte_count_ >= max_bytes_ || order_.ranges_size() >= kMaxRangeCount ||
      order_.segments_size() >= kMaxSourceCount ||
      claimed_sources_.is_moving_whole(extent.segment)) {
    return 0;
  }
  const uint64_t free_bytes = max_bytes_ - byte_count_;
  const uint64_t length = extent.length <= free_bytes + std::min(kMaxExcessLength, max_bytes_)
                              ? extent.length
                              : free_bytes;
  pb::CopyRange& range = *order_.add_ranges();
  range.set_inode(inode);
  pb::Extent& source_extent = *range.mutable_source();
  source_extent.set_offset(extent.offset);
  source_extent.set_length(length);
  source_extent.set_segment(extent.segment);
  source_extent.set_segment_offset(extent.segment_offset);
  Source& source = load_source(extent.segment);
  if (!std::exchange(source.is_in_order, true)) *order_.add_segments() = source.record.segment();
  byte_count_ += length;
  return length;
}

uint64_t OrderBuilder::add_file_range(InodeId inode, uint64_t begin, uint64_t end,
                                      Selection& selection) {
  std::vector<Extent> extents;
  scan_extents(store_, inode, begin, end, [&](const Extent& extent) {
    extents.push_back(extent);
    return extents.size() < kMaxExtentsPerScan;
  });
  spend_budget(1 + static_cast<int>(extents.size()));
  const std::vector<bool> is_selected = select_extents(extents);
  uint64_t next =
      extents.size() < kMaxExtentsPerScan ? end : extents.back().offset + extents.back().length;
  FileRange run{inode, begin};
  HostList run_hosts;  // Empty unless the run is deferred.
  const auto finish_run = [&](uint64_t offset) {
    run.end = offset;
    if (!run_hosts.empty()) {
      selection.deferred_ranges.push_back({{inode, run.begin, run.end, run.byte_count}, run_hosts});
    } else if (run.byte_count > 0) {
      selection.added_ranges.push_back(run);
    }
    run = {inode, offset};
  };
  uint64_t min_deciding_length = kMinFirstRunLength;
  for (size_t index = 0; index < extents.size() && !is_full_; ++index) {
    const Extent& extent = extents[index];
    if (!is_selected[index]) {
      selection.has_misplaced_extent |= load_source(extent.segment).is_misplaced;
      continue;
    }
    if (load_source(extent.segment).awaits_segment_swap) {
      selection.awaits_segment_swap = true;
      continue;
    }
    if (is_deferring_ && extent.length >= min_deciding_length) {
      min_deciding_length = kMinLaterRunLength;
      HostList hosts = list_mirror_hosts(load_source(extent.segment).record.segment(), cluster_);
      if (hosts != run_hosts) {
        finish_run(extent.offset);
        run_hosts = std::move(hosts);
      }
    }
    if (!run_hosts.empty()) {
      run.byte_count += extent.length;
      continue;
    }
    const uint64_t length = add_extent(inode, extent);
    run.byte_count += length;
    if (length > 0) run.sources.push_back(extent);
    is_full_ = length < extent.length;
    if (is_full_) next = extent.offset + length;
  }
  finish_run(next);
  return next;
}

}  // namespace exnode::meta
