#include "mount/attributes.h"

#include <sys/statvfs.h>

#include <utility>

#include "mount/permissions.h"
#include "mount/root_squash.h"

namespace exnode::mount {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr uint64_t kBlockSize = 4096;
/// Programs size their buffers by st_blksize, and a request costs far more than a copy.
constexpr blksize_t kPreferredIoSize = 128 * kKiB;

timespec make_timespec(int64_t time_ns) {
  const int64_t remainder = time_ns % kNanosecondsPerSecond;
  const int64_t seconds = time_ns / kNanosecondsPerSecond;
  if (remainder < 0) return {seconds - 1, remainder + kNanosecondsPerSecond};
  return {seconds, remainder};
}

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

/// During this timeout the kernel serves cached pages without any request, so the caller must have
/// validated them and recorded the access. A revocation or an `open` ends the timeout.
double grant_read_timeout(MountState& mount, const pb::Inode& record) {
  const auto file = mount.pages.find_open_file(record.id());
  if (!file || file->writer_count > 0 || mount.file_io->has_dirty_bytes(record.id())) return 0;
  return get_seconds(mount.timeouts.grant_attributes(record));
}

/// A request with a handle precedes a read, also one that the page cache serves, or a SEEK_END.
/// Preparing the pages for it makes the kernel ignore this reply. So that is omitted when the reply
/// must take effect: for a permission check, which has no handle, and to lower the kernel's size,
/// upon which the kernel drops the pages by itself.
Status handle_getattr(Request& request, fuse_ino_t inode, fuse_file_info* info) {
  MountState& mount = request.mount;
  const uint64_t size_limit = mount.pages.get_size_limit(inode);
  const pb::Inode record = TRY(get_record(request, inode));
  const auto* file = S_ISREG(record.mode()) && info ? &get_handle<OpenFile>(info) : nullptr;
  const bool is_reading = file != nullptr && file->updates_atime && !file->is_writable();
  if (is_reading) mount.access_times.record_access(record);
  const struct stat attributes = make_attributes(mount, record);
  const bool has_shrunk = std::cmp_less(attributes.st_size, size_limit);
  if (has_shrunk) {
    mount.pages.lower_size_limit(inode, size_limit, attributes.st_size);
  } else if (file != nullptr) {
    mount.pages.validate_pages(record);
    // The read that follows ends at the kernel's size, which this reply alone may not change.
    mount.pages.extend_file(inode, attributes.st_size, record.version());
  } else if (S_ISREG(record.mode())) {
    mount.pages.prepare_growth(record, attributes.st_size);
  }
  const double timeout = is_reading && !has_shrunk && mount.config.allow_unchecked_reads
                             ? grant_read_timeout(mount, record)
                             : grant_attribute_timeout(mount, record);
  fuse_reply_attr(request.prepare_reply(), &attributes, timeout);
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
                                    int fields) {
  MountState& mount = request.mount;
  const std::stop_token stop_token = request.get_stop_token();
  const bool changes_size = fields & FUSE_SET_ATTR_SIZE;
  // The kernel clears setuid bits by sending a whole mode, which may predate another mount's chmod.
  if (changes_size) fields &= ~FUSE_SET_ATTR_MODE;
  TRY(check_attribute_change(request, inode, values, fields));
  // A truncation sets mtime by itself.
  if (changes_size && (fields & FUSE_SET_ATTR_MTIME_NOW)) fields &= ~FUSE_SET_ATTR_MTIME;
  const auto change = make_change(inode, values, fields);
  if (changes_size) {
    pb::ResizeRequest resize;
    resize.set_inode(inode);
    resize.set_mode(pb::ResizeRequest::MODE_TRUNCATE);
    resize.set_offset(values.st_size);
    pb::Inode record = TRY(mount.file_io->resize(resize, stop_token));
    TRY(clear_privileges(request, record));
    if (record.mode() & (S_ISUID | S_ISGID)) record = TRY(mount.names.get_inode(inode, stop_token));
    constexpr int kOtherFields = FUSE_SET_ATTR_MODE | FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID |
                                 FUSE_SET_ATTR_ATIME | FUSE_SET_ATTR_MTIME;
    if ((fields & kOtherFields) == 0) return record;
  }
  if (change.has_mtime_ns()) TRY(mount.file_io->flush_inode(inode, change.mtime_ns(), stop_token));
  if (change.has_atime_ns()) TRY(mount.access_times.cancel_update(inode, stop_token));
  return mount.names.set_attributes(change, stop_token);
}

Status handle_setattr(Request& request, fuse_ino_t inode, struct stat* values, int fields,
                      fuse_file_info* /*info*/) {
  const pb::Inode record = TRY(change_attributes(request, inode, *values, fields));
  const struct stat attributes = make_attributes(request.mount, record);
  if (S_ISREG(record.mode())) {
    request.mount.pages.fence_extensions(inode, record.version());
    request.mount.pages.record_reported_size(inode, attributes.st_size, /*is_forced=*/true);
  }
  // The kernel applies this reply even over a later invalidation, so it gets no timeout.
  fuse_reply_attr(request.prepare_reply(), &attributes, 0);
  return {};
}

Status handle_readlink(Request& request, fuse_ino_t inode) {
  const pb::Inode record = TRY(get_record(request, inode));
  fuse_reply_readlink(request.prepare_reply(), record.symlink_target().c_str());
  return {};
}

/// Reports the logical bytes that fit on the tier of the inode's policy.
Status handle_statfs(Request& request, fuse_ino_t inode) {
  const auto cluster = request.mount.meta.get_cluster();
  const auto cached = request.mount.names.get_cache().find_inode(inode);
  const pb::Policy* policy =
      cluster->find_policy(cached ? cached->record->policy() : kDefaultPolicy);
  struct statvfs usage{};
  for (const pb::DepotInfo& depot : cluster->get_map().depots()) {
    if (policy == nullptr || depot.tier() != policy->tier()) continue;
    if (depot.state() != pb::DEPOT_STATE_UP && depot.state() != pb::DEPOT_STATE_DOWN) continue;
    const uint64_t fragment_count = policy->data_count() + policy->parity_count();
    usage.f_blocks += depot.capacity_bytes() / kBlockSize * policy->data_count() / fragment_count;
    usage.f_bfree += depot.free_bytes() / kBlockSize * policy->data_count() / fragment_count;
  }
  usage.f_bavail = usage.f_bfree;
  usage.f_bsize = usage.f_frsize = kBlockSize;
  usage.f_files = usage.f_ffree = usage.f_favail = uint64_t{1} << kShardShift;
  usage.f_namemax = client::NamespaceClient::kMaxNameLength;
  fuse_reply_statfs(request.prepare_reply(), &usage);
  return {};
}

}  // namespace

