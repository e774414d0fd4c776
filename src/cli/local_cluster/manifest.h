#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/error.h"

namespace exnode::cli {

/// One daemon of a local cluster. Fields that its role does not have are empty.
struct Process {
  std::string name;
  std::string role;
  std::string tier;
  std::string room;
  std::string address;
  std::string metrics_address;
  std::string mount_point;  ///< Relative to the cluster directory.
};

/// The processes and files of a local cluster, stored as DIRECTORY/cluster.json.
struct Manifest {
  static Result<Manifest> load(const std::filesystem::path& directory);
  static bool exists(const std::filesystem::path& directory);
  Status save() const;

  /// Holds config.toml and the credentials.
  std::filesystem::path get_config_directory(const std::string& name) const {
    return directory / "config" / name;
  }
  std::filesystem::path get_config_path(const Process& process) const {
    return get_config_directory(process.name) / "config.toml";
  }
  std::filesystem::path get_data_directory(const Process& process) const {
    return directory / "data" / process.name;
  }
  /// Receives standard output and standard error, which are empty unless the process fails.
  std::filesystem::path get_error_log_path(const Process& process) const {
    return directory / "logs" / (process.name + ".stderr");
  }
  std::filesystem::path get_pid_path(const Process& process) const {
    return directory / "run" / (process.name + ".pid");
  }
  std::vector<Process> select_processes(std::initializer_list<std::string_view> roles) const;

  std::filesystem::path directory;  ///< Absolute.
  std::vector<Process> processes;
  bool is_administration_granted = true;  ///< See grant_administration().
};

}  // namespace exnode::cli
