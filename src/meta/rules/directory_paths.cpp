#include "meta/rules/directory_paths.h"

#include <absl/container/flat_hash_set.h>

#include <set>

#include "meta/namespace/inode_table.h"
#include "meta/snapshots/snapshot_reader.h"
#include "protocol/operations/rules.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxCachedBytes = size_t{8} << 20;
constexpr size_t kEntryOverheadBytes = 96;
/// Rules see no more of a path than this, which bounds the memory of a very deep tree.
constexpr size_t kMaxPathLength = 4096;
constexpr int kMaxAncestorCount = op::kMaxDirectoryBatch;

}  // namespace

const DirectoryPaths::Directory* DirectoryPaths::find_directory(InodeId id) const {
  const auto entry = directories_.find(id);
  return entry == directories_.end() ? nullptr : &entry->second;
}

void DirectoryPaths::resolve_directories(std::vector<InodeId> ids,
                                         std::move_only_function<void(Status)> done) {
  if (directories_.empty() || cached_bytes_ > kMaxCachedBytes) {
    directories_ = {{kRootInode, {"", match_directory(rules_, "")}}, {0, {"?"}}};
    cached_bytes_ = 0;
  }
  ids_ = std::move(ids);
  status_ = {};
  done_ = std::move(done);
  context_.post([this] { fetch_missing_names(); });
}

std::optional<InodeId> DirectoryPaths::build_path(InodeId id) {
  std::vector<const pb::DirectoryNames::Directory*> chain;
  // Names read at different times can form a cycle, whose path is unknown.
  while (!directories_.contains(id)) {
    const auto entry = names_.find(id);
    if (entry == names_.end()) return id;
    chain.push_back(&entry->second);
    id = chain.size() > names_.size() ? 0 : entry->second.parent();
  }
  for (; !chain.empty(); chain.pop_back()) {
    std::string path = directories_.at(id).path;
    if (path.size() < kMaxPathLength) path += "/" + chain.back()->name();
    cached_bytes_ += kEntryOverheadBytes + path.size();
    const DirectoryMask mask = match_directory(rules_, path);
    id = chain.back()->id();
    directories_.try_emplace(id, Directory{std::move(path), mask});
  }
  return std::nullopt;
}

void DirectoryPaths::fetch_missing_names() {
  std::set<InodeId> missing_ids;
  for (const InodeId id : ids_) {
    if (const auto ancestor = build_path(id)) missing_ids.insert(*ancestor);
  }
  if (missing_ids.empty() || !status_) {
    names_.clear();
    return std::exchange(done_, nullptr)(status_);
  }
  for (auto next = missing_ids.begin(); next != missing_ids.end();) {
    const ShardId shard = get_shard(*next);
    pb::InodeBatch request;
    request.set_snapshot(snapshot_);
    while (next != missing_ids.end() && get_shard(*next) == shard &&
           request.inodes_size() < op::kMaxDirectoryBatch) {
      request.add_inodes(*next++);
    }
    ++pending_call_count_;
    context_.call_shard(op::kGetDirectoryNames, shard, request,
                        [this, request](const Result<pb::DirectoryNames>& reply) {
                          record_names(request, reply);
                          if (--pending_call_count_ == 0) fetch_missing_names();
                        });
  }
}

void DirectoryPaths::record_names(const pb::InodeBatch& request,
                                  const Result<pb::DirectoryNames>& reply) {
  if (!reply) {
    status_ = std::unexpected(reply.error());
    return;
  }
  for (const InodeId id : request.inodes()) names_[id].set_id(id);
  for (const auto& directory : reply->directories()) names_[directory.id()] = directory;
}

Result<pb::DirectoryNames> get_directory_names(QueryContext& context,
                                               const pb::InodeBatch& request) {
  if (request.inodes_size() > op::kMaxDirectoryBatch) {
    return make_error(ErrorCode::kInvalidArgument, "requested {} directories; the limit is {}",
                      request.inodes_size(), op::kMaxDirectoryBatch);
  }
  pb::DirectoryNames reply;
  const auto snapshot = SnapshotReader::open(context.store, request.snapshot());
  if (request.snapshot() != 0 && !snapshot) return reply;
  const Reader& store = snapshot ? *snapshot : context.store;
  std::vector<InodeId> ids(request.inodes().begin(), request.inodes().end());
  absl::flat_hash_set<InodeId> seen_ids(ids.begin(), ids.end());
  for (size_t index = 0; index < ids.size(); ++index) {
    const auto inode = find_inode(store, ids[index]);
    if (!inode) continue;
    pb::DirectoryNames::Directory& directory = *reply.add_directories();
    directory.set_id(inode->id());
    directory.set_parent(inode->parent());
    directory.set_name(inode->link_name());
    if (get_shard(inode->parent()) == context.shard &&
        std::ssize(ids) < request.inodes_size() + kMaxAncestorCount &&
        seen_ids.insert(inode->parent()).second) {
      ids.push_back(inode->parent());
    }
  }
  return reply;
}

}  // namespace exnode::meta