struct stat make_attributes(MountState& mount, pb::Inode record) {
  if (S_ISREG(record.mode())) {
    mount.file_io->overlay_attributes(record);
    mount.pages.record_reported_size(record.id(), record.size());
  }
  mount.access_times.overlay_attributes(record);
  struct stat attributes{};
  attributes.st_ino = record.id();
  attributes.st_mode = record.mode();
  attributes.st_nlink = record.link_count();
  attributes.st_uid = record.uid();
  attributes.st_gid = record.gid();
  attributes.st_rdev = record.device();
  attributes.st_size = static_cast<off_t>(record.size());
  attributes.st_blksize = S_ISREG(record.mode()) ? kPreferredIoSize : kBlockSize;
  attributes.st_blocks = static_cast<blkcnt_t>((record.mapped_bytes() + S_BLKSIZE - 1) / S_BLKSIZE);
  attributes.st_atim = make_timespec(record.atime_ns());
  attributes.st_mtim = make_timespec(record.mtime_ns());
  attributes.st_ctim = make_timespec(record.ctime_ns());
  return attributes;
}

double grant_attribute_timeout(MountState& mount, const pb::Inode& record) {
  if (S_ISREG(record.mode()) && mount.pages.find_open_file(record.id())) return 0;
  return get_seconds(mount.timeouts.grant_attributes(record));
}

void record_location(MountState& mount, const LeaseKey& entry, const pb::Inode& record) {
  if (!S_ISDIR(record.mode())) return;
  auto outdated_entry = mount.directory_locations.record_location(record.id(), entry);
  if (outdated_entry) mount.invalidator.prune_entry(record.id(), std::move(*outdated_entry));
}

fuse_entry_param make_entry(MountState& mount, const LeaseKey& entry, const pb::Inode& record) {
  record_location(mount, entry, record);
  const struct stat attributes = make_attributes(mount, record);
  if (S_ISREG(record.mode())) mount.pages.prepare_growth(record, attributes.st_size);
  return {.ino = record.id(),
          .attr = attributes,
          .attr_timeout = grant_attribute_timeout(mount, record),
          // With root squash, every path walk must reach check_squashed_access.
          .entry_timeout = squashes_root(mount)
                               ? 0
                               : get_seconds(mount.timeouts.grant_entry(entry, record.id()))};
}

void add_attribute_handlers(fuse_lowlevel_ops& operations) {
  operations.getattr = serve<handle_getattr>;
  operations.setattr = serve<handle_setattr>;
  operations.readlink = serve<handle_readlink>;
  operations.statfs = serve<handle_statfs>;
}

}  // namespace exnode::mount
