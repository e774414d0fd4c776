#pragma once

#include "client/meta/deferring_mutex.h"
#include "meta/server/node_context.h"
#include "meta/store/rocks_store.h"
#include "raft/host.h"

namespace exnode::meta {

/// What the parts of one ShardLeader share.
struct LeaderTerm {
  /// Returns a callback that runs `function` under `mutex`, unless the ShardLeader is destroyed.
  template <typename Function>
  auto make_locked(Function function) {
    return [this, weak = owner, function = std::move(function)](auto&&... arguments) mutable {
      const auto strong = weak.lock();
      if (!strong) return;
      const std::lock_guard lock(mutex);
      function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  /// Submits a command of the leader itself once `mutex`, which the caller holds, is released.
  template <typename Request, typename Reply>
  void defer_command(
      const op::Operation<Request, Reply>& operation, const Request& body,
      MetaCallback callback = [](const pb::MetaReply&) {}) {
    pb::MetaRequest request;
    request.set_operation(operation.id);
    request.set_body(body.SerializeAsString());
    mutex.defer([this, request = std::move(request), callback = std::move(callback)]() mutable {
      submit_command(std::move(request), std::move(callback));
    });
  }

  NodeContext& node;
  const ShardId shard;
  const uint64_t number;
  const std::shared_ptr<raft::Group> group;
  const std::shared_ptr<const RocksStore> store;
  const pb::LineageEpoch epoch;  ///< That with which the term began.
  const std::function<void(pb::MetaRequest, MetaCallback)> submit_command;
  std::weak_ptr<void> owner;  ///< Of this object and all the parts.

  client::DeferringMutex mutex;  ///< Guards all the parts.
  /// Set before the store applies an entry of a later term. May be read without the mutex.
  std::atomic<bool> is_stopped = false;
};

/// A request that awaits its reply. If it is destroyed first, as at the end of the term, it answers
/// kNotLeader so that the caller retries. That must not happen under LeaderTerm::mutex.
class PendingReply {
 public:
  PendingReply(ShardId shard, MetaCallback callback)
      : shard_(shard), callback_(std::move(callback)) {}
  PendingReply(PendingReply&& other) noexcept
      : shard_(other.shard_), callback_(std::exchange(other.callback_, nullptr)) {}
  ~PendingReply() {
    if (callback_) callback_(make_reply(make_not_leader_error(shard_)));
  }

  void operator()(pb::MetaReply reply) { std::exchange(callback_, nullptr)(std::move(reply)); }

 private:
  ShardId shard_;
  MetaCallback callback_;
};

/// Returns a task that answers `caller` with `reply`.
inline client::DeferringMutex::Task bind_reply(PendingReply caller, pb::MetaReply reply) {
  return [caller = std::move(caller), reply = std::move(reply)]() mutable {
    caller(std::move(reply));
  };
}

}  // namespace exnode::meta
