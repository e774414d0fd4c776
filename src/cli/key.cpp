#include <thread>

#include "cli/command.h"
#include "mount/control/control_client.h"
#include "protocol/operations/security.h"

namespace exnode::cli {
namespace {

constexpr Duration kPollInterval = 200ms;

struct KeyOptions {
  std::string mount_path;
  Duration grace_period = 30s;
};

/// Returns the ID of the newest key that was generated, which may not sign yet.
uint32_t get_newest_key_id(const pb::ClusterMap& map) {
  const bool has_pending_key = map.key_rotation().phase() == pb::KeyRotation::PHASE_DISTRIBUTING;
  return std::max(map.signing_key_id(), 1U) + (has_pending_key ? 1 : 0);
}

Status rotate_key(const KeyOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  auto cluster = TRY(client.fetch_cluster());
  const uint32_t old_key_id = get_newest_key_id(cluster->get_map());
  pb::KeyRotation request;
  request.set_grace_period_ms(options.grace_period / 1ms);
  // The request only shortens a rotation in progress, whose key predates this command.
  const auto is_old_key_retired = [&] {
    const pb::ClusterMap& map = cluster->get_map();
    const bool accepts_previous_key = map.key_rotation().phase() == pb::KeyRotation::PHASE_RETIRING;
    return map.signing_key_id() > old_key_id + (accepts_previous_key ? 1 : 0);
  };
  while (!is_old_key_retired()) {
    const uint64_t old_version = cluster->get_map().version();
    TRY(client.call(op::kStartKeyRotation, kRootShard, request));
    do {
      std::this_thread::sleep_for(kPollInterval);
      cluster = TRY(client.fetch_cluster());
    } while (!is_old_key_retired() && (cluster->get_map().has_key_rotation() ||
                                       cluster->get_map().version() == old_version));
  }
  fmt::print("Key {} signs all capabilities, and earlier keys are no longer accepted.\n",
             cluster->get_map().signing_key_id());
  return {};
}

}  // namespace

void add_key_command(CLI::App& app) {
  auto options = std::make_shared<KeyOptions>();
  auto& command = *app.add_subcommand("key", "Manage the key that signs capabilities");
  command.group("Operations")->require_subcommand(1);
  auto& rotate = *command.add_subcommand("rotate", "Replace the key without downtime (root only)");
  rotate.footer(
      "The rotation continues if this command is interrupted.\n\nExample:\n"
      "  exnode key rotate --grace-period 5m");
  add_duration_option(rotate, "--grace-period", options->grace_period,
                      "How long depots still accept the old key");
  add_mount_option(rotate, options->mount_path);
  set_action(rotate, [options] { return rotate_key(*options); });
}

}  // namespace exnode::cli
