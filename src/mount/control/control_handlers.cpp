// The server side of control_protocol.h.
#include <cstring>

#include "client/access.h"
#include "client/fsck/fsck.h"
#include "mount/control/copy_control.h"
#include "mount/control/policy_change.h"
#include "mount/control/snapshot_control.h"
#include "mount/control/trash_control.h"
#include "mount/control/user_operations.h"
#include "mount/handlers/flag_ioctls.h"
#include "mount/load/load_monitor.h"
#include "mount/permissions/user_rights.h"
#include "mount/request.h"
#include "proto/control.pb.h"
#include "protocol/control_protocol.h"
#include "rpc/error_conversion.h"

namespace exnode::mount {
namespace {

/// A call with a longer timeout has none.
constexpr uint64_t kMaxForwardTimeoutMs = 300'000;
constexpr Duration kClusterMapTimeout = 1s;

/// The mount runs this itself, so it has no operation ID.
constexpr op::Descriptor kFsck{0, "fsck", op::Kind::kQuery, op::kRootUser};

/// Fails if the caller sees this file system only through read-only mounts. The kernel
/// applies no such flag to an ioctl, and does not say which mount a request came through.
Status check_writable_mount(const Request& request) {
  if (std::ranges::count(request.mount.config.restrictions, "ro") == 0 &&
      !request.inspector.has_only_read_only_mounts())
    return {};
  return make_error(ErrorCode::kPermissionDenied, "permission denied: the mount is read-only");
}

/// Returns the options for a call of `operation`, if the request's caller may make it.
Result<client::CallOptions> authorize_call(Request& request, const op::Descriptor& operation) {
  client::CallOptions options = make_user_call_options(request, operation);
  TRY(client::check_access(operation, request.mount.credentials.get_current_identity(),
                           options.user, options.user_rights));
  return options;
}

Status check_shard_exists(client::MetaClient& meta, ShardId shard) {
  if (shard < meta.get_cluster()->get_shard_count() ||
      shard < TRY(meta.refresh_cluster(kClusterMapTimeout))->get_shard_count())
    return {};
  return make_error(ErrorCode::kInvalidArgument, "shard {} does not exist", shard);
}

Result<std::string> forward_operation(Request& request, const pb::ControlRequest::Forward& call) {
  const auto entry = std::ranges::find(kUserOperations, call.operation(), &op::Descriptor::id);
  if (entry == kUserOperations.end()) {
    return make_error(ErrorCode::kPermissionDenied, "operation {} is not available to users",
                      call.operation());
  }
  const op::Descriptor& operation = **entry;
  client::CallOptions options = TRY(authorize_call(request, operation));
  // An administrator's commands change the cluster's settings, not files.
  if (operation.kind == op::Kind::kCommand && (operation.callers & op::kUser) != 0)
    TRY(check_writable_mount(request));
  if (pb::RevokeCertificateRequest revocation;
      operation.id == op::kRevokeCertificate.id && revocation.ParseFromString(call.body()) &&
      revocation.is_revoked() &&
      revocation.serial() == request.mount.credentials.get_current_identity().serial) {
    return make_error(ErrorCode::kConflict,
                      "serial {} belongs to the mount that this command uses, which could not undo "
                      "the revocation; replace its certificate first, or use another mount",
                      rpc::format_serial(revocation.serial()));
  }
  client::MetaClient& meta = request.mount.meta;
  TRY(check_shard_exists(meta, call.shard()));
  if (call.timeout_ms() <= kMaxForwardTimeoutMs)
    options.timeout = std::chrono::milliseconds(call.timeout_ms());
  if (pb::SetPolicyRequest change;
      operation.id == op::kSetPolicy.id && change.ParseFromString(call.body())) {
    return TRY(set_explicit_policy(meta, call.shard(), change, options)).SerializeAsString();
  }
  if (pb::UnsetPolicyRequest change;
      operation.id == op::kUnsetPolicy.id && change.ParseFromString(call.body())) {
    return TRY(unset_explicit_policy(meta, call.shard(), change, options)).SerializeAsString();
  }
  return meta.call_raw(operation, call.shard(), call.body(), options);
}

std::string get_cluster_map(client::MetaClient& meta) {
  pb::ClusterMap map =
      meta.refresh_cluster(kClusterMapTimeout).value_or(meta.get_cluster())->get_map();
  map.clear_capability_keys();
  return map.SerializeAsString();
}

Result<std::string> run_fsck(Request& request) {
  TRY(authorize_call(request, kFsck));
  MountState& mount = request.mount;
  const client::FsckOptions options{.encrypt_remote_data = mount.config.encrypt_remote_data,
                                    .stop_token = request.get_stop_token()};
  return TRY(client::run_fsck(mount.meta, mount.runtime, mount.credentials, options))
      .SerializeAsString();
}

/// The rules that the kernel and the FUSE handlers apply to a file's calls, for a control request.
struct RequestRules {
  const char* feature = nullptr;  ///< That needs `format_version`.
  uint32_t format_version = 1;
  bool is_change = false;
  CallClass call_class = CallClass::kQuery;
  int call_count = 0;  ///< Against the caller's limit.
  ShardId shard = kRootShard;
  bool reads_live_files = false;  ///< So a snapshot's mount would mix two states.
};

RequestRules get_request_rules(const pb::ControlRequest& control) {
  if (const pb::TrashControl& trash = control.trash(); control.has_trash()) {
    if (!trash.has_restore() && !trash.configure().has_new_period_ms())
      return {.call_count = 1, .shard = trash.list().shard(), .reads_live_files = true};
    if (trash.configure().new_period_ms() == op::kInheritedTrashPeriodMs)
      return {"`trash reset`", op::kInheritedTrashPeriodFormatVersion, true, CallClass::kChange, 1};
    return {"the trash", op::kTrashFormatVersion, true, CallClass::kChange,
            std::clamp(trash.restore().entries_size(), 1, op::kMaxTrashBatch)};
  }
  // The reply's bytes count too, once they are known.
  if (control.has_snapshot()) return {"a snapshot", op::kSnapshotFormatVersion};
  constexpr std::array kLiveFileQueries{op::kReadChangeFeed.id,    op::kGetUsage.id,
                                        op::kGetDisplacedBytes.id, op::kGetAncestors.id,
                                        op::kScanInodes.id,        op::kScanEntries.id};
  // A forwarded operation has its version and its callers in its descriptor.
  return {
      .call_count = control.has_copies() ? 1 : 0,
      .reads_live_files = control.has_run_fsck() ||
                          std::ranges::count(kLiveFileQueries, control.forward().operation()) != 0};
}

Status admit_request(Request& request, const RequestRules& rules) {
  client::MetaClient& meta = request.mount.meta;
  const auto is_supported = [&](const ClusterView& cluster) {
    return cluster.get_map().format_version() >= rules.format_version;
  };
  if (rules.feature != nullptr && !is_supported(*meta.get_cluster()) &&
      !is_supported(*TRY(meta.refresh_cluster(kClusterMapTimeout)))) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "{} needs format version {}; upgrade every metadata node", rules.feature,
                      rules.format_version);
  }
  TRY(check_shard_exists(meta, rules.shard));
  if (rules.reads_live_files && request.mount.is_snapshot) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this mount shows a snapshot, which cannot answer that; use a live mount");
  }
  if (rules.is_change) TRY(check_writable_mount(request));
  for (int count = 0; count < rules.call_count && !request.get_stop_token().stop_requested();
       ++count)
    LoadMonitor::CallScope::add_control_call(rules.call_class, 0);
  return {};
}

