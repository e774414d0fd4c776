#include "meta/server/shard_leader.h"

#include <spdlog/spdlog.h>

#include "client/meta/lease_key_conversion.h"
#include "client/meta/reserved_lease_keys.h"
#include "client/operations/data_changes.h"
#include "client/operations/layout.h"
#include "client/operations/namespace.h"
#include "client/operations/namespace_internal.h"
#include "client/operations/session.h"
#include "client/operations/work.h"
#include "client/restrictions.h"
#include "common/metrics.h"
#include "common/random.h"
#include "meta/layout/lineage.h"
#include "meta/layout_changes.h"
#include "meta/namespace/inode_table.h"
#include "meta/server/intent_requests.h"
#include "meta/store/system_keys.h"

namespace exnode::meta {
namespace {

constexpr Duration kEvictionCheckInterval = 500ms;
/// A silence is logged whenever it has doubled under this leader, or grown by this much.
constexpr Duration kMaxUnloggedSilence = 30s;
/// Long enough to suspend a mount, and within the 3 s that a stopping node allows.
constexpr Duration kMaxTransferDelay = 2s;
/// Shards take turns in the work that ticks start, such as a rule pass's scan.
constexpr Duration kTickPhaseStep = kTickInterval * 3 / 10;
constexpr size_t kMaxQueuedQueryCount = 8192;
/// Operations below this ID concern sessions and the cluster map, and change no cached value.
constexpr uint32_t kFirstModuleOperation = 100;

Buffer encode_log_entry(pb::MetaRequest& request) {
  pb::LogEntry entry;
  entry.set_operation(request.operation());
  entry.set_body(std::move(*request.mutable_body()));
  entry.set_session(request.session());
  entry.set_sequence(request.sequence());
  entry.mutable_abandoned_sequences()->Swap(request.mutable_abandoned_sequences());
  entry.set_time_ns(get_wall_time_ns());
  if (request.has_user()) entry.set_user(request.user());
  if (request.has_user_rights()) {
    request.mutable_user_rights()->clear_groups();
    entry.set_allocated_user_rights(request.release_user_rights());
  }
  Buffer bytes = Buffer::allocate(entry.ByteSizeLong());
  entry.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data()));
  return bytes;
}

void set_suspension_gauge(ShardId shard, ptrdiff_t count) {
  get_gauge("exnode_meta_suspended_sessions", "Silent mounts whose cache leases have expired",
            {{"shard", std::to_string(shard)}})
      .Set(count);
}

/// Reservations and depot reports also bypass admission control, but a migration causes them
/// itself.
bool is_user_command(const AppliedCommand& command) {
  return command.caller.sequence != 0 || command.operation == op::kAdvanceTransaction.id;
}

/// Returns false for what a mount needs to keep its session and to run `exnode` commands.
bool uses_client_state(const pb::MetaRequest& request) {
  return request.operation() >= kFirstModuleOperation && !request.has_user() &&
         request.operation() != op::kGetRollbackState.id;
}

std::pair<SessionId, uint64_t> get_slot(const DeferredReply& caller) {
  return {caller.session, caller.sequence % op::kCommandSlotCount};
}

}  // namespace

struct ShardLeader::PendingCommand final : raft::Proposal {
  /// Nobody will answer any more, so the caller must retry.
  ~PendingCommand() override {
    if (callback) callback(make_reply(make_not_leader_error(request.shard())));
  }

  void fail(const Error& error) override {
    if (const auto strong = leader.lock()) {
      if (is_background_proposal(*this)) strong->release_cost(admitted_cost);
      if (intent != 0 && error.code != ErrorCode::kNotLeader) strong->release_intent(intent);
    }
    respond(make_reply(std::unexpected(error)));
  }
  void respond(pb::MetaReply reply) { std::exchange(callback, nullptr)(std::move(reply)); }

  pb::MetaRequest request;
  MetaCallback callback;
  std::weak_ptr<ShardLeader> leader;  // Set for a command.
  uint64_t intent = 0;
  Duration admitted_cost{};
  TimePoint arrival_time = Clock::now();
};

ShardLeader::ShardLeader(NodeContext& node, ShardId shard, uint64_t term,
                         std::shared_ptr<raft::Group> group,
                         std::shared_ptr<const RocksStore> store)
    : node_(node),
      shard_(shard),
      term_(term),
      group_(std::move(group)),
      store_(std::move(store)),
      leases_(Clock::now(), [this](LeaseTable::Task task) { mutex_.defer(std::move(task)); }) {
  for (WorkerPool::Strand& strand : query_strands_) strand = node.workers.create_strand();
  const auto snapshot = store_->get_snapshot();
  epoch_ = load_lineage(*snapshot).epoch();
  for (const SessionId session : list_sessions(*snapshot)) {
    const pb::Session record =
        snapshot->load<pb::Session>(system_keys::make_session_key(session)).value_or(pb::Session());
    leases_.add_session(session, record.is_mount() && !record.is_suspended());
    const pb::SessionSilence& silence = record.silence();
    const bool is_silent = silence.duration_ms() != 0;
    sessions_[session] = {.last_heartbeat_time = node_.active_clock.get_time(),
                          .is_mount = record.is_mount(),
                          .is_suspended = record.is_suspended(),
                          .seen_index = is_silent ? 0 : snapshot->get_index(),
                          .inherited_silence = std::chrono::milliseconds(silence.duration_ms()),
                          .silence_revision = silence.revision(),
                          .open_silence_revision = is_silent ? silence.revision() : 0};
  }
}

