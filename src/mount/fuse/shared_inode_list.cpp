#include "mount/fuse/shared_inode_list.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <thread>

#include "common/error.h"
#include "common/hash_tables.h"
#include "mount/cache/hidden_size.h"

namespace exnode::mount {
namespace {

// The fields of Slot::state_.
constexpr uint64_t kRaisingFlag = 1;
constexpr uint64_t kUserUnit = 2;
constexpr uint64_t kHistoryUnit = uint64_t{1} << 32;

/// A raise waits for no lock, so only the death of its process takes this long.
constexpr Duration kRaiseTimeout = 10s;

}  // namespace

/// Starts as zeros, and takes memory only where it is used.
struct SharedInodeList::Memory {
  std::atomic<size_t> slot_count;
  std::atomic<size_t> cursor;
  std::atomic<TimePoint> last_seek_time;
  std::atomic<bool> has_hidden_sizes;
  std::array<Slot, kCapacity> slots;
};

uint64_t SharedInodeList::Slot::get_hidden_size() const { return make_hidden_size(low_size_bits_); }

void SharedInodeList::Slot::hide_size(absl::FunctionRef<void(InodeId)> drop_pages,
                                      absl::FunctionRef<void()> raise_size) {
  uint64_t state = state_;
  const InodeId inode = inode_;
  if (inode == 0) return;
  drop_pages(inode);  // The raise would expose the padding of the last page.
  if (state % kHistoryUnit != 0 || get_last_seek_time() != TimePoint() ||
      !state_.compare_exchange_strong(state, state | kRaisingFlag))
    return;
  raise_size();
  is_size_hidden_ = true;
  state_ &= ~kRaisingFlag;
}

SharedInodeList::SharedInodeList(std::function<void(InodeId, uint64_t)> record_hidden_size)
    : record_hidden_size_(std::move(record_hidden_size)),
      memory_(static_cast<Memory*>(mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE,
                                        MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
  CHECK(memory_ != MAP_FAILED);
}

SharedInodeList::~SharedInodeList() { munmap(memory_, sizeof(Memory)); }

SharedInodeList::Hold SharedInodeList::add_handle(InodeId inode, bool can_write) {
  const std::lock_guard lock(mutex_);
  if (!used_slots_.contains(inode)) {
    if (free_slots_.empty()) {
      if (memory_->slot_count == kCapacity) return nullptr;
      free_slots_.push_back(&memory_->slots[memory_->slot_count++]);
    }
    used_slots_[inode] = free_slots_.back();
    free_slots_.pop_back();
  }
  Slot& slot = *used_slots_.at(inode);
  Hold use = use_size(slot);
  slot.inode_ = inode;
  ++slot.handle_count_;
  return {nullptr, [this, &slot, writer = can_write ? std::move(use) : nullptr](void*) mutable {
            const std::lock_guard guard(mutex_);
            writer.reset();
            if (--slot.handle_count_ > 0) return;
            const Hold last_use = use_size(slot);
            used_slots_.erase(slot.inode_.exchange(0));
            shrink_sparse_table(used_slots_);
            slot.last_seek_time_ = TimePoint();
            free_slots_.push_back(&slot);
          }};
}

SharedInodeList::Slot* SharedInodeList::find_file(InodeId inode) {
  const auto entry = used_slots_.find(inode);
  return entry == used_slots_.end() ? nullptr : entry->second;
}

SharedInodeList::Hold SharedInodeList::use_size(InodeId inode) {
  const std::lock_guard lock(mutex_);
  Slot* const slot = find_file(inode);
  return slot != nullptr ? use_size(*slot) : nullptr;
}

SharedInodeList::Hold SharedInodeList::use_size(Slot& slot) {
  slot.state_ += kUserUnit + kHistoryUnit;
  for (const TimePoint deadline = Clock::now() + kRaiseTimeout; (slot.state_ & kRaisingFlag) != 0;
       std::this_thread::sleep_for(100us)) {
    if (Clock::now() < deadline) continue;
    slot.is_size_hidden_ = true;
    slot.state_ &= ~kRaisingFlag;
  }
  if (slot.is_size_hidden_.exchange(false))
    record_hidden_size_(slot.inode_, slot.get_hidden_size());
  return {nullptr, [&slot](void*) { slot.state_ -= kUserUnit; }};
}

void SharedInodeList::record_size(InodeId inode, uint64_t size) {
  const std::lock_guard lock(mutex_);
  Slot* const slot = find_file(inode);
  if (slot == nullptr) return;
  const Hold use = use_size(*slot);
  slot->low_size_bits_ = static_cast<uint32_t>(size);
}

void SharedInodeList::announce_hidden_sizes() { memory_->has_hidden_sizes = true; }

bool SharedInodeList::take_announcement() { return memory_->has_hidden_sizes.exchange(false); }

void SharedInodeList::report_hidden_sizes() {
  for (size_t index = 0; Slot* const slot = find_slot(index); ++index) {
    if (!slot->is_size_hidden_) continue;
    const std::lock_guard lock(mutex_);
    const Hold use = use_size(*slot);
  }
}

void SharedInodeList::record_seek(InodeId inode) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = Clock::now();
  memory_->last_seek_time = now;
  if (Slot* const slot = find_file(inode)) slot->last_seek_time_ = now;
}

TimePoint SharedInodeList::get_last_seek_time() const { return memory_->last_seek_time; }

void SharedInodeList::rewind_cursor() { memory_->cursor = 0; }

const SharedInodeList::Slot* SharedInodeList::take_next_slot() {
  while (const Slot* slot = find_slot(memory_->cursor++)) {
    if (slot->get_inode() != 0) return slot;
  }
  return nullptr;
}

SharedInodeList::Slot* SharedInodeList::find_slot(size_t index) {
  return index < memory_->slot_count ? &memory_->slots[index] : nullptr;
}

size_t SharedInodeList::get_remaining_count() const {
  const size_t slot_count = memory_->slot_count;
  return slot_count - std::min(slot_count, memory_->cursor.load());
}

}  // namespace exnode::mount
