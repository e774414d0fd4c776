#pragma once

#include <optional>
#include <vector>

#include "client/file/byte_map.h"
#include "common/clock.h"

namespace exnode::client {

/// Decides when the scattered reads of one handle should fetch a whole region of the file: once
/// they have waited about as long for that region as its transfer takes. A wrong guess therefore
/// at most doubles their cost (journal/read-around.md). Not thread-safe.
class ReadAroundPolicy {
 public:
  static constexpr uint64_t kRegionLength = 8 * kMiB;
  /// A shorter wait has had no seek.
  static constexpr Duration kMinSeekTime = 2ms;
  /// A longer read already transfers enough for its seek.
  static constexpr uint64_t kMaxReadLength = 128 * kKiB;

  /// Records a read at `offset` that has waited for `wait_time`. Returns its region if that should
  /// be fetched now.
  std::optional<FileRange> record_miss(uint64_t offset, uint64_t file_size, Duration wait_time);

 private:
  struct Region {
    uint64_t index = 0;
    Duration wait_time{};
  };

  std::vector<Region> regions_;  ///< The most recently missed last.
};

}  // namespace exnode::client
