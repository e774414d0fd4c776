#pragma once

#include "meta/registry.h"
#include "proto/namespace.pb.h"

namespace exnode::meta {

using XattrList = google::protobuf::RepeatedPtrField<pb::Xattr>;

/// Adds the operations on extended attributes and POSIX ACLs.
/// Returns an empty string if `inode` has no access ACL.
std::string load_access_acl(const Reader& store, const pb::Inode& inode);

void register_xattrs(Registry& registry);

/// Replaces the attributes of `inode` and sets has_xattrs. The caller stores `inode`.
void store_xattrs(Transaction& store, pb::Inode& inode, XattrList xattrs);

/// Restricts the mode of the new `inode` by the default ACL of `directory`, or by `umask` if there
/// is none. Returns the ACLs that `inode` inherits.
XattrList inherit_acls(const Reader& store, const pb::Inode& directory, uint32_t umask,
                       pb::Inode& inode);

/// Removes the privilege bits and the capabilities of the regular file `inode`, which the caller
/// stores.
void remove_privileges(CommandContext& context, pb::Inode& inode);

/// Makes the access ACL of `inode`, if it has one, agree with its mode.
void update_access_acl(Transaction& store, pb::Inode& inode);

}  // namespace exnode::meta
