#include "client/file/layout_refresher.h"

#include "client/file/file_reader.h"

namespace exnode::client {

constexpr size_t kMaxQueuedCount = 1024;

void LayoutRefresher::refresh_range(InodeId inode, const std::shared_ptr<FileWriter>& writer,
                                    FileRange range) {
  const std::vector<FileRange> ranges = context_.layouts.list_read_ranges(inode, range);
  if (ranges.empty()) return;
  std::unique_lock lock(mutex_);
  if (!writer || queue_.size() >= kMaxQueuedCount) return context_.layouts.discard_extents(inode);
  for (const FileRange& known_range : ranges) queue_.emplace_back(writer, known_range);
  if (std::exchange(is_fetching_, true)) return;
  lock.unlock();
  start_next_fetch();
}

void LayoutRefresher::start_next_fetch() {
  std::unique_lock lock(mutex_);
  while ((is_fetching_ = !queue_.empty())) {
    std::shared_ptr<FileWriter> writer = queue_.front().first.lock();
    const FileRange range = queue_.front().second;
    queue_.pop_front();
    if (!writer) continue;
    lock.unlock();
    // The fetch holds this pointer until its end.
    auto finish = [this, writer](FileWriter*) mutable {
      start_next_fetch();
      writer.reset();
    };
    return fetch_layout_pages(context_, {writer.get(), std::move(finish)}, range, /*min_length=*/0);
  }
}

}  // namespace exnode::client
