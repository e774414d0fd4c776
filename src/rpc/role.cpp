#include "rpc/role.h"

#include <algorithm>
#include <array>

namespace exnode::rpc {
namespace {

constexpr std::array<std::string_view, 6> kRoleNames{"meta",  "depot", "migrator",
                                                     "mount", "admin", "archiver"};

}  // namespace

std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Result<Role> parse_role(std::string_view name) {
  const auto* match = std::ranges::find(kRoleNames, name);
  if (match == kRoleNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown role '{}'; expected one of {}", name,
                      fmt::join(kRoleNames, ", "));
  }
  return static_cast<Role>(match - kRoleNames.begin());
}

}  // namespace exnode::rpc
