#include "mount/fuse/shared_inode_list.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>

#include "common/error.h"

namespace exnode::mount {

/// Starts as zeros, and takes memory only where it is used. A free slot is 0.
struct SharedInodeList::Memory {
  std::atomic<size_t> slot_count;
  std::atomic<size_t> cursor;
  std::atomic<TimePoint> last_seek_time;
  std::array<std::atomic<TimePoint>, 8191> seek_times;  ///< By inode ID, modulo the size.
  std::array<std::atomic<InodeId>, kCapacity> slots;
};

SharedInodeList::SharedInodeList()
    : memory_(static_cast<Memory*>(mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE,
                                        MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
  CHECK(memory_ != MAP_FAILED);
}

SharedInodeList::~SharedInodeList() { munmap(memory_, sizeof(Memory)); }

SharedInodeList::Entry SharedInodeList::add_inode(InodeId inode) {
  const std::lock_guard lock(mutex_);
  if (free_slots_.empty()) {
    if (memory_->slot_count == kCapacity) return nullptr;
    free_slots_.push_back(&memory_->slots[memory_->slot_count++]);
  }
  Entry entry(free_slots_.back(), [this](std::atomic<InodeId>* slot) {
    *slot = 0;
    const std::lock_guard guard(mutex_);
    free_slots_.push_back(slot);
  });
  free_slots_.pop_back();
  *entry = inode;
  return entry;
}

void SharedInodeList::record_seek(InodeId inode) {
  memory_->last_seek_time = memory_->seek_times[inode % memory_->seek_times.size()] = Clock::now();
}

TimePoint SharedInodeList::get_last_seek_time(InodeId inode) const {
  return memory_->seek_times[inode % memory_->seek_times.size()];
}

TimePoint SharedInodeList::get_last_seek_time() const { return memory_->last_seek_time; }

void SharedInodeList::rewind_cursor() { memory_->cursor = 0; }

std::optional<InodeId> SharedInodeList::take_next_inode() {
  for (size_t index = memory_->cursor++; index < memory_->slot_count; index = memory_->cursor++) {
    if (const InodeId inode = memory_->slots[index]; inode != 0) return inode;
  }
  return std::nullopt;
}

std::optional<InodeId> SharedInodeList::find_inode(size_t index) const {
  if (index >= memory_->slot_count) return std::nullopt;
  return memory_->slots[index].load();
}

size_t SharedInodeList::get_remaining_count() const {
  const size_t slot_count = memory_->slot_count;
  return slot_count - std::min(slot_count, memory_->cursor.load());
}

}  // namespace exnode::mount
