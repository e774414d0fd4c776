#include "meta/store/record_cache.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "common/buffer.h"
#include "meta/store/store_memory.h"
#include "support/temporary_directory.h"

namespace exnode::meta {
namespace {

Key make_key(uint64_t number, Family family = Family::kLayout) {
  return Key(family, 't').add_number(number);
}

/// Returns absent, empty and oversized values too.
RecordCache::Value make_value(uint64_t snapshot_id, uint64_t number, Family family) {
  const uint64_t seed = number * 31 + snapshot_id * 7 + std::to_underlying(family);
  if (seed % 5 == 0) return std::nullopt;
  return std::string(seed % (RecordCache::kMaxValueBytes + 9), static_cast<char>(seed));
}

TEST(RecordCacheTest, ReturnsOnlyTheValueOfItsSnapshotAndKeyWhileThreadsOverwriteIt) {
  RecordCache cache(64 * kKiB);
  std::atomic<int> hit_count = 0;
  const auto access_cache = [&](uint64_t seed) {
    std::mt19937_64 random(seed);
    for (int step = 0; step < 50000; ++step) {
      const uint64_t snapshot_id = random() % 2;
      const uint64_t number = random() % 300;
      const auto family = static_cast<Family>(random() % 2);
      const RecordCache::Value expected = make_value(snapshot_id, number, family);
      if (const auto value = cache.find_value(snapshot_id, make_key(number, family))) {
        ASSERT_EQ(*value, expected);
        ++hit_count;
      } else {
        cache.add_value(snapshot_id, make_key(number, family), expected);
      }
    }
  };
  {
    const std::array threads{std::jthread(access_cache, 1), std::jthread(access_cache, 2)};
  }
  EXPECT_GT(hit_count, 1000);
}

TEST(RecordCacheTest, StoreRepeatsNoReadAndSeesEachFlush) {
  const TemporaryDirectory directory;
  const auto memory = create_store_memory(64 * kMiB);
  const auto store = RocksStore::open(directory.get_path(), memory).value();
  EXPECT_EQ(store->get_snapshot()->get(make_key(0)), std::nullopt);
  for (uint64_t index = 1; index <= 2; ++index) {
    const auto old_snapshot = store->get_snapshot();
    const auto old_value = old_snapshot->get(make_key(0));
    Overlay overlay(*old_snapshot);
    overlay.put(make_key(0), std::to_string(index));
    store->write_changes(overlay, index);
    store->flush();
    EXPECT_EQ(store->get_snapshot()->create_batch_reader()->get(make_key(0)),
              std::to_string(index));
    EXPECT_EQ(old_snapshot->get(make_key(0)), old_value);

    memory->get_block_cache()->EraseUnRefEntries();
    const size_t block_bytes = memory->get_block_cache()->GetUsage();
    EXPECT_EQ(store->get_snapshot()->get(make_key(0)), std::to_string(index));
    EXPECT_EQ(memory->get_block_cache()->GetUsage(), block_bytes) << "no block was read";
  }
}

}  // namespace
}  // namespace exnode::meta
