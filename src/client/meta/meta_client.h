#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>

#include "client/meta/cache_leases.h"
#include "common/config.h"
#include "common/error.h"
#include "exnode/cluster_view.h"
#include "proto/meta.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::client {

inline constexpr Duration kDefaultCallTimeout = 5min;

/// What run_command and the calls of its attempts tell each other.
struct CommandProgress {
  bool has_refreshed_quotas = false;
  /// Set when a call whose claim has a mark fails with kExpiredIntent, because the leader has
  /// declared this intent instead.
  uint64_t declared_intent = 0;
};

struct CallOptions {
  pb::Priority priority = pb::PRIORITY_FOREGROUND;
  /// Bounds all retries. A command that ends in kTimeout or kCancelled may still have been applied,
  /// but never after a later command of this client on that shard. The default is
  /// kDefaultCallTimeout; but see MetaClient::set_abandonment_token.
  std::optional<Duration> timeout;
  std::stop_token stop_token;
  /// If nonzero, the call fails with kSessionExpired unless this session is still the current one.
  SessionId required_session = 0;
  std::optional<uint32_t> user;  ///< See MetaRequest.user.
  pb::UserRights user_rights;
  /// If set, requests cache leases; receives a non-null receipt before the call completes.
  std::unique_ptr<LeaseReceipt>* receipt = nullptr;
  bool requires_leases = false;     ///< With `receipt`: grants even contended keys.
  bool allows_early_reply = false;  ///< With `receipt`: see LeaseReceipt::is_early.
  bool has_intents = false;         ///< Set by run_command.
  /// Likewise; sent if it has keys. With a mark, the command is valid only under a claim that the
  /// leader grants for that mark, and must name an intent that does not exist.
  pb::IntentClaim intent_claim;
  CommandProgress* progress = nullptr;  ///< Likewise.
};

/// See SessionUpdate.unlinked_inodes.
struct UnlinkedNotice {
  SessionId session = 0;
  std::string inodes;  ///< A serialized pb::ReportUnlinkedReply.
  /// Sends a serialized pb::ReportUnlinkedRequest with the next heartbeat; it may be lost.
  std::function<void(std::string)> queue_report;
};

/// Sends operations to shard leaders, retrying through failover and kBusy, with each kCommand
/// applied once. Mounts and migrators get a session on each shard at first use, kept alive by
/// heartbeats and replaced after an eviction. Thread-safe; blocking functions must not run on an
/// I/O thread.
class MetaClient {
 public:
  using RawCallback = std::move_only_function<void(Result<std::string>)>;

  virtual ~MetaClient() = default;

  template <typename Request, typename Reply>
  Result<Reply> call(const op::Operation<Request, Reply>& operation, ShardId shard,
                     const Request& request, const CallOptions& options = {}) {
    return parse_reply<Reply>(call_raw(operation, shard, request.SerializeAsString(), options));
  }

  /// `callback` takes a Result<Reply> and runs on an I/O thread.
  template <typename Request, typename Reply, typename Callback>
  void call_async(const op::Operation<Request, Reply>& operation, ShardId shard,
                  const Request& request, const CallOptions& options, Callback callback) {
    call_raw_async(operation, shard, request.SerializeAsString(), options,
                   [callback = std::move(callback)](Result<std::string> body) mutable {
                     callback(parse_reply<Reply>(std::move(body)));
                   });
  }

  virtual Result<std::string> call_raw(const op::Descriptor& operation, ShardId shard,
                                       std::string body, const CallOptions& options) = 0;
  virtual void call_raw_async(const op::Descriptor& operation, ShardId shard, std::string body,
                              const CallOptions& options, RawCallback callback) = 0;

  /// Returns the newest known map, which follows changes within a second. Never null; cheap.
  virtual std::shared_ptr<const ClusterView> get_cluster() const = 0;
  /// Fetches the current map from the leader of shard 0.
  virtual Result<std::shared_ptr<const ClusterView>> refresh_cluster(Duration timeout) = 0;

  /// Returns the current session on `shard`, opening one if there is none.
  virtual Result<SessionId> get_session(ShardId shard, const CallOptions& options = {}) = 0;

  /// For a lock under `session`, until the result is destroyed. Shards evict at different times,
  /// and the lock may guard a file of another shard. So commits and resizes wait while `session`
  /// may have been evicted, and its eviction ends this client's other sessions.
  virtual std::shared_ptr<void> register_lock(SessionId /*session*/) { return nullptr; }

  /// Until `token` stops, no timeout or stop_token ends a command that removes or replaces names,
  /// bytes or attributes while the shard may have received it. Such a command could otherwise undo
  /// what another client saves after the call has returned. Nor does a call without a timeout
  /// time out, so that file operations and unsaved bytes outlast any outage. A client with a token
  /// serves applications, so it refuses to send a command without the intents that it requires.
  virtual void set_abandonment_token(const std::stop_token& /*token*/) {}
  /// Returns whether a node that answers this client has announced that it leads `shard`.
  virtual bool has_leader(ShardId /*shard*/) { return true; }
  /// Returns whether a command to `shard` should carry a pb::IntentClaim. Unlike a declaration, it
  /// may be impossible to cancel, so this is true only just after a reply of the shard's leader.
  virtual bool can_claim_intents(ShardId /*shard*/) { return false; }
  /// Returns the newest mark that the leader of `shard` has sent.
  virtual pb::ObservationMark get_observation_mark(ShardId /*shard*/) { return {}; }
  /// Returns whether a command of `thread` was refused with EDQUOT, and waits for the quota refresh
  /// that precedes its retry.
  virtual bool is_refreshing_quotas(std::thread::id /*thread*/) { return false; }

  /// Returns the latest state of `shard` that a reply to a mount or migrator has reflected.
  virtual pb::LineagePosition get_seen_position(ShardId /*shard*/) { return {}; }

  /// Returns how long `lease` remains valid without a further heartbeat, or zero. Lock-free.
  virtual Duration get_remaining(const Lease& lease) const = 0;
  /// Returns whether no renewal can make `lease` valid. Lock-free.
  virtual bool has_ended(const Lease& lease) const { return get_remaining(lease) <= 0s; }
  /// Returns whether no lease of `shard` can be valid before the next renewal. Lock-free.
  virtual bool awaits_renewal(ShardId /*shard*/) const { return false; }
  /// Null detaches the listener; no call to it is in progress on return.
  virtual void set_lease_listener(LeaseListener* listener) = 0;
  /// The handler runs on an I/O thread. An empty one detaches, as above.
  virtual void set_signal_handler(std::function<void(ShardId, op::Signal)> handler) = 0;
  /// Likewise for a Signal::kUnlinkedInodes that comes with a list; it then replaces that signal.
  virtual void set_unlinked_handler(const std::function<void(UnlinkedNotice)>& /*handler*/) {}
  /// Likewise for the changes of files whose records this client leases. Some may be lost.
  virtual void set_layout_handler(const std::function<void(const LayoutChange&)>& /*handler*/) {}

 private:
  template <typename Reply>
  static Result<Reply> parse_reply(Result<std::string> body) {
    if (!body) return std::unexpected(std::move(body.error()));
    Reply reply;
    if (!reply.ParseFromString(*body)) {
      return make_error(ErrorCode::kCorrupt, "cannot parse a {}", reply.GetTypeName());
    }
    return reply;
  }
};

}  // namespace exnode::client