ShardLeader::~ShardLeader() = default;

std::shared_ptr<ShardLeader> ShardLeader::start(NodeContext& node, ShardId shard, uint64_t term,
                                                std::shared_ptr<raft::Group> group,
                                                std::shared_ptr<const RocksStore> store) {
  auto leader = std::make_shared<ShardLeader>(node, shard, term, std::move(group), store);
  for (const Registry::Service& type : node.registry.services) {
    leader->services_.push_back(std::make_shared<ServiceRunner>(node, shard, type, store, leader));
  }
  for (const auto& service : leader->services_) service->start();
  return leader;
}

void ShardLeader::stop() {
  for (const auto& service : services_) service->stop();
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  set_suspension_gauge(shard_, 0);
  // Destroying the commands, outside the lock, answers kNotLeader.
  mutex_.defer([queued = background_commands_.take_commands(),
                deferred = std::exchange(deferred_commands_, {}),
                early = std::exchange(early_replies_, {}),
                intents = std::exchange(intents_, IntentTable([](auto) {})),
                leases = std::exchange(leases_, LeaseTable(Clock::now(), [this](auto task) {
                                         mutex_.defer(std::move(task));
                                       }))] {});
}

void ShardLeader::tick() {
  const TimePoint now = Clock::now();
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  leases_.tick(now);
  intents_.tick(now);
  admit_commands(now);
  if (start_transfer_ && now >= transfer_time_) finish_transfer_notice(now);
  if (now >= next_service_tick_time_) {
    const Duration phase = (now.time_since_epoch() + shard_ * kTickPhaseStep) % kTickInterval;
    next_service_tick_time_ = now - phase + kTickInterval;
    for (const auto& service : services_) service->post_tick();
    leave_term_without_epoch();
  }
  if (now >= next_eviction_check_time_) {
    next_eviction_check_time_ = now + kEvictionCheckInterval;
    check_silent_sessions();
  }
}

void ShardLeader::leave_term_without_epoch() {
  if (epoch_.term() != 0 || !node_.registry.handlers.contains(op::kBeginEpoch.id)) return;
  const auto snapshot = store_->get_snapshot();
  if (get_format_version(*snapshot) < op::kBeginEpoch.format_version) return;
  if (has_unlogged_rollback_ && !load_lineage(*snapshot).is_rolled_back()) {
    return mutex_.defer(
        [this, request = unlogged_rollback_] { submit_command(request, [](auto) {}); });
  }
  has_unlogged_rollback_ = false;
  mutex_.defer([this] { group_->end_term(term_); });
}

bool ShardLeader::is_client_revoked(SessionId session) const {
  const auto cluster = node_.maps->get_view();
  if (cluster->get_map().client_restrictions().empty()) return false;
  const auto record =
      store_->get_snapshot()->load<pb::Session>(system_keys::make_session_key(session));
  return record && client::get_restriction(cluster->get_map(), record->client_name()).is_revoked();
}

void ShardLeader::check_silent_sessions() {
  const Duration timeout = op::get_session_timeout(node_.maps->get_view()->get_lease_period());
  const TimePoint now = node_.active_clock.get_time();
  set_suspension_gauge(shard_, std::ranges::count_if(sessions_, [](const auto& entry) {
                         return entry.second.is_suspended && !entry.second.has_pending_proposal;
                       }));
  for (auto& [session, liveness] : sessions_) {
    const Duration silence = now - liveness.last_heartbeat_time;
    if (silence < kLeaderLeaseDuration) continue;
    const Duration total_silence = liveness.inherited_silence + silence;
    const Duration unlogged_silence = silence - liveness.proposed_silence;
    if (unlogged_silence >= std::min(liveness.proposed_silence, kMaxUnloggedSilence) &&
        get_format_version(*store_->get_snapshot()) >= op::kRecordSilence.format_version) {
      liveness.proposed_silence = silence;
      propose_silence(session, liveness, total_silence, [](auto) {});
    }
    if (liveness.is_mount && !liveness.is_suspended) propose_suspension(session, liveness, true);
    if (total_silence < timeout && !is_client_revoked(session)) continue;
    // From here on heartbeats are ignored, so the session holds no lease when it ends.
    if (!std::exchange(liveness.is_being_evicted, true)) {
      spdlog::warn("shard {} evicts session {:#x} after {:.0f} s of silence", shard_, session,
                   get_seconds(total_silence));
      get_counter("exnode_meta_evicted_sessions_total", "Sessions evicted for silence").Increment();
    }
    pb::EvictSessionRequest eviction;
    eviction.set_session(session);
    pb::MetaRequest request;
    request.set_operation(op::kEvictSession.id);
    request.set_body(eviction.SerializeAsString());
    mutex_.defer([this, request] { submit_command(request, [](auto) {}); });
  }
}

