#pragma once

#include <string>
#include <string_view>

// For relative paths without "." or ".." components. The empty path is the root.
namespace exnode {

inline std::string join_path(std::string_view directory, std::string_view name) {
  return std::string(directory).append(directory.empty() || name.empty() ? "" : "/").append(name);
}

/// Returns true if `path` is `tree` or below it.
inline bool is_path_within(std::string_view path, std::string_view tree) {
  return tree.empty() ||
         (path.starts_with(tree) && (path.size() == tree.size() || path[tree.size()] == '/'));
}

inline std::string_view get_parent_path(std::string_view path) {
  const size_t slash_index = path.rfind('/');
  return path.substr(0, slash_index == std::string_view::npos ? 0 : slash_index);
}

}  // namespace exnode
