#pragma once

#include <tuple>

#include "proto/lineage.pb.h"

namespace exnode {

/// Replaces `position` with `candidate` if that is later in the same lineage.
inline void advance_position(pb::LineagePosition& position, const pb::LineagePosition& candidate) {
  const auto get_order = [](const pb::LineagePosition& value) {
    return std::tuple(value.generation(), value.epoch_first_id(), value.index());
  };
  if (get_order(candidate) > get_order(position)) position = candidate;
}

}  // namespace exnode
