#pragma once

#include <deque>
#include <mutex>

#include "client/file/file_writer.h"

namespace exnode::client {

/// Fetches the cached layouts of open files again after a swap, one range at a time. A read would
/// otherwise find every old copy gone, and take five round trips (journal/layout-hints.md).
/// Thread-safe. It must outlive the writers that it is given.
class LayoutRefresher {
 public:
  explicit LayoutRefresher(FileContext& context) : context_(context) {}

  /// `writer` is null if the file is not open.
  void refresh_range(InodeId inode, const std::shared_ptr<FileWriter>& writer, FileRange range);

 private:
  void start_next_fetch();

  FileContext& context_;
  std::mutex mutex_;
  std::deque<std::pair<std::weak_ptr<FileWriter>, FileRange>> queue_;
  bool is_fetching_ = false;
};

}  // namespace exnode::client
