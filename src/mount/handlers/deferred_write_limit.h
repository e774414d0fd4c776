#pragma once

#include <absl/container/btree_set.h>
#include <sys/types.h>

#include <memory>
#include <mutex>
#include <optional>

#include "client/file/fair_share.h"
#include "common/buffer.h"
#include "common/file.h"

namespace exnode::mount {

/// Bounds the writes that wait without a thread, each with a copy of its bytes. Past a user's share
/// of `max_byte_count`, the copies are in an unnamed local file. Thread-safe.
class DeferredWriteLimit {
 public:
  /// Counts towards the limits until it is destroyed.
  class Copy {
   public:
    Copy(const Copy&) = delete;
    Copy& operator=(const Copy&) = delete;
    ~Copy();

    bool is_spilled() const { return file_offset_.has_value(); }
    Result<Buffer> read_bytes() const;

   private:
    friend DeferredWriteLimit;

    Copy(DeferredWriteLimit& limit, client::Account account, InodeId inode, size_t size,
         std::optional<uint64_t> file_offset)
        : limit_(limit),
          inode_(inode),
          size_(size),
          file_offset_(file_offset),
          charge_(file_offset ? limit.file_space_ : limit.memory_, account, size) {}

    DeferredWriteLimit& limit_;
    const InodeId inode_;
    const size_t size_;
    const std::optional<uint64_t> file_offset_;
    client::FairShare::Charge charge_;
    Buffer bytes_;  ///< Unless it is spilled.
  };

  explicit DeferredWriteLimit(uint64_t max_byte_count) : memory_(max_byte_count) {}

  /// Returns null if the write must be refused.
  std::unique_ptr<Copy> admit_write(uid_t user, InodeId inode, std::string_view bytes);

 private:
  static constexpr uint64_t kMaxSpilledBytes = uint64_t{64} << 30;

  /// Returns the offset of an unused range of `file_`, which takes at most half of the space that
  /// is available to it. Requires `mutex_`.
  std::optional<uint64_t> allocate_range(client::Account account, size_t size);

  client::FairShare memory_;
  client::FairShare file_space_{kMaxSpilledBytes};
  std::mutex mutex_;
  absl::btree_multiset<InodeId> inodes_;
  FileDescriptor file_;  ///< Opened for the first spilled copy.
  uint64_t end_offset_ = 0;
};

}  // namespace exnode::mount
