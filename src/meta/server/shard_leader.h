#pragma once

#include "client/meta/deferring_mutex.h"
#include "meta/server/admission_queue.h"
#include "meta/server/intent_table.h"
#include "meta/server/lease_table.h"
#include "meta/server/service_runner.h"
#include "meta/shard.h"
#include "raft/host.h"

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

/// Serves one shard for one term: requests, cache leases, session liveness and leader services.
/// Thread-safe.
class ShardLeader : public std::enable_shared_from_this<ShardLeader> {
 public:
  /// No entry may be applied between this call and the first handle_applied().
  static std::shared_ptr<ShardLeader> start(NodeContext& node, ShardId shard, uint64_t term,
                                            std::shared_ptr<raft::Group> group,
                                            std::shared_ptr<const RocksStore> store);
  ShardLeader(NodeContext& node, ShardId shard, uint64_t term, std::shared_ptr<raft::Group> group,
              std::shared_ptr<const RocksStore> store);
  ~ShardLeader();
  void stop();
  void tick();
  uint64_t get_term() const { return term_; }
  const raft::Group& get_group() const { return *group_; }
  /// Returns whether a rollback is proven, although the shard's format cannot log the mark yet.
  bool has_unlogged_rollback() const { return has_unlogged_rollback_; }

  /// Executes an authorized request. A short query runs on the calling thread.
  void execute_request(const Registry::Handler& handler, pb::MetaRequest request,
                       const std::string& caller_name, MetaCallback callback);
  void submit_command(pb::MetaRequest request, MetaCallback callback);
  /// `proposal` must be one that a ShardLeader has made.
  static bool is_background_proposal(const raft::Proposal& proposal);
  /// Precedes the write of a batch that ends at `index`; handle_applied() must follow.
  void announce_batch(uint64_t index) { publishing_index_ = index; }
  /// Sends the replies and events of `commands`, after revoking what they changed.
  void handle_applied(std::span<AppliedCommand> commands);

  /// Returns whether the session's leases were renewed. `wake` runs once there is an update.
  bool record_heartbeat(const pb::SessionHeartbeat& heartbeat, LeaseTable::Task wake);
  void fill_update(const pb::SessionHeartbeat& heartbeat, pb::SessionUpdate& update);
  void signal_session(SessionId session, op::Signal signal);
  /// Runs `task` once no client can serve a value of `key` that an applied command has changed.
  void wait_for_revocations(LeaseKey key, LeaseTable::Task task);
  /// Gives the mounts notice of a planned transfer, and calls `proceed` when that has run out.
  void announce_transfer(std::function<void()> proceed);

 private:
  static constexpr uint64_t kNoIndex = UINT64_MAX;
  struct PendingCommand;
  using CommandPointer = std::unique_ptr<PendingCommand>;
  struct Liveness {
    TimePoint last_heartbeat_time;  // By the active clock.
    bool is_mount = false;
    /// Forbids renewals, from before the suspension is proposed until its end is applied.
    bool is_suspended = false;
    bool has_pending_proposal = false;
    bool owes_heartbeat = false;  ///< None has arrived since the last notice of a transfer.
    bool is_being_evicted = false;
    uint64_t seen_index = 0;       ///< The latest Raft index in a reply; 0 keeps the logged one.
    Duration inherited_silence{};  ///< Under earlier leaders, unless a heartbeat has followed.
    Duration proposed_silence{};   ///< The part under this leader that the last record included.
    uint64_t silence_revision = 0;
    /// Of the last record of a silence, from its proposal until the log has ended it; else 0.
    uint64_t open_silence_revision = 0;
  };

  void dispatch_request(const Registry::Handler& handler, pb::MetaRequest request,
                        const std::string& caller_name, MetaCallback callback);
  void refuse_diverged_client(const pb::LineagePosition& seen, MetaCallback callback);
  void record_rollback(const pb::LineagePosition& seen);
  void serve_read(const Registry::Handler& handler, pb::MetaRequest request, Caller caller,
                  MetaCallback callback);
  void post_query(const Registry::Handler& handler, pb::MetaRequest request, Caller caller,
                  MetaCallback callback);
  void run_query(const Registry::Handler& handler, const pb::MetaRequest& request, Caller caller,
                 MetaCallback callback);
  /// Sets CommitWriteRequest.has_other_reader, which the replicas cannot know.
  void annotate_commit(pb::MetaRequest& request);
  void propose_command(CommandPointer command);
  void release_cost(Duration cost);
  /// For a proposal that was not appended to the log.
  void release_intent(uint64_t id);

