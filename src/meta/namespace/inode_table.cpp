#include "meta/namespace/inode_table.h"

#include <sys/stat.h>

#include <cerrno>

#include "meta/namespace/keys.h"
#include "meta/namespace/policy_pages.h"
#include "meta/namespace/usage.h"

namespace exnode::meta {
namespace {

Key make_inode_key(InodeId id) { return make_key(NamespaceTable::kInodes, id); }

void write_inode(CommandContext& context, const pb::Inode& inode, InodeChange change) {
  publish_mutation(context, InodeStored{inode, change});
  context.store.store(make_inode_key(inode.id()), inode);
}

}  // namespace

std::optional<pb::Inode> find_inode(const Reader& store, InodeId id) {
  auto inode = store.load<pb::Inode>(make_inode_key(id));
  if (inode) PolicyPageReader(store).apply_policy(*inode);
  return inode;
}

Result<pb::Inode> load_inode(const Reader& store, InodeId id) {
  auto inode = find_inode(store, id);
  if (!inode) return make_posix_error(ESTALE, fmt::format("inode {} does not exist", id));
  return std::move(*inode);
}

void store_inode(CommandContext& context, pb::Inode& inode) {
  const auto old_inode = find_inode(context.store, inode.id());
  update_usage(context.store, old_inode ? &*old_inode : nullptr, &inode);
  const bool changes_data = old_inode && old_inode->data_version() != inode.data_version();
  store_inode_links(context, inode, true,
                    changes_data ? InodeChange::kData : InodeChange::kAttributes);
}

void store_inode_policy(CommandContext& context, const pb::Inode& inode) {
  write_inode(context, inode, InodeChange::kPlacement);
}

void store_inode_links(CommandContext& context, pb::Inode& inode, bool invalidates_leases,
                       InodeChange change) {
  inode.set_version(inode.version() + 1);
  write_inode(context, inode, change);
  if (invalidates_leases) context.invalidated.push_back({inode.id()});
  context.lease_offers.push_back({inode.id()});
}

void insert_inode(CommandContext& context, pb::Inode& inode) {
  if (context.format_version >= 3 && inode.id() != kRootInode) {
    inode.set_creation_index(context.index);
    reserve_inode_id(context, inode.id());
  }
  update_usage(context.store, nullptr, &inode);
  store_inode_links(context, inode, false, InodeChange::kCreation);
}

void erase_inode(CommandContext& context, const pb::Inode& inode) {
  if (inode.creation_index() != 0) release_inode_slot(context.store, inode.id());
  update_usage(context.store, &inode, nullptr);
  context.store.erase(make_inode_key(inode.id()));
  if (S_ISREG(inode.mode()) && inode.policy_epoch() != 0) {
    PolicyPageEditor pages(context.store);
    pages.erase_policy(inode.id());
    pages.flush();
  }
  context.invalidated.push_back({inode.id()});
}

void scan_inodes(const Reader& store, InodeId start,
                 absl::FunctionRef<bool(const pb::Inode&)> visitor) {
  PolicyPageReader pages(store);
  store.scan(make_key(NamespaceTable::kInodes), make_inode_key(start),
             [&](std::string_view, std::string_view value) {
               auto inode = parse_record<pb::Inode>(value);
               pages.apply_policy(inode);
               return visitor(inode);
             });
}

void scan_inodes_uncached(const Reader& store, InodeId start,
                          absl::FunctionRef<bool(pb::Inode&)> visitor) {
  PolicyPageReader pages(store);
  pb::Inode inode;
  store.scan_uncached(make_key(NamespaceTable::kInodes), make_inode_key(start),
                      [&](std::string_view, std::string_view value) {
                        CHECK(inode.ParseFromArray(value.data(), static_cast<int>(value.size())));
                        pages.apply_policy(inode);
                        return visitor(inode);
                      });
}

}  // namespace exnode::meta
