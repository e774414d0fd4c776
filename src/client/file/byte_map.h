#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "common/buffer.h"

namespace exnode::client {

/// The aligned unit in which mapped stores are committed, and a file is read, at one data version.
inline constexpr uint64_t kSectorSize = 512;

/// The file offsets [begin, end).
struct FileRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

std::string join_to_string(const BufferList& buffers);
/// Adds `offset`, which must follow all of `ranges`, to the last range or as a new one.
void append_offset(std::vector<FileRange>& ranges, uint64_t offset);

/// Disjoint pieces of a file's contents, which share the storage of immutable buffers.
class ByteMap {
 public:
  using Pieces = absl::btree_map<uint64_t, Buffer>;

  /// Replaces whatever `bytes` overlap.
  void insert(uint64_t offset, Buffer bytes);
  void insert(uint64_t offset, const BufferList& bytes);
  /// Inserts the bytes that `source` has within `range`.
  void copy_range(const ByteMap& source, FileRange range);
  /// Keeps the first `length` bytes in offset order, and returns the others.
  ByteMap split_after(uint64_t length);

  /// Returns the parts of `range` that no piece covers.
  std::vector<FileRange> find_gaps(FileRange range) const;
  /// Returns all of `range`, with zeros in the gaps.
  BufferList read_range(FileRange range) const;

  /// Keyed by offset.
  const Pieces& get_pieces() const { return pieces_; }
  uint64_t get_byte_count() const { return byte_count_; }
  /// Returns the offset after the last byte, or 0 if there is none.
  uint64_t get_end() const;

 private:
  /// Ensures that no piece crosses `offset`.
  void split_piece(uint64_t offset);
  /// Calls `visitor(offset, bytes)` for each piece, clipped to `range`.
  template <typename Visitor>
  void visit_range(FileRange range, Visitor visitor) const;

  Pieces pieces_;
  uint64_t byte_count_ = 0;
};

}  // namespace exnode::client
