#include "client/access.h"

#include "common/text.h"

namespace exnode::client {
namespace {

uint16_t get_caller_bits(rpc::Role role) {
  switch (role) {
    case rpc::Role::kMeta:
      return op::kMeta;
    case rpc::Role::kDepot:
      return op::kDepot;
    case rpc::Role::kMigrator:
      return op::kMigrator;
    case rpc::Role::kMount:
      return op::kMount;
    case rpc::Role::kAdmin:
      return op::kAdmin | op::kUser | op::kRootUser;
    case rpc::Role::kArchiver:
      return op::kArchiver;
  }
  return 0;
}

}  // namespace

Status check_access(const op::Descriptor& operation, const rpc::Identity& peer,
                    std::optional<uint32_t> user, const pb::UserRights& rights) {
  constexpr ErrorCode kDenied = ErrorCode::kPermissionDenied;
  if (!user) {
    if ((operation.callers & get_caller_bits(peer.role)) != 0) return {};
    return make_error(kDenied, "role {} may not call {}", rpc::get_role_name(peer.role),
                      operation.name);
  }
  if (peer.role != rpc::Role::kMount) {
    return make_error(kDenied, "role {} may not act for a user", rpc::get_role_name(peer.role));
  }
  if ((operation.callers & op::kUser) != 0) return {};
  if ((operation.callers & op::kRootUser) == 0) {
    return make_error(kDenied, "{} is not available to users", operation.name);
  }
  if (*user != 0) return make_error(kDenied, "only root may run {}", operation.name);
  if (!peer.can_administer) {
    return make_error(kDenied,
                      "{} needs the administration right, which the certificate of mount '{}' "
                      "lacks; use a mount whose certificate was issued with --administer",
                      operation.name, escape_text(peer.name));
  }
  if (!rights.lacks_administration()) return {};
  return make_error(kDenied, "only root with CAP_SYS_ADMIN may run {}", operation.name);
}

}  // namespace exnode::client
