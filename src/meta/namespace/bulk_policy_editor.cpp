#include "meta/namespace/bulk_policy_editor.h"

#include <sys/stat.h>

#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"

namespace exnode::meta {

std::optional<pb::Inode> BulkPolicyEditor::find_inode(InodeId id) {
  const Key key = make_key(NamespaceTable::kInodes, id);
  auto inode = summaries_.take_summary(id);
  if (!inode || !context_.store.is_unchanged_since(key, summaries_.get_read_index())) {
    inode = context_.store.load<pb::Inode>(key);
    if (inode && S_ISREG(inode->mode())) inode = summarize_file(*inode);
  }
  if (inode) pages_.apply_policy(*inode);
  return inode;
}

void BulkPolicyEditor::store_policy(const pb::Inode& inode) {
  if (context_.format_version < 4 || !S_ISREG(inode.mode()) || !pages_.store_policy(inode))
    store_record(inode);
}

void BulkPolicyEditor::store_record(const pb::Inode& inode) {
  auto record = context_.store.load<pb::Inode>(make_key(NamespaceTable::kInodes, inode.id()));
  CHECK(record);
  copy_summary_policy(inode, *record);
  store_inode_policy(context_, *record);
}

}  // namespace exnode::meta
