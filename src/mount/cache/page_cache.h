#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>
#include <fuse_lowlevel.h>

#include <array>
#include <atomic>
#include <bitset>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "client/file/byte_map.h"
#include "common/clock.h"
#include "common/ids.h"
#include "common/task_pool.h"
#include "mount/cache/directory_nodes.h"
#include "proto/inode.pb.h"

namespace exnode::mount {

/// Tracks the open files and directories, and which data version the kernel's pages of each file
/// belong to. Only mappings, and sendfile on older kernels, use pages. Thread-safe.
///
/// Dropping pages waits for the READs that lock them and writes dirty ones back, so it must not run
/// on an I/O thread or inside a READ, a truncation or the WRITE of a page.
class PageCache {
 public:
  static constexpr size_t kUserClassCount = 61;

  /// The last run of single-page WRITEs at rising offsets, each sent just after the previous reply.
  struct SerialWrites {
    uint32_t count = 0;
    uint64_t end_offset = 0;
    TimePoint reply_time;
  };
  struct CachedFile {
    InodeId inode = 0;
    uint32_t open_count = 0;
    uint32_t reader_count = 0;
    uint32_t writer_count = 0;
    uint32_t read_write_count = 0;      ///< Only these handles allow a writable shared mapping.
    uint64_t data_version = 0;          ///< The pages include every change up to this one.
    uint32_t outdated_count = 0;        ///< The calls of mark_outdated.
    uint32_t validated_count = 0;       ///< Those that a validation has covered.
    TimePoint lease_expiry;             ///< Until then, other mounts' changes wait for this mount.
    uint64_t leased_data_version = 0;   ///< Of the newest record that a lease has covered.
    bool is_shard_unreachable = false;  ///< See record_unreachable_shard.
    SerialWrites serial_writes;
    uint64_t seek_count = 0;           ///< The calls of start_seek.
    uint64_t finished_seek_count = 0;  ///< Those whose callers are known to have read the size.
    bool has_had_writer = false;
    bool has_finished_copy = false;              ///< See try_finish_copy.
    std::bitset<kUserClassCount> mapping_users;  ///< See record_mapping_user.
    uint64_t last_fill = 0;                      ///< A sequence number from Stripe::fill_count.
    uint64_t last_dropped_fill = 0;   ///< The last fill that a completed drop has covered.
    bool has_remote_changes = false;  ///< See record_remote_change.
    TimePoint activation_time;        ///< The clock's epoch while the file is idle.

    bool is_idle() const { return activation_time == TimePoint(); }
    bool has_pages() const { return last_fill > last_dropped_fill; }
    /// Returns whether the kernel may hold stores that no WRITE has delivered yet.
    bool may_have_dirty_pages() const { return read_write_count > 0 && last_fill > 0; }
  };
  /// To the contents of a regular file; a directory handle has none.
  struct Access {
    bool can_read = false;
    bool can_write = false;
  };

  /// Ends an Activity.
  using Hold = std::shared_ptr<void>;
  enum class Activity : uint8_t {
    kFill,                    ///< A READ that locks pages, or a kDelayedWrite.
    kDelayedWrite,            ///< See delay_page_write.
    kInvalidation,            ///< A drop, until the kernel has finished it.
    kRepeatableRead,          ///< See run_repeatable_read.
    kBackgroundNotification,  ///< One for which no caller waits any more.
    kTruncation,              ///< A kResize during which the kernel writes no page back.
    kNotification,            ///< One that waits for the locks of pages.
    kFlush,                   ///< See start_flush.
    kSizeHiding,              ///< See try_start_hiding.
    kReadValidation,          ///< See start_read_validation.
    kResize,                  ///< A request during which the kernel ignores sizes in other replies.
  };

  PageCache(fuse_session* session, DirectoryNodes& nodes) : session_(session), nodes_(nodes) {}

  /// Waits for the notifications in progress, so requests must still be served.
  void stop() { notifiers_.stop(); }

