#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <array>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <vector>

#include "common/clock.h"
#include "common/ids.h"
#include "proto/inode.pb.h"

namespace exnode::mount {

/// Tracks which data version the kernel's cached pages of each regular file belong to, and drops
/// them when it changes. Thread-safe.
///
/// Dropping pages waits for the reads and writes that lock them and writes dirty ones back, so it
/// must not run on an I/O thread or inside a READ, cached WRITE or SETATTR request. Like
/// extend_file, it makes the kernel ignore the reply to any pending GETATTR of the file.
class PageCache {
 public:
  struct OpenFile {
    InodeId inode = 0;
    uint32_t open_count = 0;
    uint32_t writer_count = 0;
    bool has_reader = false;               ///< mmap and sendfile need a continuous lease.
    std::optional<uint64_t> data_version;  ///< Of the pages.
    uint64_t last_fill = 0;                ///< A sequence number from Stripe::fill_count.
    uint64_t last_dropped_fill = 0;        ///< The last fill that a completed drop has covered.

    bool has_pages() const { return last_fill > last_dropped_fill; }
  };
  enum class Access : uint8_t { kRead, kCachedWrite, kDirectWrite };

  explicit PageCache(fuse_session* session) : session_(session) {}

  /// Registers a handle, drops outdated pages and ends the kernel's attribute timeout.
  void open_file(const pb::Inode& record, Access access);
  void close_file(InodeId inode, Access access);
  /// The kernel evicted the inode.
  void forget_file(InodeId inode);

  /// Must precede the reply to a request that puts bytes into pages.
  void record_fill(InodeId inode, bool is_read);
  /// Makes the next validation drop the pages.
  void mark_outdated(InodeId inode);
  /// Drops the pages unless they belong to `record`.
  void validate_pages(const pb::Inode& record);
  /// Drops the pages that overlap the range; `length` 0 extends it to the end of the file.
  void drop_pages(InodeId inode, uint64_t offset = 0, uint64_t length = 0);

  /// Must precede each reply that carries the size of a regular file. `is_forced` marks a SETATTR
  /// reply, which the kernel applies even over a newer size.
  void record_reported_size(InodeId inode, uint64_t size, bool is_forced = false);
  /// Must follow each request after which the kernel raises its size to `size` by itself.
  void record_written_size(InodeId inode, uint64_t size);
  /// Returns the largest size that the kernel may assume.
  uint64_t get_size_limit(InodeId inode);
  /// A reply is about to replace the kernel's size, which was at most `old_limit`, by `size`.
  void lower_size_limit(InodeId inode, uint64_t old_limit, uint64_t size);
  /// Makes the kernel assume at least `size`. A reply cannot ensure that: the kernel ignores its
  /// attributes if a write or an invalidation overlapped the request, and mmap and sendfile send no
  /// request.
  /// Does nothing if the record of `version`, from which `size` comes, predates a SETATTR reply.
  void extend_file(InodeId inode, uint64_t size, uint64_t version);
  /// Must precede a SETATTR reply with the record of `version`, so that no extension to an older
  /// size reaches the kernel after it.
  void fence_extensions(InodeId inode, uint64_t version);
  /// Precedes any other reply with attributes. The kernel applies a larger size before it drops the
  /// old last page, so a concurrent read would see that page's padding. This extends the file
  /// first, unless the reply has new permissions, which the kernel would then ignore.
  void prepare_growth(const pb::Inode& record, uint64_t size);

  std::optional<OpenFile> find_open_file(InodeId inode);
  std::vector<OpenFile> list_open_files();

 private:
  struct KernelSize {
    uint64_t lower_bound = 0;
    uint64_t upper_bound = 0;
    uint64_t last_reported = 0;
    std::array<uint32_t, 3> permissions{};  ///< Mode, owner and group at the last prepare_growth.
    uint64_t fenced_version = 0;
    TimePoint unstable_until;  ///< A lower size may still be on its way to the kernel.
  };
  struct alignas(64) Stripe {
    std::mutex mutex;
    std::condition_variable extension_finished;
    std::vector<InodeId> extending_inodes;
    uint64_t fill_count = 0;
    absl::flat_hash_map<InodeId, OpenFile> open_files;
    absl::flat_hash_map<InodeId, OpenFile> closed_files;    ///< Only those with pages.
    absl::flat_hash_map<InodeId, KernelSize> kernel_sizes;  ///< Of the kernel's cached inodes.
  };

  Stripe& get_stripe(InodeId inode) { return stripes_[inode % stripes_.size()]; }

  fuse_session* const session_;
  std::array<Stripe, 31> stripes_;
};

}  // namespace exnode::mount
