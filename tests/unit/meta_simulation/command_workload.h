#pragma once

#include "unit/meta_simulation/model_client.h"
#include "unit/meta_simulation/scenario.h"

namespace exnode::simulation {

/// Mounts that run the real NamespaceClient, with its cache, preconditions, observed state and
/// intents, and that often die just after sending a command.
class CommandWorkload {
 public:
  /// `crash` kills the process of a host, and starts another after a downtime.
  CommandWorkload(Environment& environment, CommandBug injected_bug,
                  std::function<void(NodeId, Duration)> crash)
      : bug(injected_bug), crash_host(std::move(crash)), environment_(environment) {}

  std::unique_ptr<ModelClient> start_mount(NodeId host);

  void record_command(Tag tag, const Process& sender) { senders_[tag] = &sender; }
  /// Returns a function for the value that a read of `key`, which starts now, returns.
  std::function<void(uint64_t value)> start_read(const CacheKey& key);
  /// Checks that no command has changed a value that a read returned which had started after the
  /// death of the command's mount.
  void check_late_commands();

  const CommandBug bug;
  const std::function<void(NodeId, Duration)> crash_host;

 private:
  Environment& environment_;
  std::map<Tag, const Process*> senders_;
  std::vector<const Process*> mounts_;
  /// For a dead mount, the oldest version of a key that has been read since its death.
  std::map<std::pair<const Process*, CacheKey>, size_t> read_versions_;
};

}  // namespace exnode::simulation
