#include "client/namespace/path_resolver.h"

#include <ranges>

#include "client/fsck/namespace_scanner.h"
#include "common/paths.h"

namespace exnode::client {

Result<absl::flat_hash_map<InodeId, std::string>> resolve_directory_paths(
    MetaClient& meta, InodeId root, std::span<const InodeId> directories,
    const CallOptions& options) {
  NamespaceScanner scanner(meta, options);
  InodeMap records;
  absl::flat_hash_map<InodeId, std::string> paths{{root, ""}};
  for (std::vector<InodeId> level(directories.begin(), directories.end()); !level.empty();) {
    std::erase_if(level, [&](InodeId id) { return paths.contains(id) || records.contains(id); });
    std::ranges::sort(level);
    level.erase(std::ranges::unique(level).begin(), level.end());
    InodeMap found = TRY(scanner.get_inodes(level));
    for (const InodeId id : std::exchange(level, {})) {
      if (!found.contains(id)) {
        paths[id] = fmt::format("<inode {}>", id);
        continue;
      }
      level.push_back(found[id].parent());
      records[id] = std::move(found[id]);
    }
  }
  for (InodeId id : directories) {
    std::vector<const pb::Inode*> chain;
    // Records from different times can form a cycle.
    for (; !paths.contains(id) && id != kRootInode && chain.size() <= records.size();
         id = chain.back()->parent()) {
      chain.push_back(&records.at(id));
    }
    if (!paths.contains(id)) continue;
    for (const pb::Inode* record : std::views::reverse(chain)) {
      std::string path = join_path(paths.at(record->parent()), record->link_name());
      paths[record->id()] = std::move(path);
    }
  }
  return paths;
}

}  // namespace exnode::client
