#include "mount/mount.h"

#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include <csignal>
#include <fstream>

#include "client/file/file_table.h"
#include "client/latency_reporter.h"
#include "client/meta/remote_meta_client.h"
#include "common/process.h"
#include "mount/cache/inode_pruner.h"
#include "mount/fuse/abort_watchdog.h"
#include "mount/fuse/block_device_mount.h"
#include "mount/fuse/fuse_channel.h"
#include "mount/fuse/namespace_pin.h"
#include "mount/fuse/worker_pool.h"
#include "mount/load/lock_holder_delays.h"
#include "mount/request.h"
#include "protocol/operations/snapshots.h"

namespace exnode::mount {
namespace {

/// All users' read-ahead, page write-back, asynchronous I/O and RELEASE requests share this limit.
/// It exceeds the writes that one account may have waiting, and stays below the limit of those.
constexpr unsigned kMaxBackgroundRequests = client::kMaxWriteWaiterCount * 3 / 4;
constexpr unsigned kReadAheadKib = 2048;

void configure_connection(void* state, fuse_conn_info* connection) {
  MountState& mount = **static_cast<std::unique_ptr<MountState>*>(state);
  const KernelFeatures features = get_kernel_features();
  if (!features.can_cache_entries) mount.timeouts.disable_entry_grants();
  mount.kernel_features.set_value(features);
  // Omitted: WRITEBACK_CACHE breaks P2 and O_APPEND; with ATOMIC_O_TRUNC, a truncation would
  // not be a SETATTR.
  connection->want =
      connection->capable &
      (FUSE_CAP_ASYNC_READ | FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS | FUSE_CAP_DONT_MASK |
       FUSE_CAP_IOCTL_DIR | FUSE_CAP_EXPLICIT_INVAL_DATA | FUSE_CAP_READDIRPLUS |
       FUSE_CAP_READDIRPLUS_AUTO | FUSE_CAP_ASYNC_DIO | FUSE_CAP_PARALLEL_DIROPS |
       FUSE_CAP_POSIX_ACL | FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_EXPORT_SUPPORT);
  // The kernel then keeps locks by itself, so that they do not conflict with those on live files.
  if (mount.is_snapshot) connection->want &= ~(FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS);
  // Only with AUTO_INVAL_DATA does a cached read below the kernel's size check the attribute
  // timeout.
  if (mount.config.kernel_read_cache) {
    connection->want &= ~FUSE_CAP_EXPLICIT_INVAL_DATA;
    connection->want |= FUSE_CAP_AUTO_INVAL_DATA;
  }
  connection->max_background = kMaxBackgroundRequests;
}

fuse_lowlevel_ops make_operations() {
  fuse_lowlevel_ops operations{.init = configure_connection};
  add_attribute_handlers(operations);
  add_control_handlers(operations);
  add_directory_handlers(operations);
  add_entry_handlers(operations);
  add_file_handlers(operations);
  add_lock_handlers(operations);
  add_syncfs_handler(operations);
  add_xattr_handlers(operations);
  return operations;
}

void log_fuse_message(fuse_log_level level, const char* format, va_list arguments) {
  std::array<char, 1024> text{};
  vsnprintf(text.data(), text.size(), format, arguments);
  std::string_view message = text.data();
  if (message.ends_with('\n')) message.remove_suffix(1);
  spdlog::log(level <= FUSE_LOG_WARNING ? spdlog::level::warn : spdlog::level::debug, "{}",
              message);
}

std::string make_mount_options(const MountConfig& config, bool has_block_device) {
  std::string options = "-odefault_permissions,subtype=exnode,fsname=exnode";
  if (geteuid() == 0) options += ",allow_other";
  if (has_block_device) options += fmt::format(",blkdev,blksize={}", get_page_size());
  if (config.allow_suid) options += ",suid";
  if (config.allow_devices) options += ",dev";
  for (const std::string& restriction : config.restrictions) options += "," + restriction;
  return options;
}

Status prepare_mount_point(const std::filesystem::path& path) {
  struct stat status{};
  // A killed mount process leaves a disconnected mount behind. statfs is never cached.
  const auto find_statfs_error = [&] {
    struct statvfs usage{};
    return statvfs(path.c_str(), &usage) == 0 ? 0 : errno;
  };
  int error = find_statfs_error();
  if (error == ECONNABORTED) error = find_statfs_error();  // It has waited for the AbortWatchdog.
  if (error == ENOTCONN) {
    TRY(detach_fuse_mount(path / ""));  // The slash follows a symbolic link.
  }
  if (stat(path.c_str(), &status) != 0) return make_system_error("use mount_point", path.native());
  if (S_ISDIR(status.st_mode)) return {};
  return make_error(ErrorCode::kInvalidArgument, "mount_point {} is not a directory",
                    path.native());
}

/// The INIT reply can only lower the kernel's 128 KiB; sysfs, writable by root, can raise it.
void raise_read_ahead(dev_t device, bool has_block_device) {
  std::ofstream(fmt::format("/sys/class/bdi/{}:{}{}/read_ahead_kb", major(device), minor(device),
                            has_block_device ? "-fuseblk" : ""))
      << kReadAheadKib;
}

class Mount final : public Daemon {
 public:
  Mount(MountConfig config, rpc::Credentials credentials)
      : config_(std::move(config)), credentials_(std::move(credentials)) {}

