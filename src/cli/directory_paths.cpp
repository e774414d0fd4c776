#include "cli/directory_paths.h"

#include "common/text.h"
#include "protocol/operations/namespace.h"

namespace exnode::cli {

Result<std::vector<pb::Inode>> fetch_inodes(mount::ControlClient& client,
                                            std::vector<InodeId> ids) {
  std::ranges::sort(ids);
  std::vector<pb::Inode> inodes;
  for (auto next = ids.begin(); next != ids.end();) {
    pb::GetInodesRequest request;
    const ShardId shard = get_shard(*next);
    while (next != ids.end() && get_shard(*next) == shard &&
           request.inodes_size() < op::kMaxInodeBatch)
      request.add_inodes(*next++);
    auto reply = TRY(client.call(op::kGetInodes, shard, request));
    std::ranges::move(*reply.mutable_inodes(), std::back_inserter(inodes));
  }
  return inodes;
}

void DirectoryPaths::add_removed_directory(InodeId directory, const pb::Inode::LinkName& name) {
  removed_names_[directory] = name;
}

Status DirectoryPaths::fetch_names(std::vector<InodeId> directories) {
  while (!directories.empty()) {
    std::erase_if(directories,
                  [&](InodeId id) { return id == kRootInode || !names_.try_emplace(id).second; });
    std::vector<InodeId> parents;
    for (const pb::Inode& inode : TRY(fetch_inodes(client_, directories))) {
      pb::Inode::LinkName& name = names_[inode.id()];
      name.set_directory(parents.emplace_back(inode.parent()));
      name.set_name(inode.link_name());
    }
    for (const InodeId id : directories) {
      const auto removed = removed_names_.find(id);
      if (removed == removed_names_.end() || names_[id].directory() != 0) continue;
      names_[id] = removed->second;
      parents.push_back(removed->second.directory());
    }
    directories = std::move(parents);
  }
  return {};
}

const std::string* DirectoryPaths::find_path(InodeId directory) {
  std::vector<InodeId> descendants;
  auto path = paths_.find(directory);
  for (; path == paths_.end(); path = paths_.find(directory)) {
    const auto name = names_.find(directory);
    // Names that were read at different times can form a cycle.
    if (name == names_.end() || descendants.size() > names_.size()) return nullptr;
    descendants.push_back(std::exchange(directory, name->second.directory()));
  }
  for (; !descendants.empty(); descendants.pop_back()) {
    std::string child_path = path->second + "/" + escape_text(names_.at(descendants.back()).name());
    path = paths_.emplace(descendants.back(), std::move(child_path)).first;
  }
  return &path->second;
}

}  // namespace exnode::cli