void ShardLeader::propose_suspension(SessionId session, Liveness& liveness, bool is_suspended) {
  if (std::exchange(liveness.has_pending_proposal, true)) return;
  liveness.is_suspended = true;
  pb::SuspendSessionRequest suspension;
  suspension.set_session(session);
  suspension.set_is_suspended(is_suspended);
  pb::MetaRequest request;
  request.set_operation(op::kSuspendSession.id);
  request.set_body(suspension.SerializeAsString());
  mutex_.defer([this, request, session, is_suspended] {
    submit_command(request, [weak = weak_from_this(), session, is_suspended](const auto& reply) {
      const auto self = weak.lock();
      if (!self) return;
      const std::lock_guard lock(self->mutex_);
      const auto entry = self->sessions_.find(session);
      if (entry == self->sessions_.end()) return;
      entry->second.has_pending_proposal = false;
      if (!reply.has_error()) entry->second.is_suspended = is_suspended;
    });
  });
}

void ShardLeader::propose_silence(SessionId session, Liveness& liveness, Duration duration,
                                  MetaCallback callback) {
  pb::SessionSilence silence;
  silence.set_session(session);
  silence.set_revision(++liveness.silence_revision);
  silence.set_duration_ms(duration / 1ms);
  if (liveness.seen_index != 0) {
    silence.set_unseen_entry_count(store_->get_snapshot()->get_index() - liveness.seen_index);
  }
  if (duration > 0s) liveness.open_silence_revision = silence.revision();
  MetaCallback finish = [weak = weak_from_this(), silence,
                         callback = std::move(callback)](pb::MetaReply reply) mutable {
    if (const auto self = weak.lock(); self && !reply.has_error()) {
      const std::lock_guard lock(self->mutex_);
      const auto entry = self->sessions_.find(silence.session());
      if (entry != self->sessions_.end() &&
          entry->second.open_silence_revision < silence.revision()) {
        entry->second.open_silence_revision = 0;
      }
    }
    callback(std::move(reply));
  };
  pb::MetaRequest request;
  request.set_operation(op::kRecordSilence.id);
  request.set_body(silence.SerializeAsString());
  mutex_.defer([this, request, finish = std::move(finish)]() mutable {
    submit_command(request, std::move(finish));
  });
}

void ShardLeader::track_reply(SessionId session, uint64_t index, MetaCallback& callback) {
  const auto entry = sessions_.find(session);
  if (entry == sessions_.end() || !entry->second.is_mount) return;
  entry->second.seen_index = std::max(entry->second.seen_index, index);
  if (entry->second.open_silence_revision == 0) return;
  callback = [weak = weak_from_this(), session,
              callback = std::move(callback)](pb::MetaReply reply) mutable {
    auto waiter = std::make_unique<PendingCommand>();  // Answers kNotLeader unless it responds.
    waiter->request.set_shard(get_shard(session));
    waiter->callback = std::move(callback);
    if (reply.has_error()) return waiter->respond(std::move(reply));
    const auto self = weak.lock();
    if (!self) return;
    const std::lock_guard lock(self->mutex_);
    const auto current = self->sessions_.find(session);
    if (current == self->sessions_.end()) return;
    self->propose_silence(session, current->second, 0s,
                          [waiter = std::move(waiter),
                           reply = std::move(reply)](const pb::MetaReply& outcome) mutable {
                            if (!outcome.has_error()) waiter->respond(std::move(reply));
                          });
  };
}

void ShardLeader::execute_request(const Registry::Handler& handler, pb::MetaRequest request,
                                  const std::string& caller_name, MetaCallback callback) {
  if (!request.has_seen_position()) {
    return dispatch_request(handler, std::move(request), caller_name, std::move(callback));
  }
  const pb::LineagePosition& seen = request.seen_position();
  const auto snapshot = store_->get_snapshot();
  pb::LineagePosition current;
  current.set_generation(seen.generation());  // Accepting a rollback does not repair a cache.
  current.set_epoch_first_id(epoch_.first_id());
  current.set_epoch_nonce(epoch_.nonce());
  current.set_term(epoch_.term());
  current.set_index(snapshot->get_index());
  const bool has_diverged = !descends_from(*snapshot, current, seen);
  if (has_diverged && uses_client_state(request))
    return refuse_diverged_client(seen, std::move(callback));
  if (has_diverged || seen.epoch_first_id() != current.epoch_first_id()) {
    current.set_generation(load_lineage(*snapshot).generation());
    callback = [has_diverged, position = has_diverged ? seen : current,
                callback = std::move(callback)](pb::MetaReply reply) mutable {
      if (!has_diverged) position.set_index(reply.index());
      *reply.mutable_position() = position;
      callback(std::move(reply));
    };
  }
  dispatch_request(handler, std::move(request), caller_name, std::move(callback));
}

