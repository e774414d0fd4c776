#pragma once

#include "client/meta/meta_client.h"
#include "unit/meta_simulation/oracle.h"
#include "unit/meta_simulation/world.h"

namespace exnode::simulation {

/// A mount's metadata cache, which records only the version of each value.
class ModelCache final : public client::LeaseListener {
 public:
  ModelCache(World& world, Oracle& oracle, client::MetaClient& meta)
      : world_(world), oracle_(oracle), meta_(meta), process_(world.get_current_process()) {
    meta_.set_lease_listener(this);
  }
  ~ModelCache() override { meta_.set_lease_listener(nullptr); }

  void insert_value(const CacheKey& key, size_t version, const client::LeaseReceipt& receipt) {
    const auto lease = receipt.accept({key.first, key.second});
    if (!lease) return;
    oracle_.count_event("cache leases");
    entries_[key] = {*lease, version};
  }

  /// Checks that no value under a valid lease precedes an acknowledged change.
  void check_values() const {
    for (const auto& [key, entry] : entries_) {
      if (meta_.get_remaining(entry.lease) == Duration::zero()) continue;
      oracle_.expect(entry.version >= oracle_.get_acknowledged_version(key),
                     "I7: host {} can serve the outdated version {} of ({:x}, '{}')", process_.host,
                     entry.version, key.first, key.second);
    }
  }

  void revoke(std::vector<client::LeaseKey> keys, std::function<void(size_t)> done) override {
    oracle_.count_event("revocations");
    forget(keys);
    for (size_t index = 0; index < keys.size(); ++index) {
      world_.schedule(process_, world_.draw_duration(10ms), std::bind_front(done, index));
    }
  }

  void forget(const std::vector<client::LeaseKey>& keys) override {
    for (const client::LeaseKey& key : keys) entries_.erase({key.inode, key.name});
  }

  /// Drops nothing, as get_remaining() must already report the end of these leases.
  void revoke_shard(ShardId /*shard*/, std::function<void()> done) override {
    world_.schedule(process_, world_.draw_duration(5ms), std::move(done));
  }

 private:
  struct Entry {
    client::Lease lease;
    size_t version;
  };

  World& world_;
  Oracle& oracle_;
  client::MetaClient& meta_;
  Process& process_;
  std::map<CacheKey, Entry> entries_;
};

}  // namespace exnode::simulation
