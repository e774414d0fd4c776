#include "client/meta/change_confirmer.h"

#include "client/operations/layout.h"
#include "client/operations/namespace.h"
#include "client/operations/session.h"
#include "common/sleep.h"

namespace exnode::client {
namespace {

constexpr Duration kFirstRetryDelay = 500us;
constexpr Duration kMaxRetryDelay = 200ms;

bool is_transaction(const op::Descriptor& operation) {
  return operation.id == op::kCreate.id || operation.id == op::kLink.id ||
         operation.id == op::kRemove.id || operation.id == op::kRename.id;
}

}  // namespace

void ChangeConfirmer::set_witness_handler(const MetaClient::WitnessHandler& handler) {
  const std::lock_guard lock(mutex_);
  witness_handler_ = handler;
}

bool ChangeConfirmer::has_witness_handler() {
  const std::shared_lock lock(mutex_);
  return witness_handler_ != nullptr;
}

bool ChangeConfirmer::store_position(ShardId shard, int attempt_index) {
  const std::shared_lock lock(mutex_);
  return witness_handler_ && witness_handler_(shard, attempt_index);
}

bool ChangeConfirmer::needs_confirmation(const op::Descriptor& operation,
                                         const CallOptions& options) {
  return is_transaction(operation) || operation.id == op::kSetAttributes.id ||
         operation.id == op::kSetXattr.id || operation.id == op::kResize.id ||
         (options.user && operation.kind == op::Kind::kCommand);
}

Status ChangeConfirmer::confirm_change(const op::Descriptor& operation, ShardId shard,
                                       const std::string& reply, const CallOptions& options) {
  if (!has_witness_handler()) return {};
  const TimePoint deadline = options.timeout ? Clock::now() + *options.timeout : TimePoint::max();
  TRY(confirm_index(shard, meta_.get_seen_position(shard).index(), deadline, options.stop_token));
  pb::MutationReply mutation;
  if (!is_transaction(operation) || !mutation.ParseFromString(reply)) return {};
  for (const ShardId other_shard : mutation.other_shards()) {
    TRY(confirm_index(other_shard, std::nullopt, deadline, options.stop_token));
  }
  return {};
}

Status ChangeConfirmer::confirm_index(ShardId shard, std::optional<uint64_t> index,
                                      TimePoint deadline, const std::stop_token& stop_token) {
  Duration delay = kFirstRetryDelay;
  for (int attempt_index = 0; Clock::now() < deadline; ++attempt_index) {
    CallOptions options{.stop_token = stop_token};
    if (deadline != TimePoint::max()) options.timeout = deadline - Clock::now();
    const auto reply = meta_.call(op::kGetReplicatedIndex, shard, {}, options);
    // A node with an older program would not consult the depots before it votes.
    if (!reply && reply.error().code == ErrorCode::kUnsupportedVersion) return {};
    if (!reply) return std::unexpected(reply.error());
    if (!index) index = meta_.get_seen_position(shard).index();
    if (reply->index() >= *index || store_position(shard, attempt_index)) return {};
    if (!sleep_unless_stopped(delay, stop_token))
      return make_error(ErrorCode::kCancelled, "the confirmation of a change was cancelled");
    delay = std::min(2 * delay, kMaxRetryDelay);
  }
  return make_error(ErrorCode::kTimeout,
                    "the change has taken effect, but a replica of shard {} lacks it, and no depot "
                    "has stored the shard's position",
                    shard);
}

}  // namespace exnode::client