  // These require the mutex.
  /// Once a term that began under format version 1 can, logs its rollback mark and then ends, so
  /// that the next term begins an epoch.
  void leave_term_without_epoch();
  /// Returns a request that answers kNotLeader if the term ends before it has a reply.
  CommandPointer make_pending_query(MetaCallback callback) const;
  void declare_intent(const pb::MetaRequest& request, MetaCallback callback);
  void cancel_intent(const pb::MetaRequest& request);
  /// Runs a query that reads `key` once the conflicting intents have ended.
  void defer_query(const LeaseKey& key, const Registry::Handler& handler, pb::MetaRequest request,
                   Caller caller, MetaCallback callback);
  void admit_commands(TimePoint now);
  void schedule_round(TimePoint now);
  void track_sessions(const std::vector<std::any>& events);
  void finish_command(AppliedCommand& applied, TimePoint now);
  void send_reply(CommandPointer command, CommandReply reply, uint64_t index,
                  std::span<const LeaseKey> offers, TimePoint now);
  void grant_leases(const pb::MetaRequest& request, std::span<const LeaseKey> offers, TimePoint now,
                    pb::MetaReply& reply);
  /// Sends a query's `reply` once no client can serve an older value of `key`.
  void send_settled_reply(LeaseKey key, SessionId reader, pb::MetaReply reply,
                          MetaCallback callback);
  /// Runs `task` under the mutex, after handle_applied() if `is_early`.
  void run_after_batch(bool is_early, LeaseTable::Task task);
  /// Sends `reply` after LeaseTable::wait_for_other_holders. Takes the mutex.
  void wait_for_other_holders(InodeId inode, SessionId caller, pb::MetaReply reply,
                              MetaCallback callback);
  void send_transfer_notice(TimePoint now);
  void finish_transfer_notice(TimePoint now);
  bool is_client_revoked(SessionId session) const;
  /// Suspends sessions whose cache leases have expired, and evicts those that stay silent.
  void check_silent_sessions();
  void propose_suspension(SessionId session, Liveness& liveness, bool is_suspended);
  /// A `duration` of 0 ends the silence. `callback` receives the command's reply.
  void propose_silence(SessionId session, Liveness& liveness, Duration duration,
                       MetaCallback callback);
  /// Records that `callback` will show `session` the state at `index`. If the log says that the
  /// session is silent, makes `callback` wait until it no longer does.
  void track_reply(SessionId session, uint64_t index, MetaCallback& callback);

  NodeContext& node_;
  const ShardId shard_;
  const uint64_t term_;
  pb::LineageEpoch epoch_;  ///< That with which the term began.
  const std::shared_ptr<raft::Group> group_;
  const std::shared_ptr<const RocksStore> store_;
  std::vector<std::shared_ptr<ServiceRunner>> services_;
  std::array<WorkerPool::Strand, 4> query_strands_;  // For long queries, in turn.
  std::atomic<size_t> next_query_strand_ = 0;
  std::atomic<size_t> queued_query_count_ = 0;

  client::DeferringMutex mutex_;
  /// Set before the store applies an entry of a later term. May be read without the mutex.
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> has_unlogged_rollback_ = false;
  pb::MetaRequest unlogged_rollback_;
  LeaseTable leases_;
  IntentTable intents_{[this](LeaseTable::Task task) { mutex_.defer(std::move(task)); }};
  /// The index of a snapshot whose changes have not yet been revoked, and the replies that saw it.
  std::atomic<uint64_t> publishing_index_ = kNoIndex;
  std::vector<LeaseTable::Task> early_replies_;
  std::map<SessionId, Liveness> sessions_;  // Ordered, so that evictions are deterministic.
  AdmissionQueue<CommandPointer> background_commands_;
  std::vector<CommandPointer> admitted_commands_;
  bool is_proposing_ = false;
  bool is_round_scheduled_ = false;
  /// Callers whose reply is deferred, by session and slot.
  std::map<std::pair<SessionId, uint64_t>, CommandPointer> deferred_commands_;
  TimePoint next_service_tick_time_;
  TimePoint next_eviction_check_time_;
  std::function<void()> start_transfer_;
  TimePoint transfer_time_;
  TimePoint transfer_deadline_;
};

}  // namespace exnode::meta
