#pragma once

#include "client/meta/meta_client.h"

// A change is confirmed once it would survive the restore of one metadata node while another is
// down: once every replica of the shard has it, or a witness of the shard knows of it.
namespace exnode::client {

/// Starts a call of op::kConfirmIndex with the given body on a shard.
using ConfirmationSender = std::function<void(ShardId, std::string, MetaClient::RawCallback)>;

/// Returns whether the caller of `operation` is an application or an administrator that changes
/// something lasting.
bool needs_confirmation(const op::Descriptor& operation, const CallOptions& options);

/// `shard` has just given `reply` to `operation`, at or before `index`; see pb::ConfirmedIndex.
/// `index` is nullopt if the reply had is_confirmed.
/// Passes `reply` to `callback` once every shard involved has confirmed the change.
void confirm_change(const ConfirmationSender& send, const op::Descriptor& operation, ShardId shard,
                    std::optional<uint64_t> index, std::string reply,
                    MetaClient::RawCallback callback);

}  // namespace exnode::client
