#include "common/huge_page_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <ranges>

#include "common/background_thread.h"
#include "common/error.h"

namespace exnode {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
constexpr size_t kMinBusyAllocationCount = 4;
constexpr ptrdiff_t kBusyTrimDivisor = 8;

std::atomic<HugePagePool*> enabled_pool = nullptr;

constexpr size_t round_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }

char* map_chunk(size_t size, bool uses_huge_pages) {
  void* mapping = mmap(nullptr, size + kHugePageSize, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(mapping != MAP_FAILED);
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  const size_t padding = round_up(address, kHugePageSize) - address;
  char* data = static_cast<char*>(mapping) + padding;
  if (padding > 0) munmap(mapping, padding);
  munmap(data + size, kHugePageSize - padding);
  // Only faster; a kernel without huge pages refuses it.
  madvise(data, size, uses_huge_pages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  return data;
}

}  // namespace

HugePagePool& HugePagePool::enable(bool needs_huge_pages) {
  static auto* const pool = new HugePagePool();  // Never destroyed, because buffers refer to it.
  pool->needs_huge_pages_ = needs_huge_pages;
  enabled_pool = pool;
  return *pool;
}

HugePagePool* HugePagePool::find_enabled() { return enabled_pool; }

Buffer HugePagePool::allocate(size_t size) {
  const size_t aligned_size = round_up(size, get_page_size());
  if (aligned_size >= kHugePageSize) return allocate_chunk(size).get_slice(0, size);
  const std::lock_guard lock(remainder_mutex_);
  if (remainder_.size() < aligned_size) remainder_ = allocate_chunk(size);
  Buffer buffer = remainder_.get_slice(0, size);
  const size_t remaining_size = remainder_.size() - aligned_size;
  remainder_ = remaining_size == 0 ? Buffer() : remainder_.get_slice(aligned_size, remaining_size);
  return buffer;
}

Buffer HugePagePool::allocate_chunk(size_t size) {
  size = round_up(size, kHugePageSize);
  char* data = nullptr;
  {
    const std::lock_guard lock(chunk_mutex_);
    ++allocation_count_;
    const auto chunk =
        std::ranges::find(free_chunks_.rbegin(), free_chunks_.rend(), size, &Chunk::size);
    if (chunk != free_chunks_.rend()) {
      data = chunk->data;
      free_chunks_.erase(std::prev(chunk.base()));
    }
  }
  const auto recycle_chunk = [](char* chunk_data, size_t chunk_size) {
    HugePagePool& pool = *find_enabled();
    const std::lock_guard lock(pool.chunk_mutex_);
    pool.free_chunks_.push_back({chunk_data, chunk_size, false});
  };
  if (data == nullptr) {
    const bool uses_huge_pages = needs_huge_pages_ || !has_foreground_activity();
    data = map_chunk(size, uses_huge_pages);
    for (size_t offset = 0; !uses_huge_pages && offset < size; offset += get_page_size()) {
      data[offset] = 0;
      yield_to_foreground();
    }
  }
  return Buffer::adopt_pages(data, size, recycle_chunk);
}

void HugePagePool::trim() {
  {
    const std::lock_guard lock(remainder_mutex_);
    remainder_ = {};
  }
  std::vector<Chunk> stale_chunks;
  {
    const std::lock_guard lock(chunk_mutex_);
    auto stale_end = std::ranges::find(free_chunks_, false, &Chunk::is_stale);
    // A pool that is in use will soon need most of them again.
    if (std::exchange(allocation_count_, 0) >= kMinBusyAllocationCount) {
      stale_end = free_chunks_.begin() + (stale_end - free_chunks_.begin()) / kBusyTrimDivisor;
    }
    stale_chunks.assign(free_chunks_.begin(), stale_end);
    free_chunks_.erase(free_chunks_.begin(), stale_end);
    for (Chunk& chunk : free_chunks_) chunk.is_stale = true;
  }
  for (const Chunk& chunk : stale_chunks) munmap(chunk.data, chunk.size);
}

}  // namespace exnode