  ~Mount() override {
    inode_pruner_ = {};
    if (workers_) write_back_mappings();
    if (state_) {
      // A job that gets an error may run again on another mount, so no commit may follow.
      state_->file_io->finish_write_back();
      state_->shutdown.request_stop();
      meta_->set_lease_listener(nullptr);
      state_->invalidator.stop();
      state_->self_client.stop();
      state_->superblock_pin.stop();
    }
    workers_.reset();
    if (state_) state_->deferred_requests.stop();
    watchdog_.reset();
    if (session_ && !has_lost_mount_point()) fuse_session_unmount(session_.get());
    if (state_) state_->timers.stop();
    state_.reset();    // FileIo saves the remaining dirty bytes.
    session_.reset();  // Its destroy handler reads state_.
  }

  Status start(std::string_view version, const std::string& snapshot_name) {
    runtime_.enable_polling();
    TRY(prepare_mount_point(config_.mount_point));
    const TimePoint start_time = Clock::now();
    meta_ = TRY(
        client::connect_meta_client(config_, runtime_, credentials_, client::kStartAttemptTimeout));
    // The connection has taken more round trips than either of these calls does.
    const Duration call_timeout = client::kStartAttemptTimeout + (Clock::now() - start_time);
    TRY(meta_->refresh_cluster(call_timeout));  // Requires a majority.
    if (!snapshot_name.empty()) TRY(select_snapshot(snapshot_name, call_timeout));
    latency_reporter_.emplace(*meta_, runtime_);
    mount_namespace_ = TRY(pin_mount_namespace());
    const Result<BlockDeviceMount> block_device = BlockDeviceMount::prepare();
    if (!block_device) {
      spdlog::info("{}, since syncfs does not reach this mount: {}",
                   config_.buffer_without_syncfs ? "only fsync and close confirm a write"
                                                 : "each write is synchronous",
                   block_device.error());
    }
    TRY(create_session(block_device.has_value()));
    state_ = std::make_unique<MountState>(config_, runtime_, credentials_, *meta_, session_.get());
    state_->is_snapshot = live_meta_ != nullptr;
    state_->receives_syncfs = block_device.has_value();
    meta_->set_lease_listener(&state_->invalidator);
    TRY(state_->names.get_inode(kRootInode, {}));
    meta_->set_abandonment_token(state_->shutdown.get_token());
    const int mount_result = block_device
                                 ? block_device->mount_session(session_.get(), config_.mount_point)
                                 : fuse_session_mount(session_.get(), config_.mount_point.c_str());
    if (mount_result != 0) {
      return make_error(ErrorCode::kIo,
                        "cannot mount {}; this needs /dev/fuse, and root or fusermount3",
                        config_.mount_point.native());
    }
    TRY(install_channel(session_.get()));
    lock_holder_delays_.emplace(*state_);
    load_monitor_.emplace(*meta_, runtime_, version, config_.mount_point,
                          std::bind_front(&Mount::prepare_delay, this));
    workers_ = std::make_unique<FuseWorkerPool>(session_.get(), *load_monitor_, [] {
      spdlog::info("the file system was unmounted");
      kill(getpid(), SIGTERM);
    });
    struct stat root{};
    if (stat(config_.mount_point.c_str(), &root) != 0) {
      return make_system_error("stat", config_.mount_point.native());
    }
    device_ = root.st_dev;
    const auto list_opening_threads = [&handles = state_->handles](InodeId inode) {
      std::vector<pid_t> threads;
      for (const auto& opening : handles.list_openings(inode)) threads.push_back(opening.thread);
      return threads;
    };
    state_->self_client.set_identity({std::filesystem::absolute(config_.mount_point), root.st_dev,
                                      fuse_session_fd(session_.get()), list_opening_threads,
                                      std::ranges::count(config_.restrictions, "ro") == 0});
    const KernelFeatures features = state_->kernel_features.get_future().get();
    TRY(features.check_requirements());
    if (!features.has_shared_mappings) {
      spdlog::info("mmap with MAP_SHARED fails with ENODEV on this kernel; Linux 6.9 supports it");
    }
    // This first lookup takes the lock of the root directory, which no request holds yet.
    state_->self_client.walk_path({state_->self_client.get_index_name()}, {});
    state_->device = root.st_dev;
    raise_read_ahead(root.st_dev, block_device.has_value());
    if (auto watchdog = AbortWatchdog::start(root.st_dev, fuse_session_fd(session_.get()),
                                             state_->watched_files)) {
      watchdog_ = std::move(*watchdog);
    } else {
      spdlog::info("if this process is killed, the mount may need umount -f: {}", watchdog.error());
    }
    if (block_device) state_->superblock_pin.start(config_.mount_point, root.st_dev);
    inode_pruner_ = start_inode_pruner(fuse_session_fd(session_.get()), state_->kernel_inodes,
                                       state_->directory_nodes, state_->self_client);
    return {};
  }

