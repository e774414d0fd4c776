#include "mount/read_only_mounts.h"

#include <absl/strings/str_split.h>
#include <sys/sysmacros.h>

#include <fstream>

namespace exnode::mount {

bool is_mounted_read_only(const Request& request) {
  if (std::ranges::count(request.mount.config.restrictions, "ro") != 0) return true;
  const dev_t device = request.mount.device;
  const std::string device_field = fmt::format("{}:{}", major(device), minor(device));
  std::ifstream table(fmt::format("/proc/{}/mountinfo", request.caller.pid));
  bool has_mount = false;
  for (std::string line; std::getline(table, line);) {
    // The options of the mount are the sixth field, and those of the file system the last.
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() < 6 || fields[2] != device_field) continue;
    if (fields[5].starts_with("rw") && fields.back().starts_with("rw")) return false;
    has_mount = true;
  }
  return has_mount;
}

}  // namespace exnode::mount
