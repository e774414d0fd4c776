#include "meta/namespace/attributes.h"

#include <absl/numeric/int128.h>
#include <sys/stat.h>

#include "exnode/file_ages.h"
#include "exnode/inode_flags.h"
#include "exnode/privilege_bits.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/preconditions.h"
#include "meta/namespace/trash_table.h"
#include "meta/namespace/usage.h"
#include "meta/namespace/xattrs.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/trash.h"
#include "protocol/reserved_lease_keys.h"

namespace exnode::meta {
namespace {

constexpr int64_t kConcurrentAccessNs = 1'000'000'000;

/// Must precede a change of the atime or mtime to `time_ns`. So `touch` counts as an access, and a
/// restored time does not hide one.
void raise_last_access_time(const CommandContext& context, pb::Inode& inode, int64_t time_ns) {
  if (context.format_version < kLastAccessFormatVersion || !S_ISREG(inode.mode())) return;
  inode.set_last_access_time_ns(
      std::min(std::max(get_access_time_ns(inode, context.time_ns), time_ns), context.time_ns));
}

Status apply_flags_and_trash_period(const CommandContext& context,
                                    const pb::SetAttributesRequest& request, pb::Inode& inode) {
  if (!request.has_flags() && !request.has_trash_period_ms()) {
    // An append clears the setuid and setgid bits.
    return check_inode_flags(inode, /*is_append=*/request.has_cleared_mode_bits() &&
                                        !request.has_uid() && !request.has_gid());
  }
  if (context.format_version < kInodeFlagsFormatVersion) {
    return make_error(ErrorCode::kBusy, "shard {} has format version {}; expected {}",
                      context.shard, context.format_version, kInodeFlagsFormatVersion);
  }
  if ((request.flags() & ~kSupportedInodeFlags) != 0) return make_posix_error(EOPNOTSUPP);
  if (request.has_flags()) inode.set_flags(request.flags());
  if (!request.has_trash_period_ms()) return {};
  TRY(check_inode_flags(inode));
  if (!S_ISDIR(inode.mode())) return make_posix_error(ENOTDIR);
  if (request.trash_period_ms() == op::kInheritedTrashPeriodMs &&
      context.format_version >= op::kInheritedTrashPeriodFormatVersion) {
    inode.clear_trash_period_ms();
    return {};
  }
  if (std::cmp_greater(request.trash_period_ms(), op::kMaxTrashPeriod / 1ms)) {
    return make_error(ErrorCode::kInvalidArgument, "trash_period_ms is {}; the limit is {}",
                      request.trash_period_ms(), op::kMaxTrashPeriod / 1ms);
  }
  inode.set_trash_period_ms(request.trash_period_ms());
  return {};
}

Result<pb::MutationReply> set_attributes(CommandContext& context,
                                         const pb::SetAttributesRequest& request) {
  pb::MutationReply reply;
  pb::Inode& inode = *reply.mutable_inode() = TRY(load_inode(context.store, request.inode()));
  TRY(apply_flags_and_trash_period(context, request, inode));
  if (request.has_atime_ns()) raise_last_access_time(context, inode, request.atime_ns());
  if (request.has_mtime_ns()) raise_last_access_time(context, inode, request.mtime_ns());
  bool sets_mode = request.has_mode();
  if (context.format_version >= 3) {
    TRY(check_inode_preconditions(context, request.preconditions()));
    uint32_t cleared_bits = request.cleared_mode_bits() & (S_ISUID | S_ISGID);
    if (request.has_uid() || request.has_gid()) cleared_bits |= get_privilege_bits(inode.mode());
    inode.set_mode(inode.mode() & ~cleared_bits);
    sets_mode &= !request.has_cleared_mode_bits();
    if (request.has_atime_ns()) inode.set_explicit_atime_version(inode.version() + 1);
    if (request.has_mtime_ns()) inode.set_explicit_mtime_version(inode.version() + 1);
  }
  if (request.has_uid() && request.uid() != inode.uid()) {
    TRY(check_subject_quota(context, make_user_subject(request.uid()), inode.policy(),
                            inode.mapped_bytes(), 1));
    inode.set_uid(request.uid());
    update_trash_owner(context.store, inode);
  }
  if (request.has_gid() && request.gid() != inode.gid()) {
    TRY(check_subject_quota(context, make_group_subject(request.gid()), inode.policy(),
                            inode.mapped_bytes(), 1));
    inode.set_gid(request.gid());
  }
  if (sets_mode) {
    inode.set_mode((inode.mode() & S_IFMT) | (request.mode() & ALLPERMS));
    update_access_acl(context.store, inode);
  }
  if (request.has_atime_ns()) inode.set_atime_ns(request.atime_ns());
  if (request.has_mtime_ns()) inode.set_mtime_ns(request.mtime_ns());
  inode.set_ctime_ns(context.time_ns);
  store_inode(context, inode);
  if (S_ISREG(inode.mode()) && (request.has_mode() || request.has_uid() || request.has_gid())) {
    context.invalidated.push_back(client::make_permissions_key(inode.id()));
  }
  return reply;
}

Result<pb::MutationReply> update_access_times(CommandContext& context,
                                              const pb::UpdateAccessTimesRequest& request) {
  if (request.inodes_size() != request.atime_ns_size() ||
      request.inodes_size() > op::kMaxInodeBatch) {
    return make_error(ErrorCode::kInvalidArgument,
                      "got {} inodes and {} access times; expected equal counts of at most {}",
                      request.inodes_size(), request.atime_ns_size(), op::kMaxInodeBatch);
  }
  pb::MutationReply reply;
  for (int index = 0; index < request.inodes_size(); ++index) {
    auto inode = find_inode(context.store, request.inodes(index));
    if (!inode) continue;
    // An atime in the future stays, but must not hide the read from rules.
    const bool has_future_atime =
        context.format_version >= kLastAccessFormatVersion && inode->atime_ns() > context.time_ns;
    if (inode->atime_ns() >= request.atime_ns(index) && !has_future_atime) continue;
    if (index < request.seen_versions_size() &&
        request.seen_versions(index) < inode->explicit_atime_version()) {
      continue;
    }
    // Many mounts that read one file at once must not each revoke all the others' leases.
    const bool repeats_update =
        inode->atime_ns() > inode->ctime_ns() &&
        absl::int128(request.atime_ns(index)) - inode->atime_ns() < kConcurrentAccessNs;
    raise_last_access_time(context, *inode, context.time_ns);
    inode->set_atime_ns(std::max(inode->atime_ns(), request.atime_ns(index)));
    store_inode_links(context, *inode, context.format_version >= 3 && !repeats_update,
                      InodeChange::kAccessTime);
    *reply.add_changed_inodes() = std::move(*inode);
  }
  return reply;
}

}  // namespace

void register_attributes(Registry& registry) {
  registry.add_command(op::kSetAttributes, set_attributes);
  registry.add_command(op::kUpdateAccessTimes, update_access_times);
}

}  // namespace exnode::meta