Result<std::string> read_snapshot(Request& request, const pb::SnapshotControl& control) {
  const auto file = read_snapshot_file(request, control);
  const size_t byte_count = file ? file->data().size() : 0;
  LoadMonitor::CallScope::add_control_call(byte_count > 0 ? CallClass::kRead : CallClass::kQuery,
                                           byte_count);
  if (!file) return std::unexpected(file.error());
  return file->SerializeAsString();
}

Result<std::string> execute_request(Request& request, const std::string& encoded_request) {
  pb::ControlRequest control;
  if (!control.ParseFromString(encoded_request)) {
    return make_error(ErrorCode::kInvalidArgument, "cannot parse the control request");
  }
  TRY(admit_request(request, get_request_rules(control)));
  if (control.has_trash()) return run_trash_request(request, control.trash());
  if (control.has_snapshot()) return read_snapshot(request, control.snapshot());
  if (control.has_copies()) return run_copy_request(request, control.copies());
  if (control.has_forward()) return forward_operation(request, control.forward());
  if (control.has_get_cluster_map()) return get_cluster_map(request.mount.meta);
  if (control.has_run_fsck()) return run_fsck(request);
  return make_error(ErrorCode::kUnsupportedVersion, "the mount does not know this control request");
}

std::string encode_reply(Result<std::string> body) {
  pb::ControlReply reply;
  if (body) {
    reply.set_body(std::move(*body));
  } else {
    *reply.mutable_error() = rpc::encode_error(body.error());
  }
  return reply.SerializeAsString();
}

