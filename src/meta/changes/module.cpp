#include "meta/changes/module.h"

#include "meta/changes/change_recorder.h"
#include "meta/changes/change_retention.h"
#include "meta/changes/change_table.h"

namespace exnode::meta {

void register_change_feed(Registry& registry) {
  register_change_table(registry);
  register_change_recorder(registry);
  register_change_retention(registry);
}

}  // namespace exnode::meta