  void open_file(InodeId inode, Access access);
  /// Drops the pages with the last handle, since no lease covers them any more. With
  /// `may_keep_pages`, they stay for the next open to validate, unless the file has had a writer.
  void close_file(InodeId inode, Access access, bool may_keep_pages = false);
  /// For an inode that the kernel has evicted, together with the pages that close_file has kept.
  void forget_inode(InodeId inode);

  /// Must be held until the reply to a request that fills the pages of `range`. Their bytes must be
  /// at least as new as `data_version`.
  [[nodiscard]] Hold start_fill(InodeId inode, client::FileRange range, uint64_t data_version);
  /// Calls `read` for the caller's fill. After `delay`, no drop or raise_size waits for its pages.
  /// Returns false if one has passed them, so that the bytes must be read again.
  bool run_repeatable_read(InodeId inode, client::FileRange range, Duration delay,
                           absl::FunctionRef<void()> read);
  /// Calls `wait` for the WRITE of the pages in `range`, unless this mount is dropping them, or the
  /// WRITE continues a long run of SerialWrites. In both cases the kernel writes one page at a
  /// time, and a commit for each would take minutes. Stops `stop_source` once many later WRITEs of
  /// the file are waiting.
  void delay_page_write(InodeId inode, client::FileRange range, std::stop_source stop_source,
                        absl::FunctionRef<void()> wait);
  /// Ends the delays of the WRITEs that overlap `range`, and prevents new ones while it is held.
  [[nodiscard]] Hold stop_delayed_writes(InodeId inode, client::FileRange range);
  [[nodiscard]] Hold start_truncation(InodeId inode) {
    return start_activity(inode, Activity::kTruncation);
  }
  [[nodiscard]] Hold start_resize(InodeId inode) {
    return start_activity(inode, Activity::kResize);
  }
  /// For a request that saves the file. It may hold the inode's lock while it waits for other
  /// mounts.
  [[nodiscard]] Hold start_flush(InodeId inode) { return start_activity(inode, Activity::kFlush); }
  /// For a SEEK_END, whose caller reads the kernel's size at any time until it releases the inode's
  /// lock. Waits for try_start_hiding's holders, and excludes new ones until finish_seeks.
  void start_seek(InodeId inode);
  /// Records that the inode's lock has been free since the first `count` calls of start_seek.
  void finish_seeks(InodeId inode, uint64_t count = UINT64_MAX);
  /// Must be held while the kernel is given a false size. Returns nullopt during a SEEK_END.
  std::optional<Hold> try_start_hiding(InodeId inode);
  /// Waits for the previous holder, so that concurrent direct READs share one validation.
  /// Returns nullopt if `stop_token` ends that wait.
  std::optional<Hold> start_read_validation(InodeId inode, const std::stop_token& stop_token);
  /// Returns for how long the oldest such activity has run, if there is one.
  std::optional<Duration> find_activity_age(InodeId inode, Activity activity);
  /// For a fill by `user` of pages that may become dirty.
  void record_mapping_user(InodeId inode, uid_t user);
  /// May also be true for a user whose ID has the same remainder as such a user's.
  bool may_have_writable_mapping(uid_t user) const {
    return mapped_file_counts_[user % kUserClassCount] > 0;
  }
  /// Must be held by a write that may wait for a page. Returns nullopt if too many do for too long.
  std::optional<Hold> admit_write();
  void extend_lease(const pb::Inode& record, Duration remaining);
  /// For a file without a lease whose shard has not answered. Lasts until extend_lease.
  void record_unreachable_shard(InodeId inode);
  /// Must precede the reply to a COPY_FILE_RANGE, after which the kernel discards the target's
  /// pages, even dirty ones. Returns false if a handle allows stores to them.
  bool try_finish_copy(InodeId inode);

