#include "client/file/byte_map.h"

#include <algorithm>

#include "client/data/buffer_queue.h"

namespace exnode::client {
namespace {

void add_zeros(uint64_t length, BufferList& output) {
  static const Buffer zeros = pad_with_zeros({}, kMiB);
  for (; length > 0; length -= output.back().size()) {
    output.push_back(zeros.get_slice(0, std::min<uint64_t>(length, zeros.size())));
  }
}

}  // namespace

void append_offset(std::vector<FileRange>& ranges, uint64_t offset) {
  if (ranges.empty() || ranges.back().end != offset) ranges.push_back({offset, offset});
  ++ranges.back().end;
}

std::string join_to_string(const BufferList& buffers) {
  std::string bytes;
  for (const Buffer& buffer : buffers) bytes += buffer.get_view();
  return bytes;
}

template <typename Visitor>
void ByteMap::visit_range(FileRange range, Visitor visitor) const {
  auto piece = pieces_.upper_bound(range.begin);
  if (piece != pieces_.begin()) --piece;
  for (; piece != pieces_.end() && piece->first < range.end; ++piece) {
    const uint64_t begin = std::max(range.begin, piece->first);
    const uint64_t end = std::min(range.end, piece->first + piece->second.size());
    if (begin < end) visitor(begin, piece->second.get_slice(begin - piece->first, end - begin));
  }
}

void ByteMap::split_piece(uint64_t offset) {
  auto piece = pieces_.lower_bound(offset);
  if (piece == pieces_.begin()) return;
  auto& [piece_offset, bytes] = *--piece;
  const uint64_t head_length = offset - piece_offset;
  if (head_length >= bytes.size()) return;
  Buffer tail = bytes.get_slice(head_length, bytes.size() - head_length);
  bytes = bytes.get_slice(0, head_length);
  pieces_.emplace(offset, std::move(tail));
}

void ByteMap::insert(uint64_t offset, Buffer bytes) {
  if (bytes.empty()) return;
  const uint64_t end = offset + bytes.size();
  split_piece(offset);
  split_piece(end);
  auto piece = pieces_.lower_bound(offset);
  for (; piece != pieces_.end() && piece->first < end; piece = pieces_.erase(piece)) {
    byte_count_ -= piece->second.size();
  }
  byte_count_ += bytes.size();
  pieces_.emplace_hint(piece, offset, std::move(bytes));
}

void ByteMap::insert(uint64_t offset, const BufferList& bytes) {
  for (const Buffer& buffer : bytes) {
    insert(offset, buffer);
    offset += buffer.size();
  }
}

void ByteMap::copy_range(const ByteMap& source, FileRange range) {
  source.visit_range(range,
                     [&](uint64_t offset, Buffer bytes) { insert(offset, std::move(bytes)); });
}

ByteMap ByteMap::split_after(uint64_t length) {
  ByteMap tail;
  if (length >= byte_count_) return tail;
  auto piece = pieces_.begin();
  for (; length >= piece->second.size(); ++piece) length -= piece->second.size();
  const uint64_t split_offset = piece->first + length;
  tail.copy_range(*this, {split_offset, get_end()});
  split_piece(split_offset);
  pieces_.erase(pieces_.lower_bound(split_offset), pieces_.end());
  byte_count_ -= tail.byte_count_;
  return tail;
}

std::vector<FileRange> ByteMap::find_gaps(FileRange range) const {
  std::vector<FileRange> gaps;
  uint64_t position = range.begin;
  visit_range(range, [&](uint64_t offset, const Buffer& bytes) {
    if (position < offset) gaps.push_back({position, offset});
    position = offset + bytes.size();
  });
  if (position < range.end) gaps.push_back({position, range.end});
  return gaps;
}

BufferList ByteMap::read_range(FileRange range) const {
  BufferList output;
  uint64_t position = range.begin;
  visit_range(range, [&](uint64_t offset, Buffer bytes) {
    add_zeros(offset - position, output);
    position = offset + bytes.size();
    output.push_back(std::move(bytes));
  });
  if (position < range.end) add_zeros(range.end - position, output);
  return output;
}

uint64_t ByteMap::get_end() const {
  return pieces_.empty() ? 0 : pieces_.rbegin()->first + pieces_.rbegin()->second.size();
}

}  // namespace exnode::client
