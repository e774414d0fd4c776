#include "meta/recovery/inode_id_guard.h"

#include <spdlog/spdlog.h>

#include "common/random.h"
#include "meta/layout/lineage.h"
#include "protocol/operations/lineage.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/namespace_internal.h"

namespace exnode::meta {

Status InodeIdGuard::check_request(const pb::MetaRequest& request, ShardLeader& leader) {
  if (request.operation() != op::kCreate.id && request.operation() != op::kAdvanceTransaction.id)
    return {};
  const ShardId shard = request.shard();
  std::atomic<State>& state = states_->at(shard);
  if (state == State::kChecked) return {};
  const auto snapshot = replicas_.find_snapshot(shard);
  if (!snapshot || get_format_version(*snapshot) < op::kSkipInodeIds.format_version) return {};
  const bool is_confirmed = seen_positions_.confirms_state(shard, *snapshot);
  if (is_confirmed && get_format_version(*snapshot) < kShortSkipFormatVersion) {
    state = State::kChecked;
    return {};
  }
  if (State expected = State::kUnchecked;
      state.compare_exchange_strong(expected, State::kSkipping)) {
    if (!is_confirmed)
      spdlog::info("shard {} skips inode IDs, as the depots have not confirmed its state", shard);
    pb::SkipInodeIdsRequest skip;
    skip.set_nonce(generate_random_id());
    skip.set_is_short(is_confirmed);
    pb::MetaRequest command;
    command.set_operation(op::kSkipInodeIds.id);
    command.set_body(skip.SerializeAsString());
    leader.submit_command(
        std::move(command), [states = states_, shard](const pb::MetaReply& reply) {
          states->at(shard) = reply.has_error() ? State::kUnchecked : State::kChecked;
        });
    // Later commands follow the skip in the log, unless that has been refused.
    expected = State::kSkipping;
    if (is_confirmed && state.compare_exchange_strong(expected, State::kChecked)) return {};
  }
  return make_error(ErrorCode::kBusy, "shard {} is skipping inode IDs", shard);
}

}  // namespace exnode::meta
