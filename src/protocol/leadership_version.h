#pragma once

#include <cstdint>

#include "common/random.h"

// The upper half of HeartbeatReply.leadership_version is the node's incarnation, which is random
// for each start of its process. The lower half counts the changes of leadership since.
namespace exnode::meta_protocol {

inline uint64_t generate_leadership_version() { return (generate_random_id() | 1) << 32; }

/// Replicas that all restart on old disks can repeat a term, but never in the same incarnation.
inline uint32_t get_incarnation(uint64_t leadership_version) { return leadership_version >> 32; }

}  // namespace exnode::meta_protocol
