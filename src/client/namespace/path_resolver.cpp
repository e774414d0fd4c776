#include "client/namespace/path_resolver.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "common/paths.h"

namespace exnode::client {

Result<InodeMap> fetch_ancestors(MetaClient& meta, InodeId root,
                                 std::span<const InodeId> directories, const CallOptions& options) {
  NamespaceScanner scanner(meta, options);
  InodeMap records;
  absl::flat_hash_set<InodeId> requested_ids;
  for (std::vector<InodeId> level(directories.begin(), directories.end()); !level.empty();) {
    std::erase_if(level, [&](InodeId id) { return !requested_ids.insert(id).second; });
    InodeMap found = TRY(scanner.get_inodes(std::exchange(level, {})));
    for (auto& [id, record] : found) {
      if (id != root) level.push_back(record.parent());
      records[id] = std::move(record);
    }
  }
  return records;
}

Result<absl::flat_hash_map<InodeId, std::string>> resolve_directory_paths(
    const InodeMap& records, InodeId root, std::span<const InodeId> directories,
    absl::FunctionRef<Result<bool>(const pb::Inode&, bool is_parent_hidden)> is_visible) {
  const auto format_id = [](InodeId id) { return fmt::format("<inode {}>", id); };
  absl::flat_hash_map<InodeId, std::string> paths{{root, ""}};
  absl::flat_hash_set<InodeId> hidden_ids;
  for (InodeId id : directories) {
    std::vector<const pb::Inode*> chain;
    // Records from different times can form a cycle.
    for (; !paths.contains(id) && id != kRootInode && records.contains(id) &&
           chain.size() <= records.size();
         id = chain.back()->parent()) {
      chain.push_back(&records.at(id));
    }
    if (id != kRootInode && !records.contains(id)) paths.try_emplace(id, format_id(id));
    if (!paths.contains(id)) continue;
    for (const pb::Inode* record : std::views::reverse(chain)) {
      const bool is_hidden = !TRY(is_visible(*record, hidden_ids.contains(record->parent())));
      if (is_hidden) hidden_ids.insert(record->id());
      std::string path = is_hidden ? format_id(record->id())
                                   : join_path(paths.at(record->parent()), record->link_name());
      paths[record->id()] = std::move(path);
    }
  }
  return paths;
}

}  // namespace exnode::client