/// Replaces `chunk` with its reply.
Status process_chunk(Request& request, OpenDirectory& directory, ControlChunk& chunk) {
  if (chunk.version != kControlVersion) return make_posix_error(EPROTONOSUPPORT);
  if (chunk.length > ControlChunk::kCapacity) return make_posix_error(EINVAL);
  const std::lock_guard lock(directory.mutex);
  ControlBuffers& buffers = directory.control;
  if (chunk.step == ControlChunk::kSend || chunk.step == ControlChunk::kExecute) {
    if (!buffers.reply.empty()) buffers.release_buffers();
    buffers.request.append(chunk.data, chunk.length);
    if (buffers.request.size() > kMaxControlRequestBytes) {
      buffers.release_buffers();
      return make_posix_error(EMSGSIZE);
    }
  } else if (chunk.step != ControlChunk::kReceive) {
    return make_posix_error(EINVAL);
  }
  if (chunk.step == ControlChunk::kExecute) {
    buffers.reply = encode_reply(execute_request(request, std::exchange(buffers.request, {})));
  }
  chunk.length = buffers.reply.copy(chunk.data, ControlChunk::kCapacity, buffers.reply_offset);
  buffers.reply_offset += chunk.length;
  chunk.has_more = buffers.reply_offset < buffers.reply.size();
  // A message that fits one chunk is never charged, so a full limit leaves most commands working.
  if (!buffers.reply.empty() && !chunk.has_more) buffers.release_buffers();
  if (buffers.update_charge()) return {};
  buffers.release_buffers();
  return make_posix_error(ENOBUFS);
}

Status handle_ioctl(Request& request, fuse_ino_t inode, unsigned command, void* /*address*/,
                    fuse_file_info* info, unsigned flags, const void* input, size_t input_size,
                    size_t output_size) {
  if (command != kControlIoctl) {
    return handle_flag_ioctl(request, inode, command, {static_cast<const char*>(input), input_size},
                             output_size);
  }
  if ((flags & FUSE_IOCTL_DIR) == 0) return make_posix_error(ENOTTY);
  ControlChunk chunk;
  if (input_size != sizeof chunk) return make_posix_error(EINVAL);
  std::memcpy(&chunk, input, sizeof chunk);
  TRY(process_chunk(request, get_handle<OpenDirectory>(info), chunk));
  fuse_reply_ioctl(request.prepare_reply(), 0, &chunk, sizeof chunk);
  return {};
}

}  // namespace

void add_control_handlers(fuse_lowlevel_ops& operations) {
  operations.ioctl = serve_inode<handle_ioctl>;
}

}  // namespace exnode::mount