  /// Makes the next validation drop all pages. Ignores a closed file.
  void mark_outdated(InodeId inode);
  /// For a validation that finds, or cannot exclude, a change by another mount.
  void record_remote_change(InodeId inode);
  bool has_outdated_pages(const pb::Inode& record);
  /// Follows the drops that have brought the pages from the state `file` to `data_version`.
  void record_validation(const CachedFile& file, uint64_t data_version);
  /// Drops the pages that overlap the range; `length` 0 extends it to the end of the file.
  void drop_pages(InodeId inode, uint64_t offset = 0, uint64_t length = 0);
  /// As drop_pages, for the many concurrent writes. Needs no further thread, and waits for every
  /// fill.
  void drop_written_pages(InodeId inode, client::FileRange range);
  /// Drops the pages that no READ in progress has locked.
  void drop_unlocked_pages(InodeId inode);
  /// Makes the kernel's size at least `size`. Unlike a reply, this works during a resize, needs no
  /// path, and zeroes no page. Waits for the lock of the last page.
  void raise_size(InodeId inode, uint64_t size);
  /// Ends the kernel's attribute timeout. Does not block. Returns false for an unknown inode.
  bool invalidate_attributes(InodeId inode);

  std::optional<CachedFile> find_open_file(InodeId inode);
  bool may_have_dirty_pages(InodeId inode) {
    return find_open_file(inode).value_or(CachedFile()).may_have_dirty_pages();
  }
  std::vector<CachedFile> list_open_files(std::optional<ShardId> shard = std::nullopt);

  /// See IdleFiles. open_file, start_fill and mark_outdated also activate. Ignores a closed file.
  void activate_file(InodeId inode);
  /// Makes `inode` idle and returns true, unless it is closed or was activated after `limit`.
  bool deactivate_file(InodeId inode, TimePoint limit);
  std::vector<CachedFile> list_active_files();

 private:
  struct RunningActivity {
    Activity activity;
    client::FileRange range;
    TimePoint start_time;
    bool is_skipped = false;
    std::stop_source stop_source{std::nostopstate};  ///< Of a kDelayedWrite.
  };
  struct alignas(64) Stripe {
    std::mutex mutex;
    std::condition_variable_any
        changed;  ///< A notification, kReadValidation or kSizeHiding has ended.
    uint64_t fill_count = 0;
    absl::flat_hash_map<InodeId, CachedFile> open_files;
    /// CachedFile::data_version of the closed files whose pages the kernel may still hold.
    absl::flat_hash_map<InodeId, uint64_t> closed_versions;
    absl::flat_hash_set<InodeId> active_inodes;
    std::multimap<InodeId, RunningActivity> activities;  ///< The oldest of each file first.

    CachedFile& activate_file(CachedFile& file);
    /// Starts an activity whose end notifies `changed`.
    Hold start_awaited_activity(InodeId inode, Activity activity);
    /// Returns the sorted ranges of the started activities that overlap `range`, and marks them.
    std::vector<client::FileRange> skip_activities(InodeId inode, Activity activity,
                                                   client::FileRange range);
    size_t count_activities(InodeId inode, Activity activity) const;
    /// Adds the WRITE of `range` to the file's SerialWrites, and returns their count.
    uint32_t count_serial_write(InodeId inode, client::FileRange range);
  };

  Hold start_activity(InodeId inode, Activity activity, client::FileRange range = {});
  /// Runs `notify`, which locks the pages of `range`. If that is blocked, leaves it to finish in
  /// the background. Then returns the ranges of the repeatable reads that it may wait for, or
  /// during a truncation an empty range at which to divide `range`.
  std::vector<client::FileRange> run_notification(InodeId inode, client::FileRange range,
                                                  const std::function<void()>& notify);
  /// Returns whether that has dropped all of `range`.
  bool drop_range(InodeId inode, client::FileRange range,
                  std::vector<client::FileRange> skipped_ranges = {});
  void invalidate_range(InodeId inode, client::FileRange range);
  Stripe& get_stripe(InodeId inode) { return stripes_[inode % stripes_.size()]; }

  fuse_session* const session_;
  DirectoryNodes& nodes_;
  std::array<Stripe, 31> stripes_;
  std::array<std::atomic<uint32_t>, kUserClassCount> mapped_file_counts_{};
  std::atomic<size_t> admitted_write_count_ = 0;
  TaskPool notifiers_{1024, "notify"};
};

}  // namespace exnode::mount
