#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "proto/work.pb.h"

namespace exnode {

using Resource = pb::ResourceWait::Resource;

pb::ResourceWait make_wait(Resource resource, std::string subject, std::string tier,
                           double seconds);

/// Sums the time that copies wait, by resource and subject. Not thread-safe.
class WaitProfile {
 public:
  /// Ignores a wait whose resource is unknown, or whose time is not positive and finite.
  void add_wait(const pb::ResourceWait& wait);
  /// Multiplies all times by `factor`, and forgets negligible ones.
  void scale_waits(double factor);

  std::vector<pb::ResourceWait> list_waits() const;
  /// Returns the resource and tier with the most time, that time, and the subject with most of it.
  std::optional<pb::ResourceWait> find_bottleneck() const;

 private:
  /// By resource and tier, and then by subject.
  std::map<std::pair<Resource, std::string>, std::map<std::string, double>> seconds_;
};

}  // namespace exnode
