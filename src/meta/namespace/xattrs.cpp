#include "meta/namespace/xattrs.h"

#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cerrno>

#include "exnode/inode_flags.h"
#include "exnode/posix_acl.h"
#include "exnode/privilege_bits.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/old_records.h"
#include "meta/namespace/preconditions.h"
#include "protocol/operations/namespace.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::meta {
namespace {

/// Bounds the names and values of one inode together.
constexpr size_t kMaxTotalBytes = 128 << 10;

XattrList load_xattrs(const Reader& store, const pb::Inode& inode) {
  if (!inode.has_xattrs()) return {};
  auto record = store.load<pb::GetXattrsReply>(make_key(NamespaceTable::kXattrs, inode.id()));
  return std::move(*record.value().mutable_xattrs());
}

XattrList::iterator find_xattr(XattrList& xattrs, std::string_view name) {
  return std::find_if(xattrs.begin(), xattrs.end(),
                      [&](const pb::Xattr& xattr) { return xattr.name() == name; });
}

/// Removes the attribute if `value` is absent.
void assign_xattr(XattrList& xattrs, std::string_view name, std::optional<std::string> value) {
  const auto existing = find_xattr(xattrs, name);
  if (!value) {
    if (existing != xattrs.end()) xattrs.erase(existing);
    return;
  }
  pb::Xattr& xattr = existing != xattrs.end() ? *existing : *xattrs.Add();
  xattr.set_name(std::string(name));
  xattr.set_value(std::move(*value));
}

/// Stores `acl` as the access ACL unless the permission bits, which it also sets, express it.
void assign_access_acl(XattrList& xattrs, pb::Inode& inode, const PosixAcl& acl) {
  if (!acl.is_empty()) inode.set_mode((inode.mode() & ~ACCESSPERMS) | acl.get_permissions());
  assign_xattr(xattrs, kAccessAclName,
               acl.is_equivalent_to_mode() ? std::nullopt : std::optional(acl.serialize()));
}

/// As in Linux, the flags do not apply to ACLs, and removing an absent one succeeds.
Status change_acl(XattrList& xattrs, pb::Inode& inode, const pb::SetXattrRequest& request) {
  if (S_ISLNK(inode.mode())) return make_posix_error(EOPNOTSUPP);
  const PosixAcl acl = TRY(PosixAcl::parse(request.value()));
  if (request.name() == kAccessAclName) {
    assign_access_acl(xattrs, inode, acl);
    if (request.clears_setgid() && !acl.is_empty()) inode.set_mode(inode.mode() & ~S_ISGID);
    return {};
  }
  if (!S_ISDIR(inode.mode()) && !acl.is_empty()) return make_posix_error(EACCES);
  assign_xattr(xattrs, kDefaultAclName,
               acl.is_empty() ? std::nullopt : std::optional(acl.serialize()));
  return {};
}

Status validate_xattr_name(std::string_view name, const pb::Inode& inode) {
  if (name.empty() || name.size() > XATTR_NAME_MAX) return make_posix_error(ERANGE);
  const std::string_view prefix = name.substr(0, name.find('.') + 1);
  if (prefix != "user." && prefix != "trusted." && prefix != "security.") {
    return make_posix_error(EOPNOTSUPP);
  }
  if (name == prefix || name.contains('\0')) return make_posix_error(EINVAL);
  if (prefix == "user." && !S_ISREG(inode.mode()) && !S_ISDIR(inode.mode())) {
    return make_posix_error(EPERM);
  }
  return {};
}

Status change_xattr(XattrList& xattrs, const pb::Inode& inode, const pb::SetXattrRequest& request) {
  TRY(validate_xattr_name(request.name(), inode));
  const bool exists = find_xattr(xattrs, request.name()) != xattrs.end();
  if (exists && request.flags() & XATTR_CREATE) return make_posix_error(EEXIST);
  if (!exists && (!request.has_value() || request.flags() & XATTR_REPLACE)) {
    return make_posix_error(ENODATA);
  }
  assign_xattr(xattrs, request.name(),
               request.has_value() ? std::optional(request.value()) : std::nullopt);
  return {};
}

Status check_total_size(const XattrList& xattrs) {
  size_t name_bytes = 0;
  size_t value_bytes = 0;
  for (const auto& xattr : xattrs) {
    name_bytes += xattr.name().size() + 1;
    value_bytes += xattr.value().size();
  }
  if (name_bytes <= XATTR_LIST_MAX && name_bytes + value_bytes <= kMaxTotalBytes) return {};
  return make_posix_error(ENOSPC, "the inode's extended attributes exceed their size limit");
}

Result<pb::MutationReply> set_xattr(CommandContext& context, const pb::SetXattrRequest& request) {
  if (request.value().size() > XATTR_SIZE_MAX) return make_posix_error(E2BIG);
  pb::MutationReply reply;
  pb::Inode& inode = *reply.mutable_inode() = TRY(load_inode(context.store, request.inode()));
  if (context.format_version >= 3) TRY(check_inode_preconditions(context, request.preconditions()));
  TRY(check_inode_flags(inode));
  XattrList xattrs = load_xattrs(context.store, inode);
  const bool is_acl = request.name() == kAccessAclName || request.name() == kDefaultAclName;
  TRY(is_acl ? change_acl(xattrs, inode, request) : change_xattr(xattrs, inode, request));
  if (request.has_value()) TRY(check_total_size(xattrs));
  store_xattrs(context.store, inode, std::move(xattrs));
  inode.set_ctime_ns(context.time_ns);
  store_inode_links(context, inode, true, InodeChange::kAttributes);
  if (S_ISREG(inode.mode()))
    context.invalidated.push_back(client::make_permissions_key(inode.id()));
  return reply;
}

Result<pb::GetXattrsReply> get_xattrs(QueryContext& context, const pb::GetXattrsRequest& request) {
  const pb::Inode inode = TRY(load_inode(context.store, request.inode()));
  pb::GetXattrsReply reply;
  *reply.mutable_xattrs() = load_xattrs(context.store, inode);
  reply.set_inode_version(inode.version());
  return reply;
}

}  // namespace