/// A mount's caches compare versions, and a migrator's swaps compare segment IDs. The restored
/// metadata may repeat both with other contents.
void ShardLeader::refuse_diverged_client(const pb::LineagePosition& seen, MetaCallback callback) {
  // To a deposed leader, the position of its successor looks diverged too.
  group_->confirm_leadership(
      [self = shared_from_this(), seen, callback = std::move(callback)](Status status) mutable {
        if (!status) return callback(make_reply(std::unexpected(std::move(status.error()))));
        // The node may lead again, in a term whose positions this object does not know.
        if (self->is_stopped_) return callback(make_reply(make_not_leader_error(self->shard_)));
        self->record_rollback(seen);
        callback(make_reply(make_error(ErrorCode::kCorrupt,
                                       "the metadata of shard {} is older than what this client "
                                       "has seen; restart the mount or migrator",
                                       self->shard_)));
      });
}

/// A client knows of its own last commits, which no depot may have seen yet.
void ShardLeader::record_rollback(const pb::LineagePosition& seen) {
  const pb::Lineage lineage = load_lineage(*store_->get_snapshot());
  if (lineage.is_rolled_back() || has_unlogged_rollback_ ||
      seen.generation() < lineage.generation())
    return;
  spdlog::error(
      "the metadata of shard {} was rolled back, so no space is reclaimed: a client has seen "
      "position [{}]",
      shard_, seen.ShortDebugString());
  pb::RecordRollbackRequest rollback;
  rollback.set_nonce(generate_random_id());
  rollback.set_generation(seen.generation());
  rollback.set_highest_id(seen.epoch_first_id());
  pb::MetaRequest request;
  request.set_operation(op::kRecordRollback.id);
  request.set_body(rollback.SerializeAsString());
  submit_command(std::move(request), [](auto) {});
}

void ShardLeader::dispatch_request(const Registry::Handler& handler, pb::MetaRequest request,
                                   const std::string& caller_name, MetaCallback callback) {
  if (handler.admit) {
    Status status = handler.admit(*store_->get_snapshot(), *node_.maps->get_view(), request.body());
    if (!status) return callback(make_reply(std::unexpected(std::move(status.error()))));
  }
  if (handler.apply) return submit_command(std::move(request), std::move(callback));
  Caller caller{.session = request.session(), .name = caller_name};
  if (request.has_user()) {
    caller.user = request.user();
    caller.rights = request.user_rights();
  }
  if (group_->get_lease_expiry()) {
    return serve_read(handler, std::move(request), std::move(caller), std::move(callback));
  }
  group_->confirm_leadership([self = shared_from_this(), &handler, request = std::move(request),
                              caller = std::move(caller),
                              callback = std::move(callback)](Status status) mutable {
    if (!status) return callback(make_reply(std::unexpected(std::move(status.error()))));
    self->serve_read(handler, std::move(request), std::move(caller), std::move(callback));
  });
}

void ShardLeader::serve_read(const Registry::Handler& handler, pb::MetaRequest request,
                             Caller caller, MetaCallback callback) {
  std::unique_lock lock(mutex_);
  const bool is_stopped = is_stopped_;
  const bool has_session_ended = caller.session != 0 && !sessions_.contains(caller.session);
  if (!is_stopped && !has_session_ended) {
    if (request.operation() == op::kDeclareIntent.id)
      return declare_intent(request, std::move(callback));
    if (request.operation() == op::kCancelIntent.id) cancel_intent(request);
    const auto key = intents_.is_empty() ? std::nullopt : find_read_entries(request);
    if (key && intents_.has_conflict(*key, caller.session))
      return defer_query(*key, handler, std::move(request), std::move(caller), std::move(callback));
  }
  lock.unlock();
  if (is_stopped) return callback(make_reply(make_not_leader_error(shard_)));
  if (has_session_ended) return callback(make_reply(make_session_error(caller.session)));
  if (handler.is_long_query && handler.is_long_query(request.body())) {
    return post_query(handler, std::move(request), std::move(caller), std::move(callback));
  }
  if (handler.query) return run_query(handler, request, std::move(caller), std::move(callback));
  const auto service =
      std::ranges::find(services_, handler.service_type, &ServiceRunner::get_service_type);
  CHECK(service != services_.end());
  (*service)->post_call(handler, std::move(caller), std::move(*request.mutable_body()),
                        std::move(callback));
}

ShardLeader::CommandPointer ShardLeader::make_pending_query(MetaCallback callback) const {
  auto query = std::make_unique<PendingCommand>();
  query->request.set_shard(shard_);
  query->callback = std::move(callback);
  return query;
}

