#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <ranges>
#include <string>
#include <vector>

#include "client/file/fair_share.h"
#include "client/namespace/lock_client.h"
#include "common/hash_tables.h"
#include "mount/cache/append_detector.h"
#include "mount/cache/page_cache.h"
#include "mount/fuse/shared_inode_list.h"
#include "mount/handlers/synchronous_appends.h"
#include "mount/handlers/undetermined_writes.h"

namespace exnode::mount {

struct Handle {
  virtual ~Handle() = default;

  std::optional<client::FairShare::Charge> charge;
  uid_t user = 0;
};

struct OpenFile final : Handle {
  client::LockClient::File identity;
  std::shared_ptr<client::FileHandle> contents;
  PageCache::Access access;
  SharedInodeList::Hold watchdog_entry;
  AppendDetector appends;
  SynchronousAppends synchronous_appends;
  UndeterminedWrites undetermined_writes;
  pid_t opening_thread = 0;
  bool updates_atime = false;
  bool uses_page_cache = false;  ///< The handle has no FOPEN_DIRECT_IO.
  std::atomic<bool> has_closed_descriptor = false;
  std::atomic<bool> may_close_without_flush = false;  ///< So each write is saved before it returns.
  /// See watch_submitter.
  struct {
    std::mutex mutex;
    /// By lock owner, which identifies a table of descriptors. 0 if its exit sends a FLUSH.
    absl::flat_hash_map<uint64_t, pid_t> processes;
    bool has_forgotten_owners = false;
    pid_t watched_process = 0;
    client::CancellationCheck::weak_type has_exited;  ///< For `watched_process`.
  } submitters;
  /// Opened by open_by_handle_at, as a file server does. Its clients share the handle, but only one
  /// would receive the report of a loss. So each write is saved before it returns.
  bool is_exported = false;
  /// The loss count up to which the user needs no report by syncfs. Guarded by the HandleTable.
  mutable uint64_t syncfs_loss_count = 0;
  bool was_append_only = false;  ///< The file, at the opening.
  /// Fails each close and unlock, until an fsync or msync has reported it.
  mutable std::atomic<bool> has_refused_stores = false;
  bool is_synchronous =
      false;  ///< O_SYNC or O_DSYNC, which a COPY_FILE_RANGE request does not state.
};

/// The control message in transit on one handle. Any user can open any number of handles, so these
/// buffers share one limit.
struct ControlBuffers {
  static constexpr size_t kMaxTotalBytes = size_t{64} << 20;

  ControlBuffers() = default;
  ControlBuffers(const ControlBuffers&) = delete;
  ControlBuffers& operator=(const ControlBuffers&) = delete;
  ~ControlBuffers() { total_bytes -= charged_bytes; }

  /// Accounts for the buffers' present size. Returns false if they grew past the shared limit.
  bool update_charge() {
    const size_t size = request.size() + reply.size();
    const size_t previous_size = std::exchange(charged_bytes, size);
    return (total_bytes += size - previous_size) <= kMaxTotalBytes || size <= previous_size;
  }
  void release_buffers() {
    std::string().swap(request);
    std::string().swap(reply);
    reply_offset = 0;
    update_charge();
  }

  static inline std::atomic<size_t> total_bytes = 0;
  std::string request;
  std::string reply;
  size_t reply_offset = 0;
  size_t charged_bytes = 0;
};

struct OpenDirectory final : Handle {
  std::mutex mutex;
  ControlBuffers control;
};

/// Owns the open handles, since the kernel releases none when the mount stops. Thread-safe.
class HandleTable {
 public:
  /// Bounds the memory of all handles. One user gets about two thirds of what the others leave.
  static constexpr size_t kMaxHandleCount = size_t{1} << 21;

  explicit HandleTable(size_t capacity = kMaxHandleCount) : share_(capacity) {}

  /// Fails with ENFILE if `user` may open no further handle.
  Status check_capacity(uid_t user) {
    if (share_.is_uncontended() || share_.has_capacity({.owner = user})) return {};
    return make_posix_error(ENFILE);
  }

  /// Creates a handle and stores its address in `info`.
  template <typename Type>
  Type& create_handle(fuse_file_info& info, uid_t user) {
    auto handle = std::make_unique<Type>();
    Type& result = *handle;
    result.user = user;
    result.charge.emplace(share_, client::Account{.owner = user}, 1);
    info.fh = reinterpret_cast<uint64_t>(&result);
    const std::lock_guard lock(mutex_);
    handles_[info.fh] = std::move(handle);
    return result;
  }

  void destroy_handle(const fuse_file_info& info) {
    std::unique_lock lock(mutex_);
    const auto node = handles_.extract(info.fh);
    shrink_sparse_table(handles_);
    lock.unlock();
  }

