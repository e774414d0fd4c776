#pragma once

#include <map>

#include "cli/bootstrap.h"
#include "cli/local_cluster/manifest.h"

namespace exnode::cli {

/// The name under which a local cluster keeps its admin credentials.
inline constexpr const char* kAdminName = "admin";

struct LocalClusterOptions : BootstrapOptions {
  uint32_t mount_count = 1;
  uint32_t meta_node_count = 3;
  uint32_t migrator_count = 2;
  std::map<std::string, uint32_t> depot_counts{{"ssd", 6}, {"capacity", 12}, {"archive", 16}};
  bool has_archiver = true;
  bool is_unthrottled = false;
  uint64_t depot_capacity_bytes = 0;
};

/// Writes a new cluster's keys, configuration and formatted metadata into an empty directory.
Result<Manifest> create_local_cluster(const std::filesystem::path& directory,
                                      const LocalClusterOptions& options);

/// Once, adds the administration right to the mounts of a cluster that predates that right.
Status grant_administration(Manifest manifest);

/// Configures the processes that `options` has and `manifest` lacks, and saves the manifest.
Status extend_local_cluster(Manifest& manifest, const LocalClusterOptions& options);

}  // namespace exnode::cli
