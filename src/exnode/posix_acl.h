#pragma once

#include <linux/posix_acl_xattr.h>

#include <functional>
#include <vector>

#include "common/error.h"

namespace exnode {

inline constexpr std::string_view kAccessAclName = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclName = "system.posix_acl_default";

/// A valid POSIX.1e access control list.
class PosixAcl {
 public:
  /// Parses Linux's extended attribute format. Fails as setxattr does.
  static Result<PosixAcl> parse(std::string_view value);
  /// Returns the list that is equivalent to `mode`.
  static PosixAcl create_minimal(uint32_t mode);
  std::string serialize() const;

  bool is_empty() const { return entries_.empty(); }
  /// Returns true if the permission bits say all that the list says.
  bool is_equivalent_to_mode() const { return entries_.size() <= 3; }
  /// Returns the nine permission bits that a non-empty list implies.
  uint32_t get_permissions() const;
  /// Returns whether a non-empty list grants all `access` bits to `user`, who is not the owner.
  /// `file_group` is the file's group, and `is_member` tells whether `user` is in a group.
  bool grants_access(uint32_t access, uint32_t user, uint32_t file_group,
                     const std::function<bool(uint32_t)>& is_member) const;
  /// As grants_access, for a user in `group` and in any number of unknown other groups.
  bool always_grants_access(uint32_t access, uint32_t user, uint32_t file_group,
                            uint32_t group) const;
  /// Changes a non-empty list as chmod does.
  void set_permissions(uint32_t mode);

 private:
  std::vector<posix_acl_xattr_entry> entries_;
};

}  // namespace exnode
