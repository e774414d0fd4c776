#pragma once

#include <algorithm>
#include <deque>

#include "common/buffer.h"
#include "common/error.h"

namespace exnode::client {

/// A FIFO of bytes that shares the storage of the buffers added to it.
class BufferQueue {
 public:
  void add_buffers(const BufferList& buffers) {
    for (const Buffer& buffer : buffers) {
      if (!buffer.empty()) buffers_.push_back(buffer);
      size_ += buffer.size();
    }
  }

  /// Removes and returns the first `length` bytes.
  BufferList take_bytes(uint64_t length) {
    CHECK(length <= size_);
    size_ -= length;
    BufferList result;
    while (length > 0) {
      Buffer& front = buffers_.front();
      if (front.size() > length) {
        result.push_back(front.get_slice(0, length));
        front = front.get_slice(length, front.size() - length);
        break;
      }
      length -= front.size();
      result.push_back(std::move(front));
      buffers_.pop_front();
    }
    return result;
  }

  uint64_t get_size() const { return size_; }

 private:
  std::deque<Buffer> buffers_;
  uint64_t size_ = 0;
};

/// Returns the bytes of `buffers` in one buffer, copying only if there are several.
inline Buffer join_buffers(std::span<const Buffer> buffers) {
  if (buffers.size() == 1) return buffers.front();
  size_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  Buffer result = Buffer::allocate(size);
  char* position = result.data();
  for (const Buffer& buffer : buffers)
    position = std::copy_n(buffer.data(), buffer.size(), position);
  return result;
}

/// Returns `bytes` extended with zeros to `length`, copying only if they are shorter.
inline Buffer pad_with_zeros(const Buffer& bytes, size_t length) {
  if (bytes.size() >= length) return bytes;
  Buffer result = Buffer::allocate(length);
  std::fill(std::copy_n(bytes.data(), bytes.size(), result.data()), result.data() + length, 0);
  return result;
}

}  // namespace exnode::client
