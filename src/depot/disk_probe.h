#pragma once

#include <condition_variable>
#include <thread>

#include "depot/disk_store.h"
#include "depot/health_state.h"

namespace exnode::depot {

/// Fails unless the device of `store` can be read, and `directory` still has its files. Blocks.
Status check_disk_reading(const std::filesystem::path& directory, DiskStore& store);

/// Tests with real I/O, every few seconds, that a store's disk can be read and written. The I/O
/// runs on its own thread, so that a hung disk does not stop the heartbeats that report it.
class DiskProbe {
 public:
  DiskProbe(std::filesystem::path directory, DiskStore& store);

  /// Records the result of the last probe, the delay of the current one, and any failed request of
  /// the store, which also starts a probe. Does not block. One thread at a time.
  void record_faults(HealthState& state, TimePoint now);

 private:
  struct Step {
    std::string_view subject;
    Condition hang_condition = pb::DepotHealth::CONDITION_OK;
    TimePoint start_time;
  };

  void run(const std::stop_token& stop_token);
  Fault probe_disk();
  void begin_step(std::string_view subject, Condition hang_condition);
  Status check_writing();
  Status check_file_creation();
  /// Looks for damaged allocation files, and goes on for as long as it finds some.
  void sample_allocations();
  /// Checks the file's size and its first block. Returns whether the allocation is damaged.
  bool detect_damage(const AllocationInfo& allocation);

  const std::filesystem::path directory_;
  DiskStore& store_;
  // Of the probing thread.
  const TimePoint start_time_ = Clock::now();
  const Buffer block_ = Buffer::allocate(kBlockSize);
  AllocationId next_sampled_id_ = 0;
  // Of the thread that calls record_faults().
  uint64_t write_count_ = 0;
  TimePoint write_time_;

  std::mutex mutex_;
  std::condition_variable_any wake_up_;
  bool is_probe_requested_ = false;
  std::optional<Step> step_;
  Fault fault_;
  std::jthread thread_;
};

}  // namespace exnode::depot
