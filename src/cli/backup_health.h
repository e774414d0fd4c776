#pragma once

#include <optional>

#include "cli/metadata_health.h"
#include "cli/output.h"
#include "mount/control/control_client.h"

namespace exnode::cli {

/// The state of the metadata backup over all shards.
struct BackupHealth {
  std::string archiver_name;  ///< Empty if no shard that answered has an archiver.
  bool is_known = true;       ///< Every shard has answered.
  bool is_declined = false;
  bool lacks_archiver = false;  ///< There is none, and no operator has declined one.
  bool has_unsaved_mark = false;
  bool has_restore_point = true;
  Duration age{};  ///< Of the restore point, or of the attempt to store the first.
  std::string outdated_cause;
  uint64_t held_bytes = 0;
  uint64_t unarchived_bytes = 0;
};

BackupHealth fetch_backup_health(mount::ControlClient& client, uint32_t shard_count,
                                 const pb::MetadataHealth& metadata);
std::string describe_backup(const BackupHealth& backup);
Json convert_backup(const BackupHealth& backup);
std::optional<Diagnosis> diagnose_backup(const BackupHealth& backup);

}  // namespace exnode::cli
