// Orders a command that outlives its mount before other mounts' later lookups of its names. See
// pb::DeclareIntentRequest.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "client/meta/meta_client.h"
#include "proto/namespace.pb.h"

namespace exnode::client {

/// Declares the intent to change `entries` on each of their shards, stores the IDs in `state`, and
/// calls `send`. Repeats this while an intent ends before its command.
Status run_with_intents(MetaClient& meta, std::span<const LeaseKey> entries,
                        pb::ObservedState& state, const std::stop_token& stop_token,
                        absl::FunctionRef<Status()> send);

/// Returns the keys of the intent for a command on `record`: the record, and for mounts of older
/// releases its last name, if that is on the inode's shard.
std::vector<LeaseKey> list_local_entries(const pb::Inode& record);

}  // namespace exnode::client
