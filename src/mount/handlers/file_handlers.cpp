// Requests on open regular files.
#include <absl/cleanup/cleanup.h>
#include <linux/falloc.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <climits>

#include "exnode/inode_flags.h"
#include "mount/fuse/fuse_channel.h"
#include "mount/handlers/attributes.h"
#include "mount/handlers/deferred_request.h"
#include "mount/handlers/entry_handlers.h"
#include "mount/handlers/flag_ioctls.h"
#include "mount/handlers/mapped_reads.h"
#include "mount/handlers/page_transfers.h"
#include "mount/handlers/ring_detection.h"
#include "mount/load/load_monitor.h"
#include "mount/permissions/permissions.h"
#include "mount/permissions/root_squash.h"
#include "protocol/session_error.h"

namespace exnode::mount {
namespace {

using client::FlushCause;

/// A longer fill through a cached handle is the kernel's read-ahead, and stays only in its pages.
constexpr size_t kMaxTwiceCachedLength = 128 * kKiB;
/// A FLUSH then waits for the earlier writes without a thread.
constexpr Duration kEarlierWriteTimeout = 100ms;
/// No holder of the inode's lock waits for a writable open, but it may wait for an outage.
constexpr Duration kOpenLockTimeout = 500ms;
constexpr int kMaxCreateAttempts = 64;
constexpr size_t kCopyChunkSize = 4 * kMiB;
constexpr size_t kMaxCopySize = 256 * kMiB;

/// Returns why a write must be saved before it returns, if it must. `has_sync_flag` is O_DSYNC.
std::optional<FlushCause> find_flush_cause(const MountState& mount, const OpenFile& file,
                                           bool has_sync_flag) {
  if (has_sync_flag) return FlushCause::kWrite;
  const bool can_buffer = mount.receives_syncfs || mount.config.buffer_without_syncfs;
  if (file.may_close_without_flush || file.is_exported || !can_buffer)
    return FlushCause::kPlainWrite;
  return std::nullopt;
}

/// A file with a writable handle gets no attribute timeout, so a cached read would send a GETATTR.
bool can_use_page_cache(MountState& mount, InodeId inode, int flags) {
  return mount.config.kernel_read_cache && (flags & O_DIRECT) == 0 &&
         mount.pages.find_open_file(inode).value_or(PageCache::CachedFile()).writer_count == 0;
}

/// Creates the handle for `info`, and returns the file's record. Unless can_use_page_cache holds,
/// it is direct, so that the kernel's size and pages never decide the result of a read or write.
Result<pb::Inode> open_handle(Request& request, InodeId inode, fuse_file_info& info) {
  MountState& mount = request.mount;
  const std::stop_token stop_token = request.get_stop_token();
  const SessionId session =
      TRY(mount.meta.get_session(get_shard(inode), {.stop_token = stop_token}));
  const PageCache::Access access{.can_read = (info.flags & O_ACCMODE) != O_WRONLY,
                                 .can_write = (info.flags & O_ACCMODE) != O_RDONLY};
  // In this order, a revocation of the lease finds the file open.
  mount.pages.open_file(inode, access);
  absl::Cleanup close_file = [&] { mount.pages.close_file(inode, access); };
  TRY(check_open_flags(TRY(mount.names.lease_inode(inode, stop_token)), info.flags));
  pb::Inode record = TRY(mount.open_inodes.acquire(inode, stop_token));
  absl::Cleanup release_inode = [&] { mount.open_inodes.release(inode); };
  auto contents = TRY(mount.file_io->open(record));
  if (contents->was_opened_after_loss()) mount.pages.mark_outdated(inode);
  std::move(release_inode).Cancel();
  std::move(close_file).Cancel();

  auto& file = mount.handles.create_handle<OpenFile>(info, request.caller.uid);
  file.identity = {inode, info.fh, session, contents.get(), access.can_write};
  file.contents = std::move(contents);
  file.access = access;
  file.watchdog_entry = mount.watched_files.add_handle(inode, access.can_write);
  mount.watched_files.record_size(inode, mount.synchronizer.get_known_record(inode).size());
  // An unlock finds the files that its process writes by this ID, so it must not be one that exits.
  file.opening_thread = access.can_write ? request.inspector.get_process_id() : request.caller.pid;
  file.updates_atime = access.can_read && (info.flags & O_NOATIME) == 0;
  file.may_close_without_flush = access.can_write && may_be_opened_by_ring(request);
  file.is_exported =
      access.can_write && request.inspector.get_call_number() == SYS_open_by_handle_at;
  file.appends.record_flags(info.flags);
  file.was_append_only = (record.flags() & kAppendOnlyFlag) != 0;
  file.is_synchronous = (info.flags & O_DSYNC) != 0;
  mount.handles.add_opening(file);
  if (access.can_write) mount.superblock_pin.add_writer();
  mount.access_times.add_handle(inode, file.updates_atime);
  if (access.can_read && access.can_write) wait_for_finished_copies(mount, inode);
  file.uses_page_cache = can_use_page_cache(mount, inode, info.flags);
  info.direct_io = !file.uses_page_cache;
  // A read of kept pages sends no request, so the open counts as the access.
  if (file.uses_page_cache && file.updates_atime &&
      mount.pages.find_open_file(inode).value_or(PageCache::CachedFile()).has_pages()) {
    mount.access_times.record_access(record);
  }
  info.keep_cache = 1;
  // An expiry that finds the kernel's size uncertain leaves all sizes recent.
  while (mount.synchronizer.synchronize_inode(record, stop_token) && access.can_write &&
         !mount.synchronizer.expire_recent_sizes(inode, kOpenLockTimeout)) {
  }
  return record;
}

void close_handle(MountState& mount, const fuse_file_info& info) {
  const auto& file = get_handle<OpenFile>(&info);
  const InodeId inode = file.identity.inode;
  mount.pages.close_file(inode, file.access, /*may_keep_pages=*/file.uses_page_cache);
  if (file.access.can_read && file.access.can_write && !mount.pages.may_have_dirty_pages(inode)) {
    mount.mapped_writes.remove_copies(inode, {0, UINT64_MAX});
  }
  mount.access_times.remove_handle(inode, file.updates_atime);
  if (file.access.can_write) mount.superblock_pin.remove_writer();
  mount.append_buffer.remove_handle(file);
  mount.handles.remove_opening(file, *mount.file_io);
  mount.handles.destroy_handle(info);
  mount.open_inodes.release(inode);
}

Status handle_open(Request& request, fuse_ino_t inode, fuse_file_info* info) {
  TRY(request.mount.handles.check_capacity(request.caller.uid));
  TRY(check_open(request, inode, info->flags));
  TRY(open_handle(request, inode, *info));
  if (fuse_reply_open(request.prepare_reply(), info) != 0) close_handle(request.mount, *info);
  return {};
}

Status truncate_on_open(Request& request, InodeId inode) {
  pb::ResizeRequest resize;
  resize.set_inode(inode);
  resize.set_mode(pb::ResizeRequest::MODE_TRUNCATE);
  auto record = request.mount.file_io->resize(resize, request.get_stop_token());
  request.mount.pages.mark_outdated(inode);
  return clear_privileges(request, TRY(finish_resize(request, inode, std::move(record))));
}

/// Without O_EXCL, opens a file that another mount created since the kernel's lookup. Fails with
/// ESTALE if the file is removed meanwhile, and with EEXIST if it is not a regular one.
Result<pb::Inode> create_or_open_file(Request& request, const LeaseKey& entry, mode_t mode,
                                      fuse_file_info& info) {
  pb::CreateRequest details;
  details.set_mode(mode);
  auto creation = request.mount.open_inodes.start_creation(get_shard(entry.inode));
  auto created = create_inode(request, entry, details);
  if (created) {
    auto opened = open_handle(request, created->id(), info);
    if (opened || get_errno(opened.error()) != ESTALE) return opened;
    // After ESTALE, the call would be repeated, and create or truncate another file.
    return make_error(ErrorCode::kIo, "cannot open the created inode {}: {}", created->id(),
                      opened.error());
  }
  creation.reset();
  if (created.error().posix_errno != EEXIST || (info.flags & O_EXCL)) return created;
  const auto existing = TRY(request.mount.names.look_up(entry, request.get_stop_token()));
  if (!existing) return make_posix_error(ESTALE);
  if (!S_ISREG(existing->mode()))
    return make_posix_error(S_ISDIR(existing->mode()) ? EISDIR : EEXIST);
  TRY(check_create_open(request, entry.inode, *existing, info.flags));
  if (info.flags & O_TRUNC) TRY(truncate_on_open(request, existing->id()));
  return open_handle(request, existing->id(), info);
}

Status handle_create(Request& request, fuse_ino_t directory, const char* name, mode_t mode,
                     fuse_file_info* info) {
  TRY(request.mount.handles.check_capacity(request.caller.uid));
  const LeaseKey entry{directory, name};
  Result<pb::Inode> record = make_posix_error(ESTALE);
  for (int attempt = 0;
       attempt < kMaxCreateAttempts && !record && record.error().posix_errno == ESTALE; ++attempt) {
    record = client::convert_session_error(create_or_open_file(request, entry, mode, *info));
  }
  // The kernel then repeats the open, and follows the symbolic link or opens the special file.
  if (!record && record.error().posix_errno == EEXIST && (info->flags & O_EXCL) == 0)
    return make_posix_error(ESTALE);
  std::optional<ForcedReplyScope> forced_reply;
  if (record && record->data_version() > 0)
    forced_reply.emplace(request, record->id(), /*holds_lock=*/false);
  fuse_entry_param reply = make_entry(request, entry, TRY(std::move(record)));
  adjust_squashed_create_reply(request, reply);
  if (fuse_reply_create(request.prepare_reply(), &reply, info) != 0) {
    close_handle(request.mount, *info);
  }
  return {};
}

void reply_with_buffers(Request& request, const BufferList& buffers) {
  std::vector<iovec> parts;
  parts.reserve(buffers.size());
  for (const Buffer& buffer : buffers) parts.push_back({buffer.data(), buffer.size()});
  std::string joined;
  if (parts.size() >= IOV_MAX) {
    for (const Buffer& buffer : buffers) joined += buffer.get_view();
    parts = {{joined.data(), joined.size()}};
  }
  fuse_reply_iov(request.prepare_reply(), parts.data(), static_cast<int>(parts.size()));
}

Status handle_read(Request& request, fuse_ino_t inode, size_t size, off_t offset,
                   fuse_file_info* info) {
  MountState& mount = request.mount;
  const auto& file = get_handle<OpenFile>(info);
  const std::stop_token stop_token = request.get_stop_token();
  client::ReadOptions options{.bypasses_cache = (info->flags & O_DIRECT) != 0};
  // Only a read into the page cache has no lock owner.
  const bool fills_pages = info->lock_owner == 0;
  const client::FileRange range{static_cast<uint64_t>(offset), offset + size};
  const auto size_use = fills_pages ? mount.watched_files.use_size(inode) : nullptr;
  const PageCache::Hold fill = fills_pages ? start_fill(mount, inode, range) : nullptr;
  const pb::Inode record = TRY(mount.names.lease_inode(inode, stop_token));
  const bool updates_atime = (info->flags & O_NOATIME) == 0;  // fcntl can change the flag.
  if (updates_atime && (!options.bypasses_cache || mount.access_times.is_used_by_rules())) {
    mount.access_times.record_access(record);
  }
  if (fills_pages && updates_atime) mount.access_times.record_page_fill(inode);
  options.bypasses_cache |= file.uses_page_cache && size > kMaxTwiceCachedLength;
  const BufferList bytes =
      TRY(fills_pages ? read_pages(request, file, range, options)
                      : file.contents->read(offset, size, stop_token, options));
  if (!fills_pages) {
    TRY(show_read_bytes(request, inode, offset + get_total_size(bytes)));
    const Transfer read{Transfer::Direction::kRead, inode, range.begin, size};
    TRY(write_mapped_destination(request, read, bytes, options.bypasses_cache));
  }
  reply_with_buffers(request, bytes);
  return {};
}

/// Asks no shard.
bool is_append_only(MountState& mount, InodeId inode) {
  const auto cached = mount.names.get_cache().find_inode(inode);
  const uint32_t flags =
      cached ? cached->record->flags() : mount.synchronizer.get_known_record(inode).flags();
  return (flags & kAppendOnlyFlag) != 0;
}

/// Clears what a write must clear. `offset` is that of a write which is not an append.
Status prepare_write(Request& request, const OpenFile& file,
                     std::optional<uint64_t> offset = std::nullopt) {
  const InodeId inode = file.identity.inode;
  TRY(file.contents->check_session(request.get_stop_token()));
  request.mount.pages.activate_file(inode);
  request.mount.kernel_inodes.finish_forced_reply(inode);
  client::NamespaceClient& names = request.mount.names;
  const auto prepare_record = [&](const pb::Inode& record) -> Status {
    TRY(check_inode_flags(record, /*is_append=*/true));
    // The shard's refusal would be a lost write, which also fails the file's other handles.
    if (offset && (record.flags() & kAppendOnlyFlag) != 0) {
      pb::Inode current = TRY(names.get_inode(inode, request.get_stop_token()));
      TRY(check_inode_flags(current,
                            *offset >= request.mount.file_io->overlay_attributes(current)));
    }
    // Another mount can add privileges before the commit.
    file.contents->set_clears_privileges(!may_keep_privileges(request, record));
    return clear_privileges(request, record);
  };
  if (const auto cached = names.get_cache().find_inode(inode))
    return prepare_record(*cached->record);
  return prepare_record(TRY(names.lease_inode(inode, request.get_stop_token())));
}

Status flush_file(Request& request, const OpenFile& file, FlushCause cause = FlushCause::kSync) {
  request.mount.kernel_inodes.finish_writes(file.identity.inode);
  // A child process closes the descriptors that it inherited without checking the result.
  const auto is_result_ignored = [&] {
    return (cause == FlushCause::kClose &&
            (request.inspector.is_implicit_close() ||
             !request.inspector.shares_process_with(file.opening_thread))) ||
           request.inspector.is_terminating() || is_connection_aborted();
  };
  // A killed process waits too, since its successor may start on another mount once it has exited.
  const std::stop_token stop_token =
      cause == FlushCause::kClose ? request.mount.shutdown.get_token() : request.get_stop_token();
  const PageCache::Hold flush = request.mount.pages.start_flush(file.identity.inode);
  Status status = file.contents->flush(stop_token, {cause, is_result_ignored});
  // The pages may hold bytes that were lost.
  if (!status) request.mount.pages.mark_outdated(file.identity.inode);
  if (status || get_errno(status.error()) == EPERM) {
    if (cause == FlushCause::kSync ? file.has_refused_stores.exchange(false)
                                   : cause == FlushCause::kClose && file.has_refused_stores)
      return make_posix_error(EPERM);
  }
  return status;
}

/// Must precede the successful reply to `write`.
void record_new_size(Request& request, const Transfer& write, bool is_saved) {
  MountState& mount = request.mount;
  // Otherwise a concurrent reply could set this size, and later zero the rest of the last page.
  if (mount.pages.find_open_file(write.inode).value_or(PageCache::CachedFile()).last_fill > 0)
    update_kernel_size(request, write.inode);
  mount.kernel_inodes.record_write(write.inode, write.offset + write.length);
  if (is_saved) update_kernel_size(request, write.inode);
}

/// Stores the `bytes` of `write`, unless they are kept for a later request of their call.
Status write_directly(Request& request, OpenFile& file, const Transfer& write,
                      std::string_view bytes, bool has_sync_flag, uint64_t owner) {
  using enum AppendDetector::Placement;
  MountState& mount = request.mount;
  const InodeId inode = write.inode;
  const std::stop_token stop_token = request.get_stop_token();
  if (write.has_append_flag) {
    wait_for_earlier_appends();
  } else {
    TRY(file.undetermined_writes.check_earlier_parts(request, write));
  }
  if (file.synchronous_appends.skip_stored_part(request, write)) {
    record_new_size(request, write, /*is_saved=*/true);
    return {};
  }
  const auto placement = mount.append_buffer.is_continuation(request, file, write)
                             ? kAppend
                             : file.appends.find_placement(request, write);
  if (placement == kUnsupported) return make_posix_error(EOPNOTSUPP);
  const bool had_closed_descriptor = file.has_closed_descriptor;
  if (had_closed_descriptor) detect_ring_registration(request, file, write);
  // Another mount's append may reach the offset first. That must fail only this call.
  const bool is_exclusive =
      placement == kUndetermined || (placement == kAtOffset && is_append_only(mount, inode));
  const client::CancellationCheck has_exited =
      placement == kAtOffset && !is_exclusive && file.may_close_without_flush
          ? watch_submitter(request, file, owner)
          : nullptr;
  auto flush_cause = find_flush_cause(mount, file, has_sync_flag);
  std::shared_ptr<client::ExclusiveWrite> exclusive_write;
  if (is_exclusive) {
    flush_cause = flush_cause.value_or(FlushCause::kPlainWrite);
    exclusive_write = std::make_shared<client::ExclusiveWrite>(/*allows_hole=*/true);
  }
  if (placement == kUndetermined) {
    // An untraceable call may be a plain write(2), which a truncation must not fail.
    const auto& call = request.inspector.get_current_call(100ms);
    exclusive_write->allows_hole =
        !call || (call->number != SystemCall::kRunning && !call->submits_asynchronous_io() &&
                  !file.appends.allows_inline_writes());
  }
  const auto store = [&](std::string_view record) -> Status {
    TRY(prepare_write(request, file,
                      placement == kAtOffset ? std::optional(write.offset) : std::nullopt));
    if (flush_cause) TRY(file.contents->check_waiter_limit());
    const client::FileRange range{write.offset,
                                  placement == kAppend ? INT64_MAX : write.offset + record.size()};
    return change_bytes(mount, inode, *file.contents, range, [&] {
      if (placement == kAppend) return file.contents->append(record, stop_token);
      if (has_exited)
        return file.contents->write_cancellable(write.offset, record, stop_token, has_exited);
      return is_exclusive
                 ? file.contents->write_exclusive(write.offset, record, stop_token, exclusive_write)
                 : file.contents->write(write.offset, record, stop_token);
    });
  };
  if (placement == kAppend) {
    const bool is_stored =
        TRY(flush_cause ? file.synchronous_appends.append_record(request, file, write, bytes, store)
                        : mount.append_buffer.append_part(request, file, write, bytes, store));
    if (!is_stored) return {};
  } else {
    TRY(store(bytes));
  }
  // In this order, a concurrent FLUSH either saves the bytes or is detected.
  if (!had_closed_descriptor) detect_ring_registration(request, file, write);
  if (!flush_cause) flush_cause = find_flush_cause(mount, file, has_sync_flag);
  if (flush_cause) TRY(flush_file(request, file, *flush_cause));
  if (has_exited && (*has_exited)()) {
    mount.pages.mark_outdated(inode);  // The pages may hold its bytes.
    return make_posix_error(ECANCELED);
  }
  if (placement == kUndetermined) {
    TRY(file.undetermined_writes.finish_write(request, write, exclusive_write->is_refused));
  } else if (is_exclusive && exclusive_write->is_refused) {
    return make_posix_error(EPERM);
  }
  record_new_size(request, write, flush_cause.has_value());
  return {};
}

/// Linux refuses to map an append-only file for writing, but does not know this file's flags.
/// Returns true if it discards the stores of such a mapping, whose loss spares the other writes.
bool refuse_stores(MountState& mount, InodeId inode) {
  if (!is_append_only(mount, inode) || !mount.handles.mark_refused_stores(inode, *mount.file_io))
    return false;
  mount.pages.mark_outdated(inode);
  return true;
}

Status handle_write(Request& request, fuse_ino_t inode, const char* data, size_t size, off_t offset,
                    fuse_file_info* info) {
  auto& file = get_handle<OpenFile>(info);
  if (info->writepage) {
    // The kernel sends these as root, through any handle that has mapped the file.
    if (std::ranges::all_of(request.mount.handles.list_openings(inode),
                            [&](const auto& opening) { return opening.user == file.user; })) {
      LoadMonitor::CallScope::charge_write_back(file.user);
    }
    if (!refuse_stores(request.mount, inode)) TRY(write_pages(request, file, offset, {data, size}));
  } else {
    file.appends.record_flags(info->flags);
    TRY(write_directly(request, file, make_write_transfer(inode, offset, size, *info), {data, size},
                       (info->flags & O_DSYNC) != 0, info->lock_owner));
  }
  fuse_reply_write(request.prepare_reply(), size);
  return {};
}

Status handle_fsync(Request& request, fuse_ino_t inode, int /*is_data_only*/,
                    fuse_file_info* info) {
  request.mount.kernel_inodes.finish_forced_reply(inode);
  const auto& file = get_handle<OpenFile>(info);
  TRY(flush_file(request, file));
  // A file server writes through the handle with which it has created a file, and syncs another.
  if (file.is_exported) TRY(request.mount.handles.check_process_losses(file));
  update_kernel_size(request, inode);
  return {};
}

/// An exit does not wait for the writes of an io_uring, so they may not have been accepted yet.
/// Fails with EAGAIN if they take long.
Status wait_for_unanswered_writes(const Request& request, InodeId inode, uint64_t owner) {
  if (wait_for_earlier_direct_writes(inode, owner, request.get_id(), kEarlierWriteTimeout) ||
      request.inspector.is_in_execve()) {
    return {};
  }
  return make_posix_error(request.mount.shutdown.stop_requested() ? ENOTCONN : EAGAIN);
}

Status handle_flush(Request& request, fuse_ino_t /*inode*/, fuse_file_info* info) {
  auto& file = get_handle<OpenFile>(info);
  if (request.is_internal()) {
    request.mount.self_client.answer_flush(request.caller.pid, file.contents->has_pending_loss());
    return {};
  }
  const bool is_exit = file.access.can_write && request.inspector.is_in_exit();
  if (file.access.can_write && !is_exit) record_descriptor_close(request, file, info->lock_owner);
  file.has_closed_descriptor = true;
  pb::FileLock unlock;
  unlock.set_owner(info->lock_owner);
  unlock.set_type(F_UNLCK);
  const bool releases_lock = request.mount.locks.is_release(file.identity, unlock);
  if (file.access.can_write || releases_lock)
    TRY(wait_for_unanswered_writes(request, file.identity.inode, info->lock_owner));
  if (is_exit) forget_owner(file, info->lock_owner);
  Status status = file.access.can_write ? flush_file(request, file, FlushCause::kClose) : Status();
  // serve_deferrable repeats the request, and the locks must outlast the unsaved bytes.
  if (!status && status.error().posix_errno == EAGAIN) return status;
  if (releases_lock && request.mount.pages.may_have_dirty_pages(file.identity.inode))
    save_related_files(request.mount, request.inspector, file.identity.inode);
  Status released =
      request.mount.locks.release_owner(file.identity, info->lock_owner, request.get_stop_token());
  if (file.access.can_write) update_kernel_size(request, file.identity.inode);
  return status ? released : status;
}

Status handle_release(Request& request, fuse_ino_t inode, fuse_file_info* info) {
  const auto& file = get_handle<OpenFile>(info);
  // The request names no caller.
  if (request.mount.locks.has_description_locks(file.identity) &&
      request.mount.pages.may_have_dirty_pages(inode)) {
    save_related_files(request.mount, CallerInspector(file.opening_thread), inode);
  }
  Status status = request.mount.locks.release_handle(file.identity, request.get_stop_token());
  // A mapping outlives close, so its pages arrive after the last FLUSH. No caller sees an error.
  if (const Status saved =
          file.access.can_write ? flush_file(request, file, FlushCause::kImplicit) : Status();
      !saved) {
    spdlog::warn("cannot save inode {} on its last close: {}", inode, saved.error());
  }
  close_handle(request.mount, *info);
  return status;
}

/// Reserves no space: an overwrite takes new space anyway, since stored bytes are immutable (I1).
Status handle_fallocate(Request& request, fuse_ino_t inode, int mode, off_t offset, off_t length,
                        fuse_file_info* info) {
  request.mount.truncations.take_privilege_check(request.caller.pid, inode);
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) return make_posix_error(EOPNOTSUPP);
  const auto& file = get_handle<OpenFile>(info);
  TRY(prepare_write(request, file));
  MountState& mount = request.mount;
  pb::ResizeRequest resize;
  resize.set_inode(inode);
  const bool raises_size = (mode & FALLOC_FL_KEEP_SIZE) == 0;
  const uint64_t end = offset + length;
  const PageCache::Hold extension = raises_size ? mount.pages.start_resize(inode) : nullptr;
  if (raises_size) mount.synchronizer.drop_padding(inode, end);
  uint64_t size = 0;
  if (mode & kZeroingModes) {
    resize.set_mode(pb::ResizeRequest::MODE_PUNCH_HOLE);
    resize.set_raises_size(raises_size);
    resize.set_offset(offset);
    resize.set_length(length);
    // After the reply, the kernel zeroes partial pages without telling MappedWriteFilter.
    const auto change = mount.mapped_writes.start_change(inode, {resize.offset(), end});
    mount.pages.drop_pages(inode, offset, length);
    auto record = file.contents->resize(resize, request.get_stop_token());
    mount.pages.drop_pages(inode, offset, length);
    size = TRY(finish_resize(request, inode, std::move(record))).size();
  }
  if (!raises_size) return {};
  if (size < end) {
    resize.set_mode(pb::ResizeRequest::MODE_EXTEND);
    resize.set_offset(end);
    resize.clear_length();
    TRY(finish_resize(request, inode, file.contents->resize(resize, request.get_stop_token())));
  }
  // The kernel would zero the pages that it adds, which may hold another mount's bytes.
  update_kernel_size(request, inode);
  mount.kernel_inodes.record_write(inode, end);
  return {};
}

/// Reports the whole file as data while a dirty page may cover a hole.
Result<uint64_t> seek_file(Request& request, const OpenFile& file, uint64_t offset, int whence) {
  MountState& mount = request.mount;
  const InodeId inode = file.identity.inode;
  const bool may_have_dirty_pages = mount.pages.may_have_dirty_pages(inode);
  Result<uint64_t> result = file.contents->seek(offset, whence, request.get_stop_token());
  if (!may_have_dirty_pages || (!result && result.error().posix_errno != ENXIO)) return result;
  pb::Inode record = TRY(mount.names.get_inode(inode, request.get_stop_token()));
  const uint64_t size = mount.file_io->overlay_attributes(record);
  if (offset >= size) return make_posix_error(ENXIO);
  return whence == SEEK_DATA ? offset : size;
}

Status handle_lseek(Request& request, fuse_ino_t /*inode*/, off_t offset, int whence,
                    fuse_file_info* info) {
  if (offset < 0) return make_posix_error(ENXIO);
  const uint64_t result = TRY(seek_file(request, get_handle<OpenFile>(info), offset, whence));
  fuse_reply_lseek(request.prepare_reply(), static_cast<off_t>(result));
  return {};
}

/// Copies inside the mount process, which is coherent and spares the bytes two kernel crossings.
Status handle_copy_file_range(Request& request, fuse_ino_t /*source_inode*/, off_t source_offset,
                              fuse_file_info* source_info, fuse_ino_t /*target_inode*/,
                              off_t target_offset, fuse_file_info* target_info, size_t length,
                              int /*flags*/) {
  client::FileHandle& source = *get_handle<OpenFile>(source_info).contents;
  const auto& target = get_handle<OpenFile>(target_info);
  const std::stop_token stop_token = request.get_stop_token();
  MountState& mount = request.mount;
  const InodeId inode = target.identity.inode;
  mount.truncations.take_privilege_check(request.caller.pid, inode);
  mount.append_buffer.store_returned_record(inode);  // The request addresses the source.
  // After a copy, the kernel discards whole pages with their stores. After EOPNOTSUPP, it copies.
  if (mount.pages.find_open_file(inode).value_or(PageCache::CachedFile()).read_write_count > 0 ||
      is_append_only(mount, inode))
    return make_posix_error(EOPNOTSUPP);
  TRY(prepare_write(request, target, target_offset));
  const PageCache::Hold resize = mount.pages.start_resize(inode);
  const absl::Cleanup end_copy = [&] { mount.kernel_inodes.finish_copy(inode); };
  mount.synchronizer.start_copy(inode, stop_token);
  if (const auto& file = get_handle<OpenFile>(source_info); file.updates_atime) {
    mount.access_times.record_access(TRY(mount.names.get_inode(file.identity.inode, stop_token)));
  }
  length = LoadMonitor::CallScope::limit_copy_length(std::min(length, kMaxCopySize));
  size_t copied_size = 0;
  while (copied_size < length) {
    const size_t chunk_size = std::min(kCopyChunkSize, length - copied_size);
    const BufferList chunk = TRY(source.read(source_offset + copied_size, chunk_size, stop_token));
    const uint64_t chunk_offset = target_offset + copied_size;
    const Status status = change_bytes(
        mount, inode, *target.contents, {chunk_offset, chunk_offset + chunk_size}, [&]() -> Status {
          for (const Buffer& buffer : chunk) {
            TRY(target.contents->write(target_offset + copied_size, buffer.get_view(), stop_token));
            copied_size += buffer.size();
          }
          return {};
        });
    // The kernel then repeats the copy with WRITE requests, which can wait without a thread.
    if (!status && status.error().posix_errno == EAGAIN) return make_posix_error(EOPNOTSUPP);
    TRY(status);
    if (get_total_size(chunk) < chunk_size) break;
  }
  if (const auto cause = find_flush_cause(mount, target, target.is_synchronous))
    TRY(flush_file(request, target, *cause));
  if (!mount.pages.try_finish_copy(inode)) return make_posix_error(EOPNOTSUPP);
  if (copied_size > 0) {
    mount.kernel_inodes.record_write(inode, target_offset + copied_size);
  }
  LoadMonitor::CallScope::record_copied_bytes(copied_size);
  fuse_reply_write(request.prepare_reply(), copied_size);
  return {};
}

}  // namespace

void add_file_handlers(fuse_lowlevel_ops& operations) {
  operations.open = serve<handle_open>;
  operations.create = serve_inode<handle_create>;
  operations.read = serve<handle_read>;
  operations.write = [](auto... arguments) { serve_write(handle_write, arguments...); };
  operations.fsync = [](fuse_req_t fuse_request, fuse_ino_t inode, int is_data_only,
                        fuse_file_info* info) {
    serve_deferrable(std::make_unique<Request>(fuse_request),
                     [inode, is_data_only, info = *info](Request& request) mutable {
                       return handle_fsync(request, inode, is_data_only, &info);
                     });
  };
  operations.flush = [](fuse_req_t fuse_request, fuse_ino_t inode, fuse_file_info* info) {
    serve_deferrable(std::make_unique<Request>(fuse_request),
                     [inode, info = *info](Request& request) mutable {
                       return handle_flush(request, inode, &info);
                     });
  };
  operations.release = serve<handle_release>;
  operations.fallocate = serve<handle_fallocate>;
  operations.lseek = serve<handle_lseek>;
  operations.copy_file_range = serve<handle_copy_file_range>;
}

}  // namespace exnode::mount
