#pragma once

#include <cstdint>

namespace exnode::raft {

/// The bits of a term above this count the group's forced recoveries from a lost majority.
inline constexpr int kRecoveryEpochShift = 48;

/// The 16 bits between this and kRecoveryEpochShift name the node of the last forced recovery.
inline constexpr int kRecoveryNodeShift = 32;

/// Replicas of one group exchange entries only if their terms have the same rank. Clients use only
/// the highest rank that they have seen.
constexpr uint64_t get_recovery_rank(uint64_t term) { return term >> kRecoveryNodeShift; }

}  // namespace exnode::raft