  struct Opening {
    pid_t thread = 0;
    bool has_pending_loss = false;
    uid_t user = 0;
  };
  /// Includes the initialized `file` in list_openings until remove_opening.
  void add_opening(const OpenFile& file) {
    const std::lock_guard lock(mutex_);
    file.syncfs_loss_count = file.contents->get_loss_count();
    files_.emplace(file.identity.inode, &file);
  }
  /// Passes the report that syncfs owes the handle's user on to `file_io`.
  void remove_opening(const OpenFile& file, client::FileIo& file_io) {
    const std::lock_guard lock(mutex_);
    files_.erase({file.identity.inode, &file});
    if (!file.access.can_write) return;
    if (const Status status = file.contents->check_losses(file.syncfs_loss_count); !status)
      file_io.add_user_loss(file.user, status.error());
  }
  std::vector<Opening> list_openings(InodeId inode) {
    std::vector<Opening> openings;
    const std::lock_guard lock(mutex_);
    for (auto entry = files_.lower_bound({inode, nullptr});
         entry != files_.end() && entry->first == inode; ++entry) {
      const OpenFile& file = *entry->second;
      openings.push_back({file.opening_thread, file.contents->has_pending_loss(), file.user});
    }
    return openings;
  }
  /// Returns a handle that allows a writable mapping of `inode`, of the earliest session, or null.
  /// So the bytes of an evicted handle's mapping are never saved through it.
  std::shared_ptr<client::FileHandle> find_mapping_writer(InodeId inode) {
    const OpenFile* writer = nullptr;
    const std::lock_guard lock(mutex_);
    for (auto entry = files_.lower_bound({inode, nullptr});
         entry != files_.end() && entry->first == inode; ++entry) {
      const OpenFile* file = entry->second;
      if (file->access.can_read && file->access.can_write &&
          (writer == nullptr || writer->identity.session > file->identity.session))
        writer = file;
    }
    return writer != nullptr ? writer->contents : nullptr;
  }
  /// Returns whether a writable mapping of `inode` may have outlived its descriptors, so that no
  /// FLUSH follows its stores.
  bool may_have_closed_mapping(InodeId inode) {
    const std::lock_guard lock(mutex_);
    return std::any_of(files_.lower_bound({inode, nullptr}),
                       files_.lower_bound({inode + 1, nullptr}), [](const auto& entry) {
                         const OpenFile& file = *entry.second;
                         return file.access.can_read && file.access.can_write &&
                                file.has_closed_descriptor;
                       });
  }
  /// If `inode` was append-only at the opening of each handle that allows a writable mapping, sets
  /// their `has_refused_stores`, records the loss in `file_io`, and returns true.
  bool mark_refused_stores(InodeId inode, client::FileIo& file_io) {
    const std::lock_guard lock(mutex_);
    auto mappers = std::ranges::subrange(files_.lower_bound({inode, nullptr}),
                                         files_.lower_bound({inode + 1, nullptr})) |
                   std::views::values | std::views::filter([](const OpenFile* file) {
                     return file->access.can_read && file->access.can_write;
                   });
    if (!std::ranges::all_of(mappers, &OpenFile::was_append_only)) return false;
    const Error cause = make_posix_error(EPERM).error();
    file_io.add_file_loss(inode, cause);
    for (const OpenFile* file : mappers) {
      file->has_refused_stores = true;
      file_io.add_user_loss(file->user, cause);
    }
    return true;
  }
  /// Returns a handle of an ended session that may share writable pages with `file`, or null.
  std::shared_ptr<client::FileHandle> find_evicted_mapper(const OpenFile& file) {
    if (!file.contents->was_opened_after_loss()) return nullptr;
    const InodeId inode = file.identity.inode;
    const std::lock_guard lock(mutex_);
    for (auto entry = files_.lower_bound({inode, nullptr});
         entry != files_.end() && entry->first == inode; ++entry) {
      const OpenFile& other = *entry->second;
      if (other.identity.session != file.identity.session && other.access.can_read &&
          other.access.can_write) {
        return other.contents;
      }
    }
    return nullptr;
  }
  /// For syncfs. Fails if a writable handle of `user` was open at a loss: until a call with
  /// `is_report`, and while that handle is open and has received no error.
  Status check_user_losses(uid_t user, bool is_report, client::FileIo& file_io) {
    const std::lock_guard lock(mutex_);
    Status status = file_io.check_user_loss(user, is_report);
    for (const auto& [inode, file] : files_) {
      if (file->user != user || !file->access.can_write) continue;
      const uint64_t known_count = file->syncfs_loss_count;
      if (is_report) file->syncfs_loss_count = file->contents->get_loss_count();
      if (status)
        status = file->contents->check_losses(file->contents->has_pending_loss() ? 0 : known_count);
    }
    return status;
  }
  /// Fails if a writable handle of the same inode and process as `file` was open at a loss, and has
  /// received no error since.
  Status check_process_losses(const OpenFile& file) {
    const InodeId inode = file.identity.inode;
    const std::lock_guard lock(mutex_);
    for (auto entry = files_.lower_bound({inode, nullptr});
         entry != files_.end() && entry->first == inode; ++entry) {
      const OpenFile& other = *entry->second;
      if (other.opening_thread == file.opening_thread && other.access.can_write &&
          other.contents->has_pending_loss()) {
        return other.contents->check_losses(0);
      }
    }
    return {};
  }

 private:
  client::FairShare share_;
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Handle>> handles_;
  absl::btree_set<std::pair<InodeId, const OpenFile*>> files_;
};

template <typename Type>
Type& get_handle(const fuse_file_info* info) {
  return *reinterpret_cast<Type*>(info->fh);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace exnode::mount
