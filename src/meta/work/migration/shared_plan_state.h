#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "meta/work/queues/order_builder.h"

namespace exnode::meta {

/// State that the planners of one shard share.
struct SharedPlanState {
  struct ClaimedRange {
    QueueId queue = 0;
    uint64_t begin = 0;
    uint64_t end = 0;
    bool operator==(const ClaimedRange&) const = default;
  };
  /// One queue at a time works on a file, so that no byte is copied twice. The staged queue also
  /// works on the ranges that the other has not claimed.
  absl::flat_hash_map<InodeId, absl::InlinedVector<ClaimedRange, 1>> claimed_files;
  SegmentSet unrepairable_segments;
  SourceSegments sources;
  bool has_local_migrators = false;  ///< Some migrator runs beside depots.
  size_t waiting_file_count = 0;     ///< In all SegmentSwapPlanners.
  /// Asks for another round of planning, later.
  std::function<void()> request_dispatch;
};

}  // namespace exnode::meta