 private:
  Status select_snapshot(const std::string& name, Duration timeout) {
    op::Operation list_snapshots = op::kListSnapshots;
    list_snapshots.properties.session_use = op::SessionUse::kNever;
    const auto catalog = TRY(meta_->call(list_snapshots, kRootShard, {}, {.timeout = timeout}));
    const uint64_t snapshot = TRY(client::find_snapshot(catalog, name)).id();
    live_meta_ = std::move(meta_);
    meta_ = client::create_snapshot_client(*live_meta_, snapshot);
    return {};
  }

  /// Returns false if the request must not wait.
  bool prepare_delay(const Call& call, NodeId node, Duration delay) {
    return lock_holder_delays_->may_delay(call, node) && keep_delayed_inode(call, node, delay);
  }

  /// A call that has looked a file up must still find it after the delays of its later requests.
  /// Returns false once the mount stops.
  bool keep_delayed_inode(const Call& call, NodeId node, Duration delay) {
    constexpr Duration kNextRequestDelay = 250ms;
    // The other requests have a handle.
    if (call.call_class == CallClass::kQuery || call.call_class == CallClass::kChange)
      state_->open_inodes.add_hold(node, call.user, Clock::now() + delay + kNextRequestDelay);
    return !state_->shutdown.stop_requested();
  }

  /// A bind mount keeps the session alive after an unmount, and a successor may have the path.
  bool has_lost_mount_point() const {
    struct stat root{};
    return device_ &&
           fstatat(AT_FDCWD, config_.mount_point.c_str(), &root, AT_STATX_DONT_SYNC) == 0 &&
           root.st_dev != device_;
  }