void ShardLeader::declare_intent(const pb::MetaRequest& request, MetaCallback callback) {
  pb::DeclareIntentRequest declaration;
  if (!declaration.ParseFromString(request.body())) {
    return mutex_.defer([callback = std::move(callback)]() mutable {
      callback(make_reply(
          make_error(ErrorCode::kInvalidArgument, "cannot parse a DeclareIntentRequest")));
    });
  }
  std::vector<LeaseKey> entries = client::decode_lease_keys(declaration.entries());
  pb::Intent intent;
  intent.set_id(generate_random_id());
  intents_.add_intent(intent.id(), request.session(), entries);
  for (LeaseKey& key : entries) {
    if (key.name.empty()) {
      leases_.announce_intent(key.inode, request.session(), Clock::now());
      key = client::make_intent_key(key.inode);
    } else {
      leases_.revoke_entry(key, request.session(), request.operation(), Clock::now());
    }
  }
  // The timeout includes the revocations, which may wait for the lease of this same mount.
  const TimePoint expiry = Clock::now() + std::chrono::milliseconds(declaration.timeout_ms());
  leases_.wait_for_revocations(entries, [weak = weak_from_this(), intent, expiry,
                                         query = make_pending_query(std::move(callback))] {
    const auto self = weak.lock();
    if (!self) return;
    std::unique_lock lock(self->mutex_);
    self->intents_.activate_intent(intent.id(), expiry);
    lock.unlock();
    query->respond(make_reply(intent.SerializeAsString()));
  });
}

void ShardLeader::cancel_intent(const pb::MetaRequest& request) {
  if (pb::Intent intent; intent.ParseFromString(request.body()))
    intents_.expire_intent(intent.id());
}

void ShardLeader::defer_query(const LeaseKey& key, const Registry::Handler& handler,
                              pb::MetaRequest request, Caller caller, MetaCallback callback) {
  const SessionId session = caller.session;
  intents_.wait_for_intents(
      key, session,
      [weak = weak_from_this(), &handler, request = std::move(request), caller = std::move(caller),
       query = make_pending_query(std::move(callback))]() mutable {
        if (const auto self = weak.lock()) {
          self->post_query(handler, std::move(request), std::move(caller),
                           std::exchange(query->callback, nullptr));
        }
      });
}

void ShardLeader::post_query(const Registry::Handler& handler, pb::MetaRequest request,
                             Caller caller, MetaCallback callback) {
  if (queued_query_count_ >= kMaxQueuedQueryCount) {
    return callback(make_reply(make_error(ErrorCode::kBusy, "shard {} has {} queued queries",
                                          shard_, kMaxQueuedQueryCount)));
  }
  ++queued_query_count_;
  query_strands_[next_query_strand_++ % query_strands_.size()](
      [self = shared_from_this(), &handler, request = std::move(request),
       caller = std::move(caller), callback = std::move(callback)]() mutable {
        --self->queued_query_count_;
        self->run_query(handler, request, std::move(caller), std::move(callback));
      });
}

void ShardLeader::run_query(const Registry::Handler& handler, const pb::MetaRequest& request,
                            Caller caller, MetaCallback callback) {
  const TimePoint start_time = Clock::now();
  auto snapshot = store_->get_snapshot();
  // The client would attribute the index of a later term to this term's epoch.
  if (is_stopped_) return callback(make_reply(make_not_leader_error(shard_)));
  if (handler.is_long_query) snapshot = snapshot->create_batch_reader();
  const auto cluster = node_.maps->get_view();
  QueryContext context{*snapshot, *cluster, shard_, get_wall_time_ns(), std::move(caller)};
  context.has_unlogged_rollback = has_unlogged_rollback_;
  if (request.operation() == op::kGetReplicatedIndex.id) {
    const raft::GroupStatus status = group_->get_status();
    context.replicated_index = status.commit_index;
    for (const raft::MemberStatus& member : status.members)
      context.replicated_index = std::min(context.replicated_index, member.match_index);
  }
  pb::MetaReply reply = make_reply(handler.query(context, request.body()));
  reply.set_index(snapshot->get_index());
  if (request.operation() == op::kWaitForRevocations.id && context.settled_key) {
    return wait_for_other_holders(context.settled_key->inode, request.session(), std::move(reply),
                                  std::move(callback));
  }
  if (request.session() != 0) {
    const std::lock_guard lock(mutex_);
    track_reply(request.session(), reply.index(), callback);
  }
  if (request.wants_leases() && !reply.has_error() &&
      (!context.lease_offers.empty() || context.settled_key)) {
    const std::lock_guard lock(mutex_);
    const TimePoint now = Clock::now();
    if (!request.has_user() && !context.lease_offers.empty()) {
      node_.share_controller.record_request(ShareController::RequestKind::kQuery, start_time, now);
    }
    grant_leases(request, context.lease_offers, now, reply);
    if (context.settled_key) {
      return send_settled_reply(std::move(*context.settled_key), request.session(),
                                std::move(reply), std::move(callback));
    }
  }
  callback(std::move(reply));
}

void ShardLeader::send_settled_reply(LeaseKey key, SessionId reader, pb::MetaReply reply,
                                     MetaCallback callback) {
  auto query = make_pending_query(std::move(callback));
  const bool is_early = reply.index() == publishing_index_;
  LeaseTable::Task respond = [query = std::move(query), reply = std::move(reply)]() mutable {
    query->respond(std::move(reply));
  };
  if (is_stopped_) return mutex_.defer([unanswered = std::move(respond)] {});
  run_after_batch(is_early,
                  [this, key = std::move(key), reader, respond = std::move(respond)]() mutable {
                    leases_.revoke_from_renamer(key, reader, Clock::now());
                    leases_.wait_for_revocations({&key, 1}, std::move(respond));
                  });
}

