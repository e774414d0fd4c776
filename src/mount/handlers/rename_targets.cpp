#include "mount/handlers/rename_targets.h"

#include <sys/syscall.h>

#include <cstdio>
#include <filesystem>

namespace exnode::mount {
namespace {

struct RenameCall {
  int64_t number;
  size_t source_index;
  size_t target_index;
  bool has_flags = false;
};
constexpr std::array kRenameCalls = std::to_array<RenameCall>({
    {SYS_renameat2, 1, 3, true},
#ifdef SYS_renameat
    {SYS_renameat, 1, 3},
#endif
#ifdef SYS_rename
    {SYS_rename, 0, 1},
#endif
});
/// The walk to the source's directory may need a lock that the rename holds.
constexpr Duration kSourceWalkTimeout = 250ms;
/// No shard has this ID. The kernel uses it only within one exchange.
constexpr NodeId kPlaceholderNode = SelfClient::kIndexInode - 1;

struct Rename {
  LeaseKey source;
  bool is_exchange = false;
  bool passes_target_name = false;  ///< An earlier component of either path has that name too.
};

/// Returns the caller's rename to `target_name`, an empty one if it is in another call, and nullopt
/// if that is unknown.
std::optional<Rename> find_rename(Request& request, const std::string& target_name) {
  const auto call = request.inspector.find_path_call();
  if (!call) return std::nullopt;
  const auto* rename = std::ranges::find(kRenameCalls, call->number, &RenameCall::number);
  if (rename == kRenameCalls.end()) return Rename();
  const auto find_path = [&](size_t index) {
    auto argument = request.inspector.find_path(*call, index, rename->source_index > 0);
    if (argument && !argument->path.has_filename()) argument->path = argument->path.parent_path();
    return argument;
  };
  const auto source = find_path(rename->source_index);
  const auto target = find_path(rename->target_index);
  if (!source || !target) return std::nullopt;
  if (target->path.filename() != target_name) return Rename();
  const auto directory = request.mount.self_client.walk_caller_path(
      {source->thread, source->start_descriptor, source->path.parent_path()},
      request.get_stop_token(), kSourceWalkTimeout);
  if (!directory || directory->st_dev != request.mount.device) return std::nullopt;
  const auto passes_target_name = [&](const CallerPath& argument) {
    return ("/" + argument.path.native()).contains("/" + target_name + "/");
  };
  return Rename{{directory->st_ino, source->path.filename()},
                rename->has_flags && (call->arguments[4] & RENAME_EXCHANGE) != 0,
                passes_target_name(*source) || passes_target_name(*target)};
}

/// Has no timeout, so that no other call uses it. Only an exchange needs its target to exist.
fuse_entry_param make_substitute(const Request& request, const Rename& rename) {
  if (!rename.is_exchange) return {};
  fuse_entry_param reply{.ino = kPlaceholderNode};
  reply.attr.st_mode = S_IFREG;
  reply.attr.st_nlink = 1;
  reply.attr.st_uid = request.caller.uid;
  reply.attr.st_gid = request.caller.gid;
  return reply;
}

}  // namespace

Result<std::optional<fuse_entry_param>> find_substitute_target(Request& request,
                                                               const LeaseKey& entry,
                                                               const pb::Inode& record,
                                                               TimePoint start_time) {
  MountState& mount = request.mount;
  const pid_t thread = request.caller.pid;
  std::vector<LeaseKey> names = mount.recent_lookups.list_names(thread, record.id(), start_time);
  // DirectoryMoves covers a directory that has changed its parent.
  std::erase_if(names, [&](const LeaseKey& name) {
    return name == entry || (S_ISDIR(record.mode()) && name.inode != entry.inode);
  });
  if (names.empty()) return std::nullopt;
  const bool has_one_name = S_ISDIR(record.mode()) || record.link_count() <= 1;
  const auto rename = find_rename(request, entry.name);
  // Such a call may be a stat of two links, which must not wait for the first one's shard.
  if (!rename && !has_one_name)
    std::erase_if(
        names, [&](const LeaseKey& name) { return !mount.meta.has_leader(get_shard(name.inode)); });
  const auto source =
      rename ? rename->source : mount.recent_lookups.find_last_lookup(thread, record.id());
  if (!source || std::ranges::count(names, *source) == 0) return std::nullopt;
  if (!has_one_name) {
    const auto linked = TRY(mount.names.look_up(*source, request.get_stop_token()));
    if (linked && linked->id() == record.id()) return std::nullopt;
  }
  if (rename && !rename->passes_target_name) return make_substitute(request, *rename);
  mount.recent_lookups.record_restart(thread, record.id());
  mount.directory_moves.record_refusal(thread, {request.node, entry.name});
  return make_posix_error(ESTALE);
}

}  // namespace exnode::mount
