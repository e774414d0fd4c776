#include "client/namespace/pending_entries.h"

#include <algorithm>

#include "protocol/operations/namespace.h"
#include "protocol/operations/session.h"

namespace exnode::client {

PendingEntries::CommandHandle PendingEntries::start_command(std::vector<LeaseKey> entries) {
  const std::lock_guard lock(mutex_);
  return commands_.insert(commands_.end(), {std::move(entries), Clock::now()});
}

void PendingEntries::finish_command(CommandHandle command, bool is_outcome_known) {
  const std::lock_guard lock(mutex_);
  if (!is_outcome_known) {
    const auto abandoned = std::make_shared<const Command>(std::move(*command));
    for (const LeaseKey& entry : abandoned->entries) abandoned_commands_[entry] = abandoned;
  }
  commands_.erase(command);
}

bool PendingEntries::has_overdue_command(const LeaseKey& entry) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = Clock::now();
  return std::ranges::any_of(commands_, [&](const Command& command) {
    const auto& entries = command.entries;
    return std::ranges::count(entries, entry) > 0 &&
           (now - command.start_time > kMaxOwnChangeDelay ||
            get_shard(entries.front().inode) != get_shard(entries.back().inode));
  });
}

Status PendingEntries::wait_for_abandoned_command(const LeaseKey& entry,
                                                  const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const auto position = abandoned_commands_.find(entry);
  if (position == abandoned_commands_.end()) return {};
  const std::shared_ptr<const Command> command = position->second;
  lock.unlock();

  // After the fence, the command has either begun its transaction or never will. The transaction
  // keeps the coordinator's entry locked until it has locked or changed all others.
  const LeaseKey& coordinator_entry = command->entries.front();
  const ShardId shard = get_shard(coordinator_entry.inode);
  const auto fence = meta_.call(op::kFenceCommands, shard, {}, {.stop_token = stop_token});
  // The end of a session fences its commands too.
  if (!fence && fence.error().code != ErrorCode::kSessionExpired) {
    return std::unexpected(fence.error());
  }
  pb::LookupRequest lookup;
  lookup.set_directory(coordinator_entry.inode);
  lookup.set_name(coordinator_entry.name);
  const auto reply = meta_.call(op::kLookup, shard, lookup, {.stop_token = stop_token});
  if (!reply && reply.error().code != ErrorCode::kPosix) return std::unexpected(reply.error());

  lock.lock();
  absl::erase_if(abandoned_commands_, [&](const auto& item) { return item.second == command; });
  return {};
}

}  // namespace exnode::client
