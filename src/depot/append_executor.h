#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "depot/space_reserve.h"

namespace exnode::depot {

/// An append that has passed the checks of its request.
struct Append {
  pb::AppendRequest request;
  Buffer payload;
  /// Sends the reply, no earlier than the given end of the throttled transfer.
  std::move_only_function<void(TimePoint, Status)> complete;
  bool is_merged = false;  ///< An earlier append has executed it.
};

/// Executes appends and their syncs. On a disk that seeks, it merges the queued background appends
/// of an allocation into one sequential write, and syncs several allocations together. Thread-safe.
class AppendExecutor {
 public:
  /// `is_throttled` disables merging, which would only lengthen the intervals between replies.
  AppendExecutor(DiskStore& store, bool is_throttled)
      : store_(store), device_(store.get_device()), is_throttled_(is_throttled) {}

  /// Returns how many bytes of one allocation a background writer should have in flight, or 0.
  uint32_t get_preferred_window() const;

  /// Announces an append at its arrival. Does not block.
  std::shared_ptr<Append> add_append(Append append);
  /// Call it for each result of add_append() that is not merged, one at a time and in order for an
  /// allocation, and follow it by DiskStore::flush().
  void execute_append(const std::shared_ptr<Append>& append, TimePoint transfer_end);

 private:
  using AppendList = std::vector<std::shared_ptr<Append>>;

  /// Returns `first`, and the queued appends that continue it until they have `max_size` bytes.
  AppendList take_merged_appends(const std::shared_ptr<Append>& first, size_t max_size);
  Status write_appends(const AppendList& appends);
  void execute_foreground_append(const std::shared_ptr<Append>& append, TimePoint transfer_end);
  void execute_background_append(const std::shared_ptr<Append>& append, TimePoint transfer_end);
  /// Returns once every sync that was deferred before the call has its record in the journal's
  /// queue.
  void run_deferred_syncs();
  bool has_deferred_sync(AllocationId id);
  void add_sync_record(Result<JournalRecord> record, const std::shared_ptr<Append>& append,
                       TimePoint transfer_end);

  DiskStore& store_;
  DeviceScheduler& device_;
  SpaceReserve reserve_{store_};
  const bool is_throttled_;

  std::mutex sync_mutex_;  // Held throughout run_deferred_syncs(); taken before mutex_.
  std::mutex mutex_;
  absl::flat_hash_map<AllocationId, std::deque<std::shared_ptr<Append>>> queues_;
  size_t unwritten_count_ = 0;  // Queued background appends, and those that are being written.
  AppendList deferred_syncs_;   // Until their records are queued.
  std::atomic<bool> has_deferred_syncs_ = false;
  TimePoint sync_due_time_ = TimePoint::max();
};

}  // namespace exnode::depot
