#include "cli/local_cluster/creation.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <toml++/toml.h>

#include <future>
#include <set>
#include <sstream>

#include "common/file.h"
#include "common/random.h"
#include "meta/server/meta_node.h"
#include "rpc/credentials.h"

namespace exnode::cli {
namespace {

struct Throttle {
  std::string_view tier;
  const char* bandwidth;
  const char* latency;
};
constexpr std::array<Throttle, 3> kThrottles{
    {{"ssd", "2GB/s", "0ms"}, {"capacity", "250MB/s", "4ms"}, {"archive", "120MB/s", "10ms"}}};

/// Hands out free ports on one loopback address. Each cluster has its own random address, and the
/// ports lie below the ephemeral range, so that they are still free when a process restarts.
class AddressAllocator {
 public:
  explicit AddressAllocator(const Manifest& manifest) {
    const uint64_t random = generate_random_id();
    host_ =
        fmt::format("127.{}.{}.{}", 1 + random % 254, random >> 8 & 255, 1 + (random >> 16) % 254);
    for (const Process& process : manifest.processes) {
      const size_t colon_index = process.metrics_address.find(':');
      host_ = process.metrics_address.substr(0, colon_index);
      last_port_ = std::max(last_port_, std::stoi(process.metrics_address.substr(colon_index + 1)));
    }
  }

  Result<std::string> allocate_address() {
    while (++last_port_ < kEndPort) {
      const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
      const sockaddr_in address{AF_INET, htons(last_port_), {inet_addr(host_.c_str())}};
      if (bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
        return fmt::format("{}:{}", host_, last_port_);
      }
    }
    return make_system_error("find a free port on", host_);
  }

 private:
  static constexpr int kEndPort = 32768;

