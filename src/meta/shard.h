#pragma once

#include "meta/registry.h"
#include "meta/store/overlay.h"
#include "proto/meta.pb.h"

// The deterministic state machine of a shard. It performs no I/O but through its store.
namespace exnode::meta {

/// Events of the built-in commands.
struct SessionOpened {
  SessionId session;
  bool is_mount;
};
struct SessionClosed {
  SessionId session;
};

struct CommandReply {
  Result<std::string> body;
  /// The leases on these keys must be revoked before `body` is sent.
  std::vector<LeaseKey> invalidated;
};

struct CommandOutcome {
  CommandReply reply;
  bool is_deferred = false;        ///< `reply.body` is meaningless; see `completed_replies`.
  bool has_session_ended = false;  ///< So the outcome of an earlier copy is unknown.
  std::vector<LeaseKey> lease_offers;
  std::vector<std::any> events;
  std::vector<std::pair<DeferredReply, CommandReply>> completed_replies;
};

inline std::unexpected<Error> make_session_error(SessionId session) {
  return make_error(ErrorCode::kSessionExpired, "session {:#x} has ended", session);
}

/// Adds the operations of protocol/operations/session.h.
void register_sessions(Registry& registry);

/// Returns whether kInitializeShard has been applied.
bool is_shard_initialized(const Reader& store);

/// Applies the log entry at `index`. A repeated (session, sequence) returns the first outcome's
/// reply and changes nothing.
CommandOutcome apply_command(const Registry& registry, ShardId shard, Overlay& store,
                             uint64_t index, const pb::LogEntry& entry);

}  // namespace exnode::meta
