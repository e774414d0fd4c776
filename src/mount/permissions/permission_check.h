// The kernel checks a call against attributes that another mount may change before the call's
// command is applied. So the mount repeats the check, and the shard verifies what that has read.
#pragma once

#include <map>

#include "mount/request.h"
#include "protocol/operations/namespace.h"

namespace exnode::mount {

/// Linux's permission rules for one request's caller. Each records the state that it depends on as
/// a precondition. Root passes them without a read, unless it is squashed, or the kernel has
/// checked nothing and root lacks the rule's capability.
class PermissionCheck {
 public:
  /// `kernel_state` must be empty, and not absent, if the kernel has checked nothing.
  explicit PermissionCheck(Request& request,
                           const std::optional<pb::Preconditions>& kernel_state = std::nullopt)
      : PermissionCheck(request, kernel_state, /*repeats_kernel_check=*/!kernel_state) {}
  /// For a repeated command. `kernel_state` is what the first check has seen, which is nothing if
  /// root has passed it.
  PermissionCheck(Request& request, std::optional<pb::Preconditions> kernel_state,
                  bool repeats_kernel_check)
      : request_(request),
        names_(request.mount.names),
        kernel_state_(std::move(kernel_state)),
        repeats_kernel_check_(repeats_kernel_check) {}
  /// For the files of a snapshot, of which the kernel knows nothing.
  PermissionCheck(Request& request, client::NamespaceClient& names)
      : request_(request), names_(names), kernel_state_(std::in_place) {}

  /// Returns the same record for the lifetime of this object.
  Result<const pb::Inode*> get_record(InodeId inode);
  /// Spares get_record the read of `record`.
  void add_record(const pb::Inode& record) { records_.emplace(record.id(), record); }
  bool is_owner(const pb::Inode& record);
  bool has_capability(const pb::Inode& record, int capability);
  /// Returns true if the caller's groups and capabilities cannot be read, and nothing shows that
  /// the kernel's check is outdated. A rule that depends on them then passes.
  bool relies_on_kernel(const pb::Inode& record);

  /// Fails with EACCES unless the caller has `access`, a combination of R_OK, W_OK and X_OK.
  Status check_access(InodeId inode, uint32_t access);
  /// Checks the search permission of each ancestor, for a request that names `directory` by its ID.
  Status check_ancestors(InodeId directory);
  /// Fails with EPERM unless the caller owns `inode` or has CAP_FOWNER.
  Status check_ownership(InodeId inode);
  /// As check_ownership, for a change that the kernel has subjected to the same rule under the lock
  /// of `inode`.
  Status repeat_ownership_check(InodeId inode);
  /// Fails with EPERM if `directory` is sticky and check_ownership fails.
  Status check_sticky_bit(InodeId directory);
  Status check_owner_change(InodeId inode, std::optional<uid_t> user, std::optional<gid_t> group);
  /// Returns whether the caller may give a file in the group of `inode` the setgid bit.
  Result<bool> can_set_setgid(InodeId inode);
  Result<bool> can_create_setgid_file(InodeId directory);

  /// Checks that an entry may be added to `directory`.
  Status check_addition(InodeId directory);
  /// Checks that `entry`, which may be absent, may be removed or replaced.
  Status check_removal(const LeaseKey& entry);
  /// Checks that the inode of `entry` may get another parent directory.
  Status check_parent_change(const LeaseKey& entry);
  /// Applies fs.protected_hardlinks.
  Status check_link_source(InodeId inode);

  const pb::Preconditions& get_preconditions() const { return preconditions_; }

 private:
  /// Returns true if the caller is root, and has `capability` or has passed the kernel's check.
  bool is_privileged_root(int capability) const;
  pb::InodePrecondition& get_precondition(const pb::Inode& record);
  uint32_t get_mode_bits(const pb::Inode& record, uint32_t mask);
  /// Returns true if the caller's capabilities cannot be read, and only one of them can have passed
  /// the kernel's ownership check.
  bool has_implied_capability(const pb::Inode& record);
  /// Returns true if the kernel's check has certainly found `directory` sticky, and another user's.
  bool has_checked_sticky_bit(const pb::Inode& directory);
  bool is_in_file_group(const pb::Inode& record);
  /// Returns true if the kernel has checked nothing, and the caller's groups cannot be read.
  bool lacks_groups() const;
  Result<bool> is_access_granted(const pb::Inode& record, uint32_t access);
  /// Returns null if `entry` is absent.
  Result<const pb::Inode*> find_child(const LeaseKey& entry);

  Request& request_;
  client::NamespaceClient& names_;
  const std::optional<pb::Preconditions> kernel_state_;
  const bool repeats_kernel_check_ = false;
  std::map<InodeId, pb::Inode> records_;
  pb::Preconditions preconditions_;
};

/// Drops the state behind `preconditions` from the cache, as its revocation may be on its way.
void erase_cached_state(Request& request, const pb::Preconditions& preconditions);

/// Returns an authorizer that runs `check_command(PermissionCheck&, Command&)`, and gives the
/// command the preconditions of that check. See PermissionCheck for `kernel_state`.
template <typename Command, typename CheckCommand>
client::Authorizer<Command> make_authorizer(
    Request& request, CheckCommand check_command,
    std::optional<pb::Preconditions> kernel_state = std::nullopt) {
  const bool repeats_kernel_check = !kernel_state;
  return [=, &request](Command& command) mutable -> Status {
    if (kernel_state) {
      if (request.get_stop_token().stop_requested())
        return make_error(ErrorCode::kCancelled, "the request was cancelled");
      erase_cached_state(request, command.preconditions());
    }
    PermissionCheck check(request, kernel_state, repeats_kernel_check);
    TRY(check_command(check, command));
    *command.mutable_preconditions() = check.get_preconditions();
    if (!kernel_state) kernel_state = check.get_preconditions();
    return {};
  };
}

/// Returns the combination of R_OK, W_OK and X_OK that an OPEN with `flags` needs.
int get_open_access(int flags);

/// Returns the value of the extended attribute `name` of `record`.
Result<std::optional<std::string>> find_xattr(Request& request, const pb::Inode& record,
                                              std::string_view name);

}  // namespace exnode::mount
