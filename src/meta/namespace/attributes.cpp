#include "meta/namespace/attributes.h"

#include <absl/numeric/int128.h>
#include <sys/stat.h>

#include "client/meta/reserved_lease_keys.h"
#include "client/operations/namespace.h"
#include "exnode/privilege_bits.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/preconditions.h"
#include "meta/namespace/usage.h"
#include "meta/namespace/xattrs.h"

namespace exnode::meta {
namespace {

constexpr int64_t kConcurrentAccessNs = 1'000'000'000;

Result<pb::MutationReply> set_attributes(CommandContext& context,
                                         const pb::SetAttributesRequest& request) {
  pb::MutationReply reply;
  pb::Inode& inode = *reply.mutable_inode() = TRY(load_inode(context.store, request.inode()));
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
    TRY(check_subject_quota(context.store, make_user_subject(request.uid()), inode.mapped_bytes(),
                            1));
    inode.set_uid(request.uid());
  }
  if (request.has_gid() && request.gid() != inode.gid()) {
    TRY(check_subject_quota(context.store, make_group_subject(request.gid()), inode.mapped_bytes(),
                            1));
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
    if (!inode || inode->atime_ns() >= request.atime_ns(index)) continue;
    if (index < request.seen_versions_size() &&
        request.seen_versions(index) < inode->explicit_atime_version()) {
      continue;
    }
    // Many mounts that read one file at once must not each revoke all the others' leases.
    const bool repeats_update =
        inode->atime_ns() > inode->ctime_ns() &&
        absl::int128(request.atime_ns(index)) - inode->atime_ns() < kConcurrentAccessNs;
    inode->set_atime_ns(request.atime_ns(index));
    store_inode_links(context, *inode, context.format_version >= 3 && !repeats_update);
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
