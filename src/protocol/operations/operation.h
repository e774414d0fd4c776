#pragma once

#include <cstdint>

#include "common/error.h"

namespace exnode::op {

/// The newest version of the shards' records and of their commands' effects (docs/formats.md).
inline constexpr uint32_t kFormatVersion = 5;

enum class Kind : uint8_t {
  kCommand,            ///< Replicated, and applied once per (session, sequence).
  kIdempotentCommand,  ///< Replicated; a repetition is harmless, so it needs no session.
  kQuery,              ///< A linearizable read of a snapshot.
  kLeaderCall,         ///< Served by a LeaderService; safe to repeat.
};

/// Bits that say who may call an operation. A shard may propose any command to itself.
enum Caller : uint16_t {
  kInternal = 0,
  kMeta = 1,
  kDepot = 2,
  kMigrator = 4,
  kMount = 8,
  kAdmin = 16,
  kUser = 32,            ///< Any user through a mount. A list omits what meta::Caller hides.
  kRootUser = 64,        ///< An administrator, through a mount whose certificate has that right.
  kOwner = kUser | 128,  ///< The owner of the request's `inode`, or root, through a mount.
  kArchiver = 256,
};

/// Whether a command is ordered before other mounts' later reads; see pb::DeclareIntentRequest.
enum class Intent : uint8_t {
  kUnspecified,
  kNone,
  kRequired,   ///< The request has a pb::ObservedState. A mount sends it with client::run_command.
  kForwarded,  ///< A pb::AdvanceTransactionRequest, with the intents of the mount's command.
};

/// The shards on which client::confirm_change confirms a mount's command before its call returns.
/// A command that a mount sends for a user is always confirmed.
enum class Confirmation : uint8_t {
  kUnspecified,
  kNone,
  kShard,
  kTransaction,  ///< Also those in pb::MutationReply.other_shards.
};

enum class SessionUse : uint8_t {
  kDefault,  ///< A mount or migrator uses its session, and any client does for a kCommand.
  kNever,
  kAlways,
};

/// Whether the latency of an operation counts as that of applications, which slows migration.
enum class LatencyClass : uint8_t {
  kDefault,  ///< That of a kCommand or kQuery counts.
  kForeground,
  kIgnored,
};

struct Properties {
  /// A kCommand that kMount may call must specify these two. Elsewhere they default to kNone.
  Intent intent = Intent::kUnspecified;
  Confirmation confirmation = Confirmation::kUnspecified;
  /// Removes or replaces names, bytes or attributes; see MetaClient::set_abandonment_token.
  bool is_destructive = false;
  /// Waits while a file lock of its client may have ended; see MetaClient::register_lock.
  bool changes_file_data = false;
  bool issues_inode_ids = false;
  bool takes_rename_lock = false;
  /// Neither changes nor depends on a value that clients cache. So its reply waits for no
  /// revocation, and it serves even a client that has seen metadata which a rollback has lost.
  bool is_cache_neutral = false;
  /// A repetition of this kIdempotentCommand invalidates the same keys as its first execution.
  bool repeats_invalidations = false;
  SessionUse session_use = SessionUse::kDefault;
  LatencyClass latency_class = LatencyClass::kDefault;
};

inline constexpr Properties kCacheNeutral{.is_cache_neutral = true};

/// IDs are stored in the log. docs/formats.md assigns a range to each area.
struct Descriptor {
  uint32_t id;
  const char* name;
  Kind kind;
  uint16_t callers;
  uint32_t format_version = 1;  ///< A shard at an older version refuses this command.
  Properties properties;
};

/// Returns whether `operation` specifies each property that has no safe default for it.
constexpr bool has_required_properties(const Descriptor& operation) {
  return operation.kind != Kind::kCommand || (operation.callers & kMount) == 0 ||
         (operation.properties.intent != Intent::kUnspecified &&
          operation.properties.confirmation != Confirmation::kUnspecified);
}

template <typename Request>
concept HasPreconditions = requires(Request request) { request.mutable_preconditions(); };
template <typename Request>
concept HasObservedState =
    HasPreconditions<Request> || requires(Request request) { request.mutable_observed_state(); };

template <typename RequestType, typename ReplyType>
struct Operation : Descriptor {
  using Request = RequestType;
  using Reply = ReplyType;

  /// A constexpr operation that fails a CHECK here does not compile.
  constexpr explicit Operation(const Descriptor& descriptor) : Descriptor(descriptor) {
    CHECK(has_required_properties(*this));
  }
  constexpr Operation(const Descriptor& descriptor, const Properties& operation_properties)
      : Descriptor(descriptor) {
    properties = operation_properties;
    CHECK(has_required_properties(*this));
    CHECK(properties.intent != Intent::kRequired || HasObservedState<Request>);
  }
};

/// A hint from a shard leader to its sessions, delivered with a heartbeat reply.
enum class Signal : uint8_t { kUnlinkedInodes = 1, kPlannedTransfer = 2 };

}  // namespace exnode::op
