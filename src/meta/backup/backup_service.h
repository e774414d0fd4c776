#pragma once

#include <prometheus/gauge.h>

#include "meta/backup/loss_scan.h"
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

  /// Returns why the hold must end, if it must. `age` is that of the restore point.
  std::optional<std::string> find_expiry_cause(const pb::BackupState& state, Duration age,
                                               const HeldBytes& held_bytes) const;
  void request_expiry(const std::string& cause);
  void expire_backup(const std::string& cause);
  void trim_change_log();
  /// Starts a LossScan if one is due.
  void start_loss_scan(const pb::BackupState& state);
  /// Continues it, and updates the loss mark at its end.
  void continue_loss_scan();

  LeaderContext& context_;
  TimePoint next_check_time_;
  int64_t restore_point_time_ns_ = 0;
  /// When this leader started, saw a new restore point, or last ended the hold.
  TimePoint progress_time_;
  bool is_trimming_ = false;
  std::optional<LossScan> loss_scan_;
  TimePoint next_scan_time_;
  // Of the survey of rollbacks that precedes an expiry.
  uint32_t pending_call_count_ = 0;
  bool has_found_rollback_ = false;
  TimePoint next_expiry_time_;
  prometheus::Gauge& age_gauge_;
  prometheus::Gauge& outdated_gauge_;
  prometheus::Gauge& held_bytes_gauge_;
};

}  // namespace exnode::meta
