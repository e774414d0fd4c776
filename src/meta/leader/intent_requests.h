// How the requests of namespace operations relate to an IntentTable.
#pragma once

#include <absl/functional/function_ref.h>

#include "meta/registry.h"

namespace exnode::meta {

/// Returns the record, entry or directory's entries that `request` shows to an application.
std::optional<LeaseKey> find_read_entries(const pb::MetaRequest& request);

/// Returns the file whose bytes the command `request` changes, if it is a commit or a resize.
std::optional<InodeId> find_changed_file(const pb::MetaRequest& request);

/// Returns the first intent of the command `request` that `start_proposal` accepts, or 0. If the
/// command has intents and none is accepted, sets its `ObservedState.is_intent_expired`. The intent
/// of a served IntentClaim becomes one of the command's.
uint64_t claim_intent(const Registry::Handler& handler, pb::MetaRequest& request,
                      absl::FunctionRef<bool(uint64_t)> start_proposal);

}  // namespace exnode::meta
