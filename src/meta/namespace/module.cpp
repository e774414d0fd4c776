#include "meta/namespace/module.h"

#include <sys/stat.h>

#include "meta/namespace/attributes.h"
#include "meta/namespace/file_locks.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/lock_cycles.h"
#include "meta/namespace/queries.h"
#include "meta/namespace/quotas.h"
#include "meta/namespace/repair_steps.h"
#include "meta/namespace/transaction_driver.h"
#include "meta/namespace/transactions.h"
#include "meta/namespace/unlinked_inodes.h"
#include "meta/namespace/usage.h"
#include "meta/namespace/xattrs.h"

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
  insert_inode(context, root);
}

}  // namespace

void register_namespace(Registry& registry) {
  registry.hooks.on_shard_created.emplace_back(create_root);
  register_namespace_queries(registry);
  register_transactions(registry);
  register_transaction_driver(registry);
  register_attributes(registry);
  register_xattrs(registry);
  register_file_locks(registry);
  register_lock_cycles(registry);
  register_unlinked_inodes(registry);
  register_usage(registry);
  register_quotas(registry);
  register_repair_steps(registry);
}

}  // namespace exnode::meta
