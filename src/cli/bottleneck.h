#pragma once

#include <string>

#include "cli/output.h"
#include "proto/work.pb.h"

namespace exnode::cli {

/// Returns an escaped phrase that can follow "limited by", or an empty string if none is known.
std::string describe_bottleneck(const pb::ResourceWait& bottleneck);
/// Returns null if none is known.
Json convert_bottleneck(const pb::ResourceWait& bottleneck);

}  // namespace exnode::cli
