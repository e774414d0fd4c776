#include "meta/shard.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "meta/backup/change_log.h"
#include "meta/refusal_event.h"
#include "meta/shard_clock.h"
#include "meta/snapshots/snapshot_pause.h"
#include "meta/store/system_keys.h"
#include "protocol/lease_key_conversion.h"
#include "protocol/operations/backup.h"
#include "protocol/operations/session.h"
#include "rpc/error_conversion.h"

namespace exnode::meta {
namespace {

using namespace system_keys;

Key make_sequence_key(SessionId session, uint64_t sequence) {
  return make_slot_key(session, sequence % op::kCommandSlotCount);
}

void set_slot_result(pb::CommandSlot& slot, const Result<std::string>& body) {
  if (body) {
    slot.set_body(*body);
  } else {
    *slot.mutable_error() = rpc::encode_error(body.error());
  }
}

CommandReply get_slot_reply(const pb::CommandSlot& slot) {
  CommandReply reply{slot.body(), client::decode_lease_keys(slot.invalidated())};
  if (slot.has_error()) reply.body = std::unexpected(rpc::decode_error(slot.error()));
  return reply;
}

/// Occupies the slots of abandoned commands, so that a late copy of one has no effect and a
/// deferred one no longer counts as its caller's own.
void fence_abandoned_commands(Transaction& store, const pb::LogEntry& entry) {
  for (const uint64_t sequence : entry.abandoned_sequences()) {
    const Key key = make_sequence_key(entry.session(), sequence);
    const auto current = store.load<pb::CommandSlot>(key);
    if (current && current->sequence() > sequence) continue;
    pb::CommandSlot slot;
    slot.set_sequence(sequence);
    set_slot_result(slot, make_error(ErrorCode::kCancelled, "command {} was abandoned", sequence));
    store.store(key, slot);
  }
}

/// Returns the outcome of `entry` if it must not run again.
std::optional<CommandOutcome> find_earlier_outcome(const Reader& store, const pb::LogEntry& entry) {
  const auto slot =
      store.load<pb::CommandSlot>(make_sequence_key(entry.session(), entry.sequence()));
  if (!slot || slot->sequence() < entry.sequence()) return std::nullopt;
  if (slot->sequence() > entry.sequence()) {
    return CommandOutcome{
        {make_error(ErrorCode::kCancelled, "command {} was superseded", entry.sequence())}};
  }
  return CommandOutcome{.reply = get_slot_reply(*slot), .is_deferred = slot->is_deferred()};
}

void store_outcome(Transaction& store, const pb::LogEntry& entry, const CommandOutcome& outcome) {
  pb::CommandSlot slot;
  slot.set_sequence(entry.sequence());
  slot.set_is_deferred(outcome.is_deferred);
  if (!outcome.is_deferred) set_slot_result(slot, outcome.reply.body);
  client::append_lease_keys(outcome.reply.invalidated, *slot.mutable_invalidated());
  store.store(make_sequence_key(entry.session(), entry.sequence()), slot);
}

void complete_deferred_replies(CommandContext& context, CommandOutcome& outcome) {
  for (const auto& [deferred, body] : context.completed_replies) {
    const Key key = make_sequence_key(deferred.session, deferred.sequence);
    auto slot = context.store.load<pb::CommandSlot>(key);
    if (!slot || slot->sequence() != deferred.sequence || !slot->is_deferred()) continue;
    slot->set_is_deferred(false);
    set_slot_result(*slot, body);
    client::append_lease_keys(outcome.reply.invalidated, *slot->mutable_invalidated());
    context.store.store(key, *slot);
    outcome.completed_replies.emplace_back(deferred, get_slot_reply(*slot));
  }
}

const Registry::Handler& get_command_handler(const Registry& registry, uint32_t operation) {
  const auto handler = registry.handlers.find(operation);
  const bool is_known = handler != registry.handlers.end() && handler->second.apply;
  // Skipping the entry would make this replica diverge.
  if (!is_known)
    spdlog::critical("log entry has unknown operation {}; upgrade this node", operation);
  CHECK(is_known);
  return handler->second;
}

Result<pb::Empty> initialize_shard(CommandContext& context, const pb::ClusterMap& map) {
  if (is_shard_initialized(context.store)) return pb::Empty();
  context.store.put(make_initialized_key(), {});
  if (context.shard == kRootShard) context.store.store(make_cluster_map_key(), map);
  for (const auto& hook : context.hooks.on_shard_created) hook(context);
  return pb::Empty();
}

Result<pb::Empty> raise_shard_format(CommandContext& context, const pb::FormatVersion& request) {
  if (request.version() > op::kFormatVersion) {
    spdlog::critical("the log has format version {}; upgrade this node", request.version());
  }
  CHECK(request.version() <= op::kFormatVersion);
  if (request.version() > context.format_version) {
    context.store.put(make_format_version_key(), std::to_string(request.version()));
    const uint32_t previous_version = std::exchange(context.format_version, request.version());
    for (const auto& hook : context.hooks.on_format_raised) hook(context, previous_version);
  }
  return pb::Empty();
}

Result<pb::OpenSessionReply> open_session(CommandContext& context, const pb::Session& request) {
  const Key nonce_key = make_nonce_key(request.nonce());
  if (auto earlier = context.store.load<pb::OpenSessionReply>(nonce_key)) return *earlier;
  pb::OpenSessionReply reply;
  reply.set_session(make_id(context.shard, context.index));
  context.store.store(nonce_key, reply);
  context.store.store(make_session_key(reply.session()), request);
  context.events.emplace_back(SessionOpened{reply.session(), request.is_mount()});
  for (const auto& hook : context.hooks.on_session_opened) hook(context, reply.session());
  return reply;
}

void erase_session(CommandContext& context, SessionId session) {
  const auto record = context.store.load<pb::Session>(make_session_key(session));
  if (!record) return;
  std::vector<uint64_t> slots;
  const Key prefix = make_slot_prefix(session);
  context.store.scan(prefix, prefix, [&](std::string_view key, std::string_view) {
    slots.push_back(get_key_number(key, 1));
    return true;
  });
  for (const uint64_t slot : slots) context.store.erase(make_slot_key(session, slot));
  context.store.erase(make_nonce_key(record->nonce()));
  context.store.erase(make_session_key(session));
  context.events.emplace_back(SessionClosed{session});
  for (const auto& hook : context.hooks.on_session_closed) hook(context, session);
}

Result<pb::Empty> close_session(CommandContext& context, const pb::Empty& /*request*/) {
  erase_session(context, context.caller.session);
  return pb::Empty();
}

Result<pb::Empty> evict_session(CommandContext& context, const pb::EvictSessionRequest& request) {
  erase_session(context, request.session());
  return pb::Empty();
}

Result<pb::Empty> suspend_session(CommandContext& context,
                                  const pb::SuspendSessionRequest& request) {
  const Key key = make_session_key(request.session());
  if (auto record = context.store.load<pb::Session>(key)) {
    record->set_is_suspended(request.is_suspended());
    context.store.store(key, *record);
  }
  return pb::Empty();
}

Result<pb::Empty> record_heartbeat_age(CommandContext& context,
                                       const pb::SessionHeartbeatAge& request) {
  const Key key = make_session_key(request.session());
  auto record = context.store.load<pb::Session>(key);
  if (record && request.revision() > record->heartbeat_age().revision()) {
    pb::SessionHeartbeatAge& heartbeat_age = *record->mutable_heartbeat_age();
    heartbeat_age.set_revision(request.revision());
    heartbeat_age.set_duration_ms(request.duration_ms());
    if (request.has_unseen_entry_count())
      heartbeat_age.set_seen_index(context.index - 1 - request.unseen_entry_count());
    context.store.store(key, *record);
  }
  return pb::Empty();
}

Result<pb::ConfirmedIndex> confirm_index(QueryContext& context, const pb::ConfirmedIndex& request) {
  context.awaited_index = request.index();
  return request;
}

template <typename Context>
Result<pb::Empty> do_nothing(Context& /*context*/, const pb::Empty& /*request*/) {
  return pb::Empty();
}

}  // namespace

void register_sessions(Registry& registry) {
  registry.add_command(op::kInitializeShard, initialize_shard);
  registry.add_command(op::kRaiseShardFormat, raise_shard_format);
  registry.add_command(op::kOpenSession, open_session);
  registry.add_command(op::kCloseSession, close_session);
  registry.add_command(op::kEvictSession, evict_session);
  registry.add_command(op::kSuspendSession, suspend_session);
  registry.add_command(op::kRecordHeartbeatAge, record_heartbeat_age);
  registry.add_command(op::kFenceCommands, do_nothing<CommandContext>);
  registry.add_query(op::kCheckSession, do_nothing<QueryContext>);
  registry.add_query(op::kConfirmIndex, confirm_index);
}

bool is_shard_initialized(const Reader& store) {
  return store.get(make_initialized_key()).has_value();
}

uint32_t get_format_version(const Reader& store) {
  const auto text = store.get(make_format_version_key());
  uint32_t version = 1;
  if (text) CHECK(absl::SimpleAtoi(std::string(*text), &version));
  return version;
}

std::vector<SessionId> list_sessions(const Reader& store) {
  std::vector<SessionId> sessions;
  store.scan(make_session_prefix(), make_session_prefix(),
             [&](std::string_view key, std::string_view) {
               sessions.push_back(get_key_number(key, 0));
               return true;
             });
  return sessions;
}

bool is_mount_session(const Reader& store, SessionId session) {
  const auto record = store.load<pb::Session>(make_session_key(session));
  return record && record->is_mount();
}

std::vector<SessionId> list_mount_sessions(const Reader& store) {
  std::vector<SessionId> sessions = list_sessions(store);
  std::erase_if(sessions, [&](SessionId session) { return !is_mount_session(store, session); });
  return sessions;
}

pb::SessionHeartbeatAge load_heartbeat_age(const Reader& store, SessionId session) {
  return store.load<pb::Session>(make_session_key(session)).value_or(pb::Session()).heartbeat_age();
}

bool is_session_open(const Reader& store, SessionId session) {
  return store.get(make_session_key(session)).has_value();
}

namespace {

CommandOutcome run_command_once(const Registry& registry, ShardId shard, Overlay& store,
                                uint64_t index, const pb::LogEntry& entry) {
  const Registry::Handler& handler = get_command_handler(registry, entry.operation());
  const bool has_slot = entry.session() != 0 && entry.sequence() != 0;
  if (entry.session() != 0) {
    if (!is_session_open(store, entry.session())) {
      return {.reply = {make_session_error(entry.session())}, .has_session_ended = true};
    }
    fence_abandoned_commands(store, entry);
  }
  if (has_slot) {
    if (auto earlier = find_earlier_outcome(store, entry)) return std::move(*earlier);
  }

  CommandContext context{.store = store,
                         .hooks = registry.hooks,
                         .shard = shard,
                         .index = index,
                         .time_ns = entry.time_ns(),
                         .caller = {.session = entry.session()},
                         .sequence = entry.sequence(),
                         .format_version = get_format_version(store)};
  if (entry.has_user()) context.caller.user = entry.user();
  if (entry.has_user_rights() && context.format_version >= 2) {
    context.caller.rights = entry.user_rights();
  }
  pb::ShardClock clock;
  read_shard_clock(context, entry, clock);
  if (entry.backup_cut_number() != 0 && context.format_version >= op::kBackupMarkFormatVersion)
    merge_cut_number(context, entry.backup_cut_number());
  store.set_savepoint();
  const Status pause = check_snapshot_pause(context, handler.descriptor);
  CommandOutcome outcome{
      {pause ? handler.apply(context, entry.body()) : std::unexpected(pause.error())}};
  if (outcome.reply.body) {
    outcome.is_deferred = context.is_reply_deferred && has_slot;
    outcome.reply.invalidated = std::move(context.invalidated);
    outcome.lease_offers = std::move(context.lease_offers);
  } else {
    store.roll_back();
    context.completed_replies.clear();
    std::erase_if(context.events,
                  [](const std::any& event) { return event.type() != typeid(RefusalEvent); });
  }
  store_shard_clock(context, entry, clock);
  outcome.events = std::move(context.events);
  if (has_slot) store_outcome(store, entry, outcome);
  complete_deferred_replies(context, outcome);
  return outcome;
}

}  // namespace

CommandOutcome apply_command(const Registry& registry, ShardId shard, Overlay& store,
                             uint64_t index, const pb::LogEntry& entry) {
  store.begin_command();
  CommandOutcome outcome = run_command_once(registry, shard, store, index, entry);
  log_command_changes(store, index, entry.time_ns());
  return outcome;
}

}  // namespace exnode::meta
