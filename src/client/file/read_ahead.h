#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "client/file/extent_read.h"
#include "client/file/layout_cache.h"
#include "client/file/read_around.h"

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

/// Detects sequential reads of one handle and prefetches the extents that follow. For slow
/// scattered reads, prefetches the regions that a ReadAroundPolicy selects. Prefetched bytes are
/// matched by segment and segment offset, so they need no invalidation (I1). Thread-safe.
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
  /// Enclose a read's wait for its bytes, during which the stream is not idle. Otherwise a read
  /// behind long queues would make the stream discard its prefetched bytes, and request them again.
  void start_wait();
  void finish_wait();
  /// Follows record_read if that read has waited for `wait_time`. Returns a region that the caller
  /// should pass to prefetch_region, once its layout is cached.
  std::optional<FileRange> record_wait(const pb::Inode& inode, FileRange range, Duration wait_time);
  /// Does not block.
  void prefetch_region(const pb::Inode& inode, FileRange region, SegmentCache& cache);
  void discard_prefetched();
  /// Returns true if the stream was idle, and has been released.
  bool release_if_idle();

 private:
  struct Prefetch {
    absl::btree_map<uint64_t, ExtentRead> reads;  ///< Keyed by file end offset.
    uint64_t end_offset = 0;

    /// Adds the reads of a prefix of `extent` to `output`, and returns the prefix's end.
    uint64_t find_reads(const Extent& extent, std::vector<ExtentRead>& output) const;
  };

  /// Returns whether the region that contains `offset` has been prefetched. Requires `mutex_`.
  bool has_region(uint64_t offset) const;
  /// Extends `prefetch` to at least `end`, by reads of at most `window` bytes that end by `limit`.
  void extend_prefetch(Prefetch& prefetch, const pb::Inode& inode, uint64_t end, uint64_t window,
                       uint64_t limit, SegmentCache* cache);

  DepotPool& depots_;
  LayoutCache& layouts_;
  ReadAheadRegistry& registry_;
  std::atomic<bool> is_registered_ = false;

  std::mutex mutex_;
  Prefetch stream_;
  ReadAroundPolicy read_around_;
  std::deque<Prefetch> regions_;  ///< The oldest first.
  uint64_t run_begin_ = 0;        ///< Where the current run of sequential reads started.
  uint64_t read_end_ = 0;
  TimePoint last_read_time_;
  size_t waiter_count_ = 0;
};

}  // namespace exnode::client
