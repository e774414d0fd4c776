#pragma once

#include "meta/leader/command_proposer.h"
#include "meta/leader/large_commit_queue.h"
#include "meta/leader/lease_manager.h"
#include "meta/leader/reply_confirmer.h"
#include "meta/leader/rollback_detector.h"
#include "meta/leader/service_runner.h"
#include "meta/leader/session_tracker.h"
#include "meta/shard.h"

namespace exnode::meta {

/// A log entry that has reached the store.
struct AppliedCommand {
  uint64_t index = 0;
  uint32_t operation = 0;
  DeferredReply caller;
  CommandOutcome outcome;
  std::unique_ptr<raft::Proposal> proposal;
  Duration apply_time{};
};

/// Serves one shard for one term: dispatches each request to a query handler, a leader service or
/// the log, and passes the outcomes on to the sessions, the leases and the callers. Thread-safe.
class ShardLeader : public std::enable_shared_from_this<ShardLeader> {
 public:
  /// No entry may be applied between this call and the first handle_applied().
  static std::shared_ptr<ShardLeader> start(NodeContext& node, ShardId shard, uint64_t term,
                                            std::shared_ptr<raft::Group> group,
                                            const std::shared_ptr<const RocksStore>& store);
  ShardLeader(NodeContext& node, ShardId shard, uint64_t term, std::shared_ptr<raft::Group> group,
              const std::shared_ptr<const RocksStore>& store);
  ~ShardLeader();
  void stop();
  void tick();
  uint64_t get_term() const { return term_.number; }
  const raft::Group& get_group() const { return *term_.group; }
  /// Returns whether a rollback is proven, although the shard's format cannot log the mark yet.
  bool has_unlogged_rollback() const { return rollbacks_.has_unlogged_rollback(); }

  /// Executes an authorized request. A short query runs on the calling thread.
  void execute_request(const Registry::Handler& handler, pb::MetaRequest request,
                       const std::string& caller_name, MetaCallback callback);
  void submit_command(pb::MetaRequest request, MetaCallback callback);
  /// See ReplyConfirmer::send_confirmed_reply.
  void send_confirmed_reply(pb::MetaReply reply, MetaCallback callback) {
    confirmer_.send_confirmed_reply(std::move(reply), std::move(callback));
  }
  /// `proposal` must be one that a ShardLeader has made.
  static bool is_background_proposal(const raft::Proposal& proposal);
  /// Precedes the write of a batch that ends at `index`; handle_applied() must follow.
  void announce_batch(uint64_t index) { leases_.announce_batch(index); }
  /// Sends the replies and events of `commands`, after revoking what they changed.
  void handle_applied(std::span<AppliedCommand> commands);

  /// Returns whether the session's leases were renewed. `wake` runs once there is an update.
  bool record_heartbeat(const pb::SessionHeartbeat& heartbeat, LeaseTable::Task wake);
  /// See SessionTracker::extend_renewal.
  bool extend_renewal(SessionId session) { return sessions_.extend_renewal(session); }
  size_t get_session_count() const { return sessions_.get_session_count(); }
  void fill_update(const pb::SessionHeartbeat& heartbeat, pb::SessionUpdate& update);
  void signal_session(SessionId session, op::Signal signal);
  void send_unlinked_inodes(SessionId session, std::string inodes);
  /// Runs `task` once no client can serve a value of `key` that an applied command has changed.
  void wait_for_revocations(LeaseKey key, LeaseTable::Task task);
  /// Gives the mounts notice of a planned transfer, and calls `proceed` when that has run out.
  void announce_transfer(std::function<void()> proceed);

 private:
  void serve_read(const Registry::Handler& handler, pb::MetaRequest request, Caller caller,
                  MetaCallback callback);
  void post_query(const Registry::Handler& handler, pb::MetaRequest request, Caller caller,
                  MetaCallback callback);
  /// Unless `may_block`, a query that needs a table file is repeated on a worker.
  void run_query(const Registry::Handler& handler, const pb::MetaRequest& request, Caller caller,
                 MetaCallback callback, bool may_block);
  /// Sets CommitWriteRequest.has_other_reader, which the replicas cannot know. Without it,
  /// gives `command` an intent.
  void annotate_commit(PendingCommand& command);
  void queue_large_commit(CommandPointer command);

  // These require the mutex.
  /// Runs a query that reads `key` once the conflicting intents have ended.
  void post_service_call(const Registry::Handler& handler, Caller caller, std::string body,
                         MetaCallback callback);
  void defer_query(const LeaseKey& key, const Registry::Handler& handler, pb::MetaRequest request,
                   Caller caller, MetaCallback callback);
  /// Adds the new records of the followed inodes that `update` revokes, with leases.
  void add_refreshes(const pb::SessionHeartbeat& heartbeat, pb::SessionUpdate& update);
  void handle_events(const std::vector<std::any>& events);
  void announce_changes(const std::vector<client::LayoutChange>& changes);
  void finish_command(AppliedCommand& applied, TimePoint now);
  void send_reply(CommandPointer command, CommandReply reply, uint64_t index,
                  std::span<const LeaseKey> offers, TimePoint now);

  const Registry::Handler& get_handler(const pb::MetaRequest& request) const {
    return term_.node.registry.handlers.at(request.operation());
  }

  LeaderTerm term_;
  LeaseManager leases_{term_};
  SessionTracker sessions_{term_, leases_.get_leases()};
  CommandProposer proposer_{term_, leases_.get_intents()};
  ReplyConfirmer confirmer_{term_};
  RollbackDetector rollbacks_{term_};
  const std::shared_ptr<LargeCommitQueue> large_commits_ = std::make_shared<LargeCommitQueue>();
  std::vector<std::shared_ptr<ServiceRunner>> services_;
  std::array<WorkerPool::Strand, 4> query_strands_;  // For long or cold queries, in turn.
  WorkerPool::Strand announcement_strand_ = term_.node.workers.create_strand();
  std::atomic<size_t> next_query_strand_ = 0;
  std::atomic<size_t> queued_query_count_ = 0;

  /// Callers whose reply is deferred, by session and slot.
  std::map<std::pair<SessionId, uint64_t>, CommandPointer> deferred_commands_;
  TimePoint next_service_tick_time_;
};

}  // namespace exnode::meta
