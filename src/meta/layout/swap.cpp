#include "meta/layout/swap.h"

#include "exnode/cached_copies.h"
#include "meta/layout/copy_table.h"
#include "meta/layout/exnode_table.h"
#include "meta/layout/file_operations.h"
#include "meta/layout/prepared_swaps.h"
#include "meta/layout/segment_editor.h"
#include "meta/layout/segment_table.h"
#include "meta/layout_changes.h"
#include "meta/namespace/inode_reader.h"
#include "protocol/operations/layout.h"

namespace exnode::meta {
namespace {

Status validate_request(const pb::SwapRequest& request) {
  int range_count = 0;
  for (const pb::FileSwap& file : request.files()) {
    range_count += std::max(file.ranges_size(), 1);
    for (const pb::SwapRange& range : file.ranges()) {
      TRY(check_file_range(range.source().offset(), range.source().length()));
      TRY(check_file_range(range.target_offset(), range.source().length()));
    }
  }
  const int item_count =
      std::max({range_count, request.progress_size(), request.finished_reservations_size()});
  if (item_count > op::kMaxSwapRanges) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a swap has {} ranges or segments, but the limit is {}", item_count,
                      op::kMaxSwapRanges);
  }
  return {};
}

class Swapper {
 public:
  Swapper(CommandContext& context, SegmentEditor& segments, bool is_compaction)
      : context_(context), segments_(segments), is_compaction_(is_compaction) {}

  Status swap_file(const pb::FileSwap& file, pb::FileSwapResult& result) {
    const pb::Inode* inode = inodes_.find_inode(file.inode());
    if (inode == nullptr) {
      result.set_outcome(pb::FileSwapResult::OUTCOME_DELETED);
      return {};
    }
    result.set_policy_epoch(inode->policy_epoch());
    ExnodeEditor exnode(context_.store, inode->id());
    client::LayoutChange change{.inode = inode->id(), .begin = UINT64_MAX};
    for (const pb::SwapRange& range : file.ranges()) {
      TRY(swap_range(*inode, range, exnode, result));
      change.begin = std::min(change.begin, range.source().offset());
      change.end = std::max(change.end, range.source().offset() + range.source().length());
    }
    if (result.swapped_bytes() > 0) add_layout_change(context_, change);
    exnode.flush();
    return {};
  }

 private:
  Status swap_range(const pb::Inode& inode, const pb::SwapRange& range, ExnodeEditor& exnode,
                    pb::FileSwapResult& result) {
    const Extent source = from_proto(range.source());
    if (!find_unchanged_parts(inode, exnode, source)) {
      result.set_outcome(pb::FileSwapResult::OUTCOME_PARTIAL);
    }
    if (unchanged_parts_.empty()) return {};

    const pb::SegmentRecord* record = segments_.find(range.target_segment());
    if (record == nullptr) return make_closed_error(range.target_segment());
    const Extent target{source.offset, source.length, range.target_segment(),
                        range.target_offset()};
    if (holds_copies(record->segment())) return install_copies(inode.id(), target, result);
    if (is_compaction_ && !is_in_policy_layout(record->segment(), inode.policy()) &&
        has_layout_of(record->segment(), source.segment)) {
      segments_.mark_unmigrated(range.target_segment());
      prepared_swaps_.cancel_segment(source.segment);
    } else if (record->segment().is_staged() && !is_compaction_of_swapped_segment(source)) {
      return make_error(ErrorCode::kInvalidArgument, "the target segment {:x} of a swap is staged",
                        range.target_segment());
    } else if (!is_in_policy_layout(record->segment(), inode.policy())) {
      result.set_outcome(pb::FileSwapResult::OUTCOME_POLICY_CHANGED);
      return {};
    }
    for (const Extent& part : unchanged_parts_) {
      const Extent replacement = target.clip(part.offset, part.get_end());
      TRY(segments_.add_reference(replacement, inode.id()));
      exnode.map(replacement, [&](const Extent& removed) { segments_.remove_reference(removed); });
      result.set_swapped_bytes(result.swapped_bytes() + part.length);
    }
    return {};
  }

  /// Adds the unchanged parts of `target` as cached copies, beside the protected extents.
  Status install_copies(InodeId inode, const Extent& target, pb::FileSwapResult& result) {
    if (!is_cached_file(context_.store, inode)) return {};
    CopyEditor copies(context_.store, segments_, inode);
    for (const Extent& part : unchanged_parts_) {
      if (TRY(copies.install_copy(target.clip(part.offset, part.get_end()))))
        result.set_swapped_bytes(result.swapped_bytes() + part.length);
    }
    copies.flush();
    return {};
  }

  /// Such a source may have been staged when the compaction was planned.
  bool is_compaction_of_swapped_segment(const Extent& source) {
    return is_compaction_ && segments_.find(source.segment)->last_swap() != 0;
  }

  bool has_layout_of(const pb::Segment& segment, SegmentId other_id) {
    const pb::Segment& other = segments_.find(other_id)->segment();
    return segment.policy() == other.policy() && segment.is_staged() == other.is_staged();
  }

  /// Collects the parts of `source` that the file still maps; by I1 they hold the copied bytes.
  /// Returns false if the command's limit of visited extents ended the search, or if a compaction
  /// moved bytes that this swap should have migrated.
  bool find_unchanged_parts(const pb::Inode& inode, ExnodeEditor& exnode, const Extent& source) {
    unchanged_parts_.clear();
    bool has_missed_bytes = false;
    exnode.visit(source.offset, source.get_end(), [&](const Extent& current) {
      if (++visited_count_ > op::kMaxReplacedExtents) return false;
      if (current == source.clip(current.offset, current.get_end())) {
        unchanged_parts_.push_back(current);
      } else if (!is_compaction_ &&
                 awaits_migration(*segments_.find(current.segment), inode.policy())) {
        has_missed_bytes = true;
      }
      return true;
    });
    return !has_missed_bytes && visited_count_ <= op::kMaxReplacedExtents;
  }

  CommandContext& context_;
  SegmentEditor& segments_;
  const bool is_compaction_;
  InodeReader inodes_{context_.store};
  PreparedSwapEditor prepared_swaps_{context_};
  std::vector<Extent> unchanged_parts_;
  size_t visited_count_ = 0;
};

}  // namespace

bool awaits_migration(const pb::SegmentRecord& record, PolicyId policy) {
  return record.has_unmigrated_bytes() && !is_in_policy_layout(record.segment(), policy);
}

Result<pb::SwapReply> apply_swap(CommandContext& context, const pb::SwapRequest& request) {
  TRY(validate_request(request));
  SegmentEditor segments(context);
  for (const pb::SegmentProgress& progress : request.progress()) {
    // A repetition may find the reservation closed, and then has nothing left to map.
    const pb::SegmentRecord* record = segments.find(progress.segment());
    if (record != nullptr && record->is_open()) TRY(segments.apply_progress(progress));
    if (request.is_compaction()) context.events.emplace_back(CompactionSwapped{progress.segment()});
  }
  pb::SwapReply reply;
  Swapper swapper(context, segments, request.is_compaction() && context.format_version >= 2);
  for (const pb::FileSwap& file : request.files()) TRY(swapper.swap_file(file, *reply.add_files()));
  for (const ReservationId reservation : request.finished_reservations()) {
    segments.close_reservation(reservation);
  }
  segments.flush();
  return reply;
}

}  // namespace exnode::meta
