#include "meta/leader/rollback_detector.h"

#include <spdlog/spdlog.h>

#include "common/random.h"
#include "meta/layout/lineage.h"
#include "protocol/operations/session.h"

namespace exnode::meta {
namespace {

/// Returns false for what a mount needs to keep its session and to run `exnode` commands.
bool uses_client_state(const op::Descriptor& operation, const pb::MetaRequest& request) {
  if (operation.id == op::kConfirmIndex.id) return !request.body().empty();  // It names an index.
  return !operation.properties.is_cache_neutral && !request.has_user();
}

}  // namespace

bool RollbackDetector::check_position(const op::Descriptor& operation,
                                      const pb::MetaRequest& request, MetaCallback& callback) {
  if (!request.has_seen_position()) return true;
  const pb::LineagePosition& seen = request.seen_position();
  const auto snapshot = term_.store->get_snapshot();
  pb::LineagePosition current;
  current.set_generation(seen.generation());  // Accepting a rollback does not repair a cache.
  current.set_epoch_first_id(term_.epoch.first_id());
  current.set_epoch_nonce(term_.epoch.nonce());
  current.set_term(term_.epoch.term());
  current.set_index(snapshot->get_index());
  const bool has_diverged = !descends_from(*snapshot, current, seen);
  if (has_diverged && uses_client_state(operation, request)) {
    refuse_diverged_client(seen, std::move(callback));
    return false;
  }
  if (has_diverged || seen.epoch_first_id() != current.epoch_first_id()) {
    current.set_generation(load_lineage(*snapshot).generation());
    callback = [has_diverged, position = has_diverged ? seen : current,
                callback = std::move(callback)](pb::MetaReply reply) mutable {
      if (!has_diverged) position.set_index(reply.index());
      *reply.mutable_position() = position;
      callback(std::move(reply));
    };
  }
  return true;
}

/// A mount's caches compare versions, and a migrator's swaps compare segment IDs. The restored
/// metadata may repeat both with other contents.
void RollbackDetector::refuse_diverged_client(const pb::LineagePosition& seen,
                                              MetaCallback callback) {
  // To a deposed leader, the position of its successor looks diverged too.
  term_.group->confirm_leadership([this, owner = term_.owner.lock(), seen,
                                   callback = std::move(callback)](Status status) mutable {
    if (!status) return callback(make_reply(std::unexpected(std::move(status.error()))));
    // The node may lead again, in a term whose positions this object does not know.
    if (term_.is_stopped) return callback(make_reply(make_not_leader_error(term_.shard)));
    record_rollback(seen);
    callback(make_reply(make_error(ErrorCode::kCorrupt,
                                   "the metadata of shard {} is older than what this client "
                                   "has seen; restart the mount or migrator",
                                   term_.shard)));
  });
}

/// A client knows of its own last commits, which no depot may have seen yet.
void RollbackDetector::record_rollback(const pb::LineagePosition& seen) {
  const pb::Lineage lineage = load_lineage(*term_.store->get_snapshot());
  if (lineage.is_rolled_back() || has_unlogged_rollback_ ||
      seen.generation() < lineage.generation())
    return;
  spdlog::error(
      "the metadata of shard {} was rolled back, so no space is reclaimed: a client has seen "
      "position [{}]",
      term_.shard, seen.ShortDebugString());
  pb::RecordRollbackRequest rollback;
  rollback.set_nonce(generate_random_id());
  rollback.set_generation(seen.generation());
  rollback.set_highest_id(seen.epoch_first_id());
  const std::lock_guard lock(term_.mutex);
  term_.defer_command(op::kRecordRollback, rollback);
}

void RollbackDetector::set_unlogged_rollback(pb::MetaRequest request) {
  unlogged_rollback_ = std::move(request);
  has_unlogged_rollback_ = true;
}

void RollbackDetector::leave_term_without_epoch() {
  if (term_.epoch.term() != 0 || !term_.node.registry.handlers.contains(op::kBeginEpoch.id)) return;
  const auto snapshot = term_.store->get_snapshot();
  if (get_format_version(*snapshot) < op::kBeginEpoch.format_version) return;
  if (has_unlogged_rollback_ && !load_lineage(*snapshot).is_rolled_back()) {
    return term_.mutex.defer(
        [this, request = unlogged_rollback_] { term_.submit_command(request, [](auto) {}); });
  }
  has_unlogged_rollback_ = false;
  term_.mutex.defer([this] { term_.group->end_term(term_.number); });
}

}  // namespace exnode::meta
