// Requests on open regular files.
#include <absl/cleanup/cleanup.h>
#include <linux/falloc.h>
#include <spdlog/spdlog.h>

#include <climits>

#include "mount/attributes.h"
#include "mount/entry_handlers.h"
#include "mount/permissions.h"
#include "mount/root_squash.h"

namespace exnode::mount {
namespace {

constexpr int kMaxCreateAttempts = 64;
constexpr size_t kCopyChunkSize = 4 * kMiB;
constexpr size_t kMaxCopySize = 256 * kMiB;
constexpr Duration kPrivilegeCheckInterval = 1s;

/// The page cache would split an append, and costs a write-only handle three requests per write.
PageCache::Access choose_access(int flags) {
  if ((flags & O_ACCMODE) == O_RDONLY) return PageCache::Access::kRead;
  const bool is_direct = (flags & O_ACCMODE) == O_WRONLY || (flags & O_APPEND);
  return is_direct ? PageCache::Access::kDirectWrite : PageCache::Access::kCachedWrite;
}

/// Creates the handle for `info`, and returns the file's record.
Result<pb::Inode> open_handle(Request& request, InodeId inode, fuse_file_info& info) {
  MountState& mount = request.mount;
  const std::stop_token stop_token = request.get_stop_token();
  const SessionId session =
      TRY(mount.meta.get_session(get_shard(inode), {.stop_token = stop_token}));
  if ((info.flags & O_ACCMODE) == O_RDONLY) TRY(mount.names.lease_inode(inode, stop_token));
  pb::Inode record = TRY(mount.open_inodes.acquire(inode, stop_token));
  absl::Cleanup release_inode = [&] { mount.open_inodes.release(inode); };
  auto contents = TRY(mount.file_io->open(record));
  std::move(release_inode).Cancel();

  auto& file = mount.handles.create_handle<OpenFile>(info);
  file.identity = {inode, info.fh, session};
  file.contents = std::move(contents);
  file.access = choose_access(info.flags);
  file.updates_atime = (info.flags & O_NOATIME) == 0;
  info.direct_io = file.is_direct();
  info.keep_cache = 1;
  mount.pages.open_file(record, file.access);
  return record;
}

void close_handle(MountState& mount, const fuse_file_info& info) {
  const auto& file = get_handle<OpenFile>(&info);
  const InodeId inode = file.identity.inode;
  mount.pages.close_file(inode, file.access);
  mount.handles.destroy_handle(info);
  mount.open_inodes.release(inode);
}

Status handle_open(Request& request, fuse_ino_t inode, fuse_file_info* info) {
  TRY(check_squashed_open(request, inode, info->flags));
  TRY(open_handle(request, inode, *info));
  if (fuse_reply_open(request.prepare_reply(), info) != 0) close_handle(request.mount, *info);
  return {};
}

/// Returns whether the caller may open `record`, in the one case that needs no kernel check.
bool is_own_plain_file(const Request& request, const pb::Inode& record) {
  constexpr uint32_t kExpectedBits = S_IFREG | S_IRUSR | S_IWUSR;
  return record.uid() == request.caller.uid &&
         (record.mode() & (S_IFMT | S_ISUID | S_ISGID | kExpectedBits)) == kExpectedBits;
}

/// Without O_EXCL, returns a file that another mount created since the kernel's lookup.
Result<InodeId> create_or_find_file(Request& request, const LeaseKey& entry, mode_t mode,
                                    int flags) {
  pb::CreateRequest details;
  details.set_mode(mode);
  for (int attempt = 0; attempt < kMaxCreateAttempts; ++attempt) {
    const auto created = create_inode(request, entry, details);
    if (created) return created->id();
    if (created.error().posix_errno != EEXIST || (flags & O_EXCL)) {
      return std::unexpected(created.error());
    }
    const auto existing = TRY(request.mount.names.look_up(entry, request.get_stop_token()));
    if (!existing) continue;
    if (!is_own_plain_file(request, *existing)) break;
    if ((flags & O_TRUNC) && existing->size() > 0) break;
    return existing->id();
  }
  // The kernel repeats the open once: it looks the name up, checks permissions and truncates.
  return make_posix_error(ESTALE);
}

Status handle_create(Request& request, fuse_ino_t directory, const char* name, mode_t mode,
                     fuse_file_info* info) {
  const LeaseKey entry{directory, name};
  const InodeId inode = TRY(create_or_find_file(request, entry, mode, info->flags));
  const pb::Inode record = TRY(open_handle(request, inode, *info));
  const fuse_entry_param reply = make_entry(request.mount, entry, record);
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
  client::CommitWaitObserver observer;
  // A private mapping of a direct handle also fills pages, and they need a lease to be revoked.
  // So does an O_DIRECT handle, in a mapping or after a short read; only direct I/O has an owner.
  if ((info->flags & O_DIRECT) == 0 || info->lock_owner == 0) {
    mount.pages.record_fill(inode, /*is_read=*/true);
    const pb::Inode record = TRY(mount.names.lease_inode(inode, stop_token));
    if (file.updates_atime) mount.access_times.record_access(record);
    observer = [&] { return mount.invalidator.mark_waiting_read(inode, offset, size); };
  } else if (file.updates_atime && mount.access_times.is_used_by_rules()) {
    mount.access_times.record_access(TRY(mount.names.get_inode(inode, stop_token)));
  }
  reply_with_buffers(request, TRY(file.contents->read(offset, size, stop_token, observer)));
  return {};
}

/// Clears what a write must clear. On a direct handle, the kernel does not even try.
Status prepare_write(Request& request, OpenFile& file) {
  client::NamespaceClient& names = request.mount.names;
  const InodeId inode = file.identity.inode;
  const std::stop_token stop_token = request.get_stop_token();
  // A contended file has no lease, and its writes must not each cost a call.
  const auto cached = names.get_cache().find_inode(inode);
  if (cached) return clear_privileges(request, *cached->record);
  if (Clock::now() < file.next_privilege_check.load()) return {};
  const pb::Inode record = TRY(names.get_inode(inode, stop_token));
  file.next_privilege_check = Clock::now() + kPrivilegeCheckInterval;
  return clear_privileges(request, record);
}

Status flush_file(Request& request, const OpenFile& file) {
  Status status = file.contents->flush(request.get_stop_token());
  // The pages may hold bytes that were lost.
  if (!status) request.mount.pages.mark_outdated(file.identity.inode);
  return status;
}

Status handle_write(Request& request, fuse_ino_t inode, const char* data, size_t size, off_t offset,
                    fuse_file_info* info) {
  MountState& mount = request.mount;
  auto& file = get_handle<OpenFile>(info);
  const std::stop_token stop_token = request.get_stop_token();
  const bool is_direct = file.is_direct() && !info->writepage;
  const bool is_append = (info->flags & O_APPEND) && !info->writepage;
  if (!info->writepage) {
    if (!is_direct) mount.pages.record_fill(inode, /*is_read=*/false);
    TRY(prepare_write(request, file));
  }
  TRY(is_append ? file.contents->append({data, size}, stop_token)
                : file.contents->write(offset, {data, size}, stop_token));
  mount.pages.record_written_size(inode, offset + size);
  if (is_direct) {
    mount.pages.drop_pages(inode, is_append ? 0 : offset, is_append ? 0 : size);
    // After a cached write, the kernel sends FSYNC by itself.
    if (info->flags & O_DSYNC) TRY(flush_file(request, file));
  }
  fuse_reply_write(request.prepare_reply(), size);
  return {};
}

Status handle_fsync(Request& request, fuse_ino_t /*inode*/, int /*is_data_only*/,
                    fuse_file_info* info) {
  return flush_file(request, get_handle<OpenFile>(info));
}

Status handle_flush(Request& request, fuse_ino_t inode, fuse_file_info* info) {
  const auto& file = get_handle<OpenFile>(info);
  Status status = file.is_writable() ? flush_file(request, file) : Status();
  TRY(request.mount.locks.release_owner(inode, info->lock_owner, request.get_stop_token()));
  return status;
}

Status handle_release(Request& request, fuse_ino_t inode, fuse_file_info* info) {
  const auto& file = get_handle<OpenFile>(info);
  Status status = request.mount.locks.release_handle(file.identity, request.get_stop_token());
  // A mapping outlives close, so its pages arrive after the last FLUSH. No caller sees an error.
  if (const Status saved = file.is_writable() ? flush_file(request, file) : Status(); !saved) {
    spdlog::warn("cannot save inode {} on its last close: {}", inode, saved.error());
  }
  close_handle(request.mount, *info);
  return status;
}

/// Reserves no space: an overwrite takes new space anyway, since stored bytes are immutable (I1).
Status handle_fallocate(Request& request, fuse_ino_t inode, int mode, off_t offset, off_t length,
                        fuse_file_info* info) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) return make_posix_error(EOPNOTSUPP);
  TRY(prepare_write(request, get_handle<OpenFile>(info)));
  pb::ResizeRequest resize;
  resize.set_inode(inode);
  if (mode & kZeroingModes) {
    resize.set_mode(pb::ResizeRequest::MODE_PUNCH_HOLE);
    resize.set_offset(offset);
    resize.set_length(length);
    TRY(request.mount.file_io->resize(resize, request.get_stop_token()));
  }
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0) {
    resize.set_mode(pb::ResizeRequest::MODE_EXTEND);
    resize.set_offset(offset + length);
    resize.clear_length();
    TRY(request.mount.file_io->resize(resize, request.get_stop_token()));
    request.mount.pages.record_written_size(inode, offset + length);
  }
  return {};
}

