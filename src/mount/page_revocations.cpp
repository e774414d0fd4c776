#include "mount/page_revocations.h"

#include <algorithm>
#include <utility>

namespace exnode::mount {

void PageRevocations::post_task(InodeId inode, Hold revocation, TaskPool::Task task) {
  auto slot = std::make_shared<Hold>(std::move(revocation));
  update_file(inode, /*may_block=*/true, [&](File& file) { file.revocations.push_back(slot); });
  tasks_.post([this, inode, slot = std::move(slot), task = std::move(task)]() mutable {
    task();
    Hold finished;  // Destroyed outside the lock.
    update_file(inode, /*may_block=*/false, [&](File& file) {
      finished = std::move(*slot);
      std::erase(file.revocations, slot);
    });
  });
}

PageRevocations::Hold PageRevocations::mark_waiting_read(InodeId inode, uint64_t offset,
                                                         uint64_t length) {
  const Range range{offset, offset + length};
  update_file(inode, /*may_block=*/true, [&](File& file) { file.waiting_ranges.push_back(range); });
  return {nullptr, [this, inode, range](void*) {
            update_file(inode, /*may_block=*/false, [&](File& file) {
              file.waiting_ranges.erase(std::ranges::find(file.waiting_ranges, range));
            });
          }};
}

void PageRevocations::update_file(InodeId inode, bool may_block,
                                  const std::function<void(File&)>& change) {
  std::unique_lock lock(mutex_);
  File& file = files_[inode];
  change(file);
  if (file.revocations.empty() && file.waiting_ranges.empty()) {
    files_.erase(inode);
  } else if (may_block && !file.revocations.empty() && !file.waiting_ranges.empty()) {
    auto task = [this, inode, file]() mutable { drop_other_pages(inode, std::move(file)); };
    lock.unlock();
    tasks_.post(std::move(task));
  }
}

void PageRevocations::drop_other_pages(InodeId inode, File file) {
  std::ranges::sort(file.waiting_ranges);
  uint64_t offset = 0;
  for (const auto& [begin, end] : file.waiting_ranges) {
    if (offset < begin) drop_pages_(inode, offset, begin - offset);
    offset = std::max(offset, end);
  }
  drop_pages_(inode, offset, 0);
  finish_revocation_(inode);
  std::vector<Hold> finished;  // Destroyed outside the lock.
  finished.reserve(file.revocations.size());
  const std::lock_guard lock(mutex_);
  for (const auto& slot : file.revocations) finished.push_back(std::move(*slot));
}

}  // namespace exnode::mount
