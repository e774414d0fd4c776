#pragma once

#include "meta/registry.h"

namespace exnode::meta {

/// Adds the operations that store and return the policy engine's rules.
void register_rule_table(Registry& registry);

/// Gives the current rules a new version. After a rollback of shard 0, the other shards would
/// otherwise refuse them as older than the lost rules.
Status renew_rule_version(CommandContext& context);

}  // namespace exnode::meta
