#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <sys/stat.h>

#include <array>
#include <condition_variable>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <thread>

#include "common/clock.h"
#include "common/ids.h"
#include "mount/cache/link_removals.h"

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

  /// Bounds a truncation's return. Below the timeout of the intent that waits for it.
  static constexpr Duration kTruncationReturnTimeout = 500ms;

  /// Must precede each reply that carries attributes. `version` is that of their record.
  void record_reply(const struct stat& status, uint64_t version, Reply reply);
  /// Follows record_reply. Returns the last mtime that the kernel may have applied, which
  /// `mtime_ns` replaces unless `keeps_value` is set.
  int64_t update_mtime(InodeId inode, int64_t mtime_ns, bool keeps_value);
  /// Makes refresh_attributes wait until a forced reply has been applied. Call it before the reply
  /// is computed, and pass the result to finish_forced_reply.
  uint64_t start_forced_reply(InodeId inode);
  /// Follows the reply, which wakes `thread`.
  void mark_forced_reply_sent(InodeId inode, uint64_t number, pid_t thread);
  /// Returns whether the calling thread has started a forced reply, and not sent it yet.
  bool is_preparing_forced_reply(InodeId inode);
  /// `number` is absent for a request that holds the inode's lock, which any SETATTR has released.
  void finish_forced_reply(InodeId inode, std::optional<uint64_t> number = std::nullopt);
  /// After the reply to a truncation, the kernel locks pages while it still ignores every smaller
  /// size, so a fill must not find an earlier end. This marks that interval, which ends with
  /// finish_forced_reply, unless `may_have_intent` holds. Returns whether it has done so.
  bool try_start_truncation_return(InodeId inode, const std::function<bool()>& may_have_intent);
  /// Returns when that interval ends at the latest; the clock's epoch once it has ended.
  TimePoint get_truncation_deadline(InodeId inode);
  void wait_for_truncation_return(InodeId inode);
  /// Must precede each reply upon which the kernel raises its size to `end_offset` by itself. Waits
  /// for refresh_attributes, which a stream of writes would otherwise starve.
  void record_write(InodeId inode, uint64_t end_offset);
  /// Returns a lower bound of the kernel's size once its last write has returned.
  uint64_t get_min_size(InodeId inode);
  bool may_be_shorter(InodeId inode, uint64_t size);
  /// Keeps raise_size from exceeding `size` for an older record than `version`.
  void limit_raises(InodeId inode, uint64_t size, uint64_t version);
  bool may_be_longer(InodeId inode, uint64_t size);
  /// Calls `notify`, which raises the kernel's size to its argument: `size`, unless a record after
  /// `version` has a smaller one. First waits for the forced reply that would undo this.
  void raise_size(InodeId inode, uint64_t size, uint64_t version,
                  const std::function<void(uint64_t)>& notify);
  /// While a call of raise_size is in progress, returns the size up to which the earlier ones have
  /// finished. No program has been told of a larger one.
  std::optional<uint64_t> find_size_before_raises(InodeId inode);
  /// The AbortWatchdog has raised the kernel's size to `size`. A reply may have lowered it since.
  void record_hidden_size(InodeId inode, uint64_t size);
  /// Must precede any other raise to a hidden `size`.
  void set_last_hidden_size(InodeId inode, uint64_t size);
  /// Returns 0 if the size of `inode` has never been hidden.
  uint64_t get_last_hidden_size(InodeId inode);
  /// Must precede a READ reply for pages that ends early, upon which the kernel may lower its size.
  /// Also follows a failed asynchronous write, whose successful parts did not raise that size.
  void record_smaller_size(InodeId inode, uint64_t end_offset);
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

  /// Returns false only if `predicate` holds for no owner and mode that the kernel's permission
  /// check of a request under the lock of `inode` can have read.
  bool may_have_checked(InodeId inode,
                        const std::function<bool(const KernelAttributes&)>& predicate);
  /// Returns whether the kernel may have ignored the reply that removed one of the `mode_bits` of
  /// `inode` or changed its owner or group, as it does if an invalidation overlaps the request.
  bool may_hold_revoked_access(InodeId inode, mode_t mode_bits);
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
  /// Of the oldest in a long history, it has only the lowest and the highest.
  Sizes list_possible_sizes(InodeId inode);
  /// Returns whether `offset` is between those two.
  bool may_be_forgotten_size(InodeId inode, uint64_t offset);
  /// For a write whose flags are unknown. Returns whether `offset` is the kernel's size, or may
  /// have been since the last expire_recent_sizes.
  bool is_recent_size(InodeId inode, uint64_t offset);
  uint64_t get_min_recent_size(InodeId inode);
  /// is_recent_size ignores the sizes below the end of this mount's writes. If that may affect
  /// `offset`, this lowers that end to the size of the file, which may have been truncated since.
  void limit_written_size(InodeId inode, uint64_t offset,
                          const std::function<uint64_t()>& get_file_size);
  /// Returns whether `inode` has been written, and is_recent_size has never been called.
  bool has_only_known_writes(InodeId inode);
  /// Returns the number of the last change, unless there is nothing to expire.
  std::optional<uint64_t> find_recent_change(InodeId inode);
  /// Returns the number of the last change that the kernel is known to have applied.
  uint64_t get_confirmed_change(InodeId inode);
  /// Call it once the kernel holds the size of that change, and the inode's lock has been free
  /// since. Returns false, and expires nothing, if the return of a write may have raised that size.
  bool expire_recent_sizes(InodeId inode, uint64_t change_count);

  /// Records that the kernel may cache an ACL of the extended attributes `xattr_version`.
  void record_acl(InodeId inode, uint64_t xattr_version);
  /// Returns whether the kernel may cache an ACL of another version than `xattr_version`.
  bool has_outdated_acl(InodeId inode, uint64_t xattr_version);
  /// Calls `invalidate`, which makes the kernel forget the attributes and ACLs of `inode`.
  void invalidate_attributes(InodeId inode, const std::function<void()>& invalidate);

  LinkRemovals& get_link_removals() { return link_removals_; }

 private:
  enum class CopyStage : uint8_t { kNone, kStarting, kSizeValid };
  /// A write that may return after the size has fallen, and then raises it to `end_offset` again.
  struct TruncatedWrite {
    uint64_t end_offset = 0;
    uint64_t change_count = 0;  ///< Of that fall.
  };
  struct SizeRange {
    uint64_t min_size = UINT64_MAX;
    uint64_t max_size = 0;

    bool contains(uint64_t size) const { return min_size <= size && size <= max_size; }
    void add_size(uint64_t size) { *this = {std::min(min_size, size), std::max(max_size, size)}; }
  };
  /// Covers the sizes that have left State::former_sizes for lack of space.
  struct ForgottenSizes {
    SizeRange all;
    SizeRange recent;  ///< Those that were recent then, and may still be.
  };
  struct State {
    KernelAttributes attributes;  ///< Of the last reply, and the writes since.
    uint64_t version = 0;         ///< Of the record behind `attributes`.
    uint64_t reference_count = 0;
    uint64_t change_count = 0;            ///< Of `attributes`.
    uint64_t confirmed_change_count = 0;  ///< At the start of the last probe that matched.
    uint64_t min_size = 0;
    uint64_t written_size = 0;    ///< The highest end of the own writes since the last truncation.
    uint64_t raised_size = 0;     ///< Likewise of the finished calls of raise_size.
    uint64_t newest_version = 0;  ///< Unlike `version`, a late reply does not lower it.
    uint64_t newest_size = 0;     ///< At `newest_version`.
    uint64_t last_hidden_size = 0;
    TimePoint forced_reply_time;
    TimePoint truncation_return_deadline;
    Sizes former_sizes;  ///< Those that a write in progress may have read.
    std::unique_ptr<ForgottenSizes> forgotten_sizes;
    std::optional<int64_t> mtime_ns;  ///< See update_mtime.
    std::optional<uint64_t> acl_version;
    uint64_t acl_count = 0;          ///< The calls of record_acl.
    uint16_t recent_size_count = 0;  ///< The suffix of `former_sizes` for is_recent_size.
    bool has_unknown_flags = false;  ///< is_recent_size has been called.
    uint8_t sweep_count = 0;         ///< Since the last reply; wraps around.
    bool is_certain = true;
    bool has_unapplied_resize = false;  ///< The last forced reply may not have been applied.
    CopyStage copy_stage = CopyStage::kNone;
    bool has_unapplied_write = false;  ///< The last one that raised the size may not have returned.
    uint64_t last_write_end = 0;       ///< 0 once it has moved to `truncated_write`.
    TruncatedWrite truncated_write;

    std::span<const uint64_t> list_recent_sizes() const;
    Sizes list_possible_sizes() const;
    void add_former_size(uint64_t size);
    void clear_former_sizes();
    void offer_size(uint64_t size, uint64_t size_version);
    void set_attributes(const KernelAttributes& new_attributes, uint64_t new_version);
  };
  struct ForcedReply {
    uint64_t number = 0;
    std::thread::id handler;  ///< Until it is sent.
    pid_t caller = 0;
    TimePoint send_time;
  };
  struct RunningRaise {
    InodeId inode = 0;
    uint64_t size = 0;
    uint64_t previous_size = 0;  ///< See find_size_before_raises.
  };
  struct alignas(64) Stripe {
    std::mutex mutex;
    std::condition_variable changed;
    uint64_t forced_reply_count = 0;
    absl::flat_hash_map<InodeId, ForcedReply> unapplied_replies;
    std::vector<InodeId> refreshing_inodes;
    std::list<RunningRaise> running_raises;
    absl::flat_hash_map<InodeId, State> inodes;
    absl::flat_hash_map<InodeId, struct stat> special_statuses;
    /// Those whose owner, group or mode a reply has replaced since the last forced one.
    absl::flat_hash_map<InodeId, std::vector<KernelAttributes>> former_permissions;

    void record_former_permissions(InodeId inode, const KernelAttributes& held,
                                   const KernelAttributes& next);
    std::optional<uint64_t> find_size_before_raises(InodeId inode) const;
  };

  /// Waits for the calls of raise_size that could undo a change to `size`.
  static void wait_for_raises(Stripe& stripe, std::unique_lock<std::mutex>& lock, InodeId inode,
                              uint64_t size);
  /// Waits until the kernel has applied the present forced reply of another thread.
  static void wait_for_forced_reply(Stripe& stripe, std::unique_lock<std::mutex>& lock,
                                    InodeId inode);
  /// Returns the result of `function` for the locked state of `inode`, or for a default one.
  template <typename Function>
  auto access_state(InodeId inode, Function function);
  Stripe& get_stripe(InodeId inode) { return stripes_[inode % stripes_.size()]; }

  std::array<Stripe, 61> stripes_;
  LinkRemovals link_removals_;
};

}  // namespace exnode::mount
