#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "client/file/byte_map.h"
#include "common/ids.h"

namespace exnode::mount {

/// The kernel writes a mapped page back whole, which would undo what another mount has saved in the
/// rest of it. This divides a page at the boundaries of the mount's write locks, and omits the
/// parts that no store has changed. Its memory is proportional to the number of locks. Thread-safe.
class MappedWriteFilter {
 public:
  /// Returns the sorted offsets at which a write lock on the file begins or ends.
  using BoundarySource = std::function<std::vector<uint64_t>(InodeId)>;

  explicit MappedWriteFilter(BoundarySource list_boundaries)
      : list_boundaries_(std::move(list_boundaries)) {}

  /// Must precede each reply that fills the pages of `range` with `bytes`. A page with a new
  /// boundary must be dropped, so that it is filled again.
  void record_fill(InodeId inode, client::FileRange range, const BufferList& bytes);
  /// Returns the ranges to write for the pages `bytes` at `offset`, and counts them as written.
  std::vector<client::FileRange> take_changed_ranges(InodeId inode, uint64_t offset,
                                                     std::string_view bytes);
  /// Forgets the pages that no longer have a boundary.
  void remove_unlocked_pages(InodeId inode);

 private:
  using Digest = std::array<unsigned char, 32>;
  struct Part {
    uint64_t end = 0;
    Digest digest{};
  };

  static Digest compute_digest(std::string_view bytes);

  const BoundarySource list_boundaries_;
  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  absl::btree_map<std::pair<InodeId, uint64_t>, Part> parts_;  ///< By first offset.
};

}  // namespace exnode::mount
