#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/stat.h>

#include <array>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>

#include "common/clock.h"
#include "common/ids.h"

namespace exnode::mount {

/// The attributes by which the kernel decides results without fetching them first.
struct KernelAttributes {
  uint64_t size = 0;  ///< 0 except for regular files.
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;

  KernelAttributes() = default;
  explicit KernelAttributes(const struct stat& status)
      : size(S_ISREG(status.st_mode) ? status.st_size : 0),
        mode(status.st_mode),
        uid(status.st_uid),
        gid(status.st_gid) {}
  bool operator==(const KernelAttributes&) const = default;
};

/// Tracks the attributes that the kernel holds for each of its inodes. The kernel ignores a reply
/// that overlaps a write, an invalidation or another reply, and does not say so. So after a reply
/// with new values they are uncertain until refresh_attributes has read them back. Thread-safe.
class KernelInodes {
 public:
  enum class Reply : uint8_t {
    kAttributes,
    kEntry,   ///< Also adds a reference, which a FORGET request drops.
    kForced,  ///< To SETATTR; the kernel applies it even over a later reply.
  };
  /// Makes the kernel request the attributes, and returns those that it holds afterwards.
  using Probe = std::function<std::optional<KernelAttributes>()>;

  /// Must precede each reply that carries attributes.
  void record_reply(InodeId inode, const KernelAttributes& attributes, Reply reply);
  /// Must precede each reply upon which the kernel raises its size to `end_offset` by itself. Waits
  /// for refresh_attributes, which a stream of writes would otherwise starve.
  void record_write(InodeId inode, uint64_t end_offset);
  /// Drops `count` references, and returns whether none remains.
  bool forget_inode(InodeId inode, uint64_t count);

  /// Returns whether the kernel certainly holds `attributes`, or does not know `inode`.
  bool is_current(InodeId inode, KernelAttributes attributes, bool compares_size);
  /// Calls `probe` until the kernel holds `attributes` or newer ones, a bounded number of times.
  void refresh_attributes(InodeId inode, const KernelAttributes& attributes, const Probe& probe);

 private:
  struct State {
    KernelAttributes attributes;  ///< Of the last reply, and the writes since.
    uint64_t reference_count = 0;
    uint64_t change_count = 0;  ///< Of `attributes`.
    TimePoint forced_reply_time;
    bool is_certain = true;

    void set_attributes(const KernelAttributes& new_attributes);
  };
  struct alignas(64) Stripe {
    std::mutex mutex;
    std::condition_variable refresh_finished;
    std::vector<InodeId> refreshing_inodes;
    absl::flat_hash_map<InodeId, State> inodes;
  };

  Stripe& get_stripe(InodeId inode) { return stripes_[inode % stripes_.size()]; }

  std::array<Stripe, 61> stripes_;
};

}  // namespace exnode::mount
