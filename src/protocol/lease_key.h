#pragma once

#include <functional>
#include <string>

#include "common/clock.h"
#include "common/hash.h"
#include "common/ids.h"

namespace exnode::client {

/// How long a shard's grants stay valid after the heartbeat that renewed them was sent.
inline constexpr Duration kCacheLeaseDuration = 1200ms;
/// A grant ends at this age even if it is renewed, which lets the shard forget it.
inline constexpr Duration kMaxGrantAge = 60s;
/// How long a leader keeps serving after it has announced a planned transfer.
inline constexpr Duration kTransferNotice = 300ms;
/// How long after the start of its own command a client may serve the old values of its entries.
inline constexpr Duration kMaxOwnChangeDelay = 100ms;
/// The same for the client's kernel, whose timeouts start from those values.
inline constexpr Duration kMaxOwnKernelChangeDelay = 400ms;

/// An inode's record if `name` is empty, else one directory entry, present or absent.
struct LeaseKey {
  InodeId inode = 0;
  std::string name;
  // The other members are hints, and no part of the key.
  bool names_directory = false;  ///< In a shard's offers.
  bool is_renamed = false;       ///< In a shard's invalidations: an entry of a transaction.
  /// See pb::LeaseKey. For a LeaseListener, nonzero only if the session is this client's.
  SessionId origin_session = 0;
  /// In a shard's invalidations for a rename between two shards: its caller's session on this one.
  SessionId renaming_session = 0;

  bool operator==(const LeaseKey& other) const {
    return inode == other.inode && name == other.name;
  }
  /// Unlike absl::Hash, the same in every process, so that a simulation's seed replays.
  uint64_t get_stable_hash() const { return mix_bits(inode + std::hash<std::string>()(name)); }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const LeaseKey& key) {
    return Hash::combine(std::move(hash), key.inode, key.name);
  }
};

}  // namespace exnode::client
