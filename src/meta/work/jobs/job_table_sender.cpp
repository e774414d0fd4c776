#include "meta/work/jobs/job_table_sender.h"

#include "meta/work/jobs/job_table.h"

namespace exnode::meta {

void JobTableSender::send_table(ShardId shard, Callback callback) {
  const auto [entry, is_idle] = next_callbacks_.try_emplace(shard);
  is_idle ? start_call(shard, {std::move(callback)}) : entry->second.push_back(std::move(callback));
}

void JobTableSender::start_call(ShardId shard, std::vector<Callback> callbacks) {
  context_.call_shard(op::kSetShardJobs, shard, load_job_table(*context_.get_snapshot()),
                      [this, shard, callbacks = std::move(callbacks)](Result<pb::Empty> reply) {
                        for (const Callback& callback : callbacks) callback(reply);
                        auto next = std::exchange(next_callbacks_.at(shard), {});
                        if (!next.empty()) return start_call(shard, std::move(next));
                        next_callbacks_.erase(shard);
                      });
}

}  // namespace exnode::meta
