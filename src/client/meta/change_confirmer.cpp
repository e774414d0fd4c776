#include "client/meta/change_confirmer.h"

#include "proto/namespace.pb.h"

namespace exnode::client {
namespace {

/// Confirms `index` on the first of `shards`, and then all that each of the others has applied.
void confirm_shards(const ConfirmationSender& send, std::vector<ShardId> shards, uint64_t index,
                    std::string reply, MetaClient::RawCallback callback) {
  if (shards.empty()) return callback(std::move(reply));
  const ShardId shard = shards.front();
  shards.erase(shards.begin());
  pb::ConfirmedIndex request;
  request.set_index(index);
  send(shard, request.SerializeAsString(),
       [send, shard, shards = std::move(shards), reply = std::move(reply),
        callback = std::move(callback)](Result<std::string> outcome) mutable {
         if (outcome)
           return confirm_shards(send, std::move(shards), 0, std::move(reply), std::move(callback));
         outcome.error().message =
             fmt::format("shard {} has applied the change, but has not confirmed it: {}", shard,
                         outcome.error().message);
         callback(std::move(outcome));
       });
}

}  // namespace

bool needs_confirmation(const op::Descriptor& operation, const CallOptions& options) {
  return operation.properties.confirmation == op::Confirmation::kTransaction ||
         operation.properties.confirmation == op::Confirmation::kShard ||
         (options.user && operation.kind == op::Kind::kCommand);
}

void confirm_change(const ConfirmationSender& send, const op::Descriptor& operation, ShardId shard,
                    std::optional<uint64_t> index, std::string reply,
                    MetaClient::RawCallback callback) {
  std::vector<ShardId> shards;
  if (index) shards.push_back(shard);
  pb::MutationReply mutation;
  if (operation.properties.confirmation == op::Confirmation::kTransaction &&
      mutation.ParseFromString(reply)) {
    for (const ShardId other_shard : mutation.other_shards()) shards.push_back(other_shard);
  }
  confirm_shards(send, std::move(shards), index.value_or(0), std::move(reply), std::move(callback));
}

}  // namespace exnode::client
