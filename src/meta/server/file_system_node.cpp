#include "meta/layout/module.h"
#include "meta/namespace/module.h"
#include "meta/rules/module.h"
#include "meta/server/meta_node.h"
#include "meta/work/module.h"

namespace exnode::meta {

Result<std::unique_ptr<Daemon>> start_meta_node(const MetaConfig& config) {
  Registry registry;
  register_namespace(registry);
  register_layout(registry);
  register_work(registry);
  register_rules(registry);
  return start_meta_node(config, std::move(registry));
}

}  // namespace exnode::meta
