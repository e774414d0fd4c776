#include "client/meta/command_runner.h"

#include <map>
#include <set>
#include <span>

#include "protocol/lease_key_conversion.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/session.h"

namespace exnode::client {
namespace {

constexpr Duration kMaxIntentTimeout = 32s;
constexpr int64_t kFirstToleranceNs = 10'000'000;
/// A leader draws the IDs of its intents at random.
constexpr uint64_t kAbsentIntent = 1;

using ShardIntents = std::map<ShardId, pb::Intent>;

Status declare_intents(MetaClient& meta, std::span<const LeaseKey> keys, Duration timeout,
                       const std::stop_token& stop_token, ShardIntents& intents) {
  std::map<ShardId, pb::DeclareIntentRequest> requests;
  for (const LeaseKey& key : keys)
    append_lease_key(key, *requests[get_shard(key.inode)].mutable_entries());
  for (auto& [shard, request] : requests) {
    request.set_timeout_ms(timeout / 1ms);
    pb::Intent intent =
        TRY(meta.call(op::kDeclareIntent, shard, request, {.stop_token = stop_token}));
    intents.emplace(shard, std::move(intent));
  }
  return {};
}

Status send_with_claim(MetaClient& meta, const CommandSteps& steps, const CommandScope& scope,
                       Duration timeout, CallOptions options) {
  append_lease_keys(scope.keys, *options.intent_claim.mutable_keys());
  options.intent_claim.set_timeout_ms(timeout / 1ms);
  if (!steps.read_dependencies) return steps.send(scope.state, std::move(options));
  *options.intent_claim.mutable_mark() =
      meta.get_observation_mark(get_shard(scope.keys.front().inode));
  TRY(steps.read_dependencies(scope.state));
  pb::ObservedState state = scope.state;
  state.add_intents(kAbsentIntent);
  return steps.send(state, std::move(options));
}

Status send_with_intents(MetaClient& meta, const CommandSteps& steps, CommandScope& scope,
                         Duration timeout, const std::stop_token& stop_token,
                         CommandProgress& progress) {
  CallOptions options{.stop_token = stop_token, .has_intents = true, .progress = &progress};
  const ShardId first_shard = get_shard(scope.keys.front().inode);
  const auto is_local = [&](const LeaseKey& key) { return get_shard(key.inode) == first_shard; };
  ShardIntents intents;
  Status status;
  if (std::ranges::all_of(scope.keys, is_local) && meta.can_claim_intents(first_shard)) {
    status = send_with_claim(meta, steps, scope, timeout, options);
    if (progress.declared_intent == 0) return status;
    intents[first_shard].set_id(std::exchange(progress.declared_intent, 0));
    status = {};
  } else {
    status = declare_intents(meta, scope.keys, timeout, stop_token, intents);
  }
  if (status && steps.read_dependencies) status = steps.read_dependencies(scope.state);
  for (const auto& [shard, intent] : intents) scope.state.add_intents(intent.id());
  if (status) status = steps.send(scope.state, std::move(options));
  if (status) return status;
  // The command may have failed before it reached each shard.
  for (const auto& [shard, intent] : intents)
    meta.call_async(op::kCancelIntent, shard, intent, {.timeout = timeout}, [](const auto&) {});
  return status;
}

/// A shard aborts a transaction whose entry it cannot confirm, and a new one would lock the same
/// names. An error is left to the next attempt.
void wait_for_confirmations(MetaClient& meta, std::span<const LeaseKey> keys,
                            const std::stop_token& stop_token) {
  std::set<ShardId> shards;
  for (const LeaseKey& key : keys) shards.insert(get_shard(key.inode));
  for (const ShardId shard : shards)
    std::ignore = meta.call(op::kConfirmIndex, shard, {}, {.stop_token = stop_token});
}

}  // namespace

Duration extend_intent_timeout(Duration timeout) {
  return std::min(3 * timeout, kMaxIntentTimeout);
}

void CommandScope::add_observed_inode(const pb::Inode& record) {
  pb::InodeVersion& observed = *state.add_inodes();
  observed.set_inode(record.id());
  observed.set_version(record.version());
}

CommandScope make_inode_scope(const pb::Inode& record) {
  CommandScope scope{.keys = {{record.id()}}};
  scope.add_observed_inode(record);
  return scope;
}

Status add_leader_times(MetaClient& meta, pb::ObservedState& state,
                        const std::stop_token& stop_token) {
  std::set<ShardId> shards;
  for (const auto& inode : state.inodes()) shards.insert(get_shard(inode.inode()));
  for (const auto& entry : state.entries()) shards.insert(get_shard(entry.directory()));
  for (const ShardId shard : shards) {
    *state.add_leader_times() =
        TRY(meta.call(op::kGetLeaderTime, shard, {}, {.stop_token = stop_token}));
  }
  return {};
}

Status run_command(MetaClient& meta, const CommandSteps& steps, const std::stop_token& stop_token) {
  // These grow, so that neither a state that keeps changing nor a slow shard starves the command.
  int64_t tolerance_ns = 0;
  Duration intent_timeout = kFirstIntentTimeout;
  CommandProgress progress;
  TRY(steps.authorize());
  for (;;) {
    CommandScope scope = TRY(steps.observe(tolerance_ns > 0));
    if (scope.keys.empty()) return {};
    scope.state.set_tolerance_ns(tolerance_ns);
    if (tolerance_ns > 0) TRY(add_leader_times(meta, scope.state, stop_token));
    const TimePoint start_time = Clock::now();
    Status status = send_with_intents(meta, steps, scope, intent_timeout, stop_token, progress);
    if (status || !is_outdated_command(status.error())) return status;
    if (status.error().code == ErrorCode::kOutdatedPermissions) {
      TRY(steps.authorize());
    } else if (status.error().code == ErrorCode::kOutdatedState) {
      tolerance_ns = 2 * std::min(tolerance_ns, INT64_MAX / 256) + kFirstToleranceNs;
    } else {
      if (Clock::now() - start_time >= intent_timeout)
        intent_timeout = extend_intent_timeout(intent_timeout);
      wait_for_confirmations(meta, scope.keys, stop_token);
    }
  }
}

}  // namespace exnode::client
