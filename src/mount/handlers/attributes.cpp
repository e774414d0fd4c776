#include "mount/handlers/attributes.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <thread>
#include <utility>

#include "common/timespec.h"
#include "mount/fuse/fuse_channel.h"
#include "mount/handlers/ambiguous_truncations.h"
#include "mount/handlers/page_transfers.h"
#include "mount/handlers/reply_timeouts.h"
#include "mount/handlers/statfs.h"
#include "mount/permissions/permissions.h"
#include "mount/permissions/root_squash.h"
#include "mount/permissions/squashed_calls.h"
#include "protocol/session_error.h"

namespace exnode::mount {
namespace {

constexpr uint64_t kBlockSize = 4096;
/// Programs size their buffers by st_blksize, and a request costs far more than a copy.
constexpr blksize_t kPreferredIoSize = 128 * kKiB;
constexpr Duration kMaxDropDelay = 100ms;
/// Only a write that waits for memory or for a page fill takes this long to drop its page.
constexpr Duration kMaxHeldSizeDelay = 1s;
constexpr Duration kWakeUpDelay = 1ms;
constexpr std::array kStatCalls{
#ifdef SYS_stat
    SYS_stat, SYS_lstat,
#endif
    SYS_fstat, SYS_newfstatat, SYS_statx};

/// Clamps to the years 1677 to 2262, as Linux does with a time beyond a file system's range.
int64_t get_nanoseconds(const timespec& time) {
  constexpr int64_t kLimit = INT64_MAX / kNanosecondsPerSecond - 1;
  return std::clamp<int64_t>(time.tv_sec, -kLimit, kLimit) * kNanosecondsPerSecond + time.tv_nsec;
}

Result<pb::Inode> get_record(Request& request, InodeId inode) {
  auto record = request.mount.names.get_inode(inode, request.get_stop_token());
  if (record || get_errno(record.error()) != ESTALE) return record;
  if (auto removed = request.mount.removed_inodes.find_record(inode)) return std::move(*removed);
  return record;
}

struct Attributes {
  struct stat status;
  uint64_t readable_size;  ///< Below st_size while a lost extension is pending.
};

/// With AUTO_INVAL_DATA, a reply with a new mtime drops all pages, also dirty and pinned ones. This
/// keeps such a reply from the kernel's inode, so that only its caller sees `attributes`.
void protect_pages_from_mtime(Request& request, const PageCache::CachedFile& file,
                              KernelInodes::Reply reply, struct stat& attributes) {
  MountState& mount = request.mount;
  const bool keeps_mtime =
      reply != KernelInodes::Reply::kForced &&
      (file.may_have_dirty_pages() || (request.is_internal() && file.last_fill > 0));
  const int64_t mtime_ns = get_nanoseconds(attributes.st_mtim);
  const int64_t kernel_mtime_ns =
      mount.kernel_inodes.update_mtime(attributes.st_ino, mtime_ns, keeps_mtime);
  if (kernel_mtime_ns == mtime_ns) return;
  if (request.is_internal()) {
    attributes.st_mtim = make_timespec(kernel_mtime_ns);
  } else {
    mount.pages.invalidate_attributes(attributes.st_ino);
  }
}

/// Returns the attributes of `record` with this mount's unsaved changes, for `reply`.
Attributes make_attributes(Request& request, pb::Inode record, KernelInodes::Reply reply,
                           bool is_truncation = false) {
  MountState& mount = request.mount;
  const uint64_t readable_size =
      S_ISREG(record.mode()) ? mount.file_io->overlay_attributes(record) : record.size();
  mount.access_times.overlay_attributes(record);
  const auto file = mount.pages.find_open_file(record.id()).value_or(PageCache::CachedFile());
  if (file.reader_count > 0) mount.watched_files.record_size(record.id(), record.size());
  if (file.last_fill > 0 && !is_truncation) {
    mount.synchronizer.extend_size(record, request.get_stop_token());
  } else if (file.may_have_dirty_pages()) {
    const uint64_t old_size = mount.kernel_inodes.get_min_size(record.id());
    if (old_size < record.size()) mount.mapped_writes.clear_tail(record.id(), old_size);
  }
  // Archivers skip a file without blocks, and a dirty page may cover any hole.
  if (file.may_have_dirty_pages()) record.set_mapped_bytes(record.size());
  struct stat attributes{};
  attributes.st_ino = record.id();
  attributes.st_mode = record.mode();
  mount.former_modes.record_reply(record);
  if (reply == KernelInodes::Reply::kForced)
    mount.kernel_inodes.get_link_removals().finish_removal(record.id());
  attributes.st_nlink =
      mount.kernel_inodes.get_link_removals().get_link_count(record, !request.is_internal());
  attributes.st_uid = record.uid();
  attributes.st_gid = record.gid();
  attributes.st_rdev = record.device();
  attributes.st_size = static_cast<off_t>(record.size());
  attributes.st_blksize = S_ISREG(record.mode()) ? kPreferredIoSize : kBlockSize;
  attributes.st_blocks = static_cast<blkcnt_t>((record.mapped_bytes() + S_BLKSIZE - 1) / S_BLKSIZE);
  attributes.st_atim = make_timespec(record.atime_ns());
  attributes.st_mtim = make_timespec(record.mtime_ns());
  attributes.st_ctim = make_timespec(record.ctime_ns());
  mount.kernel_inodes.record_reply(attributes, record.version(), reply);
  if (mount.config.kernel_read_cache && S_ISREG(record.mode()))
    protect_pages_from_mtime(request, file, reply, attributes);
  // A fill may have found an earlier end meanwhile. The kernel ignores a reply after an
  // invalidation.
  if (file.last_fill > 0 &&
      mount.synchronizer.get_known_record(record.id()).size() < record.size()) {
    mount.pages.invalidate_attributes(record.id());
  }
  return {attributes, readable_size};
}

/// Must precede the lease check of each grant.
void start_grants() { set_reply_deadline(Clock::now() + kKernelTimeoutSlack); }

/// Returns 0 for a file that this mount is writing, since a commit changes times and block count.
double grant_attribute_timeout(MountState& mount, NodeId node, const pb::Inode& record,
                               const struct stat& reported) {
  // With root squash, every permission check must reach check_squashed_call.
  if (reported.st_nlink != record.link_count() || squashes_root(mount)) return 0;
  if (S_ISREG(record.mode())) {
    if (std::cmp_not_equal(reported.st_size, record.size())) return 0;
    const auto file = mount.pages.find_open_file(record.id());
    if ((file && file->writer_count > 0) || mount.file_io->has_dirty_bytes(record.id())) return 0;
  } else if (mount.directory_moves.has_recent_move() || !mount.directory_nodes.is_current(node) ||
             !mount.late_replies.can_cache_directory(record.id())) {
    return 0;
  }
  return get_seconds(mount.timeouts.grant_attributes(record));
}

/// A program that learns of a new size must not find the old last page in its mapping. Must follow
/// make_attributes: if that reply set the size, its caller could zero the bytes of the next write.
void synchronize_mappings(Request& request, const pb::Inode& record) {
  MountState& mount = request.mount;
  if (!S_ISREG(record.mode()) || request.is_internal()) return;
  const auto file = mount.pages.find_open_file(record.id());
  if (!file || file->last_fill == 0 || mount.kernel_inodes.is_preparing_forced_reply(record.id()))
    return;
  mount.synchronizer.synchronize_inode(record, request.get_stop_token());
  mount.file_io->wait_for_held_size(record.id(), kMaxHeldSizeDelay);
}

/// Returns the attributes that the kernel holds, if the caller is in an fstat of `inode`.
std::optional<struct stat> find_descriptor_status(const Request& request, InodeId inode) {
  const auto descriptor = request.inspector.find_descriptor_argument(inode);
  return descriptor ? request.inspector.find_descriptor_status(*descriptor, inode) : std::nullopt;
}

/// Only open regular files delay their deletion, but fstat must also succeed on other descriptors.
Status reply_for_deleted_inode(Request& request, InodeId inode, const Error& error) {
  if (error.posix_errno != ESTALE) return std::unexpected(error);
  auto attributes = request.mount.kernel_inodes.find_special_status(inode);
  // An open file is deleted only after an eviction, so the kernel's size is old or hidden.
  const bool has_unknown_size = request.mount.pages.find_open_file(inode).has_value() ||
                                request.mount.synchronizer.is_size_hidden(inode);
  if (!attributes && !request.is_internal() && !has_unknown_size)
    attributes = find_descriptor_status(request, inode);
  if (!attributes) return std::unexpected(error);
  attributes->st_nlink = 0;
  fuse_reply_attr(request.prepare_reply(), &*attributes, 0);
  return {};
}

/// Returns whether this is an fstat on a handle that has yet to be told of a loss. The request
/// names no handle. If the call or its descriptor is unknown, that must hold for all that its
/// process has opened.
bool is_fstat_with_pending_loss(const Request& request, InodeId inode) {
  if (request.inspector.get_current_call()) {
    const auto descriptor = request.inspector.find_descriptor_argument(inode);
    if (!descriptor) return false;
    if (const auto answer = request.mount.self_client.query_handle(request.caller.pid, *descriptor))
      return *answer;
  }
  auto openings = request.mount.handles.list_openings(inode);
  std::erase_if(openings, [&](const auto& opening) {
    return !request.inspector.shares_process_with(opening.thread);
  });
  return !openings.empty() &&
         std::ranges::all_of(openings, &HandleTable::Opening::has_pending_loss);
}

/// A commit advances the times of a file that another mount has read meanwhile. So stat saves the
/// dirty bytes first, and reports times that close does not change.
Status save_before_stat(Request& request, InodeId inode) {
  client::FileIo& file_io = *request.mount.file_io;
  if (request.is_internal() || !file_io.has_dirty_bytes(inode)) return {};
  const auto& call = request.inspector.get_current_call();
  if (call && !call->is_kernel_worker && std::ranges::count(kStatCalls, call->number) == 0)
    return {};
  Status status = file_io.flush_for_stat(inode, request.get_stop_token());
  // The next fsync or close reports a loss.
  return request.get_stop_token().stop_requested() ? status : Status();
}

Status handle_getattr(Request& request, fuse_ino_t inode, fuse_file_info* info) {
  if (inode == SelfClient::kIndexInode) {
    const fuse_entry_param index = make_index_entry();
    fuse_reply_attr(request.prepare_reply(), &index.attr, index.attr_timeout);
    return {};
  }
  MountState& mount = request.mount;
  mount.directory_moves.finish_move(request.caller.pid, {request.node}, request.get_stop_token());
  if (!request.is_internal()) {
    mount.timeouts.wait_for_walk_barriers(inode);
    mount.late_replies.wait_for_valid_entries(inode, request.get_stop_token());
  }
  if (info == nullptr) TRY(save_before_stat(request, inode));
  // SEEK_END sends a handle, and holds the inode's lock. A cached read sends one without the lock.
  const bool holds_lock = info != nullptr && !get_handle<OpenFile>(info).uses_page_cache;
  if (holds_lock) mount.pages.finish_seeks(inode);
  const auto size_use = info != nullptr ? mount.watched_files.use_size(inode) : nullptr;
  auto found_record = get_record(request, inode);
  if (!found_record) return reply_for_deleted_inode(request, inode, found_record.error());
  const pb::Inode& record = *found_record;
  TRY(check_squashed_call(request, record));
  // SEEK_END uses the kernel's size, whether or not this reply is applied.
  if (info != nullptr) {
    client::FileHandle& contents = *get_handle<OpenFile>(info).contents;
    const client::FileRange unsaved_range{record.size(), UINT64_MAX};
    TRY(contents.check_range(unsaved_range));
    contents.mark_loss_reported(unsaved_range);
    if (holds_lock) {
      mount.kernel_inodes.finish_forced_reply(inode);
      mount.kernel_inodes.finish_writes(inode);
    } else {
      TRY(contents.check_session(request.get_stop_token()));
    }
    synchronize_mappings(request, record);
    TRY(mount.synchronizer.prepare_seek(record, request.get_stop_token(), holds_lock));
  }
  auto [attributes, readable_size] =
      make_attributes(request, record, KernelInodes::Reply::kAttributes);
  synchronize_mappings(request, record);
  if (S_ISREG(record.mode()) && !request.is_internal()) {
    Status status = mount.synchronizer.wait_for_valid_size(inode, request.get_stop_token());
    if (!status && get_errno(status.error()) != ESTALE) return status;  // Else it was deleted.
  } else if (request.caller.uid != 0 && !request.is_internal() &&
             !mount.kernel_inodes.is_current(inode, KernelAttributes(attributes),
                                             KernelInodes::SizeCheck::kNone)) {
    // If the kernel ignores this reply, fuse_permission checks the mode and owners that it holds.
    mount.synchronizer.synchronize_attributes(record, request.get_stop_token(),
                                              /*waits_for_forced_reply=*/false);
  }
  start_grants();
  const uint64_t unsaved_size = mount.file_io->get_unsaved_size(inode, readable_size);
  const bool has_lost_size = unsaved_size > readable_size;
  const double timeout = mount.synchronizer.validate_acls(record) && !has_lost_size
                             ? grant_attribute_timeout(mount, request.node, record, attributes)
                             : 0;
  const uint64_t size =
      has_lost_size && info == nullptr && is_fstat_with_pending_loss(request, inode)
          ? unsaved_size
          : readable_size;
  if (std::cmp_not_equal(size, attributes.st_size) && !request.is_internal()) {
    // After an invalidation, the kernel passes the reply to stat and keeps its own size.
    mount.pages.invalidate_attributes(inode);
    attributes.st_size = static_cast<off_t>(size);
  }
  if (info != nullptr) mount.watched_files.record_seek(inode);
  fuse_reply_attr(request.prepare_reply(), &attributes,
                  track_attribute_reply(request, record, timeout));
  return {};
}

pb::SetAttributesRequest make_change(InodeId inode, const struct stat& values, int fields) {
  const int64_t now_ns = get_wall_time_ns();
  pb::SetAttributesRequest change;
  change.set_inode(inode);
  if (fields & FUSE_SET_ATTR_MODE) change.set_mode(values.st_mode & ALLPERMS);
  if (fields & FUSE_SET_ATTR_UID) change.set_uid(values.st_uid);
  if (fields & FUSE_SET_ATTR_GID) change.set_gid(values.st_gid);
  if (fields & FUSE_SET_ATTR_ATIME) {
    change.set_atime_ns(fields & FUSE_SET_ATTR_ATIME_NOW ? now_ns
                                                         : get_nanoseconds(values.st_atim));
  }
  if (fields & FUSE_SET_ATTR_MTIME) {
    change.set_mtime_ns(fields & FUSE_SET_ATTR_MTIME_NOW ? now_ns
                                                         : get_nanoseconds(values.st_mtim));
  }
  return change;
}

Result<pb::Inode> change_attributes(Request& request, InodeId inode, const struct stat& values,
                                    int fields, const fuse_file_info* info,
                                    std::optional<uint64_t> size_at_removal) {
  MountState& mount = request.mount;
  const std::stop_token stop_token = request.get_stop_token();
  const bool changes_size = fields & FUSE_SET_ATTR_SIZE;
  if (changes_size && info == nullptr) TRY(check_squashed_access(request, inode, W_OK));
  // A truncation sets mtime by itself.
  if (changes_size && (fields & FUSE_SET_ATTR_MTIME_NOW)) fields &= ~FUSE_SET_ATTR_MTIME;
  if (changes_size) {
    pb::ResizeRequest resize;
    resize.set_inode(inode);
    resize.set_mode(pb::ResizeRequest::MODE_TRUNCATE);
    resize.set_offset(values.st_size);
    if (size_at_removal) TRY(restrict_truncation(request, *size_at_removal, resize));
    pb::Inode record = TRY(finish_resize(
        request, inode,
        info != nullptr ? get_handle<OpenFile>(info).contents->resize(resize, stop_token)
                        : mount.file_io->resize(resize, stop_token)));
    TRY(clear_privileges(request, record));
    if (record.mode() & (S_ISUID | S_ISGID)) record = TRY(mount.names.get_inode(inode, stop_token));
    constexpr int kOtherFields = FUSE_SET_ATTR_MODE | FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID |
                                 FUSE_SET_ATTR_ATIME | FUSE_SET_ATTR_MTIME;
    if ((fields & kOtherFields) == 0) return record;
  }
  const auto check_change = [&](PermissionCheck& check,
                                pb::SetAttributesRequest& change) -> Status {
    change =
        TRY(check_attribute_change(request, check, make_change(inode, values, fields), fields));
    if (change.has_mtime_ns()) {
      // A later write-back of earlier stores would replace the time. A truncation blocks
      // write-back.
      if (!changes_size && mount.pages.may_have_dirty_pages(inode)) mount.pages.drop_pages(inode);
      TRY(mount.file_io->flush_inode(inode, stop_token));
    }
    if ((change.mode() & (S_ISUID | S_ISGID)) != 0) TRY(save_before_privileges(request, inode));
    if (change.has_atime_ns()) TRY(mount.access_times.cancel_update(inode, stop_token));
    return {};
  };
  return mount.names.set_attributes(
      make_change(inode, values, fields), stop_token,
      make_authorizer<pb::SetAttributesRequest>(request, check_change));
}

Status handle_setattr(Request& request, fuse_ino_t inode, struct stat* values, int fields,
                      fuse_file_info* info) {
  MountState& mount = request.mount;
  mount.kernel_inodes.finish_forced_reply(inode);
  const auto check = mount.truncations.take_privilege_check(request.caller.pid, inode);
  const bool may_be_rollback = info != nullptr && fields == FUSE_SET_ATTR_SIZE;
  if (may_be_rollback &&
      TruncationFilter::is_rollback(request.inspector, inode, values->st_size, check)) {
    mount.kernel_inodes.record_smaller_size(inode, values->st_size);
    return make_posix_error(ECANCELED);  // The kernel reports the write's own error.
  }
  const bool changes_size = fields & FUSE_SET_ATTR_SIZE;
  PageCache::Hold resize = changes_size ? mount.pages.start_resize(inode) : nullptr;
  PageCache::Hold truncation = changes_size ? mount.pages.start_truncation(inode) : nullptr;
  auto result = change_attributes(request, inode, *values, fields, info,
                                  may_be_rollback && check ? check->size_at_removal : std::nullopt);
  if (changes_size && info == nullptr) result = client::convert_session_error(std::move(result));
  pb::Inode record = TRY(std::move(result));
  mount.invalidator.update_other_nodes(request.node);
  if (changes_size) record = start_truncation_return(request, std::move(record));
  // A later extension by another mount needs a drop, which this thread must not wait for.
  if (changes_size &&
      mount.pages.find_open_file(inode).value_or(PageCache::CachedFile()).has_pages() &&
      std::cmp_greater(mount.synchronizer.get_known_record(inode).size(), values->st_size)) {
    mount.self_client.walk_path(mount.self_client.get_index_path(inode), request.get_stop_token(),
                                kMaxDropDelay);
  }
  truncation.reset();
  std::optional<ForcedReplyScope> forced_reply(std::in_place, request, inode);
  const struct stat attributes =
      make_attributes(request, record, KernelInodes::Reply::kForced, changes_size).status;
  fuse_reply_attr(request.prepare_reply(), &attributes, 0);
  forced_reply.reset();
  resize.reset();
  // Another mount has extended the file again, so the kernel may have kept the truncated pages.
  if (changes_size && attributes.st_size > values->st_size)
    mount.pages.drop_pages(inode, values->st_size);
  return {};
}

Status handle_readlink(Request& request, fuse_ino_t inode) {
  const pb::Inode record = TRY(get_record(request, inode));
  fuse_reply_readlink(request.prepare_reply(), record.symlink_target().c_str());
  return {};
}

}  // namespace

ForcedReplyScope::ForcedReplyScope(Request& request, InodeId inode, bool holds_lock)
    : request_(request), inode_(inode), holds_lock_(holds_lock) {
  const auto file = request.mount.pages.find_open_file(inode);
  if (file && file->reader_count > 0)
    number_ = request.mount.kernel_inodes.start_forced_reply(inode);
}

ForcedReplyScope::~ForcedReplyScope() {
  if (number_ == 0) return;
  MountState& mount = request_.mount;
  mount.kernel_inodes.mark_forced_reply_sent(inode_, number_, request_.caller.pid);
  const auto finish = [&mount, inode = inode_, number = number_] {
    mount.kernel_inodes.finish_forced_reply(inode, number);
  };
  if (holds_lock_) {
    mount.self_client.wait_for_file_lock(inode_, finish);
  } else {
    // The caller applies the reply before it sleeps again.
    std::this_thread::sleep_for(kWakeUpDelay);
    CallerInspector(request_.caller.pid).get_current_call(kMaxKernelTimeout);
    finish();
  }
}

fuse_entry_param make_index_entry() {
  constexpr double kTimeout = 1e9;
  fuse_entry_param entry{
      .ino = SelfClient::kIndexInode, .attr_timeout = kTimeout, .entry_timeout = kTimeout};
  entry.attr.st_mode = S_IFDIR | S_IXUSR;
  entry.attr.st_nlink = 1;
  entry.attr.st_uid = geteuid();
  return entry;
}

fuse_entry_param make_entry(Request& request, const LeaseKey& entry, const pb::Inode& record,
                            std::optional<DirectoryNodes::Choice> choice) {
  MountState& mount = request.mount;
  if (!choice && S_ISDIR(record.mode())) {
    choice = mount.directory_nodes.acquire_node(record.id(), {request.node, entry.name},
                                                DirectoryNodes::Lookup::kFinal, request.caller.pid);
  }
  fuse_entry_param reply{
      .ino = choice ? choice->node : record.id(),
      .attr = make_attributes(request, record, KernelInodes::Reply::kEntry).status};
  synchronize_mappings(request, record);
  // DirectoryMoves learns the result of a move from the requests that follow it.
  if (entry.inode == SelfClient::kIndexInode || (choice && choice->is_moving)) return reply;
  start_grants();
  if (!mount.synchronizer.validate_acls(record)) return reply;
  reply.attr_timeout = grant_attribute_timeout(mount, reply.ino, record, reply.attr);
  // With root squash, every path walk must reach check_squashed_access.
  const Duration timeout = squashes_root(mount) || !mount.directory_nodes.is_current(request.node)
                               ? 0s
                               : mount.timeouts.grant_entry(entry, record.id());
  if (timeout > 0s)
    reply.entry_timeout = get_seconds(std::min(timeout, mount.timeouts.grant_ownership(record)));
  return track_entry_reply(request, entry, reply, record.version());
}

fuse_entry_param make_absent_entry(Request& request, const LeaseKey& entry) {
  start_grants();
  if (!request.mount.directory_nodes.is_current(request.node)) return {};
  return track_entry_reply(
      request, entry, {.entry_timeout = get_seconds(request.mount.timeouts.grant_entry(entry, 0))});
}

void add_attribute_handlers(fuse_lowlevel_ops& operations) {
  operations.getattr = serve_inode<handle_getattr>;
  operations.setattr = serve_inode<handle_setattr>;
  operations.readlink = serve<handle_readlink>;
  operations.statfs = serve_inode<handle_statfs>;
}

}  // namespace exnode::mount
