#pragma once

#include "mount/control/control_client.h"

namespace exnode::cli {

/// A path on a mount, of which any number of last components may be absent.
struct MountPath {
  static Result<MountPath> resolve(const std::filesystem::path& path);

  std::filesystem::path get_absolute_path() const { return get_absolute_path(relative_path); }
  std::filesystem::path get_absolute_path(const std::string& path_in_mount) const {
    return path_in_mount.empty() ? client.get_mount_point()
                                 : client.get_mount_point() / path_in_mount;
  }

  mount::ControlClient client;
  std::filesystem::path existing_directory;  ///< The nearest one at or above the path.
  std::string relative_path;                 ///< To the mount point; see common/paths.h.
};

}  // namespace exnode::cli
