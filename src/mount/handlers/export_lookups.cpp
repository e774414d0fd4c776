#include "mount/handlers/export_lookups.h"

#include <thread>

#include "mount/handlers/attributes.h"

namespace exnode::mount {
namespace {

/// Inode IDs are never reused, so a handle needs no generation number.
Result<pb::Inode> get_linked_record(Request& request, InodeId inode) {
  auto record = request.mount.names.get_inode(inode, request.get_stop_token());
  const bool is_absent =
      record ? record->link_count() == 0 : record.error().code == ErrorCode::kNotFound;
  if (is_absent) return make_posix_error(ESTALE);
  return record;
}

/// After "..", reconnect_one (fs/exportfs/expfs.c) searches that parent for `directory`. If another
/// mount has moved it meanwhile, the call fails unless a path walk has connected its dentry.
void connect_directory(Request& request, InodeId directory) {
  constexpr int kMaxAttemptCount = 32;
  const TimePoint deadline = Clock::now() + SelfClient::kWalkTimeout;
  for (int attempt = 0; attempt < kMaxAttemptCount && Clock::now() < deadline; ++attempt) {
    if (request.mount.synchronizer.walk_to_directory(directory, request.get_stop_token())) return;
  }
}

}  // namespace

Status handle_export_lookup(Request& request, InodeId inode, std::string_view name) {
  // A handle bypasses the search permissions, which the kernel does not check for root.
  if (request.is_squashed) return make_posix_error(EPERM);
  MountState& mount = request.mount;
  pb::Inode record = TRY(get_linked_record(request, inode));
  std::optional<DirectoryNodes::Choice> choice;
  if (name == "..") {
    connect_directory(request, inode);
    record = TRY(get_linked_record(request, record.parent()));
    choice = {mount.directory_nodes.acquire_parent_node(record.id())};
  } else if (S_ISDIR(record.mode()) && inode != kRootInode) {
    mount.directory_nodes.acquire_handle_node(request.node);
    choice = {request.node};
  } else if (request.node != inode) {
    return make_posix_error(ESTALE);
  }
  // The kernel looks the name up next, and must not find a cached entry with another node.
  if (choice && !mount.directory_nodes.is_current(choice->node))
    std::this_thread::sleep_until(
        mount.timeouts.get_deadline({record.parent(), record.link_name()}));
  // As in the index, the reply names no entry and gets no timeout.
  const fuse_entry_param reply = make_entry(request, {SelfClient::kIndexInode}, record, choice);
  fuse_reply_entry(request.prepare_reply(), &reply);
  return {};
}

}  // namespace exnode::mount
