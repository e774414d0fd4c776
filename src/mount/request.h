#pragma once

#include <fuse_lowlevel.h>

#include <stop_token>

#include "mount/mount_state.h"
#include "mount/process/caller_inspector.h"

namespace exnode::mount {

/// One FUSE request, for as long as its handler runs.
class Request {
 public:
  explicit Request(fuse_req_t request);
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;

  /// Stops when the mount does, or when a signal ends the caller. A cancelled request may have had
  /// an effect, so no program may receive its EINTR.
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }
  /// Stops at any signal, for a wait that POSIX makes interruptible. Call it at most once.
  std::stop_token create_signal_token();

  /// Makes `id` the request's node, and returns its inode.
  InodeId resolve_node(NodeId id) { return mount.directory_nodes.get_inode(node = id); }
  bool is_in_group(gid_t group) const;
  /// Returns false if the caller's supplementary groups cannot be read.
  bool has_known_groups() const;
  /// Returns whether the caller is this mount's SelfClient.
  bool is_internal() const { return mount.self_client.is_own_thread(caller.pid); }
  /// See CallerInspector::is_waiting_for_reply. Call it after `inspector` has found a call.
  bool is_caller_waiting() const;
  bool has_later_request() const { return inspector.has_sent_request_after(id_); }
  uint64_t get_id() const { return id_; }
  fuse_req_t get_fuse_request() const { return request_; }
  /// Returns the argument for a fuse_reply function, which the handler must then call.
  fuse_req_t prepare_reply();
  /// Replies with `status` unless the handler has replied.
  void finish(const Status& status);

  MountState& mount;
  const bool is_squashed;  ///< The caller is root, and `caller` says nobody.
  const fuse_ctx caller;
  const CallerInspector inspector;
  NodeId node = 0;                    ///< That the request addresses; for an entry, its parent.
  std::shared_ptr<void> reply_token;  ///< See PendingGrant.

 private:
  struct ForwardStop {
    std::stop_source& target;
    void operator()() const { target.request_stop(); }
  };

  static void handle_interrupt(fuse_req_t fuse_request, void* argument);
  std::vector<gid_t> get_supplementary_groups() const;

  fuse_req_t request_;
  const uint64_t id_;
  const bool is_query_;
  std::stop_source stop_source_;
  std::stop_source signal_source_{std::nostopstate};
  std::stop_callback<ForwardStop> stop_on_shutdown_;
  std::optional<std::stop_callback<ForwardStop>> signal_on_stop_;
  bool is_interrupted_ = false;
};

/// `serve<handler>` is a libfuse callback that runs `Status handler(Request&, Arguments...)`.
template <auto Handler, typename... Arguments>
void serve(fuse_req_t fuse_request, Arguments... arguments) {
  Request request(fuse_request);
  request.finish(Handler(request, arguments...));
}

/// As serve, for a handler that takes the inode of the request's node as its first argument.
template <auto Handler, typename... Arguments>
void serve_inode(fuse_req_t fuse_request, NodeId node, Arguments... arguments) {
  Request request(fuse_request);
  request.finish(Handler(request, request.resolve_node(node), arguments...));
}

// Each installs the handlers of one source file.
void add_attribute_handlers(fuse_lowlevel_ops& operations);
void add_control_handlers(fuse_lowlevel_ops& operations);
void add_directory_handlers(fuse_lowlevel_ops& operations);
void add_entry_handlers(fuse_lowlevel_ops& operations);
void add_file_handlers(fuse_lowlevel_ops& operations);
void add_lock_handlers(fuse_lowlevel_ops& operations);
void add_syncfs_handler(fuse_lowlevel_ops& operations);
void add_xattr_handlers(fuse_lowlevel_ops& operations);

}  // namespace exnode::mount
