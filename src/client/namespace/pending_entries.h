#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <mutex>
#include <stop_token>

#include "client/meta/meta_client.h"

namespace exnode::client {

/// The directory entries that this client's commands may have changed without its knowledge:
/// those of commands in flight, and of commands that ended with an unknown outcome. Thread-safe.
class PendingEntries {
 public:
  struct Command {
    std::vector<LeaseKey> entries;  ///< The first is on the shard that receives the command.
    TimePoint start_time;
  };
  using CommandHandle = std::list<Command>::iterator;

  explicit PendingEntries(MetaClient& meta) : meta_(meta) {}

  CommandHandle start_command(std::vector<LeaseKey> entries);
  void finish_command(CommandHandle command, bool is_outcome_known);
  /// Returns whether a command on `entry` has been in flight for over kMaxOwnChangeDelay, or has
  /// entries on two shards, each of which revokes only its own.
  bool has_overdue_command(const LeaseKey& entry);
  /// Returns once no command with an unknown outcome can still change `entry`.
  Status wait_for_abandoned_command(const LeaseKey& entry, const std::stop_token& stop_token);

 private:
  MetaClient& meta_;
  std::mutex mutex_;
  std::list<Command> commands_;  ///< In flight, oldest first.
  absl::flat_hash_map<LeaseKey, std::shared_ptr<const Command>> abandoned_commands_;
};

}  // namespace exnode::client
