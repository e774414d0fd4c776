#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/file/extent_read.h"
#include "client/file/layout_cache.h"

namespace exnode::client {

class ReadAhead;

/// Divides a fixed amount of memory among the sequential streams of a mount. Thread-safe.
class ReadAheadRegistry {
 public:
  void add_stream(ReadAhead& stream);
  void remove_stream(ReadAhead& stream);
  /// Frees the prefetched bytes of the streams that have not been read for some seconds.
  void release_idle_streams();
  uint64_t get_window_limit() const;

 private:
  std::mutex mutex_;
  absl::flat_hash_set<ReadAhead*> streams_;
  std::atomic<size_t> stream_count_ = 0;
};

/// Detects sequential reads of one handle and prefetches the extents that follow. Prefetched bytes
/// are matched by segment and segment offset, so they need no invalidation (I1). Thread-safe.
class ReadAhead {
 public:
  ReadAhead(DepotPool& depots, LayoutCache& layouts, ReadAheadRegistry& registry)
      : depots_(depots), layouts_(layouts), registry_(registry) {}
  ~ReadAhead();

  /// Returns reads that cover `sources`: prefetched ones, and new ones for the rest.
  /// `cache` may be null.
  std::vector<ExtentRead> get_reads(std::span<const MappedExtent> sources, SegmentCache* cache,
                                    Transfer kind);
  /// Records a read of `range` and prefetches from the cached layout. Does not block. Returns
  /// the range whose layout the prefetch needs next and lacks, which is usually empty.
  FileRange record_read(const pb::Inode& inode, FileRange range, SegmentCache* cache);
  void discard_prefetched();
  /// Returns true if the stream was idle, and has been released.
  bool release_if_idle();

 private:
  /// Adds the prefetched reads of a prefix of `extent` to `reads`, and returns the prefix's end.
  uint64_t find_prefetched(const Extent& extent, std::vector<ExtentRead>& reads) const;
  void prefetch_until(const pb::Inode& inode, uint64_t end, uint64_t window, SegmentCache* cache);

  DepotPool& depots_;
  LayoutCache& layouts_;
  ReadAheadRegistry& registry_;
  std::atomic<bool> is_registered_ = false;

  std::mutex mutex_;
  absl::btree_map<uint64_t, ExtentRead> reads_;  ///< Keyed by file end offset.
  uint64_t run_begin_ = 0;  ///< Where the current run of sequential reads started.
  uint64_t read_end_ = 0;
  uint64_t prefetch_end_ = 0;
  TimePoint last_read_time_;
};

}  // namespace exnode::client
