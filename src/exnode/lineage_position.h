#pragma once

#include <tuple>

#include "proto/lineage.pb.h"

namespace exnode {

/// Under format version 1 a shard has no epoch and cannot log a rollback mark, and its log soon
/// grows past the indexes that prove the rollback. A depot keeps the mark instead, as this nonce in
/// its position.
inline constexpr uint64_t kUnloggedRollbackNonce = 1;

/// Replaces `position` with `candidate` if that is later in the same lineage.
inline void advance_position(pb::LineagePosition& position, const pb::LineagePosition& candidate) {
  const auto get_order = [](const pb::LineagePosition& value) {
    return std::tuple(value.generation(), value.epoch_first_id(), value.index());
  };
  if (get_order(candidate) > get_order(position)) position = candidate;
}

}  // namespace exnode
