#include "mount/control/control_client.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <atomic>
#include <cstring>

#include "common/task_pool.h"
#include "proto/control.pb.h"
#include "protocol/control_protocol.h"
#include "rpc/error_conversion.h"

namespace exnode::mount {
namespace {

Result<struct stat> get_file_status(const std::filesystem::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return make_system_error("stat", path.native());
  return status;
}

/// Returns the mount point above the canonical `path`, if it is that of an exnode mount.
Result<std::filesystem::path> find_mount_point(const std::filesystem::path& path,
                                               bool* is_read_only = nullptr) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "r"), endmntent);
  if (!table) return make_system_error("open", "/proc/self/mounts");
  std::string mount_point;
  bool is_exnode = false;
  mntent entry{};
  std::array<char, 16384> storage{};
  while (getmntent_r(table.get(), &entry, storage.data(), storage.size()) != nullptr) {
    const std::filesystem::path candidate = entry.mnt_dir;
    const bool is_ancestor =
        std::mismatch(candidate.begin(), candidate.end(), path.begin(), path.end()).first ==
        candidate.end();
    if (!is_ancestor || candidate.native().size() < mount_point.size()) continue;
    mount_point = candidate;
    if (is_read_only != nullptr) *is_read_only = hasmntopt(&entry, MNTOPT_RO) != nullptr;
    const std::string_view type = entry.mnt_type;
    is_exnode = type == "fuse.exnode" || type == "fuseblk.exnode";
  }
  if (is_exnode) return std::filesystem::path(mount_point);
  return make_error(ErrorCode::kNotFound, "{} is not on an exnode mount", path.native());
}

Status exchange_chunk(int directory, ControlChunk& chunk) {
  if (::ioctl(directory, kControlIoctl, &chunk) == 0) return {};
  if (errno == EPROTONOSUPPORT) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the mount does not support control protocol version {}", kControlVersion);
  }
  return make_system_error("send a request to", "the mount");
}

std::function<void(const std::filesystem::path&)>& get_connect_observer() {
  static std::function<void(const std::filesystem::path&)> observer;
  return observer;
}

/// Resolves the absolute `path` up to the first exnode mount point. Unlike realpath, it looks up no
/// name in that mount, also when a symbolic link leads into it.
Result<std::filesystem::path> resolve_to_mount_point(const std::filesystem::path& path,
                                                     int remaining_link_count) {
  std::filesystem::path resolved;
  for (auto name = path.begin(); name != path.end(); ++name) {
    resolved = (resolved / *name).lexically_normal();
    if (auto mount_point = find_mount_point(resolved)) return mount_point;
    std::error_code error;
    const std::filesystem::path target = std::filesystem::read_symlink(resolved, error);
    if (error == std::errc::invalid_argument) continue;
    if (!error && remaining_link_count == 0) {
      error = std::make_error_code(std::errc::too_many_symbolic_link_levels);
    }
    errno = error.value();
    if (error) return make_system_error("resolve", path.native());
    std::filesystem::path expanded = resolved.parent_path() / target;
    while (++name != path.end()) expanded /= *name;
    return resolve_to_mount_point(expanded, remaining_link_count - 1);
  }
  return find_mount_point(resolved.has_filename() ? resolved : resolved.parent_path());
}

}  // namespace

void ControlClient::set_connect_observer(
    std::function<void(const std::filesystem::path&)> observer) {
  get_connect_observer() = std::move(observer);
}

Result<std::filesystem::path> ControlClient::find_first_mount_point(
    const std::filesystem::path& path) {
  constexpr int kMaxLinkCount = 40;  // As in Linux.
  std::error_code error;
  const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  errno = error.value();
  if (error) return make_system_error("resolve", path.native());
  return resolve_to_mount_point(absolute_path, kMaxLinkCount);
}

Result<std::filesystem::path> ControlClient::find_enclosing_mount_point(
    const std::filesystem::path& path) {
  return find_mount_point(path);
}

Result<pb::MetadataHealth> ControlClient::probe_metadata(const std::filesystem::path& path) {
  const std::filesystem::path mount_point = TRY(find_first_mount_point(path));
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t size =
      getxattr(mount_point.c_str(), kMetadataHealthXattr, value.data(), value.size());
  if (size < 0) return make_system_error("query the mount at", mount_point.native());
  value.resize(size);
  return parse_reply<pb::MetadataHealth>(std::move(value));
}