  std::string host_;
  int last_port_ = 12000;
};

std::vector<Process> list_expected_processes(const LocalClusterOptions& options) {
  std::vector<Process> processes;
  processes.reserve(options.meta_node_count);
  // Metadata nodes take three rooms, so that no room holds a majority.
  for (uint32_t index = 0; index < options.meta_node_count; ++index) {
    processes.push_back({fmt::format("meta{}", index), "meta", "", {"abc"[index % 3]}});
  }
  for (const auto& [tier, count] : options.depot_counts) {
    for (uint32_t index = 0; index < count; ++index) {
      processes.push_back({fmt::format("{}-{}", tier, index), "depot", tier, {"ab"[index % 2]}});
    }
  }
  for (uint32_t index = 0; index < options.migrator_count; ++index) {
    processes.push_back({fmt::format("migrator{}", index), "migrator"});
  }
  if (options.has_archiver) processes.push_back({"archiver0", "archiver"});
  for (uint32_t index = 0; index < options.mount_count; ++index) {
    processes.push_back({.name = fmt::format("mount{}", index),
                         .role = "mount",
                         .mount_point = fmt::format("mnt{}", index)});
  }
  return processes;
}

void add_depot_keys(toml::table& table, const Process& depot, const LocalClusterOptions& options) {
  table.insert("tier", depot.tier);
  if (options.depot_capacity_bytes != 0) {
    table.insert("capacity", static_cast<int64_t>(options.depot_capacity_bytes));
  }
  const auto* throttle = std::ranges::find(kThrottles, depot.tier, &Throttle::tier);
  if (options.is_unthrottled || throttle == kThrottles.end()) return;
  table.insert("bandwidth_limit", throttle->bandwidth);
  table.insert("added_latency", throttle->latency);
}

/// Paths are relative to the file, so that a stopped cluster can be moved.
std::string format_config(const Manifest& manifest, const Process& process,
                          const LocalClusterOptions& options) {
  toml::table table{{"name", process.name},
                    {"credentials_dir", "."},
                    {"metrics_address", process.metrics_address},
                    {"log_file", fmt::format("../../logs/{}.log", process.name)}};
  toml::array meta_addresses;
  for (const Process& node : manifest.select_processes({"meta"})) {
    meta_addresses.push_back(node.address);
    if (node.name == process.name) table.insert("node_id", std::ssize(meta_addresses));
  }
  table.insert("meta_addresses", meta_addresses);
  if (!process.address.empty()) {
    table.insert("listen_address", process.address);
    table.insert("data_dir", "../../data/" + process.name);
    table.insert("host", process.name);
    table.insert("room", process.room);
    table.insert("pacing_state_file", "../../data/pacing");  // All servers share one device.
  }
  if (process.role == "archiver") table.insert("data_dir", "../../data/" + process.name);
  if (process.role == "depot") add_depot_keys(table, process, options);
  if (process.role == "mount") table.insert("mount_point", "../../" + process.mount_point);
  return (std::ostringstream() << table << '\n').str();
}

Status write_credentials(const Manifest& manifest, const std::string& name, std::string_view role) {
  const rpc::KeyPair authority = TRY(rpc::load_key_pair(manifest.directory / "authority"));
  const rpc::Role parsed_role = TRY(rpc::parse_role(role));
  const rpc::Identity identity{
      .name = name, .role = parsed_role, .can_administer = role == "mount"};
  const auto key_pair = TRY(rpc::issue_certificate(authority, identity));
  return rpc::save_credentials(manifest.get_config_directory(name), authority, key_pair);
}

/// Runs `function` on all items at once, as each call mostly waits for syncs.
template <typename Item>
Status run_concurrently(const std::vector<Item>& items, const auto& function) {
  std::vector<std::future<Status>> results;
  results.reserve(items.size());
  for (const Item& item : items) results.push_back(std::async(std::launch::async, function, item));
  for (auto& result : results) TRY(result.get());
  return {};
}

Status add_missing_processes(Manifest& manifest, const LocalClusterOptions& options) {
  AddressAllocator allocator(manifest);
  std::vector<Process> added_processes;
  for (Process& process : list_expected_processes(options)) {
    if (std::ranges::count(manifest.processes, process.name, &Process::name) != 0) continue;
    if (!process.room.empty()) process.address = TRY(allocator.allocate_address());
    process.metrics_address = TRY(allocator.allocate_address());
    manifest.processes.push_back(process);
    added_processes.push_back(process);
  }
  return run_concurrently(added_processes, [&](const Process& process) -> Status {
    TRY(write_credentials(manifest, process.name, process.role));
    TRY(exnode::create_directories(process.role == "mount"
                                       ? manifest.directory / process.mount_point
                                       : manifest.get_data_directory(process)));
    return replace_file(manifest.get_config_path(process),
                        format_config(manifest, process, options));
  });
}

}  // namespace

Result<Manifest> create_local_cluster(const std::filesystem::path& directory,
                                      const LocalClusterOptions& options) {
  Manifest manifest{canonical(directory)};
  for (const char* name : {"authority", "config", "data"}) {
    if (exists(directory / name)) {
      return make_error(ErrorCode::kConflict,
                        "{} has '{}' but no cluster.json; choose an empty directory",
                        directory.native(), name);
    }
  }
  for (const char* name : {"authority", "config", "data"}) {
    TRY(exnode::create_directories(directory / name));
    permissions(directory / name, std::filesystem::perms::owner_all);
  }
  const rpc::KeyPair authority = TRY(rpc::create_authority());
  TRY(rpc::save_credentials(directory / "authority", authority, authority));
  TRY(write_credentials(manifest, kAdminName, "admin"));
  TRY(add_missing_processes(manifest, options));

  std::vector<MetaConfig> nodes;
  for (const Process& process : manifest.select_processes({"meta"})) {
    nodes.push_back(TRY(load_meta_config(manifest.get_config_path(process))));
  }
  const pb::ClusterMap map = TRY(create_bootstrap_map(options, nodes));
  TRY(run_concurrently(nodes, [&](const auto& node) { return meta::format_meta_node(node, map); }));
  TRY(manifest.save());
  return manifest;
}

Status grant_administration(Manifest manifest) {
  if (std::exchange(manifest.is_administration_granted, true)) return {};
  const rpc::KeyPair authority = TRY(rpc::load_key_pair(manifest.directory / "authority"));
  for (const Process& mount : manifest.select_processes({"mount"})) {
    const auto directory = manifest.get_config_directory(mount.name);
    // An operator who replaced the CA also issues the certificates.
    if (TRY(read_file(directory / "ca.pem")) != authority.certificate_pem) continue;
    // The serial number stays, and with it any revocation.
    auto identity = TRY(rpc::parse_identity(TRY(rpc::load_key_pair(directory)).certificate_pem));
    if (std::exchange(identity.can_administer, true)) continue;
    TRY(rpc::save_credentials(directory, authority,
                              TRY(rpc::issue_certificate(authority, identity))));
  }
  return manifest.save();
}

Status extend_local_cluster(Manifest& manifest, const LocalClusterOptions& options) {
  const size_t previous_count = manifest.processes.size();
  TRY(add_missing_processes(manifest, options));
  return manifest.processes.size() == previous_count ? Status() : manifest.save();
}

}  // namespace exnode::cli
