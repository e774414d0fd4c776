#include "meta/server/replica_set.h"

#include <future>
#include <thread>

#include "common/file.h"
#include "meta/namespace/inode_table.h"
#include "meta/store/store_memory.h"

namespace exnode::meta {
namespace {

constexpr Duration kReaderDrainTimeout = 10s;

}  // namespace

Status ReplicaSet::preload_stores(const std::vector<ShardId>& shards) {
  TRY(exnode::create_directories(directory_));
  std::map<ShardId, std::future<Result<std::unique_ptr<RocksStore>>>> results;
  for (const ShardId shard : shards) {
    results[shard] =
        std::async(std::launch::async, RocksStore::open, get_store_directory(shard), memory_);
  }
  const std::lock_guard lock(mutex_);
  for (auto& [shard, result] : results) stores_[shard] = TRY(result.get());
  return {};
}

void ReplicaSet::close_replicas() {
  std::unique_lock lock(mutex_);
  auto replicas = std::exchange(replicas_, {});
  auto stores = std::exchange(stores_, {});
  lock.unlock();
  replicas.clear();
  std::vector<std::jthread> threads;
  threads.reserve(stores.size());
  for (auto& [shard, store] : stores) threads.emplace_back([&store = store] { store.reset(); });
}

std::shared_ptr<ShardLeader> ReplicaSet::find_leader(ShardId shard) const {
  const std::shared_lock lock(mutex_);
  const auto replica = replicas_.find(shard);
  return replica == replicas_.end() ? nullptr : replica->second->get_leader();
}

void ReplicaSet::report_recovery(ShardId shard, uint64_t rank) const {
  const std::shared_lock lock(mutex_);
  const auto replica = replicas_.find(shard);
  if (replica != replicas_.end()) replica->second->report_recovery(rank);
}

bool ReplicaSet::is_fenced(ShardId shard, const raft::GroupStatus& status) const {
  if (status.is_superseded) return true;
  const std::shared_lock lock(mutex_);
  const auto replica = replicas_.find(shard);
  return status.last_index != 0 && replica != replicas_.end() &&
         replica->second->is_term_superseded(status.term);
}

std::shared_ptr<const StoreSnapshot> ReplicaSet::find_snapshot(ShardId shard) const {
  const std::shared_lock lock(mutex_);
  const auto entry = stores_.find(shard);
  return entry == stores_.end() || !entry->second ? nullptr : entry->second->get_snapshot();
}

std::map<ShardId, std::vector<std::filesystem::path>> ReplicaSet::list_table_files() const {
  std::map<ShardId, std::vector<std::filesystem::path>> paths;
  const std::shared_lock lock(mutex_);
  for (const auto& [shard, store] : stores_) {
    if (store) paths[shard] = store->list_table_files();
  }
  return paths;
}

bool ReplicaSet::try_freeze_links(ShardId shard) const {
  const std::shared_lock lock(mutex_);
  const auto replica = replicas_.find(shard);
  return replica != replicas_.end() && replica->second->try_freeze_links();
}

bool ReplicaSet::has_inodes(ShardId shard) const {
  const auto snapshot = find_snapshot(shard);
  if (!snapshot) return false;
  bool has_found_inode = false;
  scan_inodes(*snapshot, 0, [&](const pb::Inode&) {
    has_found_inode = true;
    return false;
  });
  return has_found_inode;
}

size_t ReplicaSet::count_sessions() const {
  std::shared_lock lock(mutex_);
  const auto replicas = replicas_;
  lock.unlock();
  size_t count = 0;
  for (const auto& [shard, replica] : replicas) {
    if (const auto leader = replica->get_leader())
      count = std::max(count, leader->get_session_count());
  }
  return count;
}

void ReplicaSet::tick() {
  std::shared_lock lock(mutex_);
  const auto replicas = replicas_;
  lock.unlock();
  for (const auto& [shard, replica] : replicas) replica->tick();
}

void ReplicaSet::publish_memory_usage() const { memory_->publish_usage(); }

Result<std::shared_ptr<raft::StateMachine>> ReplicaSet::open_state_machine(
    ShardId shard, std::shared_ptr<raft::Group> group) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<RocksStore> store = stores_[shard];
  lock.unlock();
  if (!store) store = TRY(RocksStore::open(get_store_directory(shard), memory_));
  auto replica = std::make_shared<ShardReplica>(node_, shard, std::move(group), store);
  lock.lock();
  stores_[shard] = std::move(store);
  replicas_[shard] = replica;
  return replica;
}

Status ReplicaSet::destroy_state_machine(ShardId shard) {
  std::unique_lock lock(mutex_);
  auto replica = replicas_.extract(shard);
  auto store = stores_.extract(shard);
  lock.unlock();
  replica = {};
  if (store && store.mapped()) {
    // Requests and services in progress may still read the database, which keeps it locked.
    const std::weak_ptr<const void> database = store.mapped()->get_database_lifetime();
    store = {};
    for (const TimePoint deadline = Clock::now() + kReaderDrainTimeout; !database.expired();) {
      if (Clock::now() >= deadline) {
        return make_error(ErrorCode::kBusy, "the store of shard {} is still in use", shard);
      }
      std::this_thread::sleep_for(5ms);
    }
  }
  // The rename makes the deletion atomic.
  const std::filesystem::path deleted = directory_ / "deleted";
  std::error_code error;
  std::filesystem::remove_all(deleted, error);
  if (::rename(get_store_directory(shard).c_str(), deleted.c_str()) != 0 && errno != ENOENT) {
    return make_system_error("rename", get_store_directory(shard).string());
  }
  TRY(sync_directory(directory_));
  std::filesystem::remove_all(deleted, error);
  return {};
}

}  // namespace exnode::meta