void store_xattrs(Transaction& store, pb::Inode& inode, XattrList xattrs) {
  if (xattrs.empty() && !inode.has_xattrs()) return;
  const Key key = make_key(NamespaceTable::kXattrs, inode.id());
  preserve_record(store, key);
  inode.set_has_xattrs(!xattrs.empty());
  if (xattrs.empty()) return store.erase(key);
  pb::GetXattrsReply record;
  *record.mutable_xattrs() = std::move(xattrs);
  store.store(key, record);
}

XattrList inherit_acls(const Reader& store, const pb::Inode& directory, uint32_t umask,
                       pb::Inode& inode) {
  XattrList inherited;
  if (S_ISLNK(inode.mode())) return inherited;
  XattrList directory_xattrs = load_xattrs(store, directory);
  const auto default_acl = find_xattr(directory_xattrs, kDefaultAclName);
  if (default_acl == directory_xattrs.end()) {
    inode.set_mode(inode.mode() & ~(umask & ACCESSPERMS));
    return inherited;
  }
  if (S_ISDIR(inode.mode())) *inherited.Add() = *default_acl;
  PosixAcl acl = PosixAcl::parse(default_acl->value()).value();
  acl.set_permissions(acl.get_permissions() & inode.mode());
  assign_access_acl(inherited, inode, acl);
  return inherited;
}

std::string load_access_acl(const Reader& store, const pb::Inode& inode) {
  XattrList xattrs = load_xattrs(store, inode);
  const auto access_acl = find_xattr(xattrs, kAccessAclName);
  return access_acl == xattrs.end() ? std::string() : access_acl->value();
}

void remove_privileges(CommandContext& context, pb::Inode& inode) {
  XattrList xattrs = load_xattrs(context.store, inode);
  const auto capability = find_xattr(xattrs, kCapabilityXattr);
  if (capability == xattrs.end() && get_privilege_bits(inode.mode()) == 0) return;
  inode.set_mode(inode.mode() & ~get_privilege_bits(inode.mode()));
  if (capability != xattrs.end()) {
    xattrs.erase(capability);
    store_xattrs(context.store, inode, std::move(xattrs));
  }
  context.invalidated.push_back(client::make_permissions_key(inode.id()));
}

void update_access_acl(Transaction& store, pb::Inode& inode) {
  XattrList xattrs = load_xattrs(store, inode);
  const auto access_acl = find_xattr(xattrs, kAccessAclName);
  if (access_acl == xattrs.end()) return;
  PosixAcl acl = PosixAcl::parse(access_acl->value()).value();
  acl.set_permissions(inode.mode());
  access_acl->set_value(acl.serialize());
  store_xattrs(store, inode, std::move(xattrs));
}

void register_xattrs(Registry& registry) {
  registry.add_command(op::kSetXattr, set_xattr);
  registry.add_query(op::kGetXattrs, get_xattrs);
}

}  // namespace exnode::meta
