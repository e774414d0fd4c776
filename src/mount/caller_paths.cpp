#include "mount/caller_paths.h"

#include <fcntl.h>

#include <climits>

#include "mount/caller_memory.h"

namespace exnode::mount {
namespace {

std::optional<std::string> read_path(pid_t thread, uint64_t address) {
  std::string path;
  while (path.size() < PATH_MAX) {
    const uint64_t position = address + path.size();
    const auto part = read_memory(thread, position, get_page_size() - position % get_page_size());
    if (!part) break;
    path += *part;
    if (const size_t end = path.find('\0'); end != std::string::npos) return path.substr(0, end);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_caller_path(const Request& request, const SystemCall& call,
                                            size_t index, bool follows_descriptor) {
  const pid_t thread = request.caller.pid;
  const auto path = read_path(thread, call.arguments[index]);
  // For this process, such a path would name its own descriptors and directories.
  if (!path || path->starts_with("/proc/") || path->starts_with("/dev/fd/")) return std::nullopt;
  const int descriptor =
      follows_descriptor ? static_cast<int>(call.arguments[index - 1]) : AT_FDCWD;
  const std::string start = path->starts_with('/')   ? "root"
                            : descriptor == AT_FDCWD ? "cwd"
                                                     : fmt::format("fd/{}", descriptor);
  std::string own_path = fmt::format("/proc/{}/{}/{}", thread, start, *path);
  if (own_path.size() + request.mount.config.mount_point.native().size() + sizeof "/." >= PATH_MAX)
    return std::nullopt;
  return own_path;
}

}  // namespace exnode::mount
