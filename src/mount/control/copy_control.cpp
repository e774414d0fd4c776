#include "mount/control/copy_control.h"

#include <unistd.h>

#include "mount/permissions/permission_check.h"
#include "protocol/operations/copies.h"
#include "protocol/operations/layout.h"
#include "rpc/error_conversion.h"

namespace exnode::mount {
namespace {

constexpr Duration kCallTimeout = 60s;

using Files = std::vector<pb::CopyControlReply::File*>;

/// Returns the inode of `entry`, if the caller may reach and read it.
Result<pb::Inode> find_readable_inode(Request& request, PermissionCheck& check,
                                      const pb::CopyControl::Entry& entry) {
  pb::Inode record = *TRY(check.get_record(entry.directory()));
  if (!S_ISDIR(record.mode())) return make_posix_error(ENOTDIR);
  TRY(check.check_ancestors(record.id()));
  if (!entry.name().empty()) {
    TRY(check.check_access(record.id(), X_OK));
    auto child =
        TRY(request.mount.names.look_up({record.id(), entry.name()}, request.get_stop_token()));
    if (!child) return make_posix_error(ENOENT);
    record = std::move(*child);
  }
  TRY(check.check_access(record.id(), R_OK));
  return record;
}

Result<pb::GetLayoutReply> get_readable_layout(Request& request, const pb::CopyControl& control) {
  if (control.entries_size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "get_layout has {} entries; expected 1",
                      control.entries_size());
  }
  PermissionCheck check(request, pb::Preconditions());
  const pb::Inode record = TRY(find_readable_inode(request, check, control.entries(0)));
  const pb::GetLayoutRequest& query = control.get_layout();
  if (query.inode() != record.id()) return make_posix_error(ESTALE);
  // A reply for a user has no capabilities.
  pb::GetLayoutReply reply = TRY(request.mount.meta.call(
      op::kGetLayout, get_shard(record.id()), query,
      {.timeout = kCallTimeout, .stop_token = request.get_stop_token(), .user = record.uid()}));
  // These names may be in directories that the caller cannot list.
  reply.mutable_inode()->clear_link_name();
  reply.mutable_inode()->clear_other_link_names();
  return reply;
}

Status fetch_statuses(Request& request, ShardId shard, const Files& files) {
  for (size_t index = 0; index < files.size();) {
    pb::GetCopiesRequest query;
    for (const auto* file : std::span(files).subspan(index))
      query.add_inodes(file->status().inode());
    pb::GetCopiesReply reply = TRY(
        request.mount.meta.call(op::kGetCopies, shard, query,
                                {.timeout = kCallTimeout, .stop_token = request.get_stop_token()}));
    for (pb::CopyStatus& status : *reply.mutable_files())
      *files.at(index++)->mutable_status() = std::move(status);
  }
  return {};
}

Status start_prefetches(Request& request, ShardId shard, const Files& files, int64_t duration_ns) {
  pb::PrefetchRequest command;
  command.set_user(request.caller.uid);
  for (auto* file : files) {
    if (file->status().is_on_cache_tier()) continue;
    file->mutable_status()->set_is_pending(true);
    pb::PrefetchRequest::File& entry = *command.add_files();
    entry.set_inode(file->status().inode());
    entry.set_duration_ns(duration_ns);
  }
  if (command.files().empty()) return {};
  TRY(request.mount.meta.call(op::kPrefetch, shard, command,
                              {.timeout = kCallTimeout, .stop_token = request.get_stop_token()}));
  return {};
}

}  // namespace

Result<std::string> run_copy_request(Request& request, const pb::CopyControl& control) {
  if (control.has_get_layout())
    return TRY(get_readable_layout(request, control)).SerializeAsString();
  TRY(op::check_copy_format(*request.mount.meta.get_cluster()));
  if (control.entries_size() > op::kMaxCachedFilesPerCall) {
    return make_error(ErrorCode::kInvalidArgument, "a request has {} entries; the limit is {}",
                      control.entries_size(), op::kMaxCachedFilesPerCall);
  }
  pb::CopyControlReply reply;
  PermissionCheck check(request, pb::Preconditions());
  std::map<ShardId, Files> files_by_shard;
  for (const pb::CopyControl::Entry& entry : control.entries()) {
    pb::CopyControlReply::File* file = reply.add_files();
    const Result<pb::Inode> record = find_readable_inode(request, check, entry);
    if (!record) {
      *file->mutable_error() = rpc::encode_error(record.error());
      continue;
    }
    file->mutable_status()->set_inode(record->id());
    files_by_shard[get_shard(record->id())].push_back(file);
  }
  for (const auto& [shard, files] : files_by_shard) {
    TRY(fetch_statuses(request, shard, files));
    if (control.has_prefetch_duration_ns())
      TRY(start_prefetches(request, shard, files, control.prefetch_duration_ns()));
  }
  return reply.SerializeAsString();
}

}  // namespace exnode::mount
