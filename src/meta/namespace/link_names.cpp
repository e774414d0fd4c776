#include "meta/namespace/link_names.h"

#include <sys/stat.h>

#include <algorithm>

#include "meta/namespace/keys.h"

namespace exnode::meta {
namespace {

/// Bounds the size of an inode record.
constexpr int kMaxListedNameCount = 8;

using LinkName = pb::Inode::LinkName;

Key make_overflow_key(InodeId inode, InodeId directory, std::string_view name) {
  return make_key(NamespaceTable::kOverflowLinkNames, inode, directory).add_bytes(name);
}

/// The table has names of an inode only while its list is full.
bool may_have_overflow_names(const CommandContext& context, const pb::Inode& inode) {
  return context.format_version >= 4 && inode.other_link_names_size() >= kMaxListedNameCount;
}

/// Removes one name of `inode` from the table, and returns it.
std::optional<LinkName> take_overflow_name(Transaction& store, InodeId inode) {
  std::optional<LinkName> name;
  const Key prefix = make_key(NamespaceTable::kOverflowLinkNames, inode);
  store.scan(prefix, prefix, [&](std::string_view, std::string_view value) {
    name = parse_record<LinkName>(value);
    return false;
  });
  if (name) store.erase(make_overflow_key(inode, name->directory(), name->name()));
  return name;
}

/// `has_newest_name` says whether the inode's own fields will account for one link.
bool has_unrecorded_link(const pb::Inode& inode, bool has_newest_name) {
  return std::cmp_less(inode.other_link_names_size() + int{has_newest_name}, inode.link_count());
}

void add_other_name(CommandContext& context, pb::Inode& inode, InodeId directory,
                    const std::string& name) {
  if (context.format_version < 3 || !S_ISREG(inode.mode())) return;
  LinkName other;
  other.set_directory(directory);
  other.set_name(name);
  if (inode.other_link_names_size() < kMaxListedNameCount) {
    *inode.add_other_link_names() = std::move(other);
  } else if (may_have_overflow_names(context, inode)) {
    context.store.store(make_overflow_key(inode.id(), directory, name), other);
  }
}

auto is_name_of(const pb::TransactionEntry& entry) {
  return [&entry](const LinkName& other) {
    return other.directory() == entry.directory() && other.name() == entry.name();
  };
}

void erase_other_name(CommandContext& context, pb::Inode& inode,
                      const pb::TransactionEntry& entry) {
  const bool checks_table = may_have_overflow_names(context, inode);
  auto& names = *inode.mutable_other_link_names();
  const auto listed = std::ranges::find_if(names, is_name_of(entry));
  if (listed != names.end()) {
    names.erase(listed);
    if (!checks_table) return;
    if (auto name = take_overflow_name(context.store, inode.id())) names.Add(std::move(*name));
  } else if (checks_table) {
    const Key key = make_overflow_key(inode.id(), entry.directory(), entry.name());
    if (context.store.get(key)) context.store.erase(key);
  }
}

bool is_newest_name(const pb::Inode& inode, const pb::TransactionEntry& entry) {
  return inode.link_directory() == entry.directory() && inode.link_name() == entry.name();
}

}  // namespace

void record_link_name(CommandContext& context, pb::Inode& inode, const pb::TransactionEntry& entry,
                      const pb::TransactionEntry& old_entry, int64_t start_time_ns) {
  const bool replaces_newest_name = is_newest_name(inode, old_entry);
  erase_other_name(context, inode, old_entry);
  if (!replaces_newest_name && start_time_ns < inode.link_time_ns()) {
    if (has_unrecorded_link(inode, !inode.is_link_name_removed()))
      add_other_name(context, inode, entry.directory(), entry.name());
    return;
  }
  // The oldest name of a file from before version 3 may not exist, and must displace no other.
  const bool may_list_removed_name =
      context.format_version >= 4 && inode.creation_index() == 0 && inode.link_count() > 1;
  if (!replaces_newest_name && !inode.is_link_name_removed() &&
      (may_list_removed_name || has_unrecorded_link(inode, /*has_newest_name=*/true))) {
    add_other_name(context, inode, inode.link_directory(), inode.link_name());
  }
  inode.set_link_directory(entry.directory());
  inode.set_link_name(entry.name());
  inode.clear_is_link_name_removed();
  inode.set_link_time_ns(start_time_ns);
}

void remove_link_name(CommandContext& context, pb::Inode& inode,
                      const pb::TransactionEntry& entry) {
  if (inode.link_count() == 0) {
    // Only a namespace repair leaves more names than links.
    if (!may_have_overflow_names(context, inode)) return;
    while (take_overflow_name(context.store, inode.id())) continue;
    return;
  }
  erase_other_name(context, inode, entry);
  if (context.format_version >= 3 && is_newest_name(inode, entry))
    inode.set_is_link_name_removed(true);
}

bool has_link_name(const Reader& store, const pb::Inode& inode, const pb::TransactionEntry& entry) {
  return (is_newest_name(inode, entry) && !inode.is_link_name_removed()) ||
         std::ranges::any_of(inode.other_link_names(), is_name_of(entry)) ||
         (inode.other_link_names_size() >= kMaxListedNameCount &&
          store.get(make_overflow_key(inode.id(), entry.directory(), entry.name())));
}

void restore_link_name(CommandContext& context, pb::Inode& inode,
                       const pb::TransactionEntry& entry) {
  const int name_count = inode.other_link_names_size();
  add_other_name(context, inode, entry.directory(), entry.name());
  auto& names = *inode.mutable_other_link_names();
  std::rotate(names.pointer_begin(), names.pointer_begin() + name_count, names.pointer_end());
}

}  // namespace exnode::meta
