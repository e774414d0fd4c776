#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string_view>

#include "client/file/mapped_stores.h"

namespace exnode::client {

/// See FileHandle::write_exclusive.
struct ExclusiveWrite {
  bool allows_hole = false;
  std::atomic<bool> is_refused = false;
};

/// See FileHandle::write_cancellable. Returns true once the write must no longer take effect.
using CancellationCheck = std::shared_ptr<const std::function<bool()>>;

/// What the shard checks before it commits a batch; see CommitWriteRequest.
struct CommitConditions {
  bool keeps_size = false;
  std::optional<uint64_t> base_data_version;
  bool has_whole_pages = false;
  std::shared_ptr<ExclusiveWrite>
      exclusive_write;  ///< Set for an exclusive write, which has a batch of its own.
  CancellationCheck cancellation_check;  ///< The same for all writes of a batch.
  bool clears_privileges = false;
};

/// Writes to one file that commit together. Bytes are never overwritten in memory, so readers and
/// depots may share them. Not thread-safe.
class WriteBatch {
 public:
  /// Writes of at least this size get a buffer of their own; see add_buffer.
  static constexpr size_t kMinSeparateSize = 64 * kKiB;

  /// The offsets of an append batch are relative to the file's size at its commit.
  /// Its upload allocates `parity_ratio` bytes of parity for each byte.
  WriteBatch(bool is_append, double parity_ratio)
      : is_append_(is_append), parity_ratio_(parity_ratio) {}

  /// Copies `bytes` next to those of the previous small write.
  void add_bytes(uint64_t offset, std::string_view bytes, int64_t mtime_ns);
  /// Takes bytes that the caller has copied, which it can do without holding a lock.
  void add_buffer(uint64_t offset, Buffer bytes, int64_t mtime_ns);
  /// Keeps the first `length` bytes in offset order and returns a batch with the others.
  std::unique_ptr<WriteBatch> split_after(uint64_t length);
  /// As split_after, but mapped stores are split at the start of that byte's sector. Each part is
  /// a commit, and readers must not see a part of a word.
  std::unique_ptr<WriteBatch> split_for_commit(uint64_t length);
  /// Keeps the fewest first writes that have `min_length` bytes and that no later write overlaps,
  /// and returns a batch with the others. Returns null if there are none.
  std::unique_ptr<WriteBatch> split_between_writes(uint64_t min_length);
  /// Keeps the mapped stores within `ranges`, and the writes that lie wholly within them. Returns a
  /// batch with the other bytes, to report their loss, without the parts of pages that equal their
  /// base. A write that starts at one of `refused_end_offsets` continues a refused write, and is
  /// not kept either. Adds the end of each write that is not kept to that set.
  std::unique_ptr<WriteBatch> split_outside(std::span<const FileRange> ranges,
                                            std::set<uint64_t>& refused_end_offsets);
  /// Records the `order` of the page at `range`, and what it held before its first store in this
  /// batch.
  void add_base(FileRange range, const Buffer& bytes, StoreOrder order);
  /// Returns the order that add_base has recorded for the page at `offset`.
  std::optional<StoreOrder> find_order(uint64_t offset) const;
  /// Reduces whole pages to the bytes that differ from their base.
  void remove_unchanged_bytes();
  /// Requires that the batch has no whole pages. No order precedes `base_data_version`.
  std::vector<PageStores> list_stores() const;
  /// Moves the bytes within the sorted `ranges` to a new batch, and returns that.
  std::unique_ptr<WriteBatch> extract_stores(std::span<const FileRange> ranges);

  CommitConditions& get_conditions() { return conditions_; }
  const CommitConditions& get_conditions() const { return conditions_; }
  const ByteMap& get_bytes() const { return bytes_; }
  bool is_append() const { return is_append_; }
  bool is_exclusive() const { return conditions_.exclusive_write != nullptr; }
  /// Returns true if the last write ended at the highest offset.
  bool is_sequential() const { return last_write_end_ == bytes_.get_end(); }
  uint64_t get_memory_bytes() const { return memory_bytes_; }
  /// Includes the parity.
  uint64_t get_charged_bytes() const { return charged_bytes_; }
  /// The wall-clock time of the last write.
  int64_t get_mtime_ns() const { return mtime_ns_; }

 private:
  struct Page {
    uint64_t end_offset = 0;
    StoreOrder order;
  };

  void charge_memory(uint64_t byte_count);
  void record_write(FileRange range);
  /// Keeps only the bytes of those `write_ranges_` in which `bytes_` has no gap; see split_outside.
  void remove_refused_writes(std::set<uint64_t>& refused_end_offsets);

  const bool is_append_;
  const double parity_ratio_;
  ByteMap bytes_;
  /// Of each write, in their order. Short appends share one. Empty for mapped stores.
  std::vector<FileRange> write_ranges_;
  ByteMap base_;
  absl::btree_map<uint64_t, Page> pages_;  ///< By offset.
  CommitConditions conditions_;
  Buffer arena_;
  size_t arena_used_ = 0;
  size_t run_length_ = 0;  ///< Of the consecutive writes that end at arena_used_.
  uint64_t last_write_end_ = 0;
  uint64_t memory_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
  int64_t mtime_ns_ = 0;
};

/// Returns the ranges of indexes at which `bytes` differs from `base`, or is longer.
std::vector<FileRange> find_differences(std::string_view bytes, std::string_view base);

}  // namespace exnode::client
