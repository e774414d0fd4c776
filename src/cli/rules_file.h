#pragma once

#include <string>

#include "common/error.h"
#include "exnode/cluster_view.h"

namespace exnode::cli {

/// Parses the TOML of docs/rules.md. An error names `source_name`, the line and the cause.
Result<pb::RuleSet> parse_rules(std::string_view text, const std::string& source_name,
                                const ClusterView& cluster);

}  // namespace exnode::cli
