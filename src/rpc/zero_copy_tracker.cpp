#include "rpc/zero_copy_tracker.h"

#include <algorithm>
#include <atomic>

namespace exnode::rpc {
namespace {

std::atomic<size_t> process_size = 0;

}  // namespace

bool ZeroCopyTracker::add_payload(const BufferList& payload) {
  const size_t size = get_total_size(payload);
  if (size < kMinPayloadSize || !std::ranges::all_of(payload, &Buffer::has_own_pages)) return false;
  const std::lock_guard lock(mutex_);
  if (total_size_ + size > kMaxConnectionBytes || process_size + size > kMaxProcessBytes) {
    return false;
  }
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
