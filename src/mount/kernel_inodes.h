#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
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
  enum class SizeCheck : uint8_t {
    kNone,
    /// Own writes and truncations count as applied. That suffices for writers, which use the size
    /// only under the inode's lock: for RWF_APPEND, and to truncate after a failed AIO write.
    kUnderLock,
    kExact,
  };
  /// Makes the kernel request the attributes, and returns those that it holds afterwards.
  using Probe = std::function<std::optional<KernelAttributes>()>;
  using Sizes = absl::InlinedVector<uint64_t, 2>;

  /// Must precede each reply that carries attributes. `version` is that of their record.
  void record_reply(const struct stat& status, uint64_t version, Reply reply);
  /// Makes refresh_attributes wait until a forced reply has been applied. Call it before the reply
  /// is computed, and pass the result to finish_forced_reply.
  uint64_t start_forced_reply(InodeId inode);
  /// `number` is absent for a request that holds the inode's lock, which any SETATTR has released.
  void finish_forced_reply(InodeId inode, std::optional<uint64_t> number = std::nullopt);
  /// Must precede each reply upon which the kernel raises its size to `end_offset` by itself. Waits
  /// for refresh_attributes, which a stream of writes would otherwise starve.
  void record_write(InodeId inode, uint64_t end_offset);
  /// For a request that the kernel sends only after the earlier writes have returned.
  void finish_writes(InodeId inode);
  /// Drops `count` references, and returns whether none remains.
  bool forget_inode(InodeId inode, uint64_t count);
  /// Ages stripe `stripe_number` modulo 61, and returns the inodes that have had no reply since its
  /// previous sweep. One that the kernel keeps is returned at doubling intervals. Returns none
  /// while the kernel holds under about 4,000 inodes.
  std::vector<InodeId> sweep_stripe(size_t stripe_number);
  /// Returns the last reply for an inode that is not a regular file.
  std::optional<struct stat> find_special_status(InodeId inode);

  /// Returns whether the kernel certainly holds `attributes`, or does not know `inode`.
  bool is_current(InodeId inode, KernelAttributes attributes, SizeCheck size_check);
  /// Calls `probe` until the kernel holds `attributes` or newer ones, a bounded number of times.
  /// Returns false if the kernel kept an old size. `waits_for_forced_reply` must be false in a
  /// request that may hold the inode's lock.
  bool refresh_attributes(InodeId inode, const KernelAttributes& attributes, uint64_t version,
                          const Probe& probe, bool waits_for_forced_reply = true);

  /// Returns whether the kernel's size includes every change that the last reply does, other than
  /// those of this mount's calls in progress.
  bool has_valid_size(InodeId inode);
  /// The kernel ignores replies during a copy. If `synchronize` confirms its size, that stays valid
  /// until finish_copy or an invalidation.
  void start_copy(InodeId inode, const std::function<bool()>& synchronize);
  void finish_copy(InodeId inode);

  /// Returns the sizes that the kernel may have held since the last write; the last is the latest.
  Sizes list_possible_sizes(InodeId inode);

  /// Records that the kernel may cache an ACL of the extended attributes `xattr_version`.
  void record_acl(InodeId inode, uint64_t xattr_version);
  /// Returns whether the kernel may cache an ACL of another version than `xattr_version`.
  bool has_outdated_acl(InodeId inode, uint64_t xattr_version);
  /// Calls `invalidate`, which makes the kernel forget the attributes and ACLs of `inode`.
  void invalidate_attributes(InodeId inode, const std::function<void()>& invalidate);

 private:
  enum class CopyStage : uint8_t { kNone, kStarting, kSizeValid };
  struct State {
    KernelAttributes attributes;  ///< Of the last reply, and the writes since.
    uint64_t version = 0;         ///< Of the record behind `attributes`.
    uint64_t reference_count = 0;
    uint64_t change_count = 0;  ///< Of `attributes`.
    TimePoint forced_reply_time;
    Sizes former_sizes;  ///< Those that a write in progress may have read.
    std::optional<uint64_t> acl_version;
    uint64_t acl_count = 0;   ///< The calls of record_acl.
    uint8_t sweep_count = 0;  ///< Since the last reply; wraps around.
    bool is_certain = true;
    bool has_unapplied_resize = false;  ///< The last forced reply may not have been applied.
    CopyStage copy_stage = CopyStage::kNone;
    bool has_unapplied_write = false;  ///< The last one that raised the size may not have returned.

    void set_attributes(const KernelAttributes& new_attributes, uint64_t new_version);
  };
  struct alignas(64) Stripe {
    std::mutex mutex;
    std::condition_variable changed;
    uint64_t forced_reply_count = 0;
    absl::flat_hash_map<InodeId, uint64_t> unapplied_replies;  ///< The number of each.
    std::vector<InodeId> refreshing_inodes;
    uint64_t probe_count = 0;
    std::vector<std::pair<InodeId, uint64_t>> running_probes;  ///< With the number of each.
    absl::flat_hash_map<InodeId, State> inodes;
    absl::flat_hash_map<InodeId, struct stat> special_statuses;
  };

  /// Returns after `probe` and all probes of `inode` that overlapped it.
  static std::optional<KernelAttributes> run_probe(Stripe& stripe,
                                                   std::unique_lock<std::mutex>& lock,
                                                   InodeId inode, const Probe& probe);
  /// Returns the result of `function` for the locked state of `inode`, or for a default one.
  template <typename Function>
  auto access_state(InodeId inode, Function function);
  Stripe& get_stripe(InodeId inode) { return stripes_[inode % stripes_.size()]; }

  std::array<Stripe, 61> stripes_;
};

}  // namespace exnode::mount
