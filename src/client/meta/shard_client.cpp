#include "client/meta/shard_client.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "client/meta/command_runner.h"
#include "common/random.h"
#include "exnode/lineage_position.h"
#include "protocol/lease_key_conversion.h"
#include "protocol/meta_protocol.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/quota.h"
#include "protocol/operations/session.h"
#include "rpc/error_conversion.h"

namespace exnode::client {
namespace {

constexpr size_t kMaxCallCount = 65536;
constexpr Duration kMaxBackoff = 200ms;
/// A handler's kBusy means a held lock, not overload. Doubling would wait up to twice as long as
/// the lock is held.
constexpr int kLockBackoffGrowthPercent = 25;
constexpr Duration kSlowRenameDuration = 2500ms;
/// Only a fallback: failover follows the new leader's announcement.
constexpr Duration kAttemptTimeout = 60s;
/// How long a call to a shard that the cached map lacks waits for a newer map.
constexpr Duration kUnknownShardTimeout = 3s;
/// How long a completed revocation waits for the others of its update, to share their heartbeat.
constexpr Duration kPartialReportDelay = 5ms;
/// Bounds the delay of EDQUOT while another shard is unavailable.
constexpr Duration kQuotaRefreshTimeout = 2s;
constexpr Duration kCloseTimeout = 10s;
constexpr Duration kMaxMarkAge = 250ms;
/// Well within the shortest timeout of an intent.
constexpr Duration kMaxPromptAttemptDuration = 250ms;

bool is_retryable(ErrorCode code) {
  return code == ErrorCode::kBusy || code == ErrorCode::kNotLeader ||
         code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout;
}

/// Returns 0 unless `request` is one for which SessionUpdate.refreshes stands.
InodeId find_followed_inode(const pb::MetaRequest& request) {
  pb::GetInodesRequest query;
  const bool is_match = request.operation() == op::kGetInodes.id && request.wants_leases() &&
                        request.requires_leases() && query.ParseFromString(request.body()) &&
                        query.inodes_size() == 1 && !query.waits_for_intents();
  return is_match ? query.inodes(0) : 0;
}

/// Adds `elapsed` to the age in a request of op::kWaitForLock, by which the leader orders waiters.
void add_wait_time(pb::MetaRequest& request, Duration elapsed) {
  pb::LockRequest wait;
  if (!wait.ParseFromString(request.body())) return;
  wait.set_waited_us(wait.waited_us() + elapsed / 1us);
  request.set_body(wait.SerializeAsString());
}

pb::LineagePosition get_reply_position(const pb::MetaRequest& request, const pb::MetaReply& reply) {
  if (reply.has_position()) return reply.position();
  pb::LineagePosition position = request.seen_position();
  position.set_index(reply.index());
  return position;
}

}  // namespace

ShardClient::ShardClient(ClientContext& context, NodeMonitor& monitor, ShardId shard)
    : context_(context),
      monitor_(monitor),
      shard_(shard),
      random_(generate_random_id()),
      leases_(std::make_shared<HeldLeases>(shard)) {}

void ShardClient::start_call(const op::Descriptor& operation, std::string body,
                             const CallOptions& options, MetaClient::RawCallback callback,
                             std::shared_ptr<bool> is_confirmed) {
  auto call = std::make_unique<Call>(operation, options, std::move(callback), Clock::now());
  pb::MetaRequest& request = call->request;
  request.set_shard(shard_);
  request.set_operation(operation.id);
  request.set_body(std::move(body));
  request.set_priority(options.priority);
  request.set_wants_leases(options.receipt != nullptr);
  request.set_requires_leases(options.requires_leases);
  request.set_allows_early_reply(options.allows_early_reply);
  request.set_wants_confirmation(is_confirmed != nullptr || operation.properties.changes_file_data);
  call->is_confirmed = std::move(is_confirmed);
  call->followed_inode = find_followed_inode(request);
  call->has_refreshed_quotas = options.progress && options.progress->has_refreshed_quotas;
  call->has_fixed_mark = options.intent_claim.has_mark();
  if (!options.intent_claim.keys().empty())
    request.mutable_intent_claim()->Swap(&call->options.intent_claim);
  if (options.user) {
    request.set_user(*options.user);
    *request.mutable_user_rights() = options.user_rights;
  }
  const CallId id = ++last_call_id_;
  calls_.emplace(id, std::move(call));
  if (calls_.size() > kMaxCallCount) {
    return fail_call(id, make_error(ErrorCode::kBusy, "over {} calls to shard {} are outstanding",
                                    kMaxCallCount, shard_));
  }
  if (operation.properties.intent == op::Intent::kRequired && !options.has_intents &&
      context_.abandonment_token.stop_possible()) {
    return fail_call(
        id, make_error(ErrorCode::kInvalidArgument, "{} requires intents; send it with run_command",
                       operation.name));
  }
  if (is_redundant_confirmation(request)) return finish_call(id, request.body(), {});
  if (!try_answer_with_refresh(id, *calls_.at(id))) dispatch_call(id);
}

bool ShardClient::is_redundant_confirmation(const pb::MetaRequest& request) const {
  pb::ConfirmedIndex query;
  // Index 0 stands for all that the shard has applied.
  return request.operation() == op::kConfirmIndex.id && query.ParseFromString(request.body()) &&
         query.index() != 0 && query.index() == confirmed_position_.index() &&
         position_.generation() == confirmed_position_.generation() &&
         position_.epoch_first_id() == confirmed_position_.epoch_first_id();
}

bool ShardClient::try_answer_with_refresh(CallId id, Call& call) {
  if (call.followed_inode == 0) return false;
  auto refresh = followed_inodes_.take_refresh(call.followed_inode, Clock::now());
  if (!refresh) return false;
  call.mark = refresh->mark;
  *call.request.mutable_seen_position() = position_;
  record_reply_state(call, refresh->reply);
  // The callback must run on an I/O thread.
  context_.runtime.post(context_.make_locked([this, id, reply = std::move(refresh->reply)] {
    const auto entry = calls_.find(id);
    if (entry != calls_.end() && entry->second->attempt == 0) finish_call(id, reply.body(), reply);
  }));
  return true;
}

void ShardClient::record_reply_state(const Call& call, const pb::MetaReply& reply) {
  advance_position(position_, get_reply_position(call.request, reply));
  context_.backup_cut_number = std::max(context_.backup_cut_number, reply.backup_cut_number());
}

bool ShardClient::needs_session(const op::Descriptor& operation) const {
  const op::SessionUse use = operation.properties.session_use;
  if (use != op::SessionUse::kDefault) return use == op::SessionUse::kAlways;
  const rpc::Role role = context_.credentials.get_identity().role;
  return role == rpc::Role::kMount || role == rpc::Role::kMigrator ||
         operation.kind == op::Kind::kCommand;
}

void ShardClient::dispatch_call(CallId id) {
  Call& call = *calls_.at(id);
  ++call.attempt;
  const SessionId required_session =
      call.unresolved_attempt_count > 0 ? call.request.session() : call.options.required_session;
  if (required_session != 0 && required_session != session_) {
    return fail_call(id, make_error(ErrorCode::kSessionExpired, "session {:#x} ended during {}",
                                    required_session, call.operation.name));
  }
  if ((context_.close_times.contains(session_) && call.operation.id != op::kCloseSession.id) ||
      (call.operation.properties.changes_file_data && may_have_lost_lock())) {
    return retry_call(id, call, {ErrorCode::kUnavailable, "a lock of this client may have ended"});
  }
  const bool has_session = needs_session(call.operation);
  if (!route_.node || (has_session && session_ == 0)) {
    blocked_calls_.insert(id);
    if (route_.node) open_session();
    return;
  }
  if (has_session && call.request.session() != session_) {
    call.request.set_session(session_);
    call.request.clear_sequence();
  }
  if (call.operation.kind != op::Kind::kCommand || assign_sequence(id, call)) send_call(id, call);
}

void ShardClient::dispatch_calls(bool includes_sent_calls) {
  absl::btree_set<CallId> ids = std::exchange(blocked_calls_, {});
  ids.merge(std::exchange(slot_waiters_, {}));
  if (includes_sent_calls) {
    for (const auto& [id, call] : calls_) ids.insert(id);
  }
  for (const CallId id : ids) {
    if (calls_.contains(id)) dispatch_call(id);
  }
}

bool ShardClient::assign_sequence(CallId id, Call& call) {
  if (call.request.sequence() != 0) return true;
  if (window_.is_full()) {
    slot_waiters_.insert(id);
    return false;
  }
  call.request.set_sequence(window_.acquire_sequence());
  return true;
}

void ShardClient::release_sequence(Call& call) {
  if (call.request.sequence() != 0 && call.request.session() == session_) {
    window_.release_sequence(call.request.sequence());
  }
  call.request.clear_sequence();
  call.unresolved_attempt_count = 0;
}

void ShardClient::dispatch_slot_waiters() {
  while (!slot_waiters_.empty() && !window_.is_full()) {
    dispatch_call(slot_waiters_.extract(slot_waiters_.begin()).value());
  }
}

void ShardClient::send_call(CallId id, Call& call) {
  call.request.set_cluster_id(context_.maps->get_cluster_id());
  if (const rpc::Role role = context_.credentials.get_identity().role;
      role == rpc::Role::kMount || role == rpc::Role::kMigrator) {
    *call.request.mutable_seen_position() = position_;
    call.request.set_backup_cut_number(context_.backup_cut_number);
  }
  if (call.request.has_intent_claim() && !call.has_fixed_mark)
    *call.request.mutable_intent_claim()->mutable_mark() = observation_mark_;
  if (call.request.session() != 0) window_.list_abandoned_sequences(call.request);
  if (call.operation.kind == op::Kind::kCommand) ++call.unresolved_attempt_count;
  const TimePoint now = Clock::now();
  if (call.operation.id == op::kWaitForLock.id)
    add_wait_time(call.request, now - std::max(call.start_time, call.mark.send_time));
  route_.node->expect_reply(now);
  call.mark = leases_->mark_request(now);
  // An abandoned command may still change a value without a revocation, being the client's own.
  if (window_.has_abandoned_sequences()) call.mark.epoch = 0;
  auto callback = context_.make_locked([this, id, attempt = call.attempt](auto reply) {
    handle_reply(id, attempt, std::move(reply));
  });
  route_.node->call_async(route_.relay, meta_protocol::kExecute, call.request, kAttemptTimeout,
                          [callback = std::move(callback)](Result<pb::MetaReply> reply) mutable {
                            callback(std::move(reply));
                          });
}

void ShardClient::handle_reply(CallId id, uint64_t attempt, Result<pb::MetaReply> reply) {
  const auto entry = calls_.find(id);
  if (entry == calls_.end() || entry->second->attempt != attempt) return;
  Call& call = *entry->second;
  if (!reply) {
    // A channel cancels its calls when its address leaves the cluster map.
    if (is_retryable(reply.error().code) || reply.error().code == ErrorCode::kCancelled)
      return retry_call(id, call, reply.error());
    return fail_call(id, std::unexpected(std::move(reply.error())));
  }
  if (route_.node) route_.node->record_reply(call.mark.send_time);
  if (reply->has_observation_mark()) record_mark(reply->observation_mark());
  if (reply->declared_intent() != 0) return use_declared_intent(id, call, *reply);
  if (call.request.has_intent_claim()) call.request.mutable_intent_claim()->clear_intent();
  if (call.request.has_seen_position()) record_reply_state(call, *reply);
  const bool is_command = call.operation.kind == op::Kind::kCommand;
  std::optional<Error> error;
  if (reply->has_error()) error = rpc::decode_error(reply->error());
  if (error && reply->index() == 0) {  // The shard did not apply this attempt, or may yet.
    const bool is_unresolved = error->code != ErrorCode::kBusy && is_retryable(error->code);
    if (is_command && !is_unresolved) --call.unresolved_attempt_count;
    if (error->code == ErrorCode::kSessionExpired && call.request.session() != 0) {
      expire_session(call.request.session());
      return retry_call(id, call, *error);
    }
    if (is_retryable(error->code)) return retry_call(id, call, *error);
    return fail_call(id, std::unexpected(std::move(*error)));
  }
  if (is_command) {
    if (call.request.session() == session_) window_.confirm_fence(call.request);
    release_sequence(call);
  }
  if (!error) {
    if (call.is_confirmed) *call.is_confirmed = reply->is_confirmed();
    if (reply->is_confirmed() && call.operation.properties.changes_file_data)
      advance_position(confirmed_position_, get_reply_position(call.request, *reply));
    if (call.followed_inode != 0 && reply->term() == call.mark.term)
      followed_inodes_.follow_inode(call.followed_inode, call.mark);
    finish_call(id, std::move(*reply->mutable_body()), *reply);
  } else if (error->code == ErrorCode::kBusy) {
    // A deferred command that aborted may have changed something on its way.
    if (reply->invalidated_size() > 0) forget_own_changes(*reply);
    // A slow rename may have held the rename lock, which others then get for as long.
    if (const Duration duration = Clock::now() - call.mark.send_time;
        call.operation.properties.takes_rename_lock && duration > kSlowRenameDuration) {
      call.backoff = kSlowRenameDuration;
    }
    call.was_busy = true;
    retry_call(id, call, *error, kLockBackoffGrowthPercent);
  } else if (error->posix_errno == EDQUOT && is_command && !call.has_refreshed_quotas) {
    if (reply->invalidated_size() > 0) forget_own_changes(*reply);
    retry_after_quota_refresh(id, call);
  } else {
    // The intent has run out between attempts, not on a slow path. With this code, run_command
    // starts over without a longer intent, for which other clients' reads would wait.
    if (error->code == ErrorCode::kExpiredIntent && call.was_busy &&
        Clock::now() - call.mark.send_time < kMaxPromptAttemptDuration) {
      error->code = ErrorCode::kOutdatedPermissions;
    }
    finish_call(id, std::unexpected(std::move(*error)), *reply);
  }
  dispatch_slot_waiters();
}

void ShardClient::record_mark(const pb::ObservationMark& mark) {
  if (mark.table_nonce() != observation_mark_.table_nonce() ||
      mark.count() > observation_mark_.count()) {
    observation_mark_ = mark;
  }
  mark_expiry_ = Clock::now() + kMaxMarkAge;
}

bool ShardClient::has_recent_mark() const { return Clock::now() < mark_expiry_; }

void ShardClient::use_declared_intent(CallId id, Call& call, const pb::MetaReply& reply) {
  // The sequence stays, since an earlier attempt may have been logged.
  if (--call.unresolved_attempt_count == 0 && call.options.stop_token.stop_requested()) {
    fail_call(id, make_error(ErrorCode::kCancelled, "{} was cancelled", call.operation.name));
    return dispatch_slot_waiters();
  }
  if (call.has_fixed_mark && call.unresolved_attempt_count == 0) {
    call.options.progress->declared_intent = reply.declared_intent();
    release_sequence(call);
    fail_call(id, make_error(ErrorCode::kExpiredIntent, "the leader has refused the claim"));
    return dispatch_slot_waiters();
  }
  if (call.has_fixed_mark) {
    // Without an intent, the command yields an earlier attempt's outcome or kExpiredIntent.
    call.request.clear_intent_claim();
    pb::Intent intent;
    intent.set_id(reply.declared_intent());
    start_call(op::kCancelIntent, intent.SerializeAsString(), {.timeout = kCloseTimeout},
               [](const auto&) {});
    return dispatch_call(id);
  }
  pb::IntentClaim& claim = *call.request.mutable_intent_claim();
  if (claim.intent() != 0 && claim.mark().table_nonce() == reply.observation_mark().table_nonce()) {
    claim.set_timeout_ms(extend_intent_timeout(std::chrono::milliseconds(claim.timeout_ms())) /
                         1ms);
  }
  claim.set_intent(reply.declared_intent());
  dispatch_call(id);
}

void ShardClient::retry_call(CallId id, Call& call, const Error& cause, int growth_percent) {
  call.last_failure = cause.message;
  const Duration delay = call.backoff * static_cast<int>(50 + random_() % 100) / 100;
  call.backoff = std::min(call.backoff * (100 + growth_percent) / 100, kMaxBackoff);
  context_.runtime.post_after(delay, context_.make_locked([this, id, attempt = ++call.attempt] {
    const auto entry = calls_.find(id);
    if (entry != calls_.end() && entry->second->attempt == attempt) dispatch_call(id);
  }));
}

void ShardClient::retry_after_quota_refresh(CallId id, Call& call) {
  const auto waiter = context_.quota_waiters.insert(call.thread);
  start_call(op::kRefreshQuotas, {}, {.timeout = kQuotaRefreshTimeout},
             context_.make_locked(
                 [this, id, waiter, attempt = ++call.attempt](const Result<std::string>&) {
                   context_.quota_waiters.erase(waiter);
                   const auto entry = calls_.find(id);
                   if (entry == calls_.end() || entry->second->attempt != attempt) return;
                   entry->second->has_refreshed_quotas = true;
                   // The refusal may have ended the command's intents, and a new call follows.
                   if (CommandProgress* progress = entry->second->options.progress)
                     progress->has_refreshed_quotas = true;
                   dispatch_call(id);
                 }));
}

void ShardClient::forget_own_changes(const pb::MetaReply& reply) {
  std::vector<LeaseKey> keys = decode_lease_keys(reply.invalidated());
  leases_->record_own_change(keys, reply.index());
  context_.mutex.defer([&context = context_, keys = std::move(keys)] {
    const std::shared_lock lock(context.listener_mutex);
    if (context.lease_listener != nullptr) context.lease_listener->forget(keys);
  });
}

void ShardClient::finish_call(CallId id, Result<std::string> result, const pb::MetaReply& reply) {
  std::unique_ptr<Call> call = std::move(calls_.extract(id).mapped());
  blocked_calls_.erase(id);
  slot_waiters_.erase(id);
  if (reply.invalidated_size() > 0) forget_own_changes(reply);
  if (call->options.receipt != nullptr) {
    *call->options.receipt = leases_->make_receipt(call->mark, reply);
  }
  rpc::Task complete = [call = std::move(call), result = std::move(result)]() mutable {
    call->callback(std::move(result));
  };
  if (reply.index() != 0 || context_.is_closed) return context_.mutex.defer(std::move(complete));
  // A local failure may arise within the caller's own request, on its thread.
  context_.mutex.defer([&runtime = context_.runtime, complete = std::move(complete)]() mutable {
    runtime.post(std::move(complete));
  });
}

void ShardClient::fail_call(CallId id, std::unexpected<Error> error) {
  Call& call = *calls_.at(id);
  if (call.unresolved_attempt_count > 0 && call.request.session() == session_) {
    window_.abandon_sequence(call.request.sequence());
    leases_->drop_leases();
    notify_shard_revoked([] {});
  }
  release_sequence(call);
  finish_call(id, std::move(error), {});
}

void ShardClient::tick(TimePoint now) {
  detect_lapse(now);
  const auto view = route_.node || calls_.empty() ? nullptr : context_.maps->get_view();
  const bool is_refused = view && monitor_.is_refused();
  const bool is_unknown = view && shard_ >= view->get_shard_count();
  std::vector<std::pair<CallId, std::unexpected<Error>>> failures;
  for (const auto& [id, call] : calls_) {
    const Duration age = now - call->start_time;
    const char* name = call->operation.name;
    const bool can_wait =
        context_.abandonment_token.stop_possible() && !context_.abandonment_token.stop_requested();
    const bool needs_outcome =
        call->unresolved_attempt_count > 0 && call->operation.properties.is_destructive && can_wait;
    if (needs_outcome && !is_refused) continue;
    if (call->options.stop_token.stop_requested()) {
      failures.emplace_back(id, make_error(ErrorCode::kCancelled, "{} was cancelled", name));
    } else if (is_refused) {
      failures.emplace_back(
          id, make_error(ErrorCode::kPermissionDenied,
                         "cannot {}: the metadata nodes refuse this client's certificate", name));
    } else if (age >=
               call->options.timeout.value_or(can_wait ? Duration::max() : kDefaultCallTimeout)) {
      const std::string cause = route_.node ? call->last_failure : "the shard has no leader";
      failures.emplace_back(
          id, make_error(ErrorCode::kTimeout, "{} on shard {} timed out after {:.1f} s: {}", name,
                         shard_, get_seconds(age), cause.empty() ? "no reply" : cause));
    } else if (is_unknown && age >= kUnknownShardTimeout) {
      failures.emplace_back(id, make_error(ErrorCode::kNotFound, "no shard has ID {}", shard_));
    }
  }
  for (auto& [id, error] : failures) fail_call(id, std::move(error));
  dispatch_slot_waiters();
  if (window_.has_abandoned_sequences()) fence_commands();
  if (const auto entry = context_.close_times.find(session_);
      entry != context_.close_times.end() && now >= entry->second) {
    entry->second = TimePoint::max();
    // After a timeout, the shard evicts the session for its missing heartbeats.
    start_call(
        op::kCloseSession, {}, {.timeout = kCloseTimeout, .required_session = session_},
        context_.make_locked([this, session = session_](const auto&) { expire_session(session); }));
  }
  if (session_ == 0 && !blocked_calls_.empty() && route_.node) dispatch_calls(false);
}

void ShardClient::cancel_calls() {
  leases_->drop_leases();
  while (!calls_.empty()) {
    fail_call(calls_.begin()->first,
              make_error(ErrorCode::kCancelled, "the metadata client is closing"));
  }
}

void ShardClient::update_route() {
  Route route = monitor_.find_route(shard_);
  if (route == route_) return;
  route_ = std::move(route);
  if (!route_.node) return;
  if (std::exchange(leader_incarnation_, route_.incarnation) != route_.incarnation ||
      route_.term != leases_->get_term()) {
    restart_leases(route_.term);
  }
  if (session_ != 0) monitor_.send_heartbeat(route_.node);
  dispatch_calls(true);
}

void ShardClient::open_session() {
  if (std::exchange(is_opening_session_, true)) return;
  const rpc::Identity& identity = context_.credentials.get_identity();
  pb::Session request;
  request.set_nonce(generate_random_id());
  request.set_client_name(identity.name);
  request.set_is_mount(identity.role == rpc::Role::kMount);
  auto callback =
      context_.make_locked([this, send_time = Clock::now()](const Result<std::string>& body) {
        is_opening_session_ = false;
        pb::OpenSessionReply reply;
        if (body && reply.ParseFromString(*body)) {
          session_ = reply.session();
          context_.sessions.insert(session_);
          if (has_lost_session_) context_.replacement_times[session_] = Clock::now();
          postpone_eviction(send_time);
          if (route_.node) monitor_.send_heartbeat(route_.node);
          return dispatch_calls(false);
        }
        if (body || is_retryable(body.error().code)) return;  // The next tick tries again.
        for (const CallId id : std::exchange(blocked_calls_, {})) {
          fail_call(id, std::unexpected(body.error()));
        }
      });
  start_call(op::kOpenSession, request.SerializeAsString(), {}, std::move(callback));
}

void ShardClient::expire_session(SessionId session) {
  if (session != session_) return;
  if (!context_.is_closing) spdlog::warn("shard {} evicted session {:#x}", shard_, session);
  restart_leases(leases_->get_term());
  context_.sessions.erase(session_);
  if (context_.close_times.erase(session_) == 0 && context_.lock_counts.contains(session_)) {
    for (const SessionId other : context_.sessions) {
      // Otherwise that shard has already ended the handles from before this outage.
      if (context_.replacement_times[other] < context_.eviction_times[session_])
        context_.close_times.try_emplace(other, Clock::now() + kCacheLeaseDuration);
    }
  }
  context_.eviction_times.erase(session_);
  context_.replacement_times.erase(session_);
  has_lost_session_ = true;
  session_ = 0;
  window_ = {};
  dispatch_calls(false);
}

void ShardClient::postpone_eviction(TimePoint send_time) {
  // A session can open before the first map arrives. The shortest timeout then applies.
  const auto view = context_.maps->get_view();
  const Duration timeout = op::get_session_timeout(view ? view->get_lease_period() : Duration());
  context_.eviction_times[session_] = send_time + timeout * 9 / 10;  // Clock rates may differ.
}

bool ShardClient::may_have_lost_lock() const {
  return std::ranges::any_of(context_.lock_counts, [&](const auto& entry) {
    const auto eviction = context_.eviction_times.find(entry.first);
    return eviction != context_.eviction_times.end() && Clock::now() >= eviction->second;
  });
}

void ShardClient::fence_commands() {
  if (std::exchange(is_fencing_, true)) return;
  start_call(op::kFenceCommands, {}, {.required_session = session_},
             context_.make_locked([this](const auto& /*reply*/) { is_fencing_ = false; }));
}

void ShardClient::restart_leases(uint64_t term) {
  unlinked_report_.clear();
  const HeldLeases::Ticket ticket = leases_->restart(term);
  if (session_ == 0) {
    leases_->complete_revocation(ticket);
  } else {
    notify_shard_revoked(context_.make_locked([this, ticket] { acknowledge_revocation(ticket); }));
  }
}

void ShardClient::notify_shard_revoked(std::function<void()> done) {
  context_.mutex.defer([&context = context_, shard = shard_, done = std::move(done)] {
    const std::shared_lock lock(context.listener_mutex);
    context.lease_listener != nullptr ? context.lease_listener->revoke_shard(shard, done) : done();
  });
}

void ShardClient::detect_lapse(TimePoint now) {
  if (!leases_->detect_lapse(now)) return;
  context_.mutex.defer([&context = context_, shard = shard_] {
    const std::shared_lock lock(context.listener_mutex);
    if (context.lease_listener != nullptr) context.lease_listener->handle_lapse(shard);
  });
}

void ShardClient::acknowledge_revocation(const HeldLeases::Ticket& ticket) {
  const HeldLeases::Completion completion = leases_->complete_revocation(ticket);
  if (completion == HeldLeases::Completion::kObsolete) return;
  has_unreported_completion_ = true;
  const auto send_report = [this] {
    if (std::exchange(has_unreported_completion_, false) && route_.node) {
      monitor_.send_heartbeat(route_.node);
    }
  };
  if (completion == HeldLeases::Completion::kFull) return send_report();
  if (std::exchange(is_report_scheduled_, true)) return;
  context_.runtime.post_after(kPartialReportDelay, context_.make_locked([this, send_report] {
    is_report_scheduled_ = false;
    send_report();
  }));
}

void ShardClient::add_session(const NodeLink& node, pb::HeartbeatRequest& request) {
  if (session_ == 0 || route_.node.get() != &node) return;
  pb::SessionHeartbeat& heartbeat = *request.add_sessions();
  heartbeat.set_session(session_);
  if (!unlinked_report_.empty()) heartbeat.set_unlinked_report(std::exchange(unlinked_report_, {}));
  leases_->fill_heartbeat(heartbeat);
  followed_inodes_.fill_heartbeat(heartbeat, Clock::now());
}

void ShardClient::notify_unlinked_inodes(const pb::SessionUpdate& update) {
  UnlinkedNotice notice{
      session_, update.unlinked_inodes(),
      context_.make_locked([this, session = session_, term = update.term()](std::string report) {
        if (session == session_ && term == leases_->get_term())
          unlinked_report_ = std::move(report);
      })};
  context_.mutex.defer([&context = context_, shard = shard_, notice = std::move(notice)]() mutable {
    const std::shared_lock lock(context.listener_mutex);
    if (context.unlinked_handler) return context.unlinked_handler(std::move(notice));
    if (context.signal_handler) context.signal_handler(shard, op::Signal::kUnlinkedInodes);
  });
}

void ShardClient::handle_session_update(const pb::SessionUpdate& update, TimePoint send_time) {
  if (update.session() != session_ || update.term() != leases_->get_term()) return;
  if (update.is_expired()) return expire_session(session_);
  HeldLeases::Ticket ticket;
  std::vector<LeaseKey> keys = leases_->record_revocations(update, ticket);
  followed_inodes_.record_refreshes(update, send_time);
  if (!keys.empty()) {
    for (LeaseKey& key : keys) {
      if (!context_.sessions.contains(key.origin_session)) key.origin_session = 0;
    }
    auto done = context_.make_locked([this, ticket](size_t index) {
      acknowledge_revocation({ticket.generation, ticket.revocation + index});
    });
    ++undelivered_update_count_;
    context_.mutex.defer([&context = context_, keys = std::move(keys), done]() mutable {
      const std::shared_lock lock(context.listener_mutex);
      if (context.lease_listener != nullptr) {
        return context.lease_listener->revoke(std::move(keys), std::move(done));
      }
      for (size_t index = 0; index < keys.size(); ++index) done(index);
    });
    context_.mutex.defer(context_.make_locked([this] { --undelivered_update_count_; }));
  }
  if (update.is_renewed() && !context_.close_times.contains(session_)) {
    postpone_eviction(send_time);
    // Clock rates may differ.
    const TimePoint start_time =
        send_time + std::chrono::microseconds(update.renewal_delay_us()) * 19 / 20;
    context_.mutex.defer(
        context_.make_locked([this, start_time, session = session_, term = update.term()] {
          // A relayed reply runs on another thread than a direct one, and so can overtake it.
          if (session != session_ || term != leases_->get_term() || undelivered_update_count_ > 0)
            return;
          detect_lapse(Clock::now());
          leases_->renew_leases(start_time);
        }));
  }
  if (!update.layout_hints().empty()) {
    context_.mutex.defer([&context = context_, hints = update.layout_hints()] {
      const std::shared_lock lock(context.listener_mutex);
      if (!context.layout_handler) return;
      for (const pb::LayoutHint& hint : hints) {
        context.layout_handler({hint.inode(), hint.policy(), hint.begin(), hint.end()});
      }
    });
  }
  for (uint32_t signals = update.signals(); signals != 0; signals &= signals - 1) {
    const auto signal = static_cast<op::Signal>(std::countr_zero(signals));
    if (signal == op::Signal::kUnlinkedInodes && !update.unlinked_inodes().empty()) {
      notify_unlinked_inodes(update);
      continue;
    }
    context_.mutex.defer([&context = context_, shard = shard_, signal] {
      const std::shared_lock lock(context.listener_mutex);
      if (signal != op::Signal::kPlannedTransfer) {
        if (context.signal_handler) context.signal_handler(shard, signal);
      } else if (context.lease_listener != nullptr) {
        context.lease_listener->prepare_shard_revocation();
      }
    });
  }
}

}  // namespace exnode::client
