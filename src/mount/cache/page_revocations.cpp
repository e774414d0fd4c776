#include "mount/cache/page_revocations.h"

#include <utility>

namespace exnode::mount {

void PageRevocations::post_record(const pb::Inode& record, Hold revocation) {
  std::unique_lock lock(mutex_);
  const auto [entry, needs_task] = next_batches_.try_emplace(record.id());
  Batch& batch = entry->second;
  if (record.version() >= batch.record.version()) batch.record = record;
  batch.revocations.push_back(std::move(revocation));
  lock.unlock();
  if (needs_task) tasks_.post([this, inode = record.id()] { run_batches(inode); });
}

void PageRevocations::run_batches(InodeId inode) {
  while (true) {
    std::unique_lock lock(mutex_);
    const Batch batch = std::exchange(next_batches_.at(inode), {});
    if (batch.revocations.empty()) {
      next_batches_.erase(inode);
      return;
    }
    lock.unlock();
    synchronize_(batch.record);
  }
}

}  // namespace exnode::mount
