#include "common/buffer.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "common/error.h"
#include "common/huge_page_pool.h"

namespace exnode {
namespace {

constexpr size_t kMinOwnPagesSize = 64 * kKiB;

struct PageDeleter {
  size_t size;
  void (*release)(char* data, size_t size);
  bool is_reusable = true;

  void operator()(char* data) const {
    if (!is_reusable) CHECK(madvise(data, size, MADV_DONTNEED) == 0);
    release(data, size);
  }
};

char* allocate_aligned(size_t size, size_t alignment) {
  void* memory = nullptr;
  CHECK(posix_memalign(&memory, alignment, size) == 0);
  return static_cast<char*>(memory);
}

}  // namespace

size_t get_page_size() { return static_cast<size_t>(getpagesize()); }

Buffer Buffer::adopt_pages(char* data, size_t size, void (*release)(char* data, size_t size)) {
  return {std::shared_ptr<char>(data, PageDeleter{size, release}), size};
}

bool Buffer::has_own_pages() const { return std::get_deleter<PageDeleter>(data_) != nullptr; }

void Buffer::prevent_page_reuse() const {
  std::atomic_ref(std::get_deleter<PageDeleter>(data_)->is_reusable) = false;
}

Buffer Buffer::allocate(size_t size) {
  if (size == 0) return {};
  if (size >= HugePagePool::kMinBufferSize) {
    if (HugePagePool* pool = HugePagePool::find_enabled()) return pool->allocate(size);
  }
  if (size >= kMinOwnPagesSize) {
    const size_t page_size = get_page_size();
    const size_t aligned_size = (size + page_size - 1) / page_size * page_size;
    return adopt_pages(allocate_aligned(aligned_size, page_size), aligned_size,
                       [](char* data, size_t /*size*/) { std::free(data); })
        .get_slice(0, size);
  }
  const size_t alignment = size >= kAlignment ? kAlignment : alignof(std::max_align_t);
  return {std::shared_ptr<char>(allocate_aligned(size, alignment), std::free), size};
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
