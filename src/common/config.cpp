#include "common/config.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "common/file.h"
#include "common/toml_reader.h"

namespace exnode {
namespace {

void check_address(TomlReader& reader, std::string_view key, std::string_view address) {
  if (is_valid_address(address)) return;
  reader.reject_key(key, fmt::format("'{}' is not of the form HOST:PORT", address));
}

void read_address(TomlReader& reader, std::string_view key, std::string& address) {
  reader.read_string(key, address);
  if (!address.empty()) check_address(reader, key, address);
}

/// Reads a host, room or tier. Two spellings of one would count as two failure domains, so letter
/// case is ignored and invisible differences are refused.
void read_label(TomlReader& reader, std::string_view key, std::string& label) {
  reader.read_string(key, label);
  absl::AsciiStrToLower(&label);
  if (label.empty() || !std::ranges::all_of(label, absl::ascii_isgraph)) {
    reader.reject_key(key, "expected printable ASCII characters without spaces");
  }
}

void read_daemon_keys(TomlReader& reader, DaemonConfig& config) {
  reader.require_keys({"name", "credentials_dir", "meta_addresses"});
  reader.read_string("name", config.name);
  if (config.name.empty()) reader.reject_key("name", "must not be empty");
  reader.read_path("credentials_dir", config.credentials_dir);
  reader.read_strings("meta_addresses", config.meta_addresses);
  for (const auto& address : config.meta_addresses)
    check_address(reader, "meta_addresses", address);
  read_address(reader, "metrics_address", config.metrics_address);
  reader.read_path("log_file", config.log_file);
  reader.read_bool("encrypt_remote_data", config.encrypt_remote_data);
}

void read_server_keys(TomlReader& reader, ServerConfig& config) {
  reader.require_keys({"listen_address", "data_dir", "room"});
  read_address(reader, "listen_address", config.listen_address);
  config.advertised_address = config.listen_address;
  read_address(reader, "advertised_address", config.advertised_address);
  const auto& address = config.advertised_address;
  if (address.starts_with("0.0.0.0:") || address.starts_with("[::]:")) {
    reader.reject_key("advertised_address", "must name this host, as listen_address is a wildcard");
  }
  reader.read_path("data_dir", config.data_dir);
  // Depots of one machine share a failure domain unless the operator says otherwise.
  config.host = address.substr(0, address.rfind(':'));
  read_label(reader, "host", config.host);
  read_label(reader, "room", config.room);
}

void read_role_keys(TomlReader& reader, MetaConfig& config) {
  read_server_keys(reader, config);
  reader.require_keys({"node_id"});
  reader.read_count("node_id", config.node_id, 1, 65535);
  reader.read_byte_count("cache_size", config.cache_bytes);
  reader.read_count("segment_swap_min_files", config.min_packed_file_count, 1, 1'000'000);
  reader.read_path("pacing_state_file", config.pacing_state_file);
}

void read_role_keys(TomlReader& reader, DepotConfig& config) {
  read_server_keys(reader, config);
  reader.require_keys({"tier"});
  read_label(reader, "tier", config.tier);
  reader.read_byte_count("capacity", config.capacity_bytes);
  reader.read_byte_rate("bandwidth_limit", config.bandwidth_bytes_per_second);
  reader.read_duration("added_latency", config.added_latency);
  reader.read_path("pacing_state_file", config.pacing.state_file);
  reader.read_count("foreground_slowdown_percent", config.pacing.slowdown_percent, 0,
                    PacingConfig::kUnlimitedSlowdownPercent);
  reader.read_byte_count("background_window", config.pacing.fixed_window);
  reader.read_byte_rate("background_bandwidth", config.pacing.fixed_bandwidth);
  std::string device = "auto";
  reader.read_string("device", device);
  if (device == "disk" || device == "flash") {
    config.pacing.is_seeking = device == "disk";
  } else if (device != "auto") {
    reader.reject_key("device", R"(expected "auto", "disk" or "flash")");
  }
  reader.read_bool("direct_io", config.pacing.uses_direct_io);
  if (config.pacing.fixed_window != 0 && config.pacing.fixed_bandwidth != 0) {
    reader.reject_key("background_window", "cannot be combined with background_bandwidth");
  }
}

void read_role_keys(TomlReader& reader, MigratorConfig& config) {
  reader.read_count("worker_count", config.worker_count, 1, 1024);
  reader.read_string("host", config.host);
  if (!config.host.empty()) read_label(reader, "host", config.host);
}

void read_role_keys(TomlReader& reader, ArchiverConfig& config) {
  reader.require_keys({"data_dir"});
  reader.read_path("data_dir", config.data_dir);
  reader.read_duration("hold_limit", config.hold_limit);
  if (config.hold_limit < 5s) reader.reject_key("hold_limit", "must be at least 5s");
  reader.read_byte_count("change_log_limit", config.change_log_limit_bytes);
  if (config.change_log_limit_bytes < 1 << 20)
    reader.reject_key("change_log_limit", "must be at least 1MiB");
}

void read_role_keys(TomlReader& reader, MountConfig& config) {
  reader.read_path("mount_point", config.mount_point);
  reader.read_byte_count("dirty_limit", config.dirty_limit_bytes);
  if (config.dirty_limit_bytes < 32 << 20)
    reader.reject_key("dirty_limit", "must be at least 32MiB");
  reader.read_count("write_waiter_limit", config.write_waiter_limit, 64,
                    MountConfig::kMaxWriteWaiterLimit);
  reader.read_byte_count("read_cache", config.read_cache_bytes);
  reader.read_duration("write_timeout", config.write_timeout);
  reader.read_bool("kernel_read_cache", config.kernel_read_cache);
  reader.read_bool("buffer_without_syncfs", config.buffer_without_syncfs);
  reader.read_bool("allow_suid", config.allow_suid);
  reader.read_bool("allow_devices", config.allow_devices);
}

template <typename Config>
Result<Config> load_config(const std::filesystem::path& path) {
  const toml::table table = TRY(parse_toml(TRY(read_file(path)), path));
  TomlReader reader(table);
  Config config;
  read_daemon_keys(reader, config);
  read_role_keys(reader, config);
  TRY(reader.finish());
  return config;
}

}  // namespace

bool is_valid_address(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  if (colon_index == 0 || colon_index == std::string_view::npos) return false;
  const std::string_view host = address.substr(0, colon_index);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (!std::ranges::all_of(host, absl::ascii_isgraph) ||
      host.find_first_of(",/") != std::string_view::npos ||
      (!has_brackets && host.find_first_of("[]") != std::string_view::npos))
    return false;
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(address.begin() + colon_index + 1, address.end(), port);
  return error == std::errc() && end == address.end();
}

Result<MetaConfig> load_meta_config(const std::filesystem::path& path) {
  return load_config<MetaConfig>(path);
}

Result<DepotConfig> load_depot_config(const std::filesystem::path& path) {
  return load_config<DepotConfig>(path);
}

Result<MigratorConfig> load_migrator_config(const std::filesystem::path& path) {
  return load_config<MigratorConfig>(path);
}

Result<ArchiverConfig> load_archiver_config(const std::filesystem::path& path) {
  return load_config<ArchiverConfig>(path);
}

Result<MountConfig> load_mount_config(const std::filesystem::path& path) {
  return load_config<MountConfig>(path);
}

}  // namespace exnode
