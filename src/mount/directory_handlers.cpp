// Directory listings. Offsets 1 and 2 follow "." and ".."; the others are the shard's cookies.
#include <absl/cleanup/cleanup.h>

#include "mount/attributes.h"
#include "mount/request.h"
#include "mount/root_squash.h"

namespace exnode::mount {
namespace {

constexpr uint64_t kDotCookie = 1;
constexpr uint64_t kDotDotCookie = 2;
/// The first page is short, since a caller that wants only names would waste its leases.
constexpr uint32_t kFirstPageSize = 128;
constexpr uint32_t kPageSize = 1024;

/// Fills the reply to one READDIR or READDIRPLUS request.
class ListingWriter {
 public:
  ListingWriter(Request& request, InodeId directory, size_t size, bool has_attributes)
      : request_(request), directory_(directory), has_attributes_(has_attributes) {
    buffer_.resize(size);
  }

  /// Returns false if the entry does not fit.
  bool add_entry(const std::string& name, InodeId inode, mode_t type, uint64_t cookie) {
    const auto add_to_buffer = [&](const fuse_entry_param& entry, size_t capacity) {
      char* const output = buffer_.data() + length_;
      const auto offset = static_cast<off_t>(cookie);
      fuse_req_t request = request_.get_fuse_request();
      return has_attributes_
                 ? fuse_add_direntry_plus(request, output, capacity, name.c_str(), &entry, offset)
                 : fuse_add_direntry(request, output, capacity, name.c_str(), &entry.attr, offset);
    };
    fuse_entry_param entry{};
    const size_t entry_length = add_to_buffer(entry, 0);
    if (entry_length > buffer_.size() - length_) return false;
    entry.attr.st_ino = inode;
    entry.attr.st_mode = type;
    if (has_attributes_ && cookie > kDotDotCookie) add_cached_attributes(name, entry);
    add_to_buffer(entry, entry_length);
    length_ += entry_length;
    return true;
  }

  void send_reply() { fuse_reply_buf(request_.prepare_reply(), buffer_.data(), length_); }

 private:
  /// The page may be old, so the kernel gets only what a lease still covers.
  void add_cached_attributes(const std::string& name, fuse_entry_param& entry) {
    const LeaseKey key{directory_, name};
    client::MetadataCache& cache = request_.mount.names.get_cache();
    const auto cached_entry = cache.find_entry(key);
    if (!cached_entry || cached_entry->inode != entry.attr.st_ino) return;
    // Only a lookup can move the dentry of a directory.
    if (S_ISDIR(entry.attr.st_mode) &&
        !request_.mount.directory_nodes.is_in_parent(cached_entry->inode, request_.node)) {
      return;
    }
    if (const auto cached = cache.find_inode(cached_entry->inode)) {
      entry = make_entry(request_, key, *cached->record);
    }
  }

