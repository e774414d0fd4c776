#include "cli/mount_path.h"

namespace exnode::cli {

namespace fs = std::filesystem;

Result<MountPath> MountPath::resolve(const fs::path& path) {
  if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "the path is empty");
  std::error_code error;
  fs::path resolved = fs::absolute(path, error);
  if (!resolved.has_filename()) resolved = resolved.parent_path();
  // The last component is not followed, as the path may name a symbolic link.
  const bool has_name = resolved.filename() != "." && resolved.filename() != "..";
  if (!error) {
    resolved = has_name ? fs::weakly_canonical(resolved.parent_path(), error) / resolved.filename()
                        : fs::weakly_canonical(resolved, error);
  }
  errno = error.value();
  if (error) return make_system_error("resolve", path.native());
  if (!resolved.has_filename()) resolved = resolved.parent_path();
  fs::path directory = resolved;
  while (!fs::is_directory(fs::symlink_status(directory, error)) && directory.has_relative_path())
    directory = directory.parent_path();
  auto client = TRY(mount::ControlClient::connect(directory));
  const std::string relative_path = resolved.lexically_relative(client.get_mount_point());
  return MountPath{std::move(client), directory, relative_path == "." ? "" : relative_path};
}

}  // namespace exnode::cli
