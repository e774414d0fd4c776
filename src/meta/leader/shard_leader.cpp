#include "meta/leader/shard_leader.h"

#include <thread>

#include "client/meta/followed_inodes.h"
#include "meta/backup/change_log.h"
#include "meta/layout/lineage.h"
#include "meta/layout_changes.h"
#include "meta/leader/intent_requests.h"
#include "meta/namespace/inode_table.h"
#include "meta/store/cached_read_scope.h"
#include "protocol/lease_key_conversion.h"
#include "protocol/operations/data_changes.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/namespace_internal.h"
#include "protocol/operations/session.h"

namespace exnode::meta {
namespace {

/// Shards take turns in the work that ticks start, such as a rule pass's scan.
constexpr Duration kTickPhaseStep = kTickInterval * 3 / 10;
constexpr size_t kMaxQueuedQueryCount = 8192;
/// The layout changes that are announced under one hold of the mutex, for about 40 us.
constexpr ptrdiff_t kMaxAnnouncementCount = 64;

std::pair<SessionId, uint64_t> get_slot(const DeferredReply& caller) {
  return {caller.session, caller.sequence % op::kCommandSlotCount};
}

/// Returns nothing if the query needs a table file.
std::optional<Result<std::string>> run_cached_query(const Registry::Handler& handler,
                                                    QueryContext& context,
                                                    const std::string& body) {
  try {
    const CachedReadScope scope;
    return handler.query(context, body);
  } catch (const UncachedRead&) {
    return std::nullopt;
  }
}

}  // namespace

ShardLeader::ShardLeader(NodeContext& node, ShardId shard, uint64_t term,
                         std::shared_ptr<raft::Group> group,
                         const std::shared_ptr<const RocksStore>& store)
    : term_{.node = node,
            .shard = shard,
            .number = term,
            .group = std::move(group),
            .store = store,
            .epoch = load_lineage(*store->get_snapshot()).epoch(),
            .submit_command = std::bind_front(&ShardLeader::submit_command, this)} {
  for (WorkerPool::Strand& strand : query_strands_) strand = node.workers.create_strand();
}

ShardLeader::~ShardLeader() = default;

std::shared_ptr<ShardLeader> ShardLeader::start(NodeContext& node, ShardId shard, uint64_t term,
                                                std::shared_ptr<raft::Group> group,
                                                const std::shared_ptr<const RocksStore>& store) {
  auto leader = std::make_shared<ShardLeader>(node, shard, term, std::move(group), store);
  leader->term_.owner = leader;
  for (const Registry::Service& type : node.registry.services) {
    leader->services_.push_back(std::make_shared<ServiceRunner>(node, shard, type, store, leader));
  }
  for (const auto& service : leader->services_) service->start();
  return leader;
}

void ShardLeader::stop() {
  for (const auto& service : services_) service->stop();
  large_commits_->stop();
  const std::lock_guard lock(term_.mutex);
  term_.is_stopped = true;
  sessions_.stop();
  proposer_.stop();
  leases_.stop();
  term_.mutex.defer([unanswered = std::exchange(deferred_commands_, {})] {});
}

void ShardLeader::tick() {
  const TimePoint now = Clock::now();
  const std::lock_guard lock(term_.mutex);
  if (term_.is_stopped) return;
  leases_.tick(now);
  proposer_.admit_commands(now);
  sessions_.tick(now);
  if (now >= next_service_tick_time_) {
    const Duration phase = (now.time_since_epoch() + term_.shard * kTickPhaseStep) % kTickInterval;
    next_service_tick_time_ = now - phase + kTickInterval;
    for (const auto& service : services_) service->post_tick();
    rollbacks_.leave_term_without_epoch();
  }
}

void ShardLeader::execute_request(const Registry::Handler& handler, pb::MetaRequest request,
                                  const std::string& caller_name, MetaCallback callback) {
  if (!rollbacks_.check_position(handler.descriptor, request, callback)) return;
  if (request.has_seen_position()) {
    // The client's later commands then follow this shard's backup cut on every shard.
    callback = [weak_store = std::weak_ptr(term_.store),
                callback = std::move(callback)](pb::MetaReply reply) mutable {
      if (const auto store = weak_store.lock())
        reply.set_backup_cut_number(load_cut_number(*store->get_snapshot()));
      callback(std::move(reply));
    };
  }
  if (handler.admit) {
    Status status =
        handler.admit(*term_.store->get_snapshot(), *term_.node.maps->get_view(), request.body());
    if (!status) return callback(make_reply(std::unexpected(std::move(status.error()))));
  }
  if (request.operation() == op::kAdvanceTransaction.id) {
    // The coordinator builds on this hop, so no old disk may take it back.
    callback = [weak = weak_from_this(), caller = PendingReply(term_.shard, std::move(callback))](
                   pb::MetaReply reply) mutable {
      if (const auto self = weak.lock())
        self->send_confirmed_reply(std::move(reply), std::move(caller));
    };
  }
  if (handler.apply) return submit_command(std::move(request), std::move(callback));
  Caller caller{.session = request.session(), .name = caller_name};
  if (request.has_user()) {
    caller.user = request.user();
    caller.rights = request.user_rights();
  }
  if (term_.group->get_lease_expiry()) {
    return serve_read(handler, std::move(request), std::move(caller), std::move(callback));
  }
  term_.group->confirm_leadership([self = shared_from_this(), &handler,
                                   request = std::move(request), caller = std::move(caller),
                                   callback = std::move(callback)](Status status) mutable {
    if (!status) return callback(make_reply(std::unexpected(std::move(status.error()))));
    self->serve_read(handler, std::move(request), std::move(caller), std::move(callback));
  });
}

void ShardLeader::serve_read(const Registry::Handler& handler, pb::MetaRequest request,
                             Caller caller, MetaCallback callback) {
  const std::optional<LeaseKey> key = find_read_entries(request);
  std::unique_lock lock(term_.mutex);
  const bool is_stopped = term_.is_stopped;
  const bool has_session_ended = caller.session != 0 && !sessions_.has_session(caller.session);
  if (!is_stopped && !has_session_ended) {
    if (request.operation() == op::kDeclareIntent.id)
      return leases_.declare_intent(request, {term_.shard, std::move(callback)});
    if (request.operation() == op::kCancelIntent.id) leases_.cancel_intent(request);
    if (key) leases_.get_leases().get_observations().record_observation(*key, caller.session);
    if (key && leases_.get_intents().has_conflict(*key, caller.session))
      return defer_query(*key, handler, std::move(request), std::move(caller), std::move(callback));
  }
  lock.unlock();
  if (is_stopped) return callback(make_reply(make_not_leader_error(term_.shard)));
  if (has_session_ended) return callback(make_reply(make_session_error(caller.session)));
  if (handler.is_long_query && handler.is_long_query(request.body())) {
    return post_query(handler, std::move(request), std::move(caller), std::move(callback));
  }
  if (handler.query)
    return run_query(handler, request, std::move(caller), std::move(callback), /*may_block=*/false);
  post_service_call(handler, std::move(caller), std::move(*request.mutable_body()),
                    std::move(callback));
}

void ShardLeader::post_service_call(const Registry::Handler& handler, Caller caller,
                                    std::string body, MetaCallback callback) {
  const auto service =
      std::ranges::find(services_, handler.service_type, &ServiceRunner::get_service_type);
  CHECK(service != services_.end());
  (*service)->post_call(handler, std::move(caller), std::move(body), std::move(callback));
}

void ShardLeader::defer_query(const LeaseKey& key, const Registry::Handler& handler,
                              pb::MetaRequest request, Caller caller, MetaCallback callback) {
  const SessionId session = caller.session;
  leases_.get_intents().wait_for_intents(
      key, session,
      [weak = weak_from_this(), &handler, request = std::move(request), caller = std::move(caller),
       query = PendingReply(term_.shard, std::move(callback))]() mutable {
        if (const auto self = weak.lock()) {
          self->post_query(handler, std::move(request), std::move(caller), std::move(query));
        }
      });
}

void ShardLeader::post_query(const Registry::Handler& handler, pb::MetaRequest request,
                             Caller caller, MetaCallback callback) {
  if (queued_query_count_ >= kMaxQueuedQueryCount) {
    return callback(make_reply(make_error(ErrorCode::kBusy, "shard {} has {} queued queries",
                                          term_.shard, kMaxQueuedQueryCount)));
  }
  ++queued_query_count_;
  query_strands_[next_query_strand_++ % query_strands_.size()](
      [self = shared_from_this(), &handler, request = std::move(request),
       caller = std::move(caller), callback = std::move(callback)]() mutable {
        --self->queued_query_count_;
        self->run_query(handler, request, std::move(caller), std::move(callback),
                        /*may_block=*/true);
      });
}

void ShardLeader::run_query(const Registry::Handler& handler, const pb::MetaRequest& request,
                            Caller caller, MetaCallback callback, bool may_block) {
  const TimePoint start_time = Clock::now();
  auto snapshot = term_.store->get_snapshot();
  // The client would attribute the index of a later term to this term's epoch.
  if (term_.is_stopped) return callback(make_reply(make_not_leader_error(term_.shard)));
  if (handler.is_long_query) snapshot = snapshot->create_batch_reader();
  const auto cluster = term_.node.maps->get_view();
  QueryContext context{*snapshot, *cluster, term_.shard, get_wall_time_ns(), std::move(caller)};
  context.has_unlogged_rollback = has_unlogged_rollback();
  context.has_unsaved_backup_mark = term_.node.unsaved_mark_count > 0;
  auto body = may_block ? std::optional(handler.query(context, request.body()))
                        : run_cached_query(handler, context, request.body());
  if (!body) return post_query(handler, request, std::move(context.caller), std::move(callback));
  pb::MetaReply reply = make_reply(std::move(*body));
  reply.set_index(snapshot->get_index());
  if (context.awaited_index) {
    pb::ConfirmedIndex confirmed;
    confirmed.set_index(*context.awaited_index == 0 ? reply.index() : *context.awaited_index);
    // A node of version 3 asks no witness. It relies on mounts of that version, which send index 0
    // and store their position on a depot if the reply has a lower index.
    if (*context.awaited_index == 0 && cluster->get_map().format_version() < 4) {
      for (const raft::MemberStatus& member : term_.group->get_status().members)
        confirmed.set_index(std::min(confirmed.index(), member.match_index));
    }
    reply.set_body(confirmed.SerializeAsString());
    return term_.group->confirm_entry(
        confirmed.index(), /*writes_to_witnesses=*/true,
        [reply = std::move(reply), callback = std::move(callback)](Status status) mutable {
          callback(status ? std::move(reply)
                          : make_reply(std::unexpected(std::move(status.error()))));
        });
  }
  const SessionId session = request.session();
  if (session == 0 && !context.awaited_key) return callback(std::move(reply));
  const std::lock_guard lock(term_.mutex);
  if (request.operation() == op::kWaitForRevocations.id && context.awaited_key) {
    return leases_.wait_for_other_holders(context.awaited_key->inode, session, std::move(reply),
                                          {term_.shard, std::move(callback)});
  }
  const bool has_leases = request.wants_leases() && !reply.has_error() &&
                          (!context.lease_offers.empty() || context.awaited_key);
  if (has_leases) {
    const TimePoint now = Clock::now();
    if (!request.has_user() && !context.lease_offers.empty()) {
      term_.node.share_controller.record_request(ShareController::RequestKind::kQuery, start_time,
                                                 now);
    }
    leases_.grant_leases(request, context.lease_offers, now, reply);
  }
  const uint64_t index = reply.index();
  auto respond = bind_reply(
      sessions_.track_reply(session, index, {term_.shard, std::move(callback)}), std::move(reply));
  if (!has_leases || !context.awaited_key) return term_.mutex.defer(std::move(respond));
  leases_.release_query_reply(std::move(*context.awaited_key), session, index, std::move(respond));
}

void ShardLeader::wait_for_revocations(LeaseKey key, LeaseTable::Task task) {
  const std::lock_guard lock(term_.mutex);
  leases_.wait_for_revocations(std::move(key), std::move(task));
}

void ShardLeader::annotate_commit(PendingCommand& command) {
  pb::MetaRequest& request = command.request;
  pb::CommitWriteRequest commit;
  if (!commit.ParseFromString(request.body()) || !commit.has_seen_version()) return;
  const bool predates_term =
      commit.inode() <= get_max_inode_id(term_.shard, term_.epoch.first_id());
  std::unique_lock lock(term_.mutex);
  commit.set_has_other_reader(leases_.get_leases().has_other_reader(
      commit.inode(), predates_term, request.session(), Clock::now()));
  // A first reader must not get the old bytes while the commit is in the log.
  if (!commit.has_other_reader() && !term_.is_stopped)
    command.intent = leases_.start_proposal_with_intent(request.session(), {commit.inode()});
  lock.unlock();
  if (commit.has_other_reader()) request.set_body(commit.SerializeAsString());
}

void ShardLeader::queue_large_commit(CommandPointer command) {
  if (large_commits_->is_full()) {
    return command->caller(make_reply(
        make_error(ErrorCode::kBusy, "shard {} accepts no further large commit", term_.shard)));
  }
  const SessionId session = command->request.session();
  const size_t request_bytes = command->request.body().size();
  auto task = [weak = weak_from_this(), runtime = term_.node.runtime,
               command = std::move(command)](LargeCommitQueue::Ticket ticket) mutable {
    command->ticket = std::move(ticket);
    // The previous ticket may have been destroyed under the term's mutex.
    runtime->post([weak, command = std::move(command)]() mutable {
      const auto self = weak.lock();
      if (!self) return;
      self->annotate_commit(*command);
      const Registry::Handler& handler = self->get_handler(command->request);
      self->proposer_.submit_command(handler, std::move(command));
    });
  };
  large_commits_->submit_commit(session, request_bytes, std::move(task));
}

void ShardLeader::submit_command(pb::MetaRequest request, MetaCallback callback) {
  const Registry::Handler& handler = get_handler(request);
  const op::Descriptor& operation = handler.descriptor;
  if (operation.format_version > 1 &&
      operation.format_version > get_format_version(*term_.store->get_snapshot())) {
    if (operation.id == op::kRecordRollback.id) {
      const std::lock_guard lock(term_.mutex);
      rollbacks_.set_unlogged_rollback(std::move(request));
    }
    return callback(make_reply(make_error(ErrorCode::kUnsupportedVersion,
                                          "{} needs format version {}; upgrade every metadata node",
                                          operation.name, operation.format_version)));
  }
  request.set_shard(term_.shard);
  PendingReply caller(term_.shard, std::move(callback));
  if (operation.properties.changes_file_data && leases_.try_defer_change(request, caller)) return;
  if (operation.id == op::kCommitWrite.id) {
    auto command = std::make_unique<PendingCommand>(std::move(request), std::move(caller));
    if (command->request.body().size() >= LargeCommitQueue::kMinRequestBytes)
      return queue_large_commit(std::move(command));
    annotate_commit(*command);
    return proposer_.submit_command(handler, std::move(command));
  }
  if (request.has_intent_claim()) {
    const std::lock_guard lock(term_.mutex);
    if (term_.is_stopped || !leases_.serve_claim(request, caller)) return;
  }
  proposer_.submit_command(handler,
                           std::make_unique<PendingCommand>(std::move(request), std::move(caller)));
}

bool ShardLeader::is_background_proposal(const raft::Proposal& proposal) {
  return static_cast<const PendingCommand&>(proposal).is_background();
}

void ShardLeader::handle_applied(std::span<AppliedCommand> commands) {
  std::vector<std::any> events;
  for (AppliedCommand& applied : commands) {
    std::ranges::move(applied.outcome.events, std::back_inserter(events));
  }
  // Before the replies, so that a service sees a command's events before its consequences.
  for (const auto& service : services_) service->post_events(events);
  const TimePoint now = Clock::now();
  const std::lock_guard lock(term_.mutex);
  handle_events(events);
  for (AppliedCommand& applied : commands) finish_command(applied, now);
  leases_.finish_batch();
  proposer_.admit_commands(now);
}

void ShardLeader::handle_events(const std::vector<std::any>& events) {
  for (const std::any& event : events) {
    if (const auto* opened = std::any_cast<SessionOpened>(&event)) {
      sessions_.add_session(opened->session, opened->is_mount);
    } else if (const auto* changes = std::any_cast<LayoutChanges>(&event)) {
      announce_changes(*changes);
    } else if (const auto* closed = std::any_cast<SessionClosed>(&event)) {
      sessions_.remove_session(closed->session);
      auto deferred = deferred_commands_.lower_bound({closed->session, 0});
      while (deferred != deferred_commands_.end() && deferred->first.first == closed->session) {
        term_.mutex.defer([unanswered = deferred_commands_.extract(deferred++)] {});
      }
    }
  }
}

void ShardLeader::announce_changes(const LayoutChanges& changes) {
  if (std::ssize(changes) <= kMaxAnnouncementCount) {
    for (const client::LayoutChange& change : changes) leases_.get_leases().announce_change(change);
    return;
  }
  // They are only hints, so a bulk change must hold neither the mutex nor the apply thread for
  // them.
  for (auto begin = changes.begin(); begin != changes.end();) {
    const auto end = begin + std::min(changes.end() - begin, kMaxAnnouncementCount);
    announcement_strand_([weak = weak_from_this(), part = LayoutChanges(begin, end)] {
      const auto self = weak.lock();
      if (!self) return;
      std::this_thread::yield();
      const std::lock_guard lock(self->term_.mutex);
      if (!self->term_.is_stopped) self->announce_changes(part);
    });
    begin = end;
  }
}

void ShardLeader::finish_command(AppliedCommand& applied, TimePoint now) {
  CommandOutcome& outcome = applied.outcome;
  CommandPointer command(static_cast<PendingCommand*>(applied.proposal.release()));

  // A client learns of its own changes from its reply, if that reply is stored for its retries.
  const bool has_one_completion = outcome.completed_replies.size() == 1;
  SessionId owner = has_one_completion ? outcome.completed_replies[0].first.session : 0;
  if (applied.caller.sequence != 0) owner = applied.caller.session;
  leases_.get_leases().invalidate_keys(outcome.reply.invalidated, owner, applied.index,
                                       applied.operation, now);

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
  proposer_.finish_command(*command, get_handler(command->request).descriptor, applied.apply_time,
                           now);
  if (outcome.is_deferred) {
    command.swap(deferred_commands_[get_slot(applied.caller)]);
    if (command) term_.mutex.defer([superseded = std::move(command)] {});
    return;
  }
  send_reply(std::move(command), std::move(outcome.reply),
             outcome.has_session_ended ? 0 : applied.index, outcome.lease_offers, now);
}

void ShardLeader::send_reply(CommandPointer command, CommandReply reply, uint64_t index,
                             std::span<const LeaseKey> offers, TimePoint now) {
  const pb::MetaRequest& request = command->request;
  const op::Properties& properties = get_handler(request).descriptor.properties;
  // After a failure, the sender cancels an intent that it has declared, or repeats the command.
  if (reply.body || request.has_intent_claim())
    leases_.get_intents().expire_intent(command->intent);
  LeaseTable& leases = leases_.get_leases();
  pb::MetaReply message = make_reply(std::move(reply.body));
  message.set_index(index);
  if (request.sequence() != 0) {
    client::append_lease_keys(reply.invalidated, *message.mutable_invalidated());
  } else if (reply.invalidated.empty() && !properties.repeats_invalidations) {
    // It may repeat an idempotent command whose revocations are still in progress.
    reply.invalidated = leases.list_revoking_keys(request.operation());
  }
  if (request.wants_leases()) leases_.grant_leases(request, offers, now, message);
  const bool allows_early_reply = request.allows_early_reply();
  const auto are_revocations_complete = [&] {
    return std::ranges::all_of(
        reply.invalidated, [&](const LeaseKey& key) { return leases.is_revocation_complete(key); });
  };
  message.set_is_early(allows_early_reply && !are_revocations_complete());
  // A hop must be confirmed before its reply, which then need not wait for that after the
  // revocations.
  if (request.operation() == op::kAdvanceTransaction.id && !message.has_error() &&
      !are_revocations_complete()) {
    term_.mutex.defer(
        [this, message] { send_confirmed_reply(message, [](const pb::MetaReply&) {}); });
  }
  // A writer can ask for the confirmation while it syncs its position on the depots.
  const bool may_wait = properties.confirmation != op::Confirmation::kNone || request.has_user();
  PendingReply caller = request.wants_confirmation()
                            ? confirmer_.add_confirmation(std::move(command->caller), may_wait)
                            : std::move(command->caller);
  auto respond = bind_reply(sessions_.track_reply(request.session(), index, std::move(caller)),
                            std::move(message));
  if (properties.is_cache_neutral || allows_early_reply)
    return term_.mutex.defer(std::move(respond));
  leases.wait_for_revocations(reply.invalidated, std::move(respond));
}

bool ShardLeader::record_heartbeat(const pb::SessionHeartbeat& heartbeat, LeaseTable::Task wake) {
  const bool is_renewed = sessions_.record_heartbeat(heartbeat, std::move(wake));
  if (!is_renewed || heartbeat.unlinked_report().empty()) return is_renewed;
  const auto& handlers = term_.node.registry.handlers;
  if (const auto handler = handlers.find(op::kReportUnlinked.id); handler != handlers.end()) {
    post_service_call(handler->second, {.session = heartbeat.session()},
                      heartbeat.unlinked_report(), [](const pb::MetaReply&) {});
  }
  return true;
}

void ShardLeader::fill_update(const pb::SessionHeartbeat& heartbeat, pb::SessionUpdate& update) {
  const std::lock_guard lock(term_.mutex);
  if (term_.is_stopped) return update.set_is_renewed(false);
  leases_.get_leases().fill_update(heartbeat, update);
  // A renewal has all outstanding revocations, so every later one concerns the new leases.
  if (update.is_renewed()) add_refreshes(heartbeat, update);
}

void ShardLeader::add_refreshes(const pb::SessionHeartbeat& heartbeat, pb::SessionUpdate& update) {
  const auto& inodes = heartbeat.followed_inodes();
  if (update.revoked().empty() || std::cmp_greater(inodes.size(), client::kMaxFollowedCount))
    return;
  for (const InodeId inode : inodes) {
    if (std::ranges::none_of(update.revoked(), [&](const pb::LeaseKey& key) {
          return key.inode() == inode && key.name().empty();
        })) {
      continue;
    }
    const auto snapshot = term_.store->get_snapshot();
    auto record = find_inode(*snapshot, inode);
    if (!record || term_.is_stopped ||
        !sessions_.record_seen_index(heartbeat.session(), snapshot->get_index())) {
      continue;
    }
    pb::GetInodesReply body;
    *body.add_inodes() = std::move(*record);
    pb::MetaReply& reply = (*update.mutable_refreshes())[inode];
    reply.set_body(body.SerializeAsString());
    reply.set_index(snapshot->get_index());
    reply.set_backup_cut_number(load_cut_number(*snapshot));
    pb::MetaRequest request;
    request.set_session(heartbeat.session());
    request.set_requires_leases(true);
    const LeaseKey key{inode};
    leases_.grant_leases(request, {&key, 1}, Clock::now(), reply);
  }
}

void ShardLeader::signal_session(SessionId session, op::Signal signal) {
  const std::lock_guard lock(term_.mutex);
  leases_.get_leases().signal_session(session, signal);
}

void ShardLeader::send_unlinked_inodes(SessionId session, std::string inodes) {
  const std::lock_guard lock(term_.mutex);
  leases_.get_leases().send_unlinked_inodes(session, std::move(inodes));
}

void ShardLeader::announce_transfer(std::function<void()> proceed) {
  const std::lock_guard lock(term_.mutex);
  sessions_.announce_transfer(std::move(proceed));
}

}  // namespace exnode::meta
