// Directory listings. Offsets 1 and 2 follow "." and ".."; the others are the shard's cookies.
#include <absl/cleanup/cleanup.h>

#include "mount/fuse/fuse_channel.h"
#include "mount/handlers/attributes.h"
#include "mount/handlers/entry_commands.h"
#include "mount/permissions/permissions.h"
#include "mount/request.h"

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
    // The kernel would invalidate the dentry of a directory that has left this name.
    const InodeId known_directory =
        request_.mount.directory_nodes.find_directory({request_.node, name});
    if (known_directory != 0 && known_directory != cached_entry->inode) return;
    if (const auto cached = cache.find_inode(cached_entry->inode)) {
      request_.mount.recent_lookups.add_name(key, cached_entry->inode);
      entry = make_entry(request_, key, *cached->record);
    }
  }

  Request& request_;
  InodeId directory_;
  bool has_attributes_;
  std::string buffer_;
  size_t length_ = 0;
};

std::span<const pb::DirectoryEntry* const> get_entries_after(const DirectoryPages::Page& page,
                                                             uint64_t cookie) {
  const std::span entries(page.listing.entries().data(), page.listing.entries().size());
  return {std::ranges::upper_bound(entries, cookie, {}, &pb::DirectoryEntry::cookie),
          entries.end()};
}

/// Returns the page of `handle` or a new one, which has no entry after `cookie` only at the end.
Result<DirectoryPages::PagePointer> get_page(Request& request, InodeId inode, uint64_t handle,
                                             uint64_t cookie, bool needs_records) {
  DirectoryPages& pages = request.mount.directory_pages;
  if (auto page = pages.find_page(handle); page && cookie >= page->cookie) {
    if (get_entries_after(*page, cookie).empty() ? !page->listing.has_more()
                                                 : page->has_cached_records || !needs_records) {
      return page;
    }
  }
  pb::ReadDirectoryRequest query;
  query.set_directory(inode);
  query.set_cookie(cookie);
  query.set_limit(cookie == 0 && needs_records ? kFirstPageSize : kPageSize);
  query.set_include_records(needs_records);
  auto listing = TRY(request.mount.names.read_directory(query, request.get_stop_token()));
  return pages.store_page(handle, {std::move(listing), cookie, needs_records});
}

template <bool kHasAttributes>
Status send_listing(Request& request, fuse_ino_t inode, size_t size, off_t offset,
                    fuse_file_info* info) {
  ListingWriter writer(request, inode, size, kHasAttributes);
  auto cookie = static_cast<uint64_t>(offset);
  if (cookie < kDotDotCookie) {
    request.mount.directory_pages.erase_page(info->fh);
    const pb::Inode record = TRY(request.mount.names.get_inode(inode, request.get_stop_token()));
    request.mount.removals.record_listing(inode, request.caller.pid, Clock::now(), [&] {
      // No pass ends if no name is left, nor one of `rm`, which has no files of its own.
      const pb::Removal removal = describe_removal(request);
      return record.entry_count() == 0 || removal.program() == "rm" ? 0 : removal.id();
    });
    if ((get_listing_flags() & O_NOATIME) == 0) request.mount.access_times.record_access(record);
    if (cookie < kDotCookie) writer.add_entry(".", inode, S_IFDIR, kDotCookie);
    writer.add_entry("..", inode == kRootInode ? inode : record.parent(), S_IFDIR, kDotDotCookie);
  }
  if (cookie <= kDotDotCookie) cookie = 0;
  // The kernel goes on with READDIRPLUS only if it could use the entries, so not in a shared
  // directory. There, the records spare `ls -l` a call for each name.
  const bool needs_records = kHasAttributes || request.mount.timeouts.is_shared(inode);
  const auto page = TRY(get_page(request, inode, info->fh, cookie, needs_records));
  for (const auto* entry : get_entries_after(*page, cookie)) {
    if (!writer.add_entry(entry->name(), entry->inode(), entry->type(), entry->cookie())) break;
  }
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
  mount.directory_pages.erase_page(info.fh);
  mount.handles.destroy_handle(info);
}

Status handle_opendir(Request& request, fuse_ino_t inode, fuse_file_info* info) {
  TRY(request.mount.handles.check_capacity(request.caller.uid));
  TRY(check_open(request, inode, O_RDONLY));
  MountState& mount = request.mount;
  mount.pages.open_file(inode, {});
  absl::Cleanup close_file = [&] { mount.pages.close_file(inode, {}); };
  auto record = mount.names.lease_inode(inode, request.get_stop_token());
  // A removed directory can be opened, and has no entries.
  if (record || record.error().posix_errno != ESTALE)
    mount.synchronizer.synchronize_inode(TRY(std::move(record)), request.get_stop_token());
  std::move(close_file).Cancel();
  mount.handles.create_handle<OpenDirectory>(*info, request.caller.uid);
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
