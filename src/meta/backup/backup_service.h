#pragma once

#include <prometheus/gauge.h>

#include "meta/leader_service.h"
#include "protocol/operations/backup.h"

namespace exnode::meta {

/// Admits an archiver, trims the change log, and bounds what the shard keeps for an archiver that
/// has stopped. It exports the backup's state while this node leads, and zeros afterwards.
class BackupService : public LeaderService {
 public:
  explicit BackupService(LeaderContext& context);
  ~BackupService() override;

  void tick() override;
  void attach_archiver(const Caller& caller, pb::AttachArchiverRequest request,
                       ReplyCallback<pb::ChangeCursor> callback);

 private:
  using HeldBytes = std::map<std::string, uint64_t>;  ///< By tier.

  HeldBytes count_held_bytes() const;
  /// Returns why the hold must end, if it must. `age` is that of the restore point.
  std::optional<std::string> find_expiry_cause(const pb::BackupState& state, Duration age,
                                               const HeldBytes& held_bytes) const;
  void expire_backup(const std::string& cause);
  void trim_change_log();

  LeaderContext& context_;
  TimePoint next_check_time_;
  int64_t restore_point_time_ns_ = 0;
  /// When this leader started, saw a new restore point, or last ended the hold.
  TimePoint progress_time_;
  bool is_trimming_ = false;
  prometheus::Gauge& age_gauge_;
  prometheus::Gauge& outdated_gauge_;
  prometheus::Gauge& held_bytes_gauge_;
};

}  // namespace exnode::meta
