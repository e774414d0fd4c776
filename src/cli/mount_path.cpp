#include "cli/mount_path.h"

#include <sys/stat.h>

#include "common/text.h"

namespace exnode::cli {

namespace fs = std::filesystem;

Result<MountPath> MountPath::resolve(const fs::path& path) {
  if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "the path is empty");
  std::error_code error;
  fs::path resolved = fs::absolute(path, error);
  if (std::error_code ignored;
      !resolved.has_filename() && !fs::is_symlink(resolved.parent_path(), ignored))
    resolved = resolved.parent_path();
  // The last component is not followed, as the path may name a symbolic link.
  const bool has_name =
      resolved.has_filename() && resolved.filename() != "." && resolved.filename() != "..";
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

Result<MountPath> MountPath::open_lexically(const fs::path& path, const fs::path& live_path) {
  const fs::path mount_point = TRY(mount::ControlClient::find_enclosing_mount_point(path));
  fs::path directory = mount_point;
  auto client = mount::ControlClient::connect(directory);
  for (const fs::path& name : live_path.lexically_relative(mount_point)) {
    if (client) break;
    auto deeper_client = mount::ControlClient::connect(directory /= name);
    if (deeper_client && deeper_client->get_mount_point() == mount_point)
      client = std::move(deeper_client);
  }
  const std::string relative_path = path.lexically_relative(mount_point);
  return MountPath{TRY(std::move(client)), directory, relative_path == "." ? "" : relative_path};
}

Status check_target_type(const fs::path& target, uint32_t mode) {
  if (target.has_filename() || S_ISDIR(mode)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the target {} ends with a slash, but the source is no directory; add a name",
                    escape_text(target.native()));
}

}  // namespace exnode::cli
