#pragma once

#include <cstdint>
#include <string_view>

#include "common/buffer.h"
#include "rpc/role.h"

namespace exnode::rpc {

/// Limits on one request or reply. Exceeding one fails the call with kInvalidArgument.
inline constexpr size_t kMaxMessageSize = 64 * kMiB;
inline constexpr size_t kMaxPayloadSize = 64 * kMiB;

struct MethodInfo {
  uint16_t id;  ///< 1-99: depot; 100-199: Raft; 200-299: metadata.
  std::string_view name;
  RoleSet allowed_roles;  ///< Callers with another role get kPermissionDenied.
};

/// Describes a remote operation whose request and reply are protobuf messages:
///   inline constexpr rpc::Method<pb::A, pb::B> kName{200, "name", {rpc::Role::kMount}};
template <typename RequestType, typename ReplyType>
struct Method : MethodInfo {
  using Request = RequestType;
  using Reply = ReplyType;

  constexpr Method(uint16_t method_id, std::string_view method_name, RoleSet roles)
      : MethodInfo{method_id, method_name, roles} {}
};

}  // namespace exnode::rpc
