#pragma once

#include <any>
#include <functional>
#include <memory>

#include "meta/context.h"
#include "proto/exnode.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::meta {

template <typename Reply>
using ReplyCallback = std::move_only_function<void(Result<Reply>)>;

/// A segment with fewer files is not swapped as a whole, because packing its files with others
/// saves more allocations than that saves record writes (journal/segment-swap.md).
inline constexpr size_t kMinPackedFileCount = 512;

/// A leader service's only access to the world, so that a simulator can supply it. Callbacks run on
/// the service's strand, never within the call that took them and never after the service's end.
class LeaderContext {
 public:
  virtual ~LeaderContext() = default;

  virtual ShardId get_shard_id() const = 0;
  /// Monotonic time that does not count periods in which this process was paused, so that a peer's
  /// heartbeat age never includes our own stalls.
  virtual TimePoint get_time() const = 0;
  virtual int64_t get_wall_time_ns() const = 0;
  virtual uint64_t generate_random() = 0;
  virtual std::shared_ptr<const ClusterView> get_cluster() const = 0;
  /// Returns applied state that includes every command acknowledged by this leader or an earlier
  /// one. It may be ahead of the events delivered so far. Only the strand may read it.
  virtual std::shared_ptr<const Reader> get_snapshot() const = 0;
  /// Returns the Raft index of the last applied entry.
  virtual uint64_t get_applied_index() const = 0;
  /// Returns the nodes whose replica is unreachable, does not vote, or is far behind.
  virtual std::vector<NodeId> list_lagging_replicas() const = 0;
  /// Returns whether users' commands have reached this node lately.
  virtual bool has_foreground() const { return false; }
  /// Returns whether a rollback is proven, although the shard's format cannot log the mark yet.
  virtual bool has_unlogged_rollback() const { return false; }
  /// Returns whether this node has failed to record in a file that the backup is outdated.
  virtual bool has_unsaved_backup_mark() const { return false; }
  /// A simulation lowers this, so that its few files reach the segment swap.
  virtual size_t get_min_packed_file_count() const { return kMinPackedFileCount; }
  /// Sends `signal` to `session` with its next heartbeat reply; may be lost.
  virtual void signal_session(SessionId session, op::Signal signal) = 0;
  /// Sends Signal::kUnlinkedInodes and `inodes`, a serialized pb::ReportUnlinkedReply, in a
  /// heartbeat reply that is due anyway. The session's report may then come with a heartbeat.
  virtual void send_unlinked_inodes(SessionId session, const std::string& /*inodes*/) {
    signal_session(session, op::Signal::kUnlinkedInodes);
  }
  /// Runs `function` on the strand after the work that is already queued.
  virtual void post(std::move_only_function<void()> function) = 0;
  /// Runs `function` once no client can serve a value of `key` that an applied command has changed.
  /// The default is for a context without cache leases.
  virtual void wait_for_revocations(const LeaseKey& /*key*/,
                                    std::move_only_function<void()> function) {
    post(std::move(function));
  }
  /// Runs `callback` once all that this shard has applied is confirmed; see
  /// raft::Group::confirm_entry. The default is for a context without replicas.
  virtual void confirm_applied_entries(std::move_only_function<void(Status)> callback) {
    post([callback = std::move(callback)]() mutable { callback({}); });
  }
  /// Returns false unless `depot` has had the time to show this node, since its start, that the
  /// shard runs on an old copy.
  virtual bool has_depot_reported(const pb::DepotInfo& /*depot*/) const { return true; }

  /// Replicates a command on this shard. `callback` runs after it is applied and the leases that it
  /// invalidated are revoked. Background priorities pass through admission control.
  template <typename Request, typename Reply>
  void propose(const op::Operation<Request, Reply>& operation, const Request& request,
               pb::Priority priority, std::type_identity_t<ReplyCallback<Reply>> callback) {
    propose_raw(operation, request.SerializeAsString(), priority, wrap<Reply>(std::move(callback)));
  }

  /// Sends an operation other than a kCommand to any shard's leader. It may execute more than once
  /// or late, and fails within a few seconds if the shard is unavailable.
  template <typename Request, typename Reply>
  void call_shard(const op::Operation<Request, Reply>& operation, ShardId shard,
                  const Request& request, std::type_identity_t<ReplyCallback<Reply>> callback) {
    call_shard_raw(operation, shard, request.SerializeAsString(), wrap<Reply>(std::move(callback)));
  }

  virtual void propose_raw(const op::Descriptor& operation, std::string body, pb::Priority priority,
                           ReplyCallback<std::string> callback) = 0;
  virtual void call_shard_raw(const op::Descriptor& operation, ShardId shard, std::string body,
                              ReplyCallback<std::string> callback) = 0;

 private:
  template <typename Reply>
  static ReplyCallback<std::string> wrap(ReplyCallback<Reply> callback) {
    return [callback = std::move(callback)](Result<std::string> body) mutable {
      if (!body) return callback(std::unexpected(std::move(body.error())));
      callback(parse_record<Reply>(*body));
    };
  }
};

inline constexpr Duration kTickInterval = 100ms;

/// Logic that runs only on a shard's leader, with in-memory state that lasts one term. Each service
/// has its own strand, off the I/O and apply threads. Calls unanswered at its end get kNotLeader.
class LeaderService {
 public:
  virtual ~LeaderService() = default;

  /// Runs at the start and every kTickInterval. Must be nearly free on an idle shard.
  virtual void tick() = 0;
  /// Receives, in log order, the CommandContext::events of the types that it registered for.
  virtual void handle_event(const std::any& /*event*/) {}
};

}  // namespace exnode::meta
