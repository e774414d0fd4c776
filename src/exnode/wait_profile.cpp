#include "exnode/wait_profile.h"

#include <algorithm>
#include <cmath>

namespace exnode {

constexpr double kMinSeconds = 1e-4;

pb::ResourceWait make_wait(Resource resource, std::string subject, std::string tier,
                           double seconds) {
  pb::ResourceWait wait;
  wait.set_resource(resource);
  wait.set_subject(std::move(subject));
  wait.set_tier(std::move(tier));
  wait.set_seconds(static_cast<float>(seconds));
  return wait;
}

void WaitProfile::add_wait(const pb::ResourceWait& wait) {
  if (wait.resource() == pb::ResourceWait::RESOURCE_UNKNOWN ||
      !pb::ResourceWait::Resource_IsValid(wait.resource()) || !std::isfinite(wait.seconds()) ||
      wait.seconds() <= 0) {
    return;
  }
  seconds_[{wait.resource(), wait.tier()}][wait.subject()] += wait.seconds();
}

void WaitProfile::scale_waits(double factor) {
  for (auto& [key, subjects] : seconds_) {
    for (auto& [subject, seconds] : subjects) seconds *= factor;
    std::erase_if(subjects, [](const auto& entry) { return entry.second < kMinSeconds; });
  }
  std::erase_if(seconds_, [](const auto& entry) { return entry.second.empty(); });
}

std::vector<pb::ResourceWait> WaitProfile::list_waits() const {
  std::vector<pb::ResourceWait> waits;
  for (const auto& [key, subjects] : seconds_) {
    for (const auto& [subject, seconds] : subjects) {
      waits.push_back(make_wait(key.first, subject, key.second, seconds));
    }
  }
  return waits;
}

std::optional<pb::ResourceWait> WaitProfile::find_bottleneck() const {
  std::optional<pb::ResourceWait> bottleneck;
  for (const auto& [key, subjects] : seconds_) {
    double total_seconds = 0;
    for (const auto& [subject, seconds] : subjects) total_seconds += seconds;
    if (bottleneck && bottleneck->seconds() >= total_seconds) continue;
    const auto worst =
        std::ranges::max_element(subjects, {}, [](const auto& entry) { return entry.second; });
    bottleneck = make_wait(key.first, worst->first, key.second, total_seconds);
  }
  return bottleneck;
}

}  // namespace exnode
