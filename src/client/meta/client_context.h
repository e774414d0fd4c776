#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>
#include <shared_mutex>
#include <stop_token>
#include <thread>

#include "client/meta/cache_leases.h"
#include "client/meta/deferring_mutex.h"
#include "client/meta/map_cache.h"
#include "client/meta/meta_client.h"
#include "protocol/operations/operation.h"
#include "rpc/credentials.h"
#include "rpc/runtime.h"

namespace exnode::client {

/// What the parts of one MetaClient share.
struct ClientContext {
  /// Returns a callback that runs `function` under `mutex`, unless the client has closed.
  template <typename Function>
  auto make_locked(Function function) {
    return [this, weak = owner, function = std::move(function)](auto&&... arguments) mutable {
      const auto strong = weak.lock();
      if (!strong) return;
      const std::lock_guard lock(mutex);
      if (!is_closed) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  rpc::Runtime& runtime;
  rpc::Credentials credentials;
  std::shared_ptr<MapCache> maps;
  std::weak_ptr<void> owner;  ///< Of this object and all the parts.

  DeferringMutex mutex;     ///< Guards all the parts.
  bool is_closing = false;  ///< Only the calls that close sessions still run.
  bool is_closed = false;
  uint64_t backup_cut_number = 0;  ///< The highest of any reply.
  /// The threads that have started the commands which now wait for a quota refresh.
  std::multiset<std::thread::id> quota_waiters;
  absl::flat_hash_set<SessionId> sessions;  ///< The current one of each shard.
  std::stop_token abandonment_token;        ///< See MetaClient::set_abandonment_token.
  /// The sessions that have locks; see MetaClient::register_lock.
  absl::flat_hash_map<SessionId, size_t> lock_counts;
  /// For each current session, the earliest time at which its shard can evict it.
  absl::flat_hash_map<SessionId, TimePoint> eviction_times;
  /// For each current session that has replaced an ended one, the time of that.
  absl::flat_hash_map<SessionId, TimePoint> replacement_times;
  /// For each session that must end with an evicted lock, the time by which its leases have lapsed.
  absl::flat_hash_map<SessionId, TimePoint> close_times;

  std::shared_mutex listener_mutex;  ///< Held shared during calls to the three below.
  LeaseListener* lease_listener = nullptr;
  std::function<void(ShardId, op::Signal)> signal_handler;
  std::function<void(UnlinkedNotice)> unlinked_handler;
  std::function<void(const LayoutChange&)> layout_handler;
};

}  // namespace exnode::client
