#include "cli/bottleneck.h"

#include <fmt/format.h>

#include "common/text.h"

namespace exnode::cli {

std::string describe_bottleneck(const pb::ResourceWait& bottleneck) {
  const std::string subject = escape_text(bottleneck.subject());
  const std::string tier = escape_text(bottleneck.tier());
  switch (bottleneck.resource()) {
    case pb::ResourceWait::RESOURCE_BANDWIDTH_LIMIT:
      return "the job's bandwidth limit";
    case pb::ResourceWait::RESOURCE_SOURCE_DEPOTS:
      return fmt::format("the source depots in tier '{}' (worst: {})", tier, subject);
    case pb::ResourceWait::RESOURCE_DESTINATION_DEPOTS:
      return fmt::format("the destination depots in tier '{}' (worst: {})", tier, subject);
    case pb::ResourceWait::RESOURCE_NETWORK:
      return fmt::format("network links (worst: host {})", subject);
    case pb::ResourceWait::RESOURCE_MIGRATOR_CORES:
      return fmt::format("the migrators' cores (worst: host {})", subject);
    case pb::ResourceWait::RESOURCE_METADATA:
      return fmt::format("metadata (worst: shard {})", subject);
    case pb::ResourceWait::RESOURCE_SPACE:
      return fmt::format("free space in tier '{}'", tier);
    case pb::ResourceWait::RESOURCE_JOB_LATENCY:
      return "the latency of users' requests";
    default:
      return {};
  }
}

Json convert_bottleneck(const pb::ResourceWait& bottleneck) {
  if (describe_bottleneck(bottleneck).empty()) return {};
  std::string name =
      pb::ResourceWait::Resource_Name(bottleneck.resource()).substr(std::strlen("RESOURCE_"));
  for (char& letter : name) letter = static_cast<char>(std::tolower(letter));
  return {{"resource", name},
          {"tier", escape_text(bottleneck.tier())},
          {"worst", escape_text(bottleneck.subject())}};
}

}  // namespace exnode::cli
