#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/file/byte_map.h"
#include "common/clock.h"
#include "exnode/extent_map.h"
#include "proto/inode.pb.h"

namespace exnode::client {

using SegmentTable = absl::flat_hash_map<SegmentId, std::shared_ptr<const pb::Segment>>;

struct MappedExtent {
  Extent extent;
  std::shared_ptr<const pb::Segment> segment;
};

/// The extents of a file within `range`, at one data version.
struct LayoutSlice {
  uint64_t file_size = 0;
  FileRange range;
  std::vector<MappedExtent> extents;
};

/// What one reply proves about a file at the data version of `inode`.
struct LayoutUpdate {
  pb::Inode inode;
  std::vector<FileRange> ranges;  ///< Within these, the file has `extents` and no others.
  std::vector<Extent> extents;
  SegmentTable segments;
  /// The update is this client's own commit, which changed nothing outside `ranges`.
  bool is_commit = false;
  /// The update ignores cached copies because one has failed. It expires, so that they are tried
  /// again.
  bool is_fallback = false;
};

/// Parts of the exnodes of recently used files, evicted in LRU order. An entry stays correct while
/// its data version is current: after a swap it yields the same bytes or "not found" (I1).
/// Thread-safe.
class LayoutCache {
 public:
  /// `can_have_copies` tells whether files of a policy can gain cached copies. Their extents stay
  /// correct but may become slow, so they expire.
  LayoutCache(size_t capacity_bytes, std::function<bool(PolicyId)> can_have_copies)
      : capacity_bytes_(capacity_bytes), can_have_copies_(std::move(can_have_copies)) {}

  /// Returns the longest known prefix of `range`, up to a bounded number of extents, if the entry
  /// is at least as new as `inode`. With `needs_known_end`, only if all of `range` is known.
  std::optional<LayoutSlice> find_slice(const pb::Inode& inode, FileRange range,
                                        bool needs_known_end = false);
  /// Returns the end of the range from `offset` for which find_slice has an answer.
  uint64_t find_known_end(const pb::Inode& inode, uint64_t offset);
  /// Returns the known parts of `range`, if the file has been read.
  std::vector<FileRange> list_read_ranges(InodeId inode, FileRange range);
  void apply_update(const LayoutUpdate& update);
  /// Forgets the extents of `inode` but not its record.
  void discard_extents(InodeId inode);
  /// Replaces `inode` by the record of the last update if that is newer.
  void refresh_record(pb::Inode& inode);

 private:
  struct Entry {
    pb::Inode inode;
    ExtentMap known_ranges;  ///< Maps each offset whose extent or hole is known to itself.
    ExtentMap extents;
    SegmentTable segments;
    size_t cost_bytes = 0;
    bool was_read = false;
    TimePoint use_time = Clock::now();
    TimePoint expiry_time = TimePoint::max();  ///< Of extents that cached copies may supersede.

    void clear_extents();
  };

  /// Returns null if absent, and marks the entry as the most recently used.
  Entry* find_entry(InodeId inode);
  void update_cost(Entry& entry);

  const size_t capacity_bytes_;
  const std::function<bool(PolicyId)> can_have_copies_;
  std::mutex mutex_;
  std::list<Entry> entries_;  ///< The most recently used first.
  absl::flat_hash_map<InodeId, std::list<Entry>::iterator> entries_by_inode_;
  size_t used_bytes_ = 0;
};

}  // namespace exnode::client
