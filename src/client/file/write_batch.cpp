#include "client/file/write_batch.h"

#include <algorithm>

namespace exnode::client {
namespace {

constexpr size_t kMaxArenaSize = kMiB;
/// Approximates the bookkeeping of one buffer, so that tiny files count against the budget too.
constexpr size_t kBufferOverhead = 512;

}  // namespace

void WriteBatch::charge_memory(uint64_t byte_count) {
  memory_bytes_ += byte_count + kBufferOverhead;
  const auto parity_bytes = static_cast<uint64_t>(parity_ratio_ * static_cast<double>(byte_count));
  charged_bytes_ += byte_count + kBufferOverhead + parity_bytes;
}

void WriteBatch::add_bytes(uint64_t offset, std::string_view bytes, int64_t mtime_ns) {
  if (arena_.size() - arena_used_ < bytes.size()) {
    arena_ = Buffer::allocate(std::max(bytes.size(), std::min(4 * arena_.size(), kMaxArenaSize)));
    charge_memory(arena_.size());
    arena_used_ = 0;
    run_length_ = 0;
  }
  if (offset != last_write_end_) run_length_ = 0;
  arena_used_ += bytes.copy(arena_.data() + arena_used_, bytes.size());
  run_length_ += bytes.size();
  last_write_end_ = offset + bytes.size();
  bytes_.insert(last_write_end_ - run_length_,
                arena_.get_slice(arena_used_ - run_length_, run_length_));
  mtime_ns_ = mtime_ns;
}

void WriteBatch::add_buffer(uint64_t offset, Buffer bytes, int64_t mtime_ns) {
  charge_memory(bytes.size());
  run_length_ = 0;
  last_write_end_ = offset + bytes.size();
  bytes_.insert(offset, std::move(bytes));
  mtime_ns_ = mtime_ns;
}

std::unique_ptr<WriteBatch> WriteBatch::split_after(uint64_t length) {
  auto tail = std::make_unique<WriteBatch>(is_append_, parity_ratio_);
  tail->bytes_ = bytes_.split_after(length);
  tail->charge_memory(tail->bytes_.get_byte_count());
  tail->last_write_end_ = last_write_end_;
  tail->mtime_ns_ = mtime_ns_;
  run_length_ = 0;
  return tail;
}

}  // namespace exnode::client
