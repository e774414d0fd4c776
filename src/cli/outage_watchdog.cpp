#include "cli/outage_watchdog.h"

#include <thread>

#include "cli/metadata_health.h"
#include "mount/control/control_client.h"

namespace exnode::cli {
namespace {

/// Most commands end before the first probe.
constexpr Duration kFirstProbeDelay = 1s;
constexpr Duration kProbeInterval = 5s;
constexpr Duration kStatusTimeout = 8s;
constexpr Duration kChangeTimeout = 60s;

/// These poll shard 0 for the end of a change that needs every shard, so no request times out.
bool waits_for_all_shards(std::string_view command) {
  return command == "key rotate" || command == "project create" || command == "project delete";
}

/// `status` reports unavailable shards itself, unless they fail after its own probe. Scripts rely
/// on the other commands to outlast an outage, so only the timeouts of their own requests end them.
Duration get_outage_timeout(std::string_view command) {
  if (waits_for_all_shards(command)) return kChangeTimeout;
  return command == "status" ? kStatusTimeout : Duration::max();
}

/// Returns once every shard answers.
void wait_for_shards(const std::filesystem::path& path, std::string_view command) {
  const TimePoint start_time = Clock::now();
  for (bool is_first_probe = true;; is_first_probe = false) {
    const auto health = mount::ControlClient::probe_metadata(path);
    if (!health || health->unavailable_shards().empty()) return;
    const Diagnosis diagnosis = diagnose_unavailable_shards(*health);
    if (Clock::now() - start_time >= get_outage_timeout(command)) {
      fmt::print(stderr, "exnode: {}. {}\n", diagnosis.summary, diagnosis.action);
      if (waits_for_all_shards(command)) {
        fmt::print(stderr,
                   "exnode: `{}` timed out after {} s. If its change has started, it continues "
                   "once every shard answers\n",
                   command, get_seconds(kChangeTimeout));
      }
      std::_Exit(EXIT_FAILURE);
    }
    if (is_first_probe) fmt::print(stderr, "exnode: waiting, because {}\n", diagnosis.summary);
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace

void start_outage_watchdog(std::string_view command, const std::filesystem::path& path) {
  static std::atomic_flag is_started;
  if (is_started.test_and_set()) return;
  // Detached, because a probe in progress must not delay the exit of a finished command.
  std::thread([path, command = std::string(command)] {
    for (Duration delay = kFirstProbeDelay;; delay = kProbeInterval) {
      std::this_thread::sleep_for(delay);
      wait_for_shards(path, command);
    }
  }).detach();
}

}  // namespace exnode::cli
