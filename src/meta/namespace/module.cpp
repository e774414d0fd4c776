#include "meta/namespace/module.h"

#include <sys/stat.h>

#include "meta/namespace/inode_table.h"

namespace exnode::meta {
namespace {

void create_root(CommandContext& context) {
  if (context.shard != kRootShard) return;
  pb::Inode root;
  root.set_id(kRootInode);
  root.set_parent(kRootInode);
  root.set_mode(S_IFDIR | 0755);
  root.set_link_count(2);
  root.set_size(kDirectorySize);
  root.set_policy(kDefaultPolicy);
  root.set_atime_ns(context.time_ns);
  root.set_mtime_ns(context.time_ns);
  root.set_ctime_ns(context.time_ns);
  store_inode(context, root);
}

}  // namespace

void register_namespace(Registry& registry) {
  registry.hooks.on_shard_created.emplace_back(create_root);
}

}  // namespace exnode::meta
