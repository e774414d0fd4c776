#include "cli/copied_attributes.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "common/timespec.h"
#include "exnode/posix_acl.h"

namespace exnode::cli {
namespace {

/// Returns the mode for the copy. The setuid and setgid bits stay only with their owner and group.
Result<mode_t> copy_owner(int descriptor, const pb::Inode& record) {
  const mode_t mode = record.mode() & ALLPERMS;
  if (fchownat(descriptor, "", record.uid(), record.gid(), AT_EMPTY_PATH) == 0) return mode;
  if (errno != EPERM && errno != EINVAL) return make_system_error("set the owner of", "the copy");
  if (fchownat(descriptor, "", static_cast<uid_t>(-1), record.gid(), AT_EMPTY_PATH) == 0)
    return mode & ~S_ISUID;
  // Members of either group change their class, so both classes get only their common rights.
  const mode_t common_rights = mode >> 3 & mode & S_IRWXO;
  return (mode & (S_ISVTX | S_IRWXU)) | common_rights << 3 | common_rights;
}

Status copy_permissions(const char* path, mode_t mode,
                        const google::protobuf::RepeatedPtrField<pb::Xattr>& xattrs) {
  // The target's directory may have had a default ACL.
  for (const std::string_view name : {kAccessAclName, kDefaultAclName}) {
    if (getxattr(path, std::string(name).c_str(), nullptr, 0) > 0)
      TRY(check_call(removexattr(path, std::string(name).c_str()), "remove the ACL of"));
  }
  // A `user.` attribute needs write permission, which the ACL may remove.
  for (const bool is_acl : {false, true}) {
    for (const pb::Xattr& xattr : xattrs) {
      if (xattr.name().starts_with("system.") != is_acl) continue;
      std::string value = xattr.value();
      if (xattr.name() == kAccessAclName) {
        PosixAcl acl = TRY(PosixAcl::parse(value));
        if (!acl.is_empty()) acl.set_permissions(mode);
        value = acl.serialize();
      }
      const int result = setxattr(path, xattr.name().c_str(), value.data(), value.size(), 0);
      if (result != 0 && errno == EPERM && xattr.name().starts_with("security.")) continue;
      TRY(check_call(result, "set an extended attribute of"));
    }
  }
  return check_call(chmod(path, mode), "set the mode of");
}

}  // namespace

Status copy_attributes(int descriptor, const pb::Inode& record,
                       const google::protobuf::RepeatedPtrField<pb::Xattr>& xattrs) {
  const mode_t mode = TRY(copy_owner(descriptor, record));
  // fsetxattr and fchmod refuse an O_PATH descriptor.
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  if (!S_ISLNK(record.mode())) TRY(copy_permissions(path.c_str(), mode, xattrs));
  const std::array times{make_timespec(record.atime_ns()), make_timespec(record.mtime_ns())};
  return check_call(utimensat(AT_FDCWD, path.c_str(), times.data(), 0), "set the times of");
}

}  // namespace exnode::cli
