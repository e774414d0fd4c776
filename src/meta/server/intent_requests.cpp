#include "meta/server/intent_requests.h"

#include "client/meta/reserved_lease_keys.h"
#include "client/operations/layout.h"
#include "client/operations/namespace.h"
#include "client/operations/namespace_internal.h"

namespace exnode::meta {
namespace {

template <typename Command>
pb::ObservedState* find_state(Command& command) {
  return command.mutable_preconditions()->mutable_observed_state();
}

pb::ObservedState* find_state(pb::ResizeRequest& command) {
  return command.mutable_observed_state();
}

/// After the hop that resolves the target, the transaction's locks make readers wait.
pb::ObservedState* find_state(pb::AdvanceTransactionRequest& command) {
  pb::NamespaceTransaction& transaction = *command.mutable_transaction();
  return transaction.stage() == pb::NamespaceTransaction::STAGE_RESOLVE_TARGET
             ? find_state(transaction)
             : nullptr;
}

template <typename Command>
uint64_t claim_command_intent(pb::MetaRequest& request,
                              absl::FunctionRef<bool(uint64_t)> start_proposal) {
  Command command;
  if (!command.ParseFromString(request.body())) return 0;
  pb::ObservedState* state = find_state(command);
  if (state == nullptr || state->intents().empty()) return 0;
  for (const uint64_t id : state->intents()) {
    if (start_proposal(id)) return id;
  }
  // The command is still logged, because a repetition must get the stored outcome.
  state->set_is_intent_expired(true);
  request.set_body(command.SerializeAsString());
  return 0;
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

uint64_t claim_intent(pb::MetaRequest& request, absl::FunctionRef<bool(uint64_t)> start_proposal) {
  switch (request.operation()) {
    case op::kCreate.id:
      return claim_command_intent<pb::CreateRequest>(request, start_proposal);
    case op::kLink.id:
      return claim_command_intent<pb::LinkRequest>(request, start_proposal);
    case op::kRemove.id:
      return claim_command_intent<pb::RemoveRequest>(request, start_proposal);
    case op::kRename.id:
      return claim_command_intent<pb::RenameRequest>(request, start_proposal);
    case op::kSetAttributes.id:
      return claim_command_intent<pb::SetAttributesRequest>(request, start_proposal);
    case op::kSetXattr.id:
      return claim_command_intent<pb::SetXattrRequest>(request, start_proposal);
    case op::kResize.id:
      return claim_command_intent<pb::ResizeRequest>(request, start_proposal);
    case op::kAdvanceTransaction.id:
      return claim_command_intent<pb::AdvanceTransactionRequest>(request, start_proposal);
    default:
      return 0;
  }
}

}  // namespace exnode::meta
