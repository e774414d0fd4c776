#include "meta/server/file_system_modules.h"

#include "meta/backup/module.h"
#include "meta/changes/module.h"
#include "meta/copies/module.h"
#include "meta/layout/module.h"
#include "meta/load/module.h"
#include "meta/namespace/module.h"
#include "meta/pace/module.h"
#include "meta/projects/module.h"
#include "meta/rules/module.h"
#include "meta/shard_clock.h"
#include "meta/snapshots/module.h"
#include "meta/trash/module.h"
#include "meta/work/module.h"

namespace exnode::meta {

Registry make_file_system_modules() {
  Registry registry;
  register_namespace(registry);
  register_shard_clock(registry);
  register_trash(registry);
  register_snapshots(registry);
  register_layout(registry);
  register_copies(registry);
  register_work(registry);
  register_pace(registry);
  register_load(registry);
  register_projects(registry);
  register_change_feed(registry);
  register_rules(registry);
  register_backup(registry);
  return registry;
}

}  // namespace exnode::meta
