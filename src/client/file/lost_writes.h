#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "client/file/byte_map.h"
#include "common/error.h"
#include "common/ids.h"

namespace exnode::client {

/// Accepted writes that were dropped without a known commit.
struct LostWrite {
  Error cause;
  uint64_t byte_count = 0;
  FileRange range;  ///< Includes every offset at which a read's result changes with the loss.
  bool is_append = false;  ///< No read has returned such bytes.
};

/// The losses of one open file. A handle is concerned by those after the count at its opening,
/// which it passes as `known_count`. Thread-safe.
class LossHistory {
 public:
  void add_loss(const LostWrite& loss);
  uint64_t get_count() const { return count_; }

  /// Fails with the cause of the last loss, unless it is known.
  Status check_file(uint64_t known_count);
  /// Fails if a loss that is not known overlaps `range`.
  Status check_range(uint64_t known_count, FileRange range, bool includes_appends);

 private:
  std::atomic<uint64_t> count_ = 0;
  std::mutex mutex_;
  /// The last losses. The first element also covers all earlier ones.
  std::vector<LostWrite> losses_;
};

/// The files of a mount that lost a write of which no application has been told. An entry outlives
/// the file's handles and the session. Thread-safe.
class UnreportedLosses {
 public:
  void add_file(InodeId inode, const Error& cause);
  void remove_file(InodeId inode);
  /// Fails with the cause if `inode` has an entry.
  Status check_file(InodeId inode);

 private:
  /// An Error without its message, which was logged, so that an entry takes 16 bytes.
  struct Cause {
    ErrorCode code = ErrorCode::kIo;
    int posix_errno = 0;
  };

  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  absl::flat_hash_map<InodeId, Cause> causes_;
};

}  // namespace exnode::client
