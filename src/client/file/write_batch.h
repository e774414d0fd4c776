#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "client/file/byte_map.h"

namespace exnode::client {

/// See FileHandle::write_exclusive.
struct ExclusiveWrite {
  bool allows_hole = false;
  std::atomic<bool> is_refused = false;
};

/// What the shard checks before it commits a batch; see CommitWriteRequest.
struct CommitConditions {
  bool keeps_size = false;
  std::optional<uint64_t> base_data_version;
  std::shared_ptr<ExclusiveWrite>
      exclusive_write;  ///< Set for an exclusive write, which has a batch of its own.
};

/// What a page of a mapping held before its stores.
struct PageBase {
  Buffer bytes;  ///< If empty, every byte of the page counts as stored.
  /// Set if the file had those bytes at this data version, with this client's earlier writes.
  std::optional<uint64_t> data_version;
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
  /// Keeps the mapped stores within `ranges`, and the writes that lie wholly within them. Returns a
  /// batch with the other bytes, to report their loss, without the parts of pages that equal their
  /// base.
  std::unique_ptr<WriteBatch> split_outside(std::span<const FileRange> ranges);
  /// Records what a page held before its first store in this batch.
  void add_base(uint64_t offset, const Buffer& bytes);
  /// Keeps only the bytes that differ from their base, and so needs no `base_data_version`.
  void remove_unchanged_bytes();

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
  void charge_memory(uint64_t byte_count);
  void record_write(FileRange range);
  /// Keeps only the bytes of those `write_ranges_` in which `bytes_` has no gap.
  void remove_incomplete_writes();

  const bool is_append_;
  const double parity_ratio_;
  ByteMap bytes_;
  std::vector<FileRange> write_ranges_;  ///< Of each write. Empty for appends and mapped stores.
  ByteMap base_;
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
