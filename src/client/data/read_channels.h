#pragma once

#include "client/data/depot_pool.h"

namespace exnode::client {

/// Connects to the depots of `segment` that this function has not seen yet, so that no foreground
/// read waits for a TLS handshake. Does not block. Thread-safe.
void open_read_channels(DepotPool& depots, const pb::Segment& segment);

}  // namespace exnode::client
