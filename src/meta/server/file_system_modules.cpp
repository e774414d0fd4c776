#include "meta/server/file_system_modules.h"

#include "meta/layout/module.h"
#include "meta/namespace/module.h"
#include "meta/pace/module.h"
#include "meta/rules/module.h"
#include "meta/work/module.h"

namespace exnode::meta {

Registry make_file_system_modules() {
  Registry registry;
  register_namespace(registry);
  register_layout(registry);
  register_work(registry);
  register_pace(registry);
  register_rules(registry);
  return registry;
}

}  // namespace exnode::meta
