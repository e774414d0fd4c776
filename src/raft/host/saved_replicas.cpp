#include "raft/host/saved_replicas.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "common/crc32c.h"
#include "raft/host/snapshot_transfer.h"

namespace exnode::raft {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCheckpointName = "store";
/// Written last, so it marks a complete replica.
constexpr const char* kLogName = "log";

std::string make_header(std::string_view body) {
  return fmt::format("exnode-saved-log 1 {:08x}\n", compute_crc32c(body));
}

Result<std::vector<fs::path>> list_paths(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (!error) return paths;
  return make_error(ErrorCode::kIo, "cannot list {}: {}", directory.native(), error.message());
}

/// Returns the size of the files that have no link outside `replicas`.
uint64_t count_exclusive_bytes(const std::vector<fs::path>& replicas) {
  std::map<ino_t, nlink_t> link_counts;
  uint64_t byte_count = 0;
  for (const fs::path& replica : replicas) {
    auto paths = list_paths(replica / kCheckpointName).value_or(std::vector<fs::path>());
    paths.push_back(replica / kLogName);
    for (const fs::path& path : paths) {
      struct stat status{};
      if (stat(path.c_str(), &status) == 0 && ++link_counts[status.st_ino] == status.st_nlink)
        byte_count += status.st_size;
    }
  }
  return byte_count;
}

bool lacks_space(const fs::path& directory, const std::vector<fs::path>& replicas) {
  std::error_code error;
  const fs::space_info space = fs::space(directory, error);
  return !error && space.available < space.capacity / 100 * SavedReplicas::kMinFreePercent &&
         space.available < count_exclusive_bytes(replicas);
}

/// Needs no free space. `path` becomes that of the marker.
void replace_with_marker(fs::path& path, std::string_view cause) {
  spdlog::error("raft: deleting the saved replica {}, because {}", path.native(), cause);
  const fs::path marker = fs::path(path).replace_extension(kDeletionMarkerExtension);
  if (::rename(path.c_str(), marker.c_str()) == 0) path = marker;
  remove_directory(path / kLogName);
  remove_directory(path / kCheckpointName);
}

}  // namespace

Status SavedReplicas::save_replica(StateMachine& machine, const pb::RaftReplicaUpdate& log) {
  const fs::path path = directory_ / fmt::format("{}-{}", log.group(), get_wall_time_ns());
  {
    const std::lock_guard lock(file_mutex_);
    TRY(exnode::create_directories(path));
    TRY(machine.create_checkpoint(path / kCheckpointName));
    const std::string body = log.SerializeAsString();
    TRY(replace_file(path / kLogName, make_header(body) + body));
  }
  spdlog::warn(
      "raft group {}: saved this replica in {}, because the leader replaces entries from before "
      "a restart; they were never confirmed, unless a majority was restored from old disks",
      log.group(), path.native());
  remove_expired_replicas();
  return {};
}

void SavedReplicas::remove_expired_replicas() {
  const std::lock_guard lock(file_mutex_);
  std::multimap<int64_t, std::pair<GroupId, fs::path>, std::greater<>> replicas;
  for (const fs::path& path : list_paths(directory_).value_or(std::vector<fs::path>())) {
    GroupId group = 0;
    char separator = 0;
    int64_t time_ns = 0;
    if (std::istringstream(path.filename().native()) >> group >> separator >> time_ns)
      replicas.emplace(time_ns, std::pair(group, path));
  }
  std::vector<fs::path> listing;  // The newest first.
  std::map<GroupId, std::vector<size_t>> indexes_by_group;
  for (const auto& [time_ns, replica] : replicas) {
    const auto& [group, path] = replica;
    std::error_code error;
    const bool is_marker = is_deletion_marker(path);
    const bool is_incomplete = !is_marker && !fs::exists(path / kLogName, error) && !error;
    if (is_incomplete || std::chrono::nanoseconds(get_wall_time_ns() - time_ns) > kMaxAge) {
      spdlog::info("raft group {}: deleting the saved replica {}", group, path.native());
      remove_directory(path);
      continue;
    }
    // A crash may have interrupted the deletion.
    if (is_marker) remove_directory(path / kCheckpointName);
    if (!is_marker) indexes_by_group[group].push_back(listing.size());
    listing.push_back(path);
  }
  for (const auto& [group, indexes] : indexes_by_group) {
    if (indexes.size() > kMaxCountPerGroup)
      replace_with_marker(listing[indexes[1]], "its group has too many");
  }
  for (fs::path& path : listing) {
    if (!lacks_space(directory_, listing)) break;
    if (!is_deletion_marker(path)) replace_with_marker(path, "the disk is nearly full");
  }
  const std::lock_guard listing_lock(listing_mutex_);
  listing_ = std::move(listing);
}

std::vector<fs::path> SavedReplicas::list_directories() const {
  const std::lock_guard lock(listing_mutex_);
  return listing_;
}

Result<pb::RaftReplicaUpdate> load_saved_log(const fs::path& directory) {
  const fs::path path = directory / kLogName;
  const std::string contents = TRY(read_file(path));
  const std::string body = contents.substr(contents.find('\n') + 1);
  pb::RaftReplicaUpdate log;
  if (contents.starts_with(make_header(body)) && log.ParseFromString(body)) return log;
  return make_error(ErrorCode::kCorrupt, "{} is corrupt, or is not a saved log of version 1",
                    path.native());
}

Result<fs::path> copy_saved_checkpoint(const fs::path& directory) {
  fs::path copy = directory / "store-copy";
  remove_directory(copy);
  TRY(exnode::create_directories(copy));
  const std::vector<fs::path> sources = TRY(list_paths(directory / kCheckpointName));
  for (const fs::path& source : sources) {
    const fs::path target = copy / source.filename();
    if (std::error_code error; !fs::copy_file(source, target, error))
      return make_error(ErrorCode::kIo, "cannot copy {}: {}", source.native(), error.message());
    const FileDescriptor file = TRY(open_file(target, O_RDONLY));
    if (fsync(file.get()) != 0) return make_system_error("fsync", target.native());
  }
  return copy;
}

}  // namespace exnode::raft
