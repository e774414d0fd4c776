#include "mount/handlers/deferred_write_limit.h"

namespace exnode::mount {
namespace {

/// A blocking write holds its inode's lock, but still counts briefly after its reply. Further ones
/// are earlier asynchronous calls of its thread, which must not fill the kernel's background queue.
constexpr size_t kMaxWritesPerInode = 4;

}  // namespace

std::shared_ptr<void> DeferredWriteLimit::admit_write(uid_t user, InodeId inode,
                                                      size_t byte_count) {
  const client::Account account{.owner = user};
  const std::lock_guard lock(mutex_);
  if (!memory_.has_capacity(account) || inodes_.count(inode) >= kMaxWritesPerInode) return nullptr;
  inodes_.insert(inode);
  return {new client::FairShare::Charge(memory_, account, byte_count),
          [this, inode](const client::FairShare::Charge* charge) {
            delete charge;
            const std::lock_guard release_lock(mutex_);
            inodes_.erase(inodes_.find(inode));
          }};
}

}  // namespace exnode::mount
