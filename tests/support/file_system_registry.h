#pragma once

#include "meta/cluster/module.h"
#include "meta/server/file_system_modules.h"
#include "meta/shard.h"

namespace exnode::meta {

/// Returns the modules of a real metadata node, but for the sessions, which TestShards adds.
inline Registry make_module_registry() {
  Registry registry = make_file_system_modules();
  register_cluster(registry);
  return registry;
}

/// Returns every operation and service of a real metadata node.
inline const Registry& get_file_system_registry() {
  static const Registry registry = [] {
    Registry modules = make_module_registry();
    register_sessions(modules);
    return modules;
  }();
  return registry;
}

}  // namespace exnode::meta