Status handle_lseek(Request& request, fuse_ino_t /*inode*/, off_t offset, int whence,
                    fuse_file_info* info) {
  if (offset < 0) return make_posix_error(ENXIO);
  const auto& file = get_handle<OpenFile>(info);
  const uint64_t result = TRY(file.contents->seek(offset, whence, request.get_stop_token()));
  fuse_reply_lseek(request.prepare_reply(), static_cast<off_t>(result));
  return {};
}

/// Copies inside the mount process, which is coherent and spares the bytes two kernel crossings.
Status handle_copy_file_range(Request& request, fuse_ino_t /*source_inode*/, off_t source_offset,
                              fuse_file_info* source_info, fuse_ino_t /*target_inode*/,
                              off_t target_offset, fuse_file_info* target_info, size_t length,
                              int /*flags*/) {
  client::FileHandle& source = *get_handle<OpenFile>(source_info).contents;
  auto& target = get_handle<OpenFile>(target_info);
  const std::stop_token stop_token = request.get_stop_token();
  TRY(prepare_write(request, target));
  length = std::min(length, kMaxCopySize);
  size_t copied_size = 0;
  while (copied_size < length) {
    const size_t chunk_size = std::min(kCopyChunkSize, length - copied_size);
    const BufferList chunk = TRY(source.read(source_offset + copied_size, chunk_size, stop_token));
    for (const Buffer& buffer : chunk) {
      TRY(target.contents->write(target_offset + copied_size, buffer.get_view(), stop_token));
      copied_size += buffer.size();
    }
    if (get_total_size(chunk) < chunk_size) break;
  }
  if (copied_size > 0) {
    request.mount.pages.record_written_size(target.identity.inode, target_offset + copied_size);
  }
  fuse_reply_write(request.prepare_reply(), copied_size);
  return {};
}

}  // namespace

void add_file_handlers(fuse_lowlevel_ops& operations) {
  operations.open = serve<handle_open>;
  operations.create = serve<handle_create>;
  operations.read = serve<handle_read>;
  operations.write = serve<handle_write>;
  operations.fsync = serve<handle_fsync>;
  operations.flush = serve<handle_flush>;
  operations.release = serve<handle_release>;
  operations.fallocate = serve<handle_fallocate>;
  operations.lseek = serve<handle_lseek>;
  operations.copy_file_range = serve<handle_copy_file_range>;
}

}  // namespace exnode::mount
