#pragma once

#include <atomic>
#include <charconv>
#include <mutex>
#include <string>
#include <vector>

#include "common/file.h"
#include "raft/host.h"

namespace exnode::raft {

/// Reports the index at which a command was applied, or why it was not.
class CallbackProposal final : public Proposal {
 public:
  using Callback = std::move_only_function<void(Result<Index>)>;

  explicit CallbackProposal(Callback callback) : callback_(std::move(callback)) {}
  void fail(const Error& error) override { callback_(std::unexpected(error)); }

  static void complete(CommittedEntry& entry) {
    if (entry.proposal) static_cast<CallbackProposal&>(*entry.proposal).callback_(entry.index);
  }

 private:
  Callback callback_;
};

/// A state machine whose state is the concatenation of its commands. Like a store without a
/// write-ahead log, it is durable only as far as its last flush.
class ConcatenatingMachine final : public StateMachine {
 public:
  explicit ConcatenatingMachine(std::filesystem::path path) : path_(std::move(path)) {
    load_state();
  }

  void apply_entries(std::span<CommittedEntry> entries) override {
    for (CommittedEntry& entry : entries) {
      std::unique_lock lock(mutex_);
      CHECK(entry.index == ++applied_index_);
      contents_ += entry.data.get_view();
      lock.unlock();
      CallbackProposal::complete(entry);
    }
  }
  Index get_durable_index() override { return durable_index_; }
  void request_flush() override {
    CHECK(save_state(path_));
    durable_index_ = applied_index_;
  }
  Status create_checkpoint(const std::filesystem::path& directory) override {
    TRY(exnode::create_directories(directory));
    TRY(replace_file(directory / "empty", ""));
    return save_state(directory / "state");
  }
  Status install_checkpoint(const std::filesystem::path& directory, Index) override {
    CHECK(std::filesystem::exists(directory / "empty"));
    std::filesystem::rename(directory / "state", path_);
    ++install_count;  // Before the contents become visible.
    load_state();
    return {};
  }
  void handle_leadership_gain(Term) override { CHECK(!is_leading.exchange(true)); }
  void handle_leadership_loss() override { CHECK(is_leading.exchange(false)); }

  std::string get_contents() {
    const std::lock_guard lock(mutex_);
    return contents_;
  }

  std::atomic<bool> is_leading = false;
  std::atomic<int> install_count = 0;

 private:
  Status save_state(const std::filesystem::path& path) {
    return replace_file(path, fmt::format("{} {}", applied_index_, contents_));
  }

  void load_state() {
    const std::string state = read_file(path_).value_or("0 ");
    const std::lock_guard lock(mutex_);
    contents_ = std::from_chars(state.data(), state.data() + state.size(), applied_index_).ptr + 1;
    durable_index_ = applied_index_;
  }

  const std::filesystem::path path_;
  std::mutex mutex_;
  std::string contents_;
  Index applied_index_ = 0;
  Index durable_index_ = 0;
};

}  // namespace exnode::raft
