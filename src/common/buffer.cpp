#include "common/buffer.h"

#include <cstdlib>

#include "common/error.h"
#include "common/huge_page_pool.h"

namespace exnode {

Buffer Buffer::allocate(size_t size) {
  if (size == 0) return {};
  if (size >= HugePagePool::kMinBufferSize) {
    if (HugePagePool* pool = HugePagePool::find_enabled()) return pool->allocate(size);
  }
  void* memory = nullptr;
  const size_t alignment = size >= kAlignment ? kAlignment : alignof(std::max_align_t);
  CHECK(posix_memalign(&memory, alignment, size) == 0);
  return {std::shared_ptr<char>(static_cast<char*>(memory), std::free), size};
}

Buffer Buffer::copy_from(std::string_view bytes) {
  Buffer buffer = allocate(bytes.size());
  bytes.copy(buffer.data(), bytes.size());
  return buffer;
}

Buffer Buffer::get_slice(size_t offset, size_t length) const {
  CHECK(offset <= size_ && length <= size_ - offset);
  return {std::shared_ptr<char>(data_, data() + offset), length};
}

size_t get_total_size(const BufferList& buffers) {
  size_t total_size = 0;
  for (const Buffer& buffer : buffers) total_size += buffer.size();
  return total_size;
}

}  // namespace exnode
