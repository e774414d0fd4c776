#pragma once

#include <algorithm>
#include <any>
#include <functional>
#include <optional>
#include <vector>

#include "client/meta/cache_leases.h"
#include "exnode/cluster_view.h"
#include "meta/store/store.h"
#include "proto/inode.pb.h"
#include "proto/meta.pb.h"
#include "protocol/operations/operation.h"

namespace exnode::meta {

using client::LeaseKey;
struct CommandContext;
struct Mutation;

/// A forced recovery may lose log entries. IDs derive from an index that jumps then, so that those
/// which the lost entries issued are not issued again (I1).
inline constexpr int kEpochIndexShift = 40;

struct Caller {
  SessionId session = 0;         ///< For a command, 0 or an open session.
  std::optional<uint32_t> user;  ///< Set for a user's `exnode` command.
  std::string name;              ///< From the certificate; empty in commands.
  pb::UserRights rights;

  /// Returns true for a daemon, and for root with the power to act on any user's files.
  bool has_file_override() const { return !user || (*user == 0 && !rights.lacks_file_override()); }
  bool is_administrator() const { return !user || (*user == 0 && !rights.lacks_administration()); }
  bool can_access(uint32_t owner) const { return has_file_override() || user == owner; }
  /// For queries only.
  bool can_access_group(uint32_t group) const {
    return has_file_override() || std::ranges::count(rights.groups(), group) != 0;
  }
};

/// Lets a higher module act within a lower module's transaction: work uses layout, which uses
/// namespace. The lower module calls each function of the list.
struct Hooks {
  template <typename... Arguments>
  using List = std::vector<std::function<void(CommandContext&, Arguments...)>>;

  List<> on_shard_created;  ///< Runs once, before the shard's first command.
  /// (previous version): the shard has reached `format_version` of the context.
  List<uint32_t> on_format_raised;
  List<> on_rollback_accepted;  ///< Runs after the lineage has its new generation.
  List<SessionId> on_session_opened;
  List<SessionId> on_session_closed;
  List<const Mutation&> on_mutation;  ///< See meta/mutation.h.
  List<pb::Inode&> on_inode_created;  ///< Runs before the inode is stored.
  /// (file, offset, length): a write mapped staged bytes within that range.
  List<const pb::Inode&, uint64_t, uint64_t> on_bytes_staged;
};

/// Names a command whose reply a later command supplies.
struct DeferredReply {
  SessionId session = 0;
  uint64_t sequence = 0;
};

/// What a command may use. Handlers run on every replica and must be deterministic: no clock,
/// randomness, cluster view or hash-map iteration order. If a handler returns an error, its writes
/// and effects are discarded; kBusy makes the client retry later.
struct CommandContext {
  Transaction& store;
  const Hooks& hooks;
  ShardId shard;
  uint64_t index;   ///< Of the log entry, plus its recovery epoch << kEpochIndexShift.
  int64_t time_ns;  ///< The leader's wall clock; only for timestamps.
  Caller caller;
  uint64_t sequence = 0;
  /// The shard's. The effect of a command under a released version must never change.
  uint32_t format_version = op::kFormatVersion;
  int64_t shard_time_ns = 0;  ///< Read it with use_shard_time; see meta/shard_clock.h.

  // Effects.
  std::vector<LeaseKey> invalidated;   ///< Revoked from other sessions before the reply is sent.
  std::vector<LeaseKey> lease_offers;  ///< Values that the reply states, which may be cached.
  std::vector<std::any> events;        ///< Hints for LeaderService::handle_event.
  bool is_reply_deferred = false;
  bool has_used_shard_time = false;
  std::vector<std::pair<DeferredReply, Result<std::string>>> completed_replies;

  /// Keeps this kCommand's writes but withholds its reply, also from retries, until complete_reply.
  DeferredReply defer_reply() {
    is_reply_deferred = true;
    return {caller.session, sequence};
  }
  /// `reply` is the serialized reply message. Has no effect if the session has ended. If a command
  /// completes exactly one reply, all its invalidations and offers count as that caller's own.
  void complete_reply(DeferredReply deferred, Result<std::string> reply) {
    completed_replies.emplace_back(deferred, std::move(reply));
  }
};

/// What a query may use. Queries run concurrently, often on I/O threads, so each must be short.
struct QueryContext {
  const Reader& store;
  const ClusterView& cluster;
  ShardId shard;
  int64_t time_ns;
  Caller caller;
  std::vector<LeaseKey> lease_offers;
  /// A reply with lease offers waits until no client can serve an older value of this key.
  std::optional<LeaseKey> awaited_key;
  bool has_unlogged_rollback = false;     ///< See ShardLeader.
  bool has_unsaved_backup_mark = false;   ///< See LeaderContext.
  std::optional<uint64_t> awaited_index;  ///< Set by op::kConfirmIndex.
};

/// Returns the version that the shard's next command is applied under.
uint32_t get_format_version(const Reader& store);

/// Returns the shard's open sessions.
std::vector<SessionId> list_sessions(const Reader& store);
/// Returns true if `session` is open and a mount's. Migrators and the CLI have sessions too.
bool is_mount_session(const Reader& store, SessionId session);
std::vector<SessionId> list_mount_sessions(const Reader& store);
pb::SessionHeartbeatAge load_heartbeat_age(const Reader& store, SessionId session);
bool is_session_open(const Reader& store, SessionId session);

}  // namespace exnode::meta
