#include "meta/backup/module.h"

#include "meta/backup/backup_queries.h"
#include "meta/backup/backup_service.h"
#include "meta/backup/backup_state.h"

namespace exnode::meta {

void register_backup(Registry& registry) {
  register_backup_commands(registry);
  register_backup_queries(registry);
  registry.add_service<BackupService>();
  registry.add_leader_call(op::kAttachArchiver, &BackupService::attach_archiver);
}

}  // namespace exnode::meta
