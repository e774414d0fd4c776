#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>

#include "common/buffer.h"
#include "common/error.h"
#include "raft/types.h"

namespace exnode::raft {

/// The proposer's context for one command. It either returns in the command's CommittedEntry or
/// has fail() called once.
class Proposal {
 public:
  virtual ~Proposal() = default;
  /// kNotLeader: the command may still commit, without this context. kBusy and kInvalidArgument:
  /// it was not appended. Runs inside propose() or on the apply thread, with no Raft lock held.
  virtual void fail(const Error& error) = 0;
};

struct CommittedEntry {
  Index index = 0;
  Term term = 0;
  Buffer data;                         ///< Empty for Raft's own entries, which only take an index.
  std::unique_ptr<Proposal> proposal;  ///< Null unless proposed here in the current leadership.
};

/// The replicated state of one group. Unless noted, methods run on the group's apply thread, in
/// log order and with no Raft lock held, so they may call the Group.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  /// Applies consecutive entries and stores the last index atomically with their effects.
  virtual void apply_entries(std::span<CommittedEntry> entries) = 0;

  /// Returns the applied index that survives a crash; 0 for a new store. Just after the store is
  /// opened, it must equal the applied index: entries are replayed from the next one.
  virtual Index get_durable_index() = 0;

  /// Starts to make everything applied durable, so that the log can be truncated. Should not
  /// block. The Host polls get_durable_index() and repeats the request if necessary.
  virtual void request_flush() = 0;

  /// Creates `directory` with a copy of all applied state in regular files, without
  /// subdirectories. The directory is below the Host's own, so hard links work.
  virtual Status create_checkpoint(const std::filesystem::path& directory) = 0;

  /// Reads all of a checkpoint from create_checkpoint(); kCorrupt if it is damaged. Runs on another
  /// thread.
  virtual Status verify_checkpoint(const std::filesystem::path& /*directory*/) { return {}; }

  /// Fails if a peer's checkpoint lacks confirmed changes that are applied here. Runs on another
  /// thread.
  virtual Status check_checkpoint_lineage(const std::filesystem::path& /*directory*/) { return {}; }

  /// Replaces all state, atomically and durably, with a peer's checkpoint taken at `index`. The
  /// files are already synced; the directory may be renamed. An error stops the process.
  virtual Status install_checkpoint(const std::filesystem::path& directory, Index index) = 0;

  /// This replica leads `term` and has applied every entry of earlier terms.
  virtual void handle_leadership_gain(Term term) = 0;

  /// Follows each handle_leadership_gain(), after the term's open proposals have failed.
  virtual void handle_leadership_loss() = 0;

  /// A planned transfer is about to start. Call `proceed` once, from any thread, for example after
  /// revoking cache leases. If the transfer is then abandoned, or `proceed` takes more than a few
  /// seconds, handle_transfer_abort() follows instead of handle_leadership_loss().
  virtual void prepare_leadership_transfer(std::function<void()> proceed) { proceed(); }
  virtual void handle_transfer_abort() {}
};

}  // namespace exnode::raft
