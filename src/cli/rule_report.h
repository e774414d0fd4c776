#pragma once

#include "cli/command.h"
#include "cli/output.h"
#include "mount/control/control_client.h"

namespace exnode::cli {

/// Adds `explain` to the `rules` command.
void add_explain_command(CLI::App& rules_command);

struct RuleBacklogReport {
  std::string text = "-";
  Json document;  ///< Null without rules, or if a shard does not answer.
};

/// Sums the shards' queued and deferred moves, and says whether they are growing.
RuleBacklogReport fetch_rule_backlog(mount::ControlClient& client, const ClusterView& cluster);

}  // namespace exnode::cli