  Request& request_;
  InodeId directory_;
  bool has_attributes_;
  std::string buffer_;
  size_t length_ = 0;
};

/// Returns the entries after `cookie`, from the handle's page or a new one. Empty at the end.
Result<std::span<const pb::DirectoryEntry* const>> get_entries(Request& request, InodeId inode,
                                                               OpenDirectory& directory,
                                                               uint64_t cookie,
                                                               bool needs_records) {
  const auto get_remainder = [&] {
    const auto& entries = directory.page->entries();
    const std::span all_entries(entries.data(), entries.size());
    return std::span(std::ranges::upper_bound(all_entries, cookie, {}, &pb::DirectoryEntry::cookie),
                     all_entries.end());
  };
  if (directory.page && cookie >= directory.page_cookie) {
    const auto remainder = get_remainder();
    if (remainder.empty() ? !directory.page->has_more()
                          : directory.page_has_records || !needs_records) {
      return remainder;
    }
  }
  pb::ReadDirectoryRequest query;
  query.set_directory(inode);
  query.set_cookie(cookie);
  query.set_limit(cookie == 0 && needs_records ? kFirstPageSize : kPageSize);
  query.set_include_records(needs_records);
  directory.page = TRY(request.mount.names.read_directory(query, request.get_stop_token()));
  directory.page_cookie = cookie;
  directory.page_has_records = needs_records;
  return get_remainder();
}

template <bool kHasAttributes>
Status send_listing(Request& request, fuse_ino_t inode, size_t size, off_t offset,
                    fuse_file_info* info) {
  auto& directory = get_handle<OpenDirectory>(info);
  std::unique_lock lock(directory.mutex);
  ListingWriter writer(request, inode, size, kHasAttributes);
  auto cookie = static_cast<uint64_t>(offset);
  if (cookie < kDotDotCookie) {
    directory.page.reset();
    const pb::Inode record = TRY(request.mount.names.get_inode(inode, request.get_stop_token()));
    if (directory.updates_atime) request.mount.access_times.record_access(record);
    if (cookie < kDotCookie) writer.add_entry(".", inode, S_IFDIR, kDotCookie);
    writer.add_entry("..", inode == kRootInode ? inode : record.parent(), S_IFDIR, kDotDotCookie);
  }
  if (cookie <= kDotDotCookie) cookie = 0;
  // The kernel goes on with READDIRPLUS only if it could use the entries, so not in a shared
  // directory. There, the records spare `ls -l` a call for each name.
  const bool needs_records = kHasAttributes || request.mount.timeouts.is_shared(inode);
  for (const auto* entry : TRY(get_entries(request, inode, directory, cookie, needs_records))) {
    if (!writer.add_entry(entry->name(), entry->inode(), entry->type(), entry->cookie())) break;
  }
  lock.unlock();  // The handle may be released as soon as the reply is sent.
  writer.send_reply();
  return {};
}

template <bool kHasAttributes>
Status handle_readdir(Request& request, fuse_ino_t inode, size_t size, off_t offset,
                      fuse_file_info* info) {
  Status status = send_listing<kHasAttributes>(request, inode, size, offset, info);
  // Linux reports a removed directory so, and the C library then ends the listing.
  if (!status && status.error().posix_errno == ESTALE) return make_posix_error(ENOENT);
  return status;
}

void close_directory(MountState& mount, InodeId inode, const fuse_file_info& info) {
  mount.pages.close_file(inode, {});
  mount.handles.destroy_handle(info);
}

Status handle_opendir(Request& request, fuse_ino_t inode, fuse_file_info* info) {
  TRY(check_squashed_access(request, inode, R_OK));
  MountState& mount = request.mount;
  mount.pages.open_file(inode, {});
  absl::Cleanup close_file = [&] { mount.pages.close_file(inode, {}); };
  const pb::Inode record = TRY(mount.names.lease_inode(inode, request.get_stop_token()));
  mount.synchronizer.synchronize_inode(record, request.get_stop_token());
  std::move(close_file).Cancel();
  auto& directory = mount.handles.create_handle<OpenDirectory>(*info);
  directory.updates_atime = (info->flags & O_NOATIME) == 0;
  if (fuse_reply_open(request.prepare_reply(), info) != 0)
    close_directory(request.mount, inode, *info);
  return {};
}

Status handle_releasedir(Request& request, fuse_ino_t inode, fuse_file_info* info) {
  close_directory(request.mount, inode, *info);
  return {};
}

}  // namespace

void add_directory_handlers(fuse_lowlevel_ops& operations) {
  // No fsyncdir: entries are durable when acknowledged, and the kernel treats ENOSYS as success.
  operations.opendir = serve_inode<handle_opendir>;
  operations.readdir = serve_inode<handle_readdir<false>>;
  operations.readdirplus = serve_inode<handle_readdir<true>>;
  operations.releasedir = serve_inode<handle_releasedir>;
}

}  // namespace exnode::mount
