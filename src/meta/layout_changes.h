#pragma once

#include "meta/context.h"

namespace exnode::meta {

/// A command event, which the leader passes on to the mounts that use these files.
using LayoutChanges = std::vector<client::LayoutChange>;

inline void add_layout_change(CommandContext& context, const client::LayoutChange& change) {
  if (context.events.empty() || context.events.back().type() != typeid(LayoutChanges)) {
    context.events.emplace_back(LayoutChanges());
  }
  std::any_cast<LayoutChanges&>(context.events.back()).push_back(change);
}

}  // namespace exnode::meta