void ShardLeader::run_after_batch(bool is_early, LeaseTable::Task task) {
  is_early ? early_replies_.push_back(std::move(task)) : task();
}

void ShardLeader::wait_for_revocations(LeaseKey key, LeaseTable::Task task) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  run_after_batch(publishing_index_ != kNoIndex,
                  [this, key = std::move(key), task = std::move(task)]() mutable {
                    leases_.wait_for_revocations({&key, 1}, std::move(task));
                  });
}

void ShardLeader::wait_for_other_holders(InodeId inode, SessionId caller, pb::MetaReply reply,
                                         MetaCallback callback) {
  auto query = make_pending_query(std::move(callback));
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  const bool must_retry = leases_.has_earlier_leases();
  if (must_retry) {
    reply =
        make_reply(make_error(ErrorCode::kBusy, "shard {} has leases of earlier terms", shard_));
  }
  LeaseTable::Task respond = [query = std::move(query), reply = std::move(reply)]() mutable {
    query->respond(std::move(reply));
  };
  if (must_retry) return mutex_.defer(std::move(respond));
  leases_.wait_for_other_holders(inode, caller, Clock::now(), std::move(respond));
}

void ShardLeader::grant_leases(const pb::MetaRequest& request, std::span<const LeaseKey> offers,
                               TimePoint now, pb::MetaReply& reply) {
  reply.set_term(term_);
  for (const LeaseKey& key : offers) {
    const bool has_intent = intents_.has_conflict(key, request.session());
    const bool is_record = key.name.empty();
    // An intent's command may also have been applied since the reply's snapshot.
    if (is_record && (has_intent || leases_.may_have_changed(key, reply.index())))
      client::append_lease_key(client::make_intent_key(key.inode), *reply.mutable_granted());
    // An open file needs its lease, so that the change waits for its pages to be dropped.
    if ((!has_intent || (is_record && request.requires_leases())) &&
        leases_.grant_lease(request.session(), key, reply.index(), now,
                            request.requires_leases())) {
      client::append_lease_key(key, *reply.mutable_granted());
    }
  }
}

void ShardLeader::annotate_commit(pb::MetaRequest& request) {
  pb::CommitWriteRequest commit;
  if (!commit.ParseFromString(request.body()) || !commit.has_seen_version()) return;
  const bool predates_term = commit.inode() <= get_max_inode_id(shard_, epoch_.first_id());
  std::unique_lock lock(mutex_);
  commit.set_has_other_reader(
      leases_.has_other_reader(commit.inode(), predates_term, request.session(), Clock::now()));
  lock.unlock();
  if (commit.has_other_reader()) request.set_body(commit.SerializeAsString());
}

void ShardLeader::submit_command(pb::MetaRequest request, MetaCallback callback) {
  const op::Descriptor& operation = node_.registry.handlers.at(request.operation()).descriptor;
  if (operation.format_version > 1 &&
      operation.format_version > get_format_version(*store_->get_snapshot())) {
    if (operation.id == op::kRecordRollback.id) {
      const std::lock_guard lock(mutex_);
      unlogged_rollback_ = std::move(request);
      has_unlogged_rollback_ = true;
    }
    return callback(make_reply(make_error(ErrorCode::kUnsupportedVersion,
                                          "{} needs format version {}; upgrade every metadata node",
                                          operation.name, operation.format_version)));
  }
  if (operation.id == op::kCommitWrite.id) annotate_commit(request);
  auto command = std::make_unique<PendingCommand>();
  command->request = std::move(request);
  command->request.set_shard(shard_);
  command->callback = std::move(callback);
  command->leader = weak_from_this();
  command->intent = claim_intent(command->request, [this](uint64_t id) {
    const std::lock_guard lock(mutex_);
    return intents_.start_proposal(id);
  });
  const pb::Priority priority = command->request.priority();
  if (priority == pb::PRIORITY_FOREGROUND) return propose_command(std::move(command));

  const std::lock_guard lock(mutex_);
  if (is_stopped_ || background_commands_.is_full()) {
    intents_.finish_proposal(command->intent);
    return mutex_.defer([this, command = std::move(command)] {
      command->respond(make_reply(
          make_error(ErrorCode::kBusy, "shard {} accepts no further background command", shard_)));
    });
  }
  const size_t size = command->request.body().size();
  const TimePoint now = Clock::now();
  background_commands_.push_command(std::move(command), priority, operation.id, size, now);
  admit_commands(now);
}

