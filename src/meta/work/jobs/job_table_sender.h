#pragma once

#include <map>
#include <vector>

#include "meta/leader_service.h"

namespace exnode::meta {

/// Sends shard 0's job table to other shards. The table's size follows the number of jobs, so the
/// requests during one call to a shard share the next.
class JobTableSender {
 public:
  using Callback = std::function<void(const Result<pb::Empty>&)>;

  explicit JobTableSender(LeaderContext& context) : context_(context) {}

  /// `callback` gets the outcome of a call with the current table or a later one.
  void send_table(ShardId shard, Callback callback);

 private:
  void start_call(ShardId shard, std::vector<Callback> callbacks);

  LeaderContext& context_;
  /// Has an element for each shard with a call in progress.
  std::map<ShardId, std::vector<Callback>> next_callbacks_;
};

}  // namespace exnode::meta
