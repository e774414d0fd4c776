#include "rpc/zero_copy_tracker.h"

#include <algorithm>
#include <atomic>

namespace exnode::rpc {
namespace {

std::atomic<size_t> process_size = 0;

/// Moves the bytes of the buffers without own pages, `size` in all, to a buffer with own pages.
void copy_to_own_pages(BufferList& payload, size_t size) {
  const Buffer copies = Buffer::allocate(std::max(size, ZeroCopyTracker::kMinPayloadSize));
  size_t offset = 0;
  for (Buffer& buffer : payload) {
    if (buffer.has_own_pages()) continue;
    buffer.get_view().copy(copies.data() + offset, buffer.size());
    buffer = copies.get_slice(offset, buffer.size());
    offset += buffer.size();
  }
}

}  // namespace

bool ZeroCopyTracker::add_payload(BufferList& payload) {
  const size_t size = get_total_size(payload);
  if (size < kMinPayloadSize) return false;
  size_t copied_size = 0;
  for (const Buffer& buffer : payload) copied_size += buffer.has_own_pages() ? 0 : buffer.size();
  if (copied_size > size / 2) return false;
  const std::lock_guard lock(mutex_);
  if (total_size_ + size > kMaxConnectionBytes || process_size + size > kMaxProcessBytes) {
    return false;
  }
  if (!std::ranges::all_of(payload, &Buffer::has_own_pages))
    copy_to_own_pages(payload, copied_size);
  payloads_.push_back(payload);
  total_size_ += size;
  process_size += size;
  return true;
}

void ZeroCopyTracker::acknowledge_payloads(uint16_t received_count) {
  const std::lock_guard lock(mutex_);
  while (removed_count_ != received_count && !payloads_.empty()) remove_first_payload();
}

void ZeroCopyTracker::abandon_payloads() {
  const std::lock_guard lock(mutex_);
  while (!payloads_.empty()) {
    std::ranges::for_each(payloads_.front(), &Buffer::prevent_page_reuse);
    remove_first_payload();
  }
}

void ZeroCopyTracker::remove_first_payload() {
  const size_t size = get_total_size(payloads_.front());
  total_size_ -= size;
  process_size -= size;
  payloads_.pop_front();
  ++removed_count_;
}

}  // namespace exnode::rpc
