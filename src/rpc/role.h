#pragma once

#include <cstdint>
#include <initializer_list>
#include <string_view>

#include "common/error.h"

namespace exnode::rpc {

/// The role that a certificate grants.
enum class Role : uint8_t { kMeta, kDepot, kMigrator, kMount, kAdmin, kArchiver };

/// Returns "meta", "depot", "migrator", "mount", "admin" or "archiver".
std::string_view get_role_name(Role role);
Result<Role> parse_role(std::string_view name);

class RoleSet {
 public:
  constexpr RoleSet(std::initializer_list<Role> roles) {
    for (const Role role : roles) bits_ |= get_bit(role);
  }
  constexpr bool contains(Role role) const { return (bits_ & get_bit(role)) != 0; }

 private:
  static constexpr uint32_t get_bit(Role role) { return 1U << static_cast<int>(role); }

  uint32_t bits_ = 0;
};

inline constexpr RoleSet kAllRoles{Role::kMeta,  Role::kDepot, Role::kMigrator,
                                   Role::kMount, Role::kAdmin, Role::kArchiver};

}  // namespace exnode::rpc
