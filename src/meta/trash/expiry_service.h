#pragma once

#include "meta/trash/checked_clock.h"

namespace exnode::meta {

/// Erases the trash entries whose expiry time has passed.
class TrashExpiryService : public LeaderService {
 public:
  explicit TrashExpiryService(LeaderContext& context) : context_(context) {}

  void tick() override;
  void handle_event(const std::any& event) override;

 private:
  LeaderContext& context_;
  std::optional<CheckedClock> clock_;  ///< Empty until the trash is in use.
  int64_t next_expiry_ns_ = 0;         ///< No entry outside the current proposal expires earlier.
  /// Not at once, since each term may add a CheckedClock::kMaxJump to the stored time.
  TimePoint next_store_time_ = context_.get_time() + CheckedClock::kStoreInterval;
  bool is_proposing_ = false;
};

}  // namespace exnode::meta