void ShardLeader::admit_commands(TimePoint now) {
  const auto share =
      node_.share_controller.get_share(now, std::chrono::nanoseconds(get_wall_time_ns()));
  background_commands_.set_share(share);
  while (auto admission = background_commands_.admit_command(now)) {
    admission->command->admitted_cost = admission->cost;
    admitted_commands_.push_back(std::move(admission->command));
  }
  if (share && background_commands_.is_share_exhausted(now)) {
    node_.share_controller.record_exhaustion(*share, now);
  }
  schedule_round(now);
  if (admitted_commands_.empty() || std::exchange(is_proposing_, true)) return;
  // One thread at a time proposes them, outside the lock, which keeps their order.
  mutex_.defer([this] {
    for (std::unique_lock lock(mutex_); (is_proposing_ = !admitted_commands_.empty());
         lock.lock()) {
      std::vector<CommandPointer> commands = std::exchange(admitted_commands_, {});
      lock.unlock();
      for (CommandPointer& command : commands) propose_command(std::move(command));
    }
  });
}

void ShardLeader::schedule_round(TimePoint now) {
  const auto round_time = background_commands_.get_next_round_time(now);
  if (!round_time || std::exchange(is_round_scheduled_, true)) return;
  node_.runtime->post_after(*round_time - now, [weak = weak_from_this()] {
    const auto self = weak.lock();
    if (!self) return;
    const std::lock_guard lock(self->mutex_);
    self->is_round_scheduled_ = false;
    self->background_commands_.start_round();
    self->admit_commands(Clock::now());
    self->background_commands_.finish_round();
  });
}

void ShardLeader::propose_command(CommandPointer command) {
  Buffer entry = encode_log_entry(command->request);
  group_->propose(std::move(entry), std::move(command), term_);
}

bool ShardLeader::is_background_proposal(const raft::Proposal& proposal) {
  return static_cast<const PendingCommand&>(proposal).request.priority() != pb::PRIORITY_FOREGROUND;
}

void ShardLeader::release_cost(Duration cost) {
  const std::lock_guard lock(mutex_);
  background_commands_.release_cost(cost);
}

void ShardLeader::release_intent(uint64_t id) {
  const std::lock_guard lock(mutex_);
  intents_.finish_proposal(id);
}

void ShardLeader::handle_applied(std::span<AppliedCommand> commands) {
  std::vector<std::any> events;
  for (AppliedCommand& applied : commands) {
    std::ranges::move(applied.outcome.events, std::back_inserter(events));
  }
  // Before the replies, so that a service sees a command's events before its consequences.
  for (const auto& service : services_) service->post_events(events);
  const TimePoint now = Clock::now();
  const std::lock_guard lock(mutex_);
  track_sessions(events);
  for (AppliedCommand& applied : commands) finish_command(applied, now);
  publishing_index_ = kNoIndex;
  for (LeaseTable::Task& wait : std::exchange(early_replies_, {})) wait();
  admit_commands(now);
}

void ShardLeader::track_sessions(const std::vector<std::any>& events) {
  for (const std::any& event : events) {
    if (const auto* opened = std::any_cast<SessionOpened>(&event)) {
      leases_.add_session(opened->session, false);
      sessions_[opened->session] = {node_.active_clock.get_time(), opened->is_mount};
    } else if (const auto* changes = std::any_cast<LayoutChanges>(&event)) {
      for (const client::LayoutChange& change : *changes) leases_.announce_change(change);
    } else if (const auto* closed = std::any_cast<SessionClosed>(&event)) {
      leases_.remove_session(closed->session);
      sessions_.erase(closed->session);
      auto deferred = deferred_commands_.lower_bound({closed->session, 0});
      while (deferred != deferred_commands_.end() && deferred->first.first == closed->session) {
        mutex_.defer([unanswered = deferred_commands_.extract(deferred++)] {});
      }
    }
  }
}

void ShardLeader::finish_command(AppliedCommand& applied, TimePoint now) {
  CommandOutcome& outcome = applied.outcome;
  CommandPointer command(static_cast<PendingCommand*>(applied.proposal.release()));
  if (command && is_background_proposal(*command)) {
    background_commands_.release_cost(command->admitted_cost);
    background_commands_.record_cost(applied.operation, applied.apply_time);
  } else if (command && is_user_command(applied) && applied.operation != op::kStartJob.id) {
    node_.foreground_time = now;
    node_.share_controller.record_request(ShareController::RequestKind::kCommand,
                                          command->arrival_time, now);
  }

  // A client learns of its own changes from its reply, if that reply is stored for its retries.
  const bool has_one_completion = outcome.completed_replies.size() == 1;
  SessionId owner = has_one_completion ? outcome.completed_replies[0].first.session : 0;
  if (applied.caller.sequence != 0) owner = applied.caller.session;
  leases_.invalidate_keys(outcome.reply.invalidated, owner, applied.index, applied.operation, now);

  for (auto& [caller, reply] : outcome.completed_replies) {
    const auto waiter = deferred_commands_.find(get_slot(caller));
    if (waiter == deferred_commands_.end() ||
        waiter->second->request.sequence() != caller.sequence) {
      continue;
    }
    send_reply(std::move(deferred_commands_.extract(waiter).mapped()), std::move(reply),
               applied.index, has_one_completion ? outcome.lease_offers : std::span<LeaseKey>(),
               now);
  }
  if (!command) return;
  intents_.finish_proposal(command->intent);
  if (outcome.is_deferred) {
    command.swap(deferred_commands_[get_slot(applied.caller)]);
    if (command) mutex_.defer([superseded = std::move(command)] {});
    return;
  }
  send_reply(std::move(command), std::move(outcome.reply),
             outcome.has_session_ended ? 0 : applied.index, outcome.lease_offers, now);
}

