#include "client/meta/entry_intents.h"

#include <map>

#include "client/meta/lease_key_conversion.h"
#include "client/operations/namespace.h"

namespace exnode::client {
namespace {

/// Other mounts' lookups wait this long for the intent of a dead or paused mount.
constexpr Duration kFirstIntentTimeout = 1s;
constexpr Duration kMaxIntentTimeout = 32s;

using ShardIntents = std::map<ShardId, pb::Intent>;

Status declare_intents(MetaClient& meta, std::span<const LeaseKey> entries, Duration timeout,
                       const std::stop_token& stop_token, ShardIntents& intents) {
  std::map<ShardId, pb::DeclareIntentRequest> requests;
  for (const LeaseKey& entry : entries)
    append_lease_key(entry, *requests[get_shard(entry.inode)].mutable_entries());
  for (auto& [shard, request] : requests) {
    request.set_timeout_ms(timeout / 1ms);
    pb::Intent intent =
        TRY(meta.call(op::kDeclareIntent, shard, request, {.stop_token = stop_token}));
    intents.emplace(shard, std::move(intent));
  }
  return {};
}

}  // namespace

Status run_with_intents(MetaClient& meta, std::span<const LeaseKey> entries,
                        pb::ObservedState& state, const std::stop_token& stop_token,
                        absl::FunctionRef<Status()> send) {
  if (meta.get_cluster()->get_map().format_version() < 3) return send();
  for (Duration timeout = kFirstIntentTimeout;;) {
    const TimePoint start_time = Clock::now();
    ShardIntents intents;
    Status status = declare_intents(meta, entries, timeout, stop_token, intents);
    state.clear_intents();
    for (const auto& [shard, intent] : intents) state.add_intents(intent.id());
    if (status) status = send();
    if (status) return status;
    // The command may have failed before it reached each shard.
    for (const auto& [shard, intent] : intents)
      meta.call_async(op::kCancelIntent, shard, intent, {.timeout = timeout}, [](const auto&) {});
    if (status.error().posix_errno != op::kExpiredIntentErrno) return status;
    // A slow network or shard must not starve the command.
    if (Clock::now() - start_time >= timeout) timeout = std::min(3 * timeout, kMaxIntentTimeout);
  }
}

std::vector<LeaseKey> list_local_entries(const pb::Inode& record) {
  if (record.link_name().empty() || get_shard(record.link_directory()) != get_shard(record.id()))
    return {{record.id()}};
  return {{record.id()}, {record.link_directory(), record.link_name()}};
}

}  // namespace exnode::client
