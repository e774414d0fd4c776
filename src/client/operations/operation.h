#pragma once

#include <cstdint>

namespace exnode::op {

/// The newest version of the shards' records and of their commands' effects (docs/formats.md).
inline constexpr uint32_t kFormatVersion = 3;

enum class Kind : uint8_t {
  kCommand,            ///< Replicated, and applied once per (session, sequence).
  kIdempotentCommand,  ///< Replicated; a repetition is harmless, so it needs no session.
  kQuery,              ///< A linearizable read of a snapshot.
  kLeaderCall,         ///< Served by a LeaderService; safe to repeat.
};

/// Bits that say who may call an operation. A shard may propose any command to itself.
enum Caller : uint8_t {
  kInternal = 0,
  kMeta = 1,
  kDepot = 2,
  kMigrator = 4,
  kMount = 8,
  kAdmin = 16,
  kUser = 32,            ///< Any user through a mount. A list omits what meta::Caller hides.
  kRootUser = 64,        ///< An administrator, through a mount whose certificate has that right.
  kOwner = kUser | 128,  ///< The owner of the request's `inode`, or root, through a mount.
};

/// IDs are stored in the log: 1-99 cluster and sessions, 100-199 namespace, 200-299 layout,
/// 300-399 work.
struct Descriptor {
  uint32_t id;
  const char* name;
  Kind kind;
  uint8_t callers;
  uint32_t format_version = 1;  ///< A shard at an older version refuses this command.
};

template <typename RequestType, typename ReplyType>
struct Operation : Descriptor {
  using Request = RequestType;
  using Reply = ReplyType;
};

/// A hint from a shard leader to its sessions, delivered with a heartbeat reply.
enum class Signal : uint8_t { kUnlinkedInodes = 1, kPlannedTransfer = 2 };

}  // namespace exnode::op