void ShardLeader::send_reply(CommandPointer command, CommandReply reply, uint64_t index,
                             std::span<const LeaseKey> offers, TimePoint now) {
  const pb::MetaRequest& request = command->request;
  // After a failure, the sender cancels the intent or repeats the command with it.
  if (reply.body) intents_.expire_intent(command->intent);
  pb::MetaReply message = make_reply(std::move(reply.body));
  message.set_index(index);
  track_reply(request.session(), index, command->callback);
  if (request.sequence() != 0) {
    client::append_lease_keys(reply.invalidated, *message.mutable_invalidated());
  } else if (reply.invalidated.empty() && request.operation() != op::kAdvanceTransaction.id) {
    // It may repeat an idempotent command whose revocations are still in progress. The repeated hop
    // of a transaction lists its keys itself.
    reply.invalidated = leases_.list_unsettled_keys(request.operation());
  }
  if (request.wants_leases()) grant_leases(request, offers, now, message);
  const bool is_cache_neutral = request.operation() < kFirstModuleOperation;
  const bool allows_early_reply = request.allows_early_reply();
  message.set_is_early(allows_early_reply &&
                       !std::ranges::all_of(reply.invalidated, [&](const LeaseKey& key) {
                         return leases_.is_settled(key);
                       }));
  LeaseTable::Task respond = [command = std::move(command),
                              message = std::move(message)]() mutable {
    command->respond(std::move(message));
  };
  if (is_cache_neutral || allows_early_reply) return mutex_.defer(std::move(respond));
  leases_.wait_for_revocations(reply.invalidated, std::move(respond));
}

bool ShardLeader::record_heartbeat(const pb::SessionHeartbeat& heartbeat, LeaseTable::Task wake) {
  // The time precedes the Raft lease check, so the renewal began before any successor's election.
  const TimePoint now = Clock::now();
  const bool has_raft_lease = group_->get_lease_expiry().has_value();
  const TimePoint active_time = node_.active_clock.get_time();
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return false;
  const auto session = sessions_.find(heartbeat.session());
  const bool is_alive = session != sessions_.end() && !session->second.is_being_evicted;
  if (is_alive) {
    Liveness& liveness = session->second;
    liveness.last_heartbeat_time = std::max(liveness.last_heartbeat_time, active_time);
    liveness.owes_heartbeat = false;
    liveness.inherited_silence = liveness.proposed_silence = {};
    if (liveness.open_silence_revision != 0) {
      propose_silence(session->first, liveness, 0s, [](auto) {});
    }
    if (liveness.is_suspended) propose_suspension(session->first, liveness, false);
  }
  const bool can_renew = is_alive && has_raft_lease && !session->second.is_suspended;
  leases_.record_heartbeat(heartbeat, can_renew, now, std::move(wake));
  return can_renew;
}

void ShardLeader::fill_update(const pb::SessionHeartbeat& heartbeat, pb::SessionUpdate& update) {
  const std::lock_guard lock(mutex_);
  is_stopped_ ? update.set_is_renewed(false) : leases_.fill_update(heartbeat, update);
}

void ShardLeader::signal_session(SessionId session, op::Signal signal) {
  const std::lock_guard lock(mutex_);
  leases_.signal_session(session, signal);
}

void ShardLeader::announce_transfer(std::function<void()> proceed) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::none_of(sessions_, [](const auto& entry) { return entry.second.is_mount; })) {
    return mutex_.defer(std::move(proceed));
  }
  const TimePoint now = Clock::now();
  start_transfer_ = std::move(proceed);
  transfer_deadline_ = now + kMaxTransferDelay;
  send_transfer_notice(now);
}

void ShardLeader::send_transfer_notice(TimePoint now) {
  transfer_time_ = now + client::kTransferNotice;
  for (auto& [session, liveness] : sessions_) {
    liveness.owes_heartbeat = liveness.is_mount;
    if (liveness.is_mount) leases_.signal_session(session, op::Signal::kPlannedTransfer);
  }
}

void ShardLeader::finish_transfer_notice(TimePoint now) {
  // The successor would wait a whole cache lease for a silent mount that is not yet suspended.
  const bool has_silent_mount = std::ranges::any_of(sessions_, [](const auto& entry) {
    const Liveness& liveness = entry.second;
    return liveness.owes_heartbeat && (!liveness.is_suspended || liveness.has_pending_proposal);
  });
  if (has_silent_mount && now < transfer_deadline_) return send_transfer_notice(now);
  mutex_.defer(std::exchange(start_transfer_, {}));
}

}  // namespace exnode::meta
