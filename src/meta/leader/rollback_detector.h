#pragma once

#include "meta/leader/leader_term.h"

namespace exnode::meta {

/// Compares the positions that clients have seen with the shard's lineage, and marks the shard if
/// it has lost one of them.
class RollbackDetector {
 public:
  explicit RollbackDetector(LeaderTerm& term) : term_(term) {}

  /// Returns whether `request` may run, and makes `callback` add the position that the client
  /// needs. Otherwise consumes `callback` to refuse the request. The caller must not hold the
  /// mutex.
  bool check_position(const op::Descriptor& operation, const pb::MetaRequest& request,
                      MetaCallback& callback);

  /// Keeps an op::kRecordRollback that format version 1 cannot log. Requires the mutex.
  void set_unlogged_rollback(pb::MetaRequest request);
  bool has_unlogged_rollback() const { return has_unlogged_rollback_; }
  /// Once a term that began under format version 1 can, logs its rollback mark and then ends, so
  /// that the next term begins an epoch. Requires the mutex.
  void leave_term_without_epoch();

 private:
  void refuse_diverged_client(const pb::LineagePosition& seen, MetaCallback callback);
  void record_rollback(const pb::LineagePosition& seen);

  LeaderTerm& term_;
  std::atomic<bool> has_unlogged_rollback_ = false;
  pb::MetaRequest unlogged_rollback_;
};

}  // namespace exnode::meta
