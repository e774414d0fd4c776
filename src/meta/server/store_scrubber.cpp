#include "meta/server/store_scrubber.h"

#include <spdlog/spdlog.h>

#include "common/sleep.h"

namespace exnode::meta {
namespace {

constexpr Duration kStartDelay = 2s;
constexpr Duration kPassInterval = 24h;
/// A read error may be transient, and a snapshot may replace the store.
constexpr Duration kFailedPassInterval = 1min;
/// The pause after a file, as a multiple of the time that its verification took.
constexpr int kPauseFactor = 19;

}  // namespace

StoreScrubber::StoreScrubber(const ReplicaSet& replicas)
    : replicas_(replicas), thread_([this](const std::stop_token& stop_token) {
        for (Duration delay = kStartDelay; sleep_unless_stopped(delay, stop_token);) {
          scrub_stores(stop_token);
          delay = list_corrupt_shards().empty() ? kPassInterval : kFailedPassInterval;
        }
      }) {}

std::vector<ShardId> StoreScrubber::list_corrupt_shards() const {
  const std::lock_guard lock(mutex_);
  return corrupt_shards_;
}

void StoreScrubber::set_corrupt_shards(std::vector<ShardId> shards) {
  const std::lock_guard lock(mutex_);
  corrupt_shards_ = std::move(shards);
}

void StoreScrubber::scrub_stores(const std::stop_token& stop_token) {
  std::vector<ShardId> corrupt_shards;
  for (const auto& [shard, paths] : replicas_.list_table_files()) {
    for (const std::filesystem::path& path : paths) {
      const TimePoint start_time = Clock::now();
      Status status = RocksStore::verify_table_file(path);
      if (status && path == paths.front()) status = RocksStore::verify_manifest(path.parent_path());
      if (!status) {
        spdlog::error("the store of shard {} is corrupt; run `exnode status`: {}", shard,
                      status.error());
        corrupt_shards.push_back(shard);
        set_corrupt_shards(corrupt_shards);
        break;
      }
      if (!sleep_unless_stopped((Clock::now() - start_time) * kPauseFactor, stop_token)) return;
    }
  }
  set_corrupt_shards(std::move(corrupt_shards));
}

}  // namespace exnode::meta
