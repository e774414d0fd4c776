#pragma once

#include <array>
#include <map>

#include "meta/inode_pages.h"
#include "meta/store/store.h"
#include "proto/work_store.pb.h"

namespace exnode::meta {

// A queue stores either one record for each task, or one for the tasks of every 256 inodes
// (WorkQueue.has_task_pages). A page extends each task back to offset 0, and drops its times.

/// The tasks of one page, by the index of their inode.
struct DecodedTaskPage {
  struct Entry {
    uint64_t generation = 0;  ///< 0 if the inode has no task.
    uint64_t end = 0;
    uint64_t counted_bytes = 0;
  };
  std::array<Entry, kInodesPerPage> entries;
};

/// Reads the tasks of one queue. It keeps the last page, so it is fastest in inode order.
class TaskReader {
 public:
  /// Returns false to stop.
  using Visitor = absl::FunctionRef<bool(InodeId, const pb::Task&)>;

  /// `store` must outlive the reader.
  TaskReader(const Reader& store, const pb::WorkQueue& queue)
      : store_(store), queue_(queue.id()), has_pages_(queue.has_task_pages()) {}

  std::optional<pb::Task> find_task(InodeId inode);
  /// Visits the tasks of the inodes from `start` on, in inode order.
  void scan_tasks(InodeId start, Visitor visitor) const;

 private:
  const Reader& store_;
  const uint64_t queue_;
  const bool has_pages_;
  std::optional<InodeId> page_start_;
  DecodedTaskPage page_;
};

/// Changes tasks within one command, and writes each changed page once, in flush.
class TaskEditor {
 public:
  explicit TaskEditor(Transaction& store) : store_(store) {}

  std::optional<pb::Task> find_task(const pb::WorkQueue& queue, InodeId inode);
  void store_task(const pb::WorkQueue& queue, InodeId inode, const pb::Task& task);
  void erase_task(const pb::WorkQueue& queue, InodeId inode);
  void flush();

 private:
  DecodedTaskPage::Entry& load_entry(const pb::WorkQueue& queue, InodeId inode);

  Transaction& store_;
  std::map<std::pair<uint64_t, uint64_t>, DecodedTaskPage> pages_;  ///< By queue and page start.
};

}  // namespace exnode::meta
