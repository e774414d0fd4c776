#pragma once

#include "meta/registry.h"
#include "proto/inode.pb.h"

// A module with one counter per inode, held in pb::Inode::size.
namespace exnode::meta::counter {

inline constexpr uint8_t kCallers = op::kMount | op::kMigrator | op::kMeta;
inline constexpr op::Properties kCommandProperties{.intent = op::Intent::kNone,
                                                   .confirmation = op::Confirmation::kNone};
using CounterOperation = op::Operation<pb::Inode, pb::Inode>;

/// Adds 1. Then fails with the errno in `mode`, if that is nonzero.
inline constexpr CounterOperation kIncrement{{901, "increment", op::Kind::kCommand, kCallers},
                                             kCommandProperties};
/// Defers its reply until the leader's service has added 1.
inline constexpr CounterOperation kIncrementLater{
    {902, "increment_later", op::Kind::kCommand, kCallers}, kCommandProperties};
/// `parent` and `version` hold the deferred command's session and sequence.
inline constexpr CounterOperation kComplete{
    {903, "complete", op::Kind::kIdempotentCommand, op::kInternal}};
inline constexpr CounterOperation kGet{{904, "get", op::Kind::kQuery, kCallers}};
/// Forwards kGet to the shard of the inode.
inline constexpr CounterOperation kForward{{905, "forward", op::Kind::kLeaderCall, kCallers}};

inline pb::Inode make_request(InodeId inode) {
  pb::Inode request;
  request.set_id(inode);
  return request;
}

inline Key make_counter_key(InodeId inode) {
  return Key(Family::kNamespace, 'c').add_number(inode);
}

inline Key make_intent_prefix() { return {Family::kNamespace, 'i'}; }

inline Key make_intent_key(const pb::Inode& intent) {
  return make_intent_prefix().add_number(intent.parent()).add_number(intent.version());
}

inline pb::Inode load_counter(const Reader& store, InodeId inode) {
  return store.load<pb::Inode>(make_counter_key(inode)).value_or(make_request(inode));
}

inline Result<pb::Inode> increment_counter(CommandContext& context, const pb::Inode& request) {
  pb::Inode record = load_counter(context.store, request.id());
  record.set_size(record.size() + 1);
  context.store.store(make_counter_key(request.id()), record);
  context.invalidated.push_back({request.id()});
  context.lease_offers.push_back({request.id()});
  if (request.mode() != 0) return make_posix_error(static_cast<int>(request.mode()));
  return record;
}

inline Result<pb::Inode> defer_increment(CommandContext& context, const pb::Inode& request) {
  const DeferredReply deferred = context.defer_reply();
  pb::Inode event = request;
  event.set_parent(deferred.session);
  event.set_version(deferred.sequence);
  context.store.store(make_intent_key(event), event);
  context.events.emplace_back(event);
  return pb::Inode();
}

inline Result<pb::Inode> complete_increment(CommandContext& context, const pb::Inode& request) {
  if (!context.store.get(make_intent_key(request))) return pb::Inode();
  context.store.erase(make_intent_key(request));
  pb::Inode record = TRY(increment_counter(context, request));
  context.complete_reply({request.parent(), request.version()}, record.SerializeAsString());
  return record;
}

inline Result<pb::Inode> get_counter(QueryContext& context, const pb::Inode& request) {
  context.lease_offers.push_back({request.id()});
  return load_counter(context.store, request.id());
}

class CounterService final : public LeaderService {
 public:
  explicit CounterService(LeaderContext& context) : context_(context) {}

  /// Recovers the intents whose proposal failed or whose leader stopped.
  void tick() override {
    context_.get_snapshot()->scan(make_intent_prefix(), make_intent_prefix(),
                                  [&](std::string_view, std::string_view value) {
                                    handle_event(parse_record<pb::Inode>(value));
                                    return true;
                                  });
  }
  void handle_event(const std::any& event) override {
    context_.propose(kComplete, std::any_cast<const pb::Inode&>(event), pb::PRIORITY_MIGRATION,
                     [](auto) {});
  }
  void forward_query(const Caller& /*caller*/, pb::Inode request, ReplyCallback<pb::Inode> done) {
    context_.call_shard(kGet, get_shard(request.id()), request, std::move(done));
  }

 private:
  LeaderContext& context_;
};

inline Registry make_registry() {
  Registry registry;
  registry.add_command(kIncrement, increment_counter);
  registry.add_command(kIncrementLater, defer_increment);
  registry.add_command(kComplete, complete_increment);
  registry.add_query(kGet, get_counter);
  registry.add_service<CounterService, pb::Inode>();
  registry.add_leader_call(kForward, &CounterService::forward_query);
  return registry;
}

}  // namespace exnode::meta::counter