  Status create_session(bool has_block_device) {
    fuse_set_log_func(log_fuse_message);
    std::string program = "exnode";
    std::string options = make_mount_options(config_, has_block_device);
    std::array values{program.data(), options.data()};
    fuse_args arguments = FUSE_ARGS_INIT(values.size(), values.data());
    const fuse_lowlevel_ops operations = make_operations();
    session_.reset(fuse_session_new(&arguments, &operations, sizeof operations, &state_));
    fuse_opt_free_args(&arguments);
    if (!session_) return make_error(ErrorCode::kIo, "cannot create a FUSE session");
    return {};
  }

  /// Dropping pages makes the kernel write the dirty ones of shared mappings.
  void write_back_mappings() {
    const rpc::Timer deadline = state_->timers.start_timer(2 * config_.write_timeout, [this] {
      state_->file_io->stop_commits();
      state_->shutdown.request_stop();
    });
    for (const auto& file : state_->pages.list_open_files()) state_->pages.drop_pages(file.inode);
  }

  const MountConfig config_;
  const rpc::Credentials credentials_;
  rpc::Runtime runtime_{std::clamp(std::thread::hardware_concurrency() / 4, 4U, 8U)};
  std::unique_ptr<client::MetaClient> live_meta_;  ///< Set only if `meta_` reads a snapshot.
  std::unique_ptr<client::MetaClient> meta_;
  std::optional<client::LatencyReporter> latency_reporter_;
  std::optional<LockHolderDelays> lock_holder_delays_;
  std::optional<LoadMonitor> load_monitor_;
  FileDescriptor mount_namespace_;
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_{nullptr, fuse_session_destroy};
  std::unique_ptr<MountState> state_;  ///< Its address is the session's user data.
  std::unique_ptr<FuseWorkerPool> workers_;
  std::unique_ptr<AbortWatchdog> watchdog_;
  std::optional<dev_t> device_;
  std::jthread inode_pruner_;
};

}  // namespace

MountState::MountState(const MountConfig& config, rpc::Runtime& runtime,
                       const rpc::Credentials& credentials, client::MetaClient& meta,
                       fuse_session* session)
    : config(config),
      runtime(runtime),
      credentials(credentials),
      meta(meta),
      names(meta),
      file_io(
          client::create_file_io(meta, names, config, runtime, credentials, is_connection_aborted)),
      open_inodes(meta, names, *file_io),
      access_times(names, meta),
      locks(meta, *file_io),
      mapped_writes(config.dirty_limit_bytes / 2, PageSpillFile::create_file()),
      timeouts(names.get_cache()),
      pages(session, directory_nodes),
      synchronizer(names, *file_io, pages, mapped_writes, kernel_inodes, self_client),
      directory_moves(directory_nodes, pages, synchronizer),
      late_replies(session, names, pending_grants, timeouts, directory_nodes, directory_moves,
                   synchronizer, shutdown.get_token()),
      invalidator(meta, names, timeouts, directory_nodes, pages, synchronizer, late_replies, timers,
                  shutdown.get_token()),
      watched_files([this](InodeId inode, uint64_t size) {
        kernel_inodes.record_hidden_size(inode, size);
        pages.activate_file(inode);
      }),
      hidden_size_timer(timers.start_periodic_timer(100ms, [this] {
        if (watched_files.take_announcement())
          deferred_requests.post([this] { watched_files.report_hidden_sizes(); });
      })) {}

Result<std::unique_ptr<Daemon>> start_mount(MountConfig config, std::string_view version,
                                            const std::string& snapshot_name) {
  if (!snapshot_name.empty()) config.restrictions.emplace_back("ro");
  auto mount = std::make_unique<Mount>(config, TRY(rpc::Credentials::load(config.credentials_dir)));
  TRY(mount->start(version, snapshot_name));
  return mount;
}

}  // namespace exnode::mount
