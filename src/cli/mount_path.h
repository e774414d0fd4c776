#pragma once

#include "mount/control/control_client.h"

namespace exnode::cli {

/// A path on a mount, of which any number of last components may be absent.
struct MountPath {
  static Result<MountPath> resolve(const std::filesystem::path& path);
  /// Takes the absolute `path` as it is. If the caller cannot read the mount's root, this connects
  /// through a directory on the way to `live_path`.
  static Result<MountPath> open_lexically(const std::filesystem::path& path,
                                          const std::filesystem::path& live_path);

  std::filesystem::path get_absolute_path() const { return get_absolute_path(relative_path); }
  std::filesystem::path get_absolute_path(const std::string& path_in_mount) const {
    return path_in_mount.empty() ? client.get_mount_point()
                                 : client.get_mount_point() / path_in_mount;
  }

  mount::ControlClient client;
  std::filesystem::path existing_directory;  ///< From resolve: the nearest at or above the path.
  std::string relative_path;                 ///< To the mount point; see common/paths.h.
};

/// Fails if a file of type `mode` cannot have the path `target`, because that ends with a slash.
Status check_target_type(const std::filesystem::path& target, uint32_t mode);

}  // namespace exnode::cli
