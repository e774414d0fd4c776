#include <gtest/gtest.h>

#include <csignal>
#include <random>
#include <thread>

#include "common/buffer.h"
#include "common/clock.h"
#include "common/file.h"
#include "meta/server/map_file.h"
#include "meta/store/cached_read_scope.h"
#include "meta/store/memory_store.h"
#include "meta/store/rocks_store.h"
#include "meta/store/store_memory.h"
#include "meta/store/system_keys.h"
#include "support/device_reads.h"
#include "support/temporary_directory.h"

namespace exnode::meta {
namespace {

using Records = std::vector<std::pair<std::string, std::string>>;

Key make_key(Family family, std::string_view suffix) { return Key(family, 't').add_bytes(suffix); }

Records scan_records(const Reader& reader, const Key& prefix, const Key& start, size_t limit) {
  Records records;
  reader.scan(prefix, start, [&](std::string_view key, std::string_view value) {
    records.emplace_back(key, value);
    return records.size() < limit;
  });
  return records;
}

class StoreTest : public testing::Test {
 protected:
  Result<std::unique_ptr<RocksStore>> open_store(const char* name) {
    return RocksStore::open(directory_.get_path() / name, memory_);
  }

  static void write_value(RocksStore& store, const Key& key, std::string value, uint64_t index) {
    const auto snapshot = store.get_snapshot();
    Overlay overlay(*snapshot);
    overlay.put(key, std::move(value));
    store.write_changes(overlay, index);
  }

