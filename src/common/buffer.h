#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace exnode {

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;
inline constexpr size_t kGiB = 1024 * kMiB;

/// Returns the kernel's page size, which is 16 or 64 KiB on some ARM and POWER systems.
size_t get_page_size();

/// A reference-counted view of bytes. Copies and slices share the storage.
class Buffer {
 public:
  /// What O_DIRECT needs. A page may be larger.
  static constexpr size_t kAlignment = 4096;

  Buffer() = default;
  /// Shares ownership of `size` bytes at `data`.
  Buffer(std::shared_ptr<char> data, size_t size) : data_(std::move(data)), size_(size) {}

  /// Owns `size` bytes of anonymous memory at `data`, both multiples of get_page_size().
  static Buffer adopt_pages(char* data, size_t size, void (*release)(char* data, size_t size));

  /// Returns uninitialized bytes, aligned for O_DIRECT if `size` is at least kAlignment.
  static Buffer allocate(size_t size);
  static Buffer copy_from(std::string_view bytes);

  Buffer get_slice(size_t offset, size_t length) const;
  /// Returns whether the storage is from adopt_pages(), as that of any large buffer is.
  bool has_own_pages() const;
  /// Makes the storage's release unmap its pages, so that their bytes never change. For pages that
  /// the kernel may refer to indefinitely. Requires has_own_pages().
  void prevent_page_reuse() const;

  char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view get_view() const { return {data(), size_}; }
  std::span<char> get_span() const { return {data(), size_}; }

 private:
  std::shared_ptr<char> data_;
  size_t size_ = 0;
};

/// Bytes in scatter-gather form.
using BufferList = std::vector<Buffer>;

size_t get_total_size(const BufferList& buffers);

}  // namespace exnode
