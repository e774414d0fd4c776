#pragma once

#include "depot/disk_store.h"

namespace exnode::depot {

/// Reads all allocations in ID order, so that the store finds damage before a client needs the
/// bytes. Its position survives restarts. Not thread-safe.
class Scrubber {
 public:
  using AllocationCallback = std::function<void(AllocationId)>;

  /// `check_fragment` receives each allocation whose blocks match checksums that are not bound.
  Scrubber(DiskStore& store, const std::filesystem::path& directory,
           AllocationCallback check_fragment);

  /// Verifies about `size` bytes. Returns false if that ended a pass; the next call starts another.
  bool scrub_bytes(uint64_t size);
  /// Returns an upper bound of the sum of `size` over the calls of one pass.
  uint64_t estimate_pass_cost() const;

 private:
  struct Position {
    AllocationId id = 0;
    uint64_t offset = 0;
  };

  DiskStore& store_;
  AllocationCallback check_fragment_;
  FileDescriptor position_file_;
  Position position_;
  /// The current shard's highest ID when the pass reached it. Later ones await the next pass.
  std::optional<AllocationId> last_id_;
};

}  // namespace exnode::depot
