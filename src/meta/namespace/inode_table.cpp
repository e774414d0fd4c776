#include "meta/namespace/inode_table.h"

#include <cerrno>

#include "meta/namespace/keys.h"
#include "meta/namespace/usage.h"

namespace exnode::meta {
namespace {

Key make_inode_key(InodeId id) { return make_key(NamespaceTable::kInodes, id); }

void update_stored_usage(Transaction& store, const pb::Inode& inode) {
  const auto old_inode = find_inode(store, inode.id());
  update_usage(store, old_inode ? &*old_inode : nullptr, &inode);
}

}  // namespace

std::optional<pb::Inode> find_inode(const Reader& store, InodeId id) {
  return store.load<pb::Inode>(make_inode_key(id));
}

Result<pb::Inode> load_inode(const Reader& store, InodeId id) {
  auto inode = find_inode(store, id);
  if (!inode) return make_posix_error(ESTALE, fmt::format("inode {} does not exist", id));
  return std::move(*inode);
}

void store_inode(CommandContext& context, pb::Inode& inode) {
  update_stored_usage(context.store, inode);
  store_inode_links(context, inode, true);
}

void store_inode_policy(CommandContext& context, const pb::Inode& inode) {
  context.store.store(make_inode_key(inode.id()), inode);
}

void store_inode_links(CommandContext& context, pb::Inode& inode, bool invalidates_leases) {
  inode.set_version(inode.version() + 1);
  context.store.store(make_inode_key(inode.id()), inode);
  if (invalidates_leases) context.invalidated.push_back({inode.id()});
  context.lease_offers.push_back({inode.id()});
}

void insert_inode(CommandContext& context, pb::Inode& inode) {
  if (context.format_version >= 3 && inode.id() != kRootInode) {
    inode.set_creation_index(context.index);
    reserve_inode_id(context, inode.id());
  }
  update_usage(context.store, nullptr, &inode);
  store_inode_links(context, inode, false);
}

void erase_inode(CommandContext& context, const pb::Inode& inode) {
  if (inode.creation_index() != 0) release_inode_slot(context.store, inode.id());
  update_usage(context.store, &inode, nullptr);
  context.store.erase(make_inode_key(inode.id()));
  context.invalidated.push_back({inode.id()});
}

void scan_inodes(const Reader& store, InodeId start,
                 absl::FunctionRef<bool(const pb::Inode&)> visitor) {
  store.scan(make_key(NamespaceTable::kInodes), make_inode_key(start),
             [&](std::string_view, std::string_view value) {
               return visitor(parse_record<pb::Inode>(value));
             });
}

}  // namespace exnode::meta