  TemporaryDirectory directory_;
  std::shared_ptr<StoreMemory> memory_ = create_store_memory(64 * kMiB);
  const Key key_ = make_key(Family::kLayout, "k");
};

TEST_F(StoreTest, KeyIsUnchangedOnlyIfNoLaterEntryWroteIt) {
  const auto store = open_store("store").value();
  std::mt19937_64 random(1);
  std::array<uint64_t, 8> write_indexes{};
  uint64_t flush_index = 0;
  size_t exact_count = 0;
  for (uint64_t index = 1; index <= 200; ++index) {
    const size_t written_number = random() % write_indexes.size();
    write_value(*store, make_key(Family::kLayout, std::to_string(written_number)), "v", index);
    write_indexes[written_number] = index;
    if (random() % 20 == 0) {
      store->request_flush();
      flush_index = index;
    }
    const auto reader = store->get_snapshot()->create_batch_reader();
    Overlay overlay(*reader);
    for (size_t number = 0; number < write_indexes.size(); ++number) {
      const Key key = make_key(Family::kLayout, std::to_string(number));
      const uint64_t write_index = write_indexes[number];
      EXPECT_TRUE(write_index == 0 || !overlay.is_unchanged_since(key, write_index - 1));
      EXPECT_TRUE(overlay.is_unchanged_since(key, index));
      exact_count += overlay.is_unchanged_since(key, std::max(write_index, flush_index)) ? 1 : 0;
      overlay.erase(key);
      EXPECT_FALSE(overlay.is_unchanged_since(key, index));
    }
  }
  EXPECT_GT(exact_count, 200 * write_indexes.size() / 2) << "few keys may share a hash";
}

TEST_F(StoreTest, CachedReadReturnsTheStoredValueOrThrows) {
  constexpr int kRecordCount = 20000;
  const auto make_record_key = [](int number) {
    return make_key(Family::kLayout, fmt::format("{:06}", number));
  };
  auto store = open_store("store").value();
  for (int number = 0; number < kRecordCount; number += 2)
    write_value(*store, make_record_key(number), std::string(100, 'v'), 1 + number);
  store.reset();
  store = open_store("store").value();
  const auto snapshot = store->get_snapshot();
  const Key prefix = make_key(Family::kLayout, "");
  {
    const CachedReadScope scope;
    EXPECT_THROW(scan_records(*snapshot, prefix, prefix, SIZE_MAX), UncachedRead);
  }

  int uncached_count = 0;
  for (int number = 0; number < kRecordCount; ++number) {
    std::optional<std::string> value;
    try {
      const CachedReadScope scope;
      value = snapshot->get(make_record_key(number));
    } catch (const UncachedRead&) {
      ++uncached_count;
      value = snapshot->get(make_record_key(number));
    }
    ASSERT_EQ(value, number % 2 == 0 ? std::optional(std::string(100, 'v')) : std::nullopt);
  }

  EXPECT_GT(uncached_count, 0);
  EXPECT_LT(uncached_count, kRecordCount / 10);
  const CachedReadScope scope;
  EXPECT_EQ(scan_records(*snapshot, prefix, prefix, SIZE_MAX).size(), kRecordCount / 2);
}

TEST_F(StoreTest, BlockCacheHoldsAllLiveBlocksAndFewDeadOnes) {
  constexpr size_t kRecordCount = 512;
  const auto memory = create_store_memory(kGiB);
  const auto store = RocksStore::open(directory_.get_path(), memory).value();
  uint64_t index = 0;
  const auto rewrite_and_read_records = [&](size_t value_size) {
    for (size_t record = 0; record < kRecordCount; ++record) {
      write_value(*store, make_key(Family::kLayout, std::to_string(record)),
                  std::string(value_size, 'v'), ++index);
    }
    // Flushes the write buffer, so that the scan reads table files.
    ASSERT_TRUE(store->create_checkpoint(directory_.get_path() / "checkpoint"));
    std::filesystem::remove_all(directory_.get_path() / "checkpoint");
    const Key prefix = make_key(Family::kLayout, "");
    ASSERT_EQ(scan_records(*store->get_snapshot(), prefix, prefix, SIZE_MAX).size(), kRecordCount);
  };
  for (int round = 0; round < 64; ++round) rewrite_and_read_records(kKiB);
  EXPECT_LT(memory->get_block_cache()->GetUsage(), 24 * kMiB);
  rewrite_and_read_records(64 * kKiB);
  EXPECT_GE(memory->get_block_cache()->GetUsage(), kRecordCount * 64 * kKiB);
}

TEST_F(StoreTest, OverlayOnRocksMatchesModelThroughRollbacks) {
  std::mt19937 random(1);
  const auto generate_key = [&](Family family, size_t max_length) {
    std::string suffix(random() % (max_length + 1), 0);
    for (char& byte : suffix) byte = std::string_view("\0a\x80\xff", 4)[random() % 4];
    return make_key(family, suffix);
  };
  const auto store = open_store("a").value();
  MemoryStore model;
  for (uint64_t index = 1; index <= 100; ++index) {
    const auto snapshot = store->get_snapshot();
    Overlay overlay(*snapshot);
    for (int command = 0; command < 10; ++command) {
      const auto family = static_cast<Family>(random() % kFamilyCount);
      const MemoryStore saved_model = model;
      overlay.set_savepoint();
      for (int write = 0; write < 4; ++write) {
        const Key key = generate_key(family, 3);
        const std::string value = std::to_string(random());
        for (Transaction* target : std::array<Transaction*, 2>{&overlay, &model}) {
          value.back() < '4' ? target->erase(key) : target->put(key, value);
        }
      }
      if (random() % 3 == 0) {
        overlay.roll_back();
        model = saved_model;
      }
      const Key prefix = generate_key(family, 2);
      const Key start = generate_key(family, 3);
      const size_t limit = 1 + random() % 20;
      ASSERT_EQ(overlay.get(start), model.get(start));
      ASSERT_EQ(scan_records(overlay, prefix, start, limit),
                scan_records(model, prefix, start, limit));
    }
    store->write_changes(overlay, index);
    if (index % 16 == 0) store->request_flush();
  }
}

TEST_F(StoreTest, SnapshotsStayConsistentDuringWritesAndFlushes) {
  constexpr uint64_t kRecordCount = 100;
  constexpr uint64_t kLastIndex = 300;
  // The keys differ only beyond the bytes that the write buffer's index holds inline.
  const auto make_long_key = [](uint64_t number) {
    return make_key(Family::kWork, "a shared prefix of keys").add_number(number);
  };
  const auto make_value = [](uint64_t index) {
    return std::string(200, 'v') + std::to_string(index);
  };
  const auto store = RocksStore::open(directory_.get_path(), create_store_memory(kMiB)).value();
  const std::jthread reader([&] {
    for (uint64_t index = 0; index < kLastIndex;) {
      const auto snapshot = store->get_snapshot();
      ASSERT_GE(snapshot->get_index(), index);
      index = snapshot->get_index();
      if (index == 0) continue;
      Records expected;
      for (uint64_t number = index; number < index + kRecordCount; ++number) {
        expected.emplace_back(make_long_key(number).get_bytes(), make_value(index));
        ASSERT_EQ(snapshot->get(make_long_key(number)), make_value(index));
      }
      const Key prefix = make_key(Family::kWork, "");
      ASSERT_EQ(scan_records(*snapshot, prefix, prefix, SIZE_MAX), expected);
    }
  });
  for (uint64_t index = 1; index <= kLastIndex; ++index) {
    const auto snapshot = store->get_snapshot();
    Overlay overlay(*snapshot);
    overlay.erase(make_long_key(index - 1));
    for (uint64_t number = index; number < index + kRecordCount; ++number) {
      overlay.put(make_long_key(number), make_value(index));
    }
    store->write_changes(overlay, index);
  }
  EXPECT_GT(store->get_durable_index(), 0) << "a full write buffer was not flushed";
}

TEST_F(StoreTest, BatchReaderMatchesSnapshotForAnyOrderOfGets) {
  constexpr uint64_t kKeyCount = 2000;
  std::mt19937 random(1);
  const auto make_numbered_key = [](char table, uint64_t number) {
    return Key(Family::kWork, table).add_number(number);
  };
  const auto store = open_store("a").value();
  for (uint64_t index = 1; index <= 20; ++index) {
    const auto snapshot = store->get_snapshot();
    Overlay overlay(*snapshot);
    const uint64_t start = random() % kKeyCount;
    const uint64_t stride = 1 + random() % 3;
    const bool is_erasure = random() % 3 == 0;
    for (uint64_t number = start; number < start + 800; number += stride) {
      const Key key = make_numbered_key("ab"[index % 2], number);
      is_erasure ? overlay.erase(key) : overlay.put(key, std::to_string(random()));
    }
    const auto reader = snapshot->create_batch_reader();
    store->write_changes(overlay, index);
    if (index % 2 == 0) {
      ASSERT_TRUE(store->create_checkpoint(directory_.get_path() / std::to_string(index)));
    }
    const uint64_t max_gap = 2 + random() % 30;
    for (uint64_t count = 0, number = 0; count < 1000; ++count) {
      number = random() % 200 == 0 ? random() % kKeyCount : number + random() % max_gap;
      const Key key = make_numbered_key("ab"[random() % 2], number);
      ASSERT_EQ(reader->get(key), snapshot->get(key)) << "index " << index << ", key " << number;
    }
  }
}

TEST_F(StoreTest, DurableIndexAdvancesOnlyWithFlush) {
  const auto store = open_store("a").value();
  write_value(*store, key_, "1", 5);
  EXPECT_EQ(store->get_durable_index(), 0);
  store->request_flush();
  const TimePoint deadline = Clock::now() + 60s;
  while (store->get_durable_index() == 0 && Clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
  write_value(*store, key_, "2", 6);
  EXPECT_EQ(store->get_durable_index(), 5);
}

TEST_F(StoreTest, CrashLeavesDataOfItsAppliedIndex) {
  // The child process runs this test anew, and finds the parent's directory in its environment.
  constexpr const char* kVariable = "EXNODE_TEST_STORE_DIRECTORY";
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  setenv(kVariable, directory_.get_path().c_str(), /*replace=*/0);
  const std::filesystem::path shared_directory = getenv(kVariable);
  const auto write_and_crash = [&] {
    std::filesystem::remove(directory_.get_path());
    const auto store = RocksStore::open(shared_directory / "a", memory_).value();
    write_value(*store, key_, "flushed", 5);
    CHECK(store->create_checkpoint(shared_directory / "checkpoint"));
    write_value(*store, key_, "in memory", 6);
    raise(SIGKILL);
  };
  EXPECT_EXIT(write_and_crash(), testing::KilledBySignal(SIGKILL), "");
  unsetenv(kVariable);
  const auto store = open_store("a").value();
  EXPECT_EQ(store->get_durable_index(), 5);
  EXPECT_EQ(store->get_snapshot()->get_index(), 5);
  EXPECT_EQ(store->get_snapshot()->get(key_), "flushed");
}

TEST_F(StoreTest, CheckpointReplacesStateButNotOpenSnapshots) {
  const auto source = open_store("source").value();
  auto target = open_store("target").value();
  write_value(*source, key_, "new", 9);
  write_value(*target, key_, "old", 2);
  auto old_snapshot = target->get_snapshot();
  ASSERT_TRUE(source->create_checkpoint(directory_.get_path() / "checkpoint"));
  ASSERT_TRUE(target->install_checkpoint(directory_.get_path() / "checkpoint"));
  EXPECT_EQ(target->get_durable_index(), 9);
  EXPECT_EQ(old_snapshot->get(key_), "old");

  old_snapshot.reset();
  EXPECT_FALSE(std::filesystem::exists(directory_.get_path() / "target/1"));
  target.reset();
  EXPECT_EQ(open_store("target").value()->get_snapshot()->get(key_), "new");
}

TEST_F(StoreTest, VerificationReadsACachedTableFileFromTheDevice) {
  if (is_on_tmpfs(directory_.get_path())) GTEST_SKIP() << "tmpfs has no device";
  write_value(*open_store("a").value(), key_, "value", 1);
  // A store that is open may replace its table files, so the test reads a link to one.
  const std::filesystem::path checkpoint = directory_.get_path() / "checkpoint";
  ASSERT_TRUE(open_store("a").value()->create_checkpoint(checkpoint));
  std::filesystem::path path;
  for (const auto& entry : std::filesystem::directory_iterator(checkpoint)) {
    if (entry.path().extension() == ".sst") path = entry.path();
  }
  const size_t file_size = read_file(path).value().size();
  ASSERT_TRUE(RocksStore::verify_table_file(path));  // Loads the library's code.
  const uint64_t initial_bytes = get_device_read_bytes();
  ASSERT_TRUE(RocksStore::verify_table_file(path));
  EXPECT_GE(get_device_read_bytes() - initial_bytes, file_size);
}

TEST_F(StoreTest, RefusesNewerFormat) {
  write_value(*open_store("a").value(), system_keys::make_format_version_key(), "200", 1);
  const auto read_files = [&] {
    std::map<std::filesystem::path, std::string> files;
    for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path() / "a/1")) {
      files[entry] = read_file(entry).value();
    }
    return files;
  };
  const auto files = read_files();
  const Error error = open_store("a").error();
  EXPECT_EQ(error.code, ErrorCode::kUnsupportedVersion);
  EXPECT_TRUE(error.message.contains("format version 200")) << error.message;
  EXPECT_TRUE(read_files() == files);
}

TEST_F(StoreTest, MapFileRoundTripsAndDetectsTruncation) {
  const std::filesystem::path path = directory_.get_path() / kMapFileName;
  EXPECT_FALSE(load_map_file(path, 1).value());
  pb::ClusterMap map;
  map.set_version(10);
  map.set_lease_period_ms(7);
  ASSERT_TRUE(save_map_file(path, 1, map));
  EXPECT_EQ(load_map_file(path, 1).value()->lease_period_ms(), 7);
  EXPECT_EQ(load_map_file(path, 2).error().code, ErrorCode::kConflict);
  std::filesystem::resize_file(path, file_size(path) - 2);
  EXPECT_EQ(load_map_file(path, 1).error().code, ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace exnode::meta
