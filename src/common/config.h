#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/error.h"
#include "common/ids.h"

namespace exnode {

/// Keys that every daemon's TOML file has. Addresses are "HOST:PORT".
struct DaemonConfig {
  std::string name;
  /// Holds ca.pem, certificate.pem and key.pem.
  std::filesystem::path credentials_dir;
  /// Metadata nodes to ask for the cluster map.
  std::vector<std::string> meta_addresses;
  std::string metrics_address;      ///< Empty disables the metrics endpoint.
  std::filesystem::path log_file;   ///< Empty logs to standard error.
  bool encrypt_remote_data = true;  ///< Data within a host is authenticated but never encrypted.
};

/// Keys of daemons that accept connections and store data.
struct ServerConfig : DaemonConfig {
  std::string listen_address;
  std::string advertised_address;  ///< Defaults to listen_address.
  std::filesystem::path data_dir;
  std::string host;
  std::string room;
};

struct MetaConfig : ServerConfig {
  NodeId node_id = 0;
  uint64_t cache_bytes = uint64_t{1} << 30;
  uint32_t min_packed_file_count = 0;  ///< 0 selects meta::kMinPackedFileCount.
  /// That of the depots on the same device, whose background I/O then yields to log writes.
  std::filesystem::path pacing_state_file;
};

/// How a depot schedules repair, migration, scrub and deletion; journal/device-priority.md has the
/// comparisons.
struct PacingConfig {
  static constexpr uint32_t kUnlimitedSlowdownPercent = 100000;

  /// Depots on one device must name the same file. Empty if the device has no other depot.
  std::filesystem::path state_file;
  /// How much background work may add to the latency of foreground requests.
  uint32_t slowdown_percent = 25;
  /// The device's background bytes in flight, and a limit on its background bytes per second. 0
  /// selects the default window and no limit; set one where the load must be known.
  uint64_t fixed_window = 0;
  uint64_t fixed_bandwidth = 0;
  /// Whether the device is a disk that seeks. Measured if unset, except on a shared device.
  std::optional<bool> is_seeking;
  /// False leaves large appends in the page cache, which costs CPU time and evicts jobs' data. It
  /// may pay where files are read right after they are written (journal/pacing.md).
  bool uses_direct_io = true;
};

struct DepotConfig : ServerConfig {
  std::string tier;
  uint64_t capacity_bytes = 0;              ///< 0 uses the size of the local file system.
  uint64_t bandwidth_bytes_per_second = 0;  ///< 0 disables the throttle.
  Duration added_latency{};
  PacingConfig pacing;
};

struct MigratorConfig : DaemonConfig {
  uint32_t worker_count = 0;  ///< 0 derives it from the number of cores.
  std::string host;           ///< That of the depots on the same machine, if any.
};

struct ArchiverConfig : DaemonConfig {
  std::filesystem::path data_dir;
  /// The age of the restore point at which shards stop holding released allocations for it.
  Duration hold_limit = 24h;
  /// The size of the unarchived changes at which a shard discards them.
  uint64_t change_log_limit_bytes = uint64_t{4} << 30;
};

struct MountConfig : DaemonConfig {
  static constexpr uint32_t kMaxWriteWaiterLimit = 6144;

  std::filesystem::path mount_point;
  uint64_t dirty_limit_bytes = uint64_t{512} << 20;
  /// The number of threads that may wait for write-back.
  uint32_t write_waiter_limit = kMaxWriteWaiterLimit;
  uint64_t read_cache_bytes = uint64_t{2} << 30;
  /// Serves read-only handles from the kernel's page cache, which makes warm small reads about 25
  /// times faster. Off because such a read can return zeros if its mount appends to the file while
  /// another mount truncates it (CR1). Turn it on for mounts whose jobs read unchanging files in
  /// small pieces (journal/cached-reads.md).
  bool kernel_read_cache = false;
  /// Buffers writes also on a mount to which the kernel does not pass syncfs, which makes them up
  /// to 30 times faster there. Off because syncfs and sync then succeed without saving them. Turn
  /// it on if programs rely only on fsync and close (journal/writes-without-syncfs.md).
  bool buffer_without_syncfs = false;
  /// How long a write waits for its policy to become placeable before it fails.
  Duration write_timeout = 20s;
  /// Off by default, because root on any other mount can create such files. Each needs root.
  bool allow_suid = false;     ///< Honors setuid and setgid bits and file capabilities.
  bool allow_devices = false;  ///< Lets device nodes be opened.
  /// Mount options among ro, noexec, nosuid and nodev, from the command line.
  std::vector<std::string> restrictions;
};

/// Returns true if `address` has the form HOST:PORT.
bool is_valid_address(std::string_view address);

// Each rejects the whole file, with the line and cause, on an unknown, missing or invalid key.
Result<MetaConfig> load_meta_config(const std::filesystem::path& path);
Result<DepotConfig> load_depot_config(const std::filesystem::path& path);
Result<MigratorConfig> load_migrator_config(const std::filesystem::path& path);
Result<ArchiverConfig> load_archiver_config(const std::filesystem::path& path);
Result<MountConfig> load_mount_config(const std::filesystem::path& path);

}  // namespace exnode
