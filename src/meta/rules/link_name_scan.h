#pragma once

#include "meta/registry.h"

// Format versions before 4 did not record every name of a file, and those before 3 did not record
// that one was removed. After the upgrade, each shard therefore compares its directory entries
// with their inodes once, and corrects those.
namespace exnode::meta {

/// Returns false until every shard has done so. Rules must not match names meanwhile.
bool are_link_names_complete(const Reader& store);

void register_link_name_scan(Registry& registry);

}  // namespace exnode::meta
