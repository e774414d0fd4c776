#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "common/buffer.h"
#include "common/clock.h"
#include "common/inheriting_mutex.h"

namespace exnode {

/// Cuts large buffers from recycled huge pages. Direct I/O then takes one segment instead of one
/// for each 4 KiB, and a stream causes no page faults. A buffer keeps its whole chunk of at least
/// 2 MiB allocated, so the pool suits only processes whose buffers are short-lived. Thread-safe.
class HugePagePool {
 public:
  static constexpr size_t kMinBufferSize = 256 * kKiB;
  static constexpr Duration kTrimInterval = 2s;

  /// Makes Buffer::allocate use the process's pool from now on. The caller must call trim() every
  /// kTrimInterval. Unless it `needs_huge_pages` for direct I/O, the pool grows by small pages
  /// beside jobs: the first access to a huge page can occupy a virtual CPU for 20 ms.
  static HugePagePool& enable(bool needs_huge_pages = true);
  /// Returns null before enable().
  static HugePagePool* find_enabled();

  Buffer allocate(size_t size);
  /// Returns the chunks that have been unused since before the previous call to the system.
  void trim();

 private:
  struct Chunk {
    char* data;
    size_t size;
    bool is_stale;
  };

  HugePagePool() = default;
  Buffer allocate_chunk(size_t size);

  std::atomic<bool> needs_huge_pages_ = true;
  InheritingMutex remainder_mutex_;
  Buffer remainder_;  // The unused end of the latest chunk.
  InheritingMutex chunk_mutex_;
  std::vector<Chunk> free_chunks_;  // The most recently used is last.
  size_t allocation_count_ = 0;     // Since the last trim().
};

}  // namespace exnode
