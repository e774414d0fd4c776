#pragma once

#include "meta/context.h"
#include "proto/inode.pb.h"
#include "proto/segment_swap.pb.h"

namespace exnode::meta {

// A segment swap must not give any file bytes outside its policy (I3), but a segment has too many
// files for one command to check (I9). So the leader prepares the swap, and then checks the files
// on its snapshots. A command that invalidates the check cancels the prepared swap.

std::optional<pb::PreparedSwap> find_prepared_swap(const Reader& store, SegmentId segment);

/// The handler of op::kPrepareSegmentSwap. Returns the existing prepared swap of the segment if it
/// has the same policy. Cancels the oldest one if the table is full.
Result<pb::PreparedSwap> prepare_segment_swap(CommandContext& context,
                                              const pb::PreparedSwap& request);

/// Cancels prepared swaps within a command, and reads their table at most once.
class PreparedSwapEditor {
 public:
  explicit PreparedSwapEditor(CommandContext& context) : context_(context) {}

  void cancel_segment(SegmentId segment);
  /// Cancels those that might move bytes of `file` to another policy than the one that it now has.
  void cancel_conflicting_swaps(const pb::Inode& file);

 private:
  pb::PreparedSwapTable& load_table();

  CommandContext& context_;
  std::optional<pb::PreparedSwapTable> table_;
};

}  // namespace exnode::meta
