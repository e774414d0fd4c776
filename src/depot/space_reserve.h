#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "depot/disk_store.h"
#include "proto/depot.pb.h"

namespace exnode::depot {

inline bool ignores_capacity(const pb::AppendRequest& request) {
  return request.reserve_access() == pb::RESERVE_ACCESS_FILE_SYSTEM;
}

/// Refuses the appends that would take space which is reserved for another SpaceClass (I11).
/// Placement cannot ensure that: the cluster map is seconds old, and an open segment keeps growing.
/// Thread-safe.
class SpaceReserve {
 public:
  explicit SpaceReserve(const DiskStore& store) : store_(store) {}

  /// Runs `append`, which stores the `size` bytes of `request`, or fails with kNoSpace.
  Status admit_append(const pb::AppendRequest& request, uint64_t size,
                      absl::FunctionRef<Status()> append);

 private:
  const DiskStore& store_;
  std::atomic<uint64_t> pending_bytes_ = 0;  ///< The disk space of the appends in progress.
};

}  // namespace exnode::depot
