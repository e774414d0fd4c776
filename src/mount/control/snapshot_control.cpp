#include "mount/control/snapshot_control.h"

#include <linux/capability.h>
#include <unistd.h>

#include "mount/permissions/permission_check.h"
#include "mount/permissions/user_rights.h"

namespace exnode::mount {
namespace {

constexpr size_t kMaxReadSize = kMiB;

using View = client::SnapshotViews::View;

Result<pb::Inode> walk_path(Request& request, View& view, PermissionCheck& check,
                            const pb::SnapshotControl& control) {
  pb::Inode record = TRY(view.names.get_inode(control.root(), request.get_stop_token()));
  if (record.link_count() == 0 || !S_ISDIR(record.mode())) return make_posix_error(ENOENT);
  TRY(check.check_ancestors(record.id()));
  for (const std::filesystem::path& name : std::filesystem::path(control.path())) {
    if (!S_ISDIR(record.mode())) return make_posix_error(ENOTDIR);
    TRY(check.check_access(record.id(), X_OK));
    auto child = TRY(view.names.look_up({record.id(), name}, request.get_stop_token()));
    if (!child) return make_posix_error(ENOENT);
    record = std::move(*child);
  }
  return record;
}

Status read_names(Request& request, View& view, uint64_t cookie, pb::SnapshotFile& file) {
  pb::ReadDirectoryRequest query;
  query.set_directory(file.inode().id());
  query.set_cookie(cookie);
  query.set_include_records(true);  // Caches them for the requests that follow.
  const auto page = TRY(view.names.read_directory(query, request.get_stop_token()));
  for (const pb::DirectoryEntry& entry : page.entries()) file.add_names(entry.name());
  if (page.has_more()) file.set_next_position(page.entries().rbegin()->cookie());
  return {};
}

Status read_data(Request& request, View& view, uint64_t offset, pb::SnapshotFile& file) {
  if (file.inode().mapped_bytes() == 0) return {};
  const auto handle = TRY(view.get_file_io().open(file.inode()));
  if (file.inode().mapped_bytes() < file.inode().size()) {
    const auto data_offset = handle->seek(offset, SEEK_DATA, request.get_stop_token());
    if (!data_offset && data_offset.error().posix_errno == ENXIO) return {};
    offset = TRY(Result<uint64_t>(data_offset));
  }
  file.set_data_offset(offset);
  for (const Buffer& buffer : TRY(handle->read(offset, kMaxReadSize, request.get_stop_token())))
    file.mutable_data()->append(buffer.get_view());
  if (offset + kMaxReadSize < file.inode().size()) file.set_next_position(offset + kMaxReadSize);
  return {};
}

}  // namespace

Result<pb::SnapshotFile> read_snapshot_file(Request& request, const pb::SnapshotControl& control) {
  const auto view = request.mount.snapshot_views.get_view(control.snapshot());
  PermissionCheck check(request, view->names);
  pb::SnapshotFile file;
  const pb::Inode& record = *file.mutable_inode() = TRY(walk_path(request, *view, check, control));
  if (!control.has_position()) return file;
  if (S_ISREG(record.mode()) || S_ISDIR(record.mode())) TRY(check.check_access(record.id(), R_OK));
  if (control.position() == 0) {
    const auto xattrs = TRY(view->names.get_xattrs(record.id(), request.get_stop_token()));
    for (const pb::Xattr& xattr : xattrs->xattrs()) {
      if (!xattr.name().starts_with("trusted.") || has_effective_capability(request, CAP_SYS_ADMIN))
        *file.add_xattrs() = xattr;
    }
  }
  if (S_ISDIR(record.mode())) TRY(read_names(request, *view, control.position(), file));
  if (S_ISREG(record.mode())) TRY(read_data(request, *view, control.position(), file));
  return file;
}

}  // namespace exnode::mount
