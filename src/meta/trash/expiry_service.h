#pragma once

#include "meta/shard_clock.h"

namespace exnode::meta {

/// Erases the trash entries whose expiry time has passed.
class TrashExpiryService : public LeaderService {
 public:
  explicit TrashExpiryService(LeaderContext& context) : context_(context) {}

  void tick() override;
  void handle_event(const std::any& event) override;

 private:
  /// Returns the time to which the entries' keys refer, or 0 until the trash is in use.
  int64_t get_time_ns();

  LeaderContext& context_;
  ClockEstimate clock_{context_};
  bool has_shard_clock_ = false;
  bool is_in_use_ = false;
  int64_t next_expiry_ns_ = 0;  ///< No entry outside the current proposal expires earlier.
  TimePoint store_time_ = context_.get_time();
  bool is_proposing_ = false;
};

}  // namespace exnode::meta
