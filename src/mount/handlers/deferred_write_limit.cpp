#include "mount/handlers/deferred_write_limit.h"

#include <fcntl.h>

#include "mount/cache/page_spill_file.h"

namespace exnode::mount {
namespace {

/// A blocking write holds its inode's lock, but still counts briefly after its reply. Further ones
/// are earlier asynchronous calls of its thread, which must not fill the kernel's background queue.
constexpr size_t kMaxWritesPerInode = 4;

/// Only the hole of a whole page frees its space.
uint64_t round_up_to_pages(uint64_t size) {
  return (size + get_page_size() - 1) / get_page_size() * get_page_size();
}

}  // namespace

DeferredWriteLimit::Copy::~Copy() {
  if (file_offset_) {
    fallocate(limit_.file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(*file_offset_), static_cast<off_t>(round_up_to_pages(size_)));
  }
  const std::lock_guard lock(limit_.mutex_);
  limit_.inodes_.erase(limit_.inodes_.find(inode_));
}

Result<Buffer> DeferredWriteLimit::Copy::read_bytes() const {
  if (!file_offset_) return bytes_;
  Buffer bytes = Buffer::allocate(size_);
  if (read_at(limit_.file_.get(), {bytes.data(), size_}, *file_offset_).value_or(0) == size_)
    return bytes;
  return make_error(ErrorCode::kIo, "cannot read the {} bytes of a deferred write to inode {}",
                    size_, inode_);
}

std::optional<uint64_t> DeferredWriteLimit::allocate_range(client::Account account, size_t size) {
  if (file_.get() < 0) file_ = open_spill_file().value_or(FileDescriptor());
  const uint64_t used_bytes = file_space_.get_total_usage();
  if (!file_space_.has_capacity(account) || used_bytes + 2 * size > get_available_bytes(file_))
    return std::nullopt;
  if (used_bytes == 0) end_offset_ = 0;
  return std::exchange(end_offset_, end_offset_ + round_up_to_pages(size));
}

std::unique_ptr<DeferredWriteLimit::Copy> DeferredWriteLimit::admit_write(uid_t user, InodeId inode,
                                                                          std::string_view bytes) {
  const client::Account account{.owner = user};
  std::unique_lock lock(mutex_);
  if (inodes_.count(inode) >= kMaxWritesPerInode) return nullptr;
  const bool has_memory = memory_.has_capacity(account);
  const auto offset = has_memory ? std::nullopt : allocate_range(account, bytes.size());
  if (!has_memory && !offset) return nullptr;
  inodes_.insert(inode);
  std::unique_ptr<Copy> copy(new Copy(*this, account, inode, bytes.size(), offset));
  lock.unlock();
  if (offset) return write_at(file_.get(), bytes, *offset) ? std::move(copy) : nullptr;
  copy->bytes_ = Buffer::copy_from(bytes);
  return copy;
}

}  // namespace exnode::mount
