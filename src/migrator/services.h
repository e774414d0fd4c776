#pragma once

#include "client/data/depot_pool.h"
#include "client/data/reservation_pool.h"
#include "client/meta/meta_client.h"
#include "migrator/migration_rate_limiter.h"
#include "migrator/wait_meter.h"

namespace exnode::migrator {

/// The clients that all workers of a migrator share.
struct Services {
  client::MetaClient& meta;
  client::DepotPool& depots;
  client::ReservationPool& reservations;
  MigrationRateLimiter& pace;
  WaitLog& waits;
  QueueProbe& probe;
  std::string host;  ///< Names the migrator's machine in `waits`.
};

/// A claim as its worker sees it.
struct ClaimContext {
  ShardId shard = 0;
  pb::Priority priority = pb::PRIORITY_MIGRATION;
  std::stop_token stop_token;  ///< Requested when the claim expires or the migrator stops.

  client::CallOptions get_call_options() const {
    return {.priority = priority, .timeout = 30s, .stop_token = stop_token};
  }
};

}  // namespace exnode::migrator
