#include "meta/leader/intent_requests.h"

#include "meta/namespace/transaction_stages.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/namespace_internal.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::meta {
namespace {

/// `message` must satisfy op::HasObservedState.
pb::ObservedState& get_observed_state(google::protobuf::Message& message) {
  const auto* type = message.GetDescriptor();
  const auto* state_field = type->FindFieldByName("observed_state");
  auto& member = *message.GetReflection()->MutableMessage(
      &message, state_field != nullptr ? state_field : type->FindFieldByName("preconditions"));
  return state_field != nullptr ? static_cast<pb::ObservedState&>(member)
                                : get_observed_state(member);
}

/// Returns null if `command` needs no intent on `shard`.
pb::ObservedState* find_intent_state(op::Intent intent, google::protobuf::Message& command,
                                     ShardId shard) {
  if (intent == op::Intent::kRequired) return &get_observed_state(command);
  auto& transaction = *dynamic_cast<pb::AdvanceTransactionRequest&>(command).mutable_transaction();
  return needs_intent(transaction, shard) ? &get_observed_state(transaction) : nullptr;
}

}  // namespace

std::optional<LeaseKey> find_read_entries(const pb::MetaRequest& request) {
  if (!request.wants_leases()) return std::nullopt;
  if (pb::GetInodesRequest query; request.operation() == op::kGetInodes.id &&
                                  query.ParseFromString(request.body()) &&
                                  query.waits_for_intents() && !query.inodes().empty()) {
    return LeaseKey{query.inodes(0)};
  }
  if (pb::LookupRequest lookup;
      request.operation() == op::kLookup.id && lookup.ParseFromString(request.body())) {
    return LeaseKey{lookup.directory(), lookup.name()};
  }
  if (pb::ReadDirectoryRequest listing;
      request.operation() == op::kReadDirectory.id && listing.ParseFromString(request.body())) {
    return client::make_all_entries_key(listing.directory());
  }
  return std::nullopt;
}

std::optional<InodeId> find_changed_file(const pb::MetaRequest& request) {
  if (pb::CommitWriteRequest commit;
      request.operation() == op::kCommitWrite.id && commit.ParseFromString(request.body())) {
    return commit.inode();
  }
  if (pb::ResizeRequest resize;
      request.operation() == op::kResize.id && resize.ParseFromString(request.body())) {
    return resize.inode();
  }
  return std::nullopt;
}

uint64_t claim_intent(const Registry::Handler& handler, pb::MetaRequest& request,
                      absl::FunctionRef<bool(uint64_t)> start_proposal) {
  const op::Intent intent = handler.descriptor.properties.intent;
  if (intent != op::Intent::kRequired && intent != op::Intent::kForwarded) return 0;
  const std::unique_ptr<google::protobuf::Message> command(handler.request_prototype->New());
  if (!command->ParseFromString(request.body())) return 0;
  pb::ObservedState* state = find_intent_state(intent, *command, request.shard());
  if (state == nullptr) return 0;
  if (request.has_intent_claim()) {
    // The later hops of a transaction find the intent in the command.
    state->add_intents(request.intent_claim().intent());
    request.set_body(command->SerializeAsString());
  }
  if (state->intents().empty()) return 0;
  for (const uint64_t id : state->intents()) {
    if (start_proposal(id)) return id;
  }
  // The command is still logged, because a repetition must get the stored outcome.
  state->set_is_intent_expired(true);
  request.set_body(command->SerializeAsString());
  return 0;
}

}  // namespace exnode::meta
