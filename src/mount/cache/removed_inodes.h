#pragma once

#include <mutex>
#include <optional>

#include "client/namespace/generational_map.h"
#include "common/ids.h"
#include "proto/namespace.pb.h"

namespace exnode::mount {

/// The last records of the inodes that this mount removed and its kernel still references. The
/// kernel reports no open of a working directory, FIFO or O_PATH descriptor, so a shard may delete
/// their inodes while fstat must still succeed. Bounded and thread-safe.
class RemovedInodes {
 public:
  void add_records(const pb::MutationReply& reply) {
    if (reply.has_inode()) add_record(reply.inode());
    for (const pb::Inode& record : reply.changed_inodes()) add_record(record);
  }

  std::optional<pb::Inode> find_record(InodeId inode) {
    const std::lock_guard lock(mutex_);
    const pb::Inode* record = records_.find(inode);
    return record != nullptr ? std::optional(*record) : std::nullopt;
  }

  void erase_record(InodeId inode) {
    const std::lock_guard lock(mutex_);
    records_.erase(inode);
  }

 private:
  static constexpr size_t kGenerationSize = 4096;

  void add_record(const pb::Inode& record) {
    if (record.link_count() > 0) return;
    const std::lock_guard lock(mutex_);
    if (records_.get_generation_size() >= kGenerationSize) records_.start_generation();
    records_.find_or_insert(record.id()) = record;
  }

  std::mutex mutex_;
  client::GenerationalMap<InodeId, pb::Inode> records_;
};

}  // namespace exnode::mount
