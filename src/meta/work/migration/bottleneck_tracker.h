#pragma once

#include <cmath>

#include "common/clock.h"
#include "exnode/wait_profile.h"

namespace exnode::meta {

/// Finds the resource that currently limits one queue on one shard.
class BottleneckTracker {
 public:
  void add_waits(const google::protobuf::RepeatedPtrField<pb::ResourceWait>& waits, TimePoint now) {
    if (now - decay_time_ >= kHalfLife) {
      profile_.scale_waits(std::exp2(get_seconds(decay_time_ - now) / get_seconds(kHalfLife)));
      decay_time_ = now;
      const Resource resource = profile_.find_bottleneck().value_or(pb::ResourceWait()).resource();
      const bool is_host_bound = resource == pb::ResourceWait::RESOURCE_NETWORK ||
                                 resource == pb::ResourceWait::RESOURCE_MIGRATOR_CORES;
      host_bound_count_ = is_host_bound ? host_bound_count_ + 1 : 0;
    }
    for (const pb::ResourceWait& wait : waits) profile_.add_wait(wait);
  }

  /// Records that a migrator found no order because of `cause`. Copies could then run faster
  /// without speeding up the queue, so this overrides their waits.
  void record_refusal(pb::ResourceWait cause, TimePoint now) {
    refusal_ = std::move(cause);
    refusal_expiry_ = now + kRefusalLifetime;
  }

  std::optional<pb::ResourceWait> find_bottleneck(TimePoint now) const {
    if (now < refusal_expiry_) return refusal_;
    return now < decay_time_ + kProfileLifetime ? profile_.find_bottleneck() : std::nullopt;
  }

  /// Returns true if links or cores have been the limit for longer than at the start of any job,
  /// when workers connect and the depots' queues are empty.
  bool is_host_bound() const { return host_bound_count_ >= kMinHostBoundCount; }

 private:
  static constexpr uint64_t kMinHostBoundCount = 5;
  static constexpr Duration kHalfLife = 1s;
  static constexpr Duration kProfileLifetime = 3s;
  static constexpr Duration kRefusalLifetime = 1s;

  WaitProfile profile_;
  TimePoint decay_time_;
  uint64_t host_bound_count_ = 0;  ///< Of consecutive half-lives.
  pb::ResourceWait refusal_;
  TimePoint refusal_expiry_;
};

}  // namespace exnode::meta