Result<ControlClient> ControlClient::connect(const std::filesystem::path& path) {
  if (const auto& observer = get_connect_observer()) observer(path);
  const std::unique_ptr<char, void (*)(void*)> canonical(realpath(path.c_str(), nullptr), free);
  if (!canonical) return make_system_error("resolve", path.native());
  std::filesystem::path mount_point = TRY(find_mount_point(canonical.get()));
  // Any directory serves, and a user may be unable to read the upper ones.
  std::filesystem::path directory_path = mount_point;
  auto directory = open_file(directory_path, O_RDONLY | O_DIRECTORY);
  for (const auto& name : std::filesystem::path(canonical.get()).lexically_relative(mount_point)) {
    if (directory) break;
    directory_path /= name;
    directory = open_file(directory_path, O_RDONLY | O_DIRECTORY);
  }
  if (!directory) return std::unexpected(std::move(directory.error()));
  const dev_t device = TRY(get_file_status(mount_point)).st_dev;
  return ControlClient(std::move(*directory), std::move(mount_point), device);
}

Result<std::string> ControlClient::call_raw(const op::Descriptor& operation, ShardId shard,
                                            std::string body, Duration timeout) {
  pb::ControlRequest request;
  auto& forward = *request.mutable_forward();
  forward.set_operation(operation.id);
  forward.set_shard(shard);
  forward.set_body(std::move(body));
  forward.set_timeout_ms(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  return send_request(request);
}

Result<std::shared_ptr<const ClusterView>> ControlClient::fetch_cluster() {
  pb::ControlRequest request;
  request.mutable_get_cluster_map();
  auto map = TRY(parse_reply<pb::ClusterMap>(send_request(request)));
  return std::make_shared<const ClusterView>(std::move(map));
}

Result<pb::FsckReport> ControlClient::run_fsck() {
  pb::ControlRequest request;
  request.mutable_run_fsck();
  return parse_reply<pb::FsckReport>(send_request(request));
}

Result<InodeId> ControlClient::resolve_inode(const std::filesystem::path& path) const {
  const struct stat status = TRY(get_file_status(path));
  if (status.st_dev == device_) return status.st_ino;
  return make_error(ErrorCode::kNotFound, "{} is not on the exnode mount {}", path.native(),
                    mount_point_.native());
}

Result<InodeId> ControlClient::resolve_writable_inode(const std::filesystem::path& path) const {
  const InodeId inode = TRY(resolve_inode(path));
  // statvfs would wait for the shards, and access reports EACCES before EROFS.
  const std::unique_ptr<char, void (*)(void*)> canonical(realpath(path.c_str(), nullptr), free);
  if (!canonical) return make_system_error("resolve", path.native());
  bool is_read_only = false;
  TRY(find_mount_point(canonical.get(), &is_read_only));
  if (!is_read_only) return inode;
  return make_error(ErrorCode::kPermissionDenied, "{} is on a read-only mount", path.native());
}

void ControlClient::run_concurrently(size_t count,
                                     const std::function<void(ControlClient&, size_t)>& task) {
  constexpr size_t kMaxThreadCount = 32;
  std::atomic<size_t> next_index = 0;
  const auto run_tasks = [&](ControlClient& client) {
    for (size_t index = next_index++; index < count; index = next_index++) task(client, index);
  };
  TaskPool threads(kMaxThreadCount, "control");
  for (size_t number = 0; count > 1 && number < std::min(count, kMaxThreadCount); ++number) {
    threads.post([&] {
      // A handle carries one request at a time. Without another, the other threads do the work.
      FileDescriptor directory(openat(directory_.get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
      if (directory.get() < 0) return;
      ControlClient client(std::move(directory), mount_point_, device_);
      run_tasks(client);
    });
  }
  threads.stop();
  run_tasks(*this);
}

Result<std::string> ControlClient::send_request(const pb::ControlRequest& request) {
  const std::string encoded_request = request.SerializeAsString();
  std::string_view unsent = encoded_request;
  ControlChunk chunk;
  do {
    chunk.length = unsent.copy(chunk.data, ControlChunk::kCapacity);
    unsent.remove_prefix(chunk.length);
    chunk.step = unsent.empty() ? ControlChunk::kExecute : ControlChunk::kSend;
    TRY(exchange_chunk(directory_.get(), chunk));
  } while (!unsent.empty());

  std::string encoded_reply;
  while (true) {
    encoded_reply.append(chunk.data, std::min<size_t>(chunk.length, ControlChunk::kCapacity));
    if (chunk.has_more == 0) break;
    chunk.step = ControlChunk::kReceive;
    TRY(exchange_chunk(directory_.get(), chunk));
  }
  auto reply = TRY(parse_reply<pb::ControlReply>(std::move(encoded_reply)));
  if (reply.has_error()) return std::unexpected(rpc::decode_error(reply.error()));
  return std::move(*reply.mutable_body());
}

}  // namespace exnode::mount
