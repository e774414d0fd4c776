// A restore point is consistent across shards, wherever its cuts fall in the transactions.

#include "meta/backup/change_encoding.h"
#include "meta/backup/keys.h"
#include "meta/backup/module.h"
#include "meta/namespace/repair_steps.h"
#include "meta/snapshots/snapshot_catalog.h"
#include "protocol/operations/backup.h"
#include "protocol/operations/snapshots.h"
#include "support/file_system_registry.h"
#include "unit/meta_namespace/namespace_fixture.h"

namespace exnode::meta {
namespace {

constexpr ShardId kShardCount = 3;
constexpr int kFileCount = 6;
constexpr uint64_t kArchiveId = 7;

Registry make_registry() {
  Registry registry;
  register_namespace(registry);
  register_backup(registry);
  return registry;
}

void apply_changes(std::string_view changes, Transaction& store) {
  while (!changes.empty()) CHECK(apply_next_change(changes, store));
}

/// Shards with one directory each, files in the first directory, and an archive in memory.
class ArchivedNamespace {
 public:
  explicit ArchivedNamespace(Registry registry = make_registry())
      : shards(std::move(registry), make_test_map(kShardCount)) {
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      callers.push_back({.session = shards.open_session(shard)});
      directories.push_back(create_inode(kRootInode, std::to_string(shard), S_IFDIR, shard));
    }
    for (int file = 0; file < kFileCount; ++file)
      create_inode(directories[0], std::to_string(file), file % 2 == 0 ? S_IFREG : S_IFDIR, 2);
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      pb::AttachArchiverRequest request;
      request.mutable_settings()->set_archive_id(kArchiveId);
      request.mutable_settings()->set_change_log_limit_bytes(UINT64_MAX);
      cursors_.push_back(shards.call(op::kAttachArchiver, shard, request).value());
    }
  }

  InodeId create_inode(InodeId directory, const std::string& name, uint32_t type, ShardId shard) {
    const auto request = make_create_request(directory, name, type | 0755, shard);
    return shards.call(op::kCreate, kRootShard, request, callers[0]).value().inode().id();
  }

  /// Calls `after_page` after each page, and returns their number.
  int copy_records(ShardId shard, const std::function<void()>& after_page = [] {}) {
    int page_count = 0;
    pb::ReadRecordsRequest request;
    do {
      const auto page = shards.call(op::kReadRecords, shard, request).value();
      archive[shard] += page.changes();
      request.set_start(page.next_start());
      after_page();
      ++page_count;
    } while (!request.start().empty());
    return page_count;
  }

  void queue_cut(ShardId shard) {
    pb::CutBackupRequest request;
    request.set_archive_id(kArchiveId);
    request.set_cut_number(1);
    shards.call_async(op::kCutBackup, shard, request, {}, [](const auto& reply) { CHECK(reply); });
  }

  void read_to_cut(ShardId shard) {
    pb::ReadChangesRequest request;
    request.set_archive_id(kArchiveId);
    request.set_cut_number(1);
    for (pb::ReadChangesReply reply; !reply.has_cut_position(); cursors_[shard] = reply.end()) {
      *request.mutable_start() = cursors_[shard];
      reply = shards.call(op::kReadChanges, shard, request).value();
      CHECK(reply.has_cut_position() || reply.has_more());
      archive[shard] += reply.changes();
    }
  }

  TestShards shards;
  std::vector<Caller> callers;
  std::vector<InodeId> directories;
  std::array<std::string, kShardCount> archive;

 private:
  std::vector<pb::ChangeCursor> cursors_;
};

TEST(BackupCutTest, RestoredTransactionsFinishWithoutARepair) {
  int cut_transaction_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937_64 random(seed);
    ArchivedNamespace source;
    for (ShardId shard = 0; shard < kShardCount; ++shard) source.copy_records(shard);
    std::vector<std::function<void()>> steps;
    steps.reserve(kShardCount + kFileCount);
    for (ShardId shard = 0; shard < kShardCount; ++shard)
      steps.emplace_back([&, shard] { source.queue_cut(shard); });
    for (int file = 0; file < kFileCount; ++file) {
      const std::string name = std::to_string(file);
      const auto request = make_rename_request(source.directories[0], name,
                                               source.directories[1 + random() % 2], name);
      steps.emplace_back([&, request] {
        source.shards.call_async(op::kRename, 0, request, source.callers[0], [](const auto&) {});
      });
    }
    std::ranges::shuffle(steps, random);
    for (const auto& run_step : steps) {
      run_step();
      for (uint64_t count = random() % 8; count > 0; --count) source.shards.run_one_task();
    }
    source.shards.advance_time(1s);

    TestShards restored(make_registry(), make_test_map(kShardCount));
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      source.read_to_cut(shard);
      restored.run_command(shard, [&](CommandContext& context) {
        apply_changes(source.archive[shard], context.store);
      });
      cut_transaction_count +=
          static_cast<int>(list_transactions(restored.get_store(shard)).size());
      restored.restart_leader(shard);
    }
    restored.advance_time(1s);
    TestMetaClient client(restored);
    ASSERT_THAT(client::check_namespace(client).value().errors, testing::IsEmpty());
    int name_count = 0;
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      ASSERT_FALSE(load_repair_state(restored.get_store(shard)).is_frozen());
      pb::ReadDirectoryRequest request;
      request.set_directory(source.directories[shard]);
      request.set_limit(100);
      name_count += restored.call(op::kReadDirectory, shard, request).value().entries_size();
    }
    ASSERT_EQ(name_count, kFileCount);
  }
  EXPECT_GT(cut_transaction_count, 20);
}

TEST(BackupCutTest, EveryShardHasTheSnapshotsOfTheCatalog) {
  for (const bool is_deletion : {false, true}) {
    SCOPED_TRACE(fmt::format("is_deletion={}", is_deletion));
    ArchivedNamespace source(make_file_system_modules());
    for (ShardId shard = 0; shard < kShardCount; ++shard) source.copy_records(shard);
    pb::SnapshotInfo request;
    request.set_name("daily");
    // One shard's cut precedes the change, and the others' cuts follow it.
    if (!is_deletion) source.queue_cut(1);
    source.shards.advance_time(1s);
    ASSERT_TRUE(source.shards.call(op::kCreateSnapshot, kRootShard, request, source.callers[0]));
    if (is_deletion) {
      source.queue_cut(kRootShard);
      ASSERT_TRUE(source.shards.call(op::kDeleteSnapshot, kRootShard, request, source.callers[0]));
    }
    source.shards.advance_time(1s);

    TestShards restored(make_file_system_modules(), make_test_map(kShardCount));
    for (ShardId shard = 0; shard < kShardCount; ++shard) {
      source.queue_cut(shard);
      source.shards.advance_time(100ms);
      source.read_to_cut(shard);
      restored.run_command(shard, [&](CommandContext& context) {
        apply_changes(source.archive[shard], context.store);
      });
    }
    const pb::SnapshotCatalog catalog = load_snapshot_catalog(restored.get_store(kRootShard));
    ASSERT_EQ(catalog.snapshots_size(), is_deletion ? 1 : 0);
    for (ShardId shard = 0; is_deletion && shard < kShardCount; ++shard) {
      const pb::ShardSnapshots state = restored.call(op::kGetShardSnapshots, shard, {}).value();
      ASSERT_EQ(state.snapshots_size(), 1);
      EXPECT_FALSE(state.snapshots(0).is_deleted());
    }
  }
}

TEST(BackupCutTest, ACopyOfAChangingShardEqualsTheShardAtTheCut) {
  ArchivedNamespace source;
  const auto get_name = [](int index) { return fmt::format("{:0200}", index); };
  int created_count = 0;
  int removed_count = 0;
  const auto create_files = [&](int count) {
    while (count-- > 0) source.create_inode(kRootInode, get_name(created_count++), S_IFREG, 0);
  };
  create_files(6000);
  const int page_count = source.copy_records(kRootShard, [&] {
    create_files(50);
    for (int count = 0; count < 50; ++count) {
      const auto request = make_remove_request(kRootInode, get_name(removed_count++), false);
      CHECK(source.shards.call(op::kRemove, kRootShard, request, source.callers[0]));
    }
  });
  EXPECT_GT(page_count, 1);
  const MemoryStore expected = source.shards.get_store(kRootShard);
  source.queue_cut(kRootShard);
  create_files(1);
  source.read_to_cut(kRootShard);

  MemoryStore restored;
  apply_changes(source.archive[kRootShard], restored);
  for (const Family family : {Family::kSystem, Family::kNamespace}) {
    MemoryStore::Records records = expected.get_records(family);
    std::erase_if(records, [&](const auto& record) {
      return !backup_keys::is_archived_key(family, record.first);
    });
    EXPECT_TRUE(restored.get_records(family) == records);
  }
}

TEST(BackupCutTest, RejectsEveryTruncationOfAChange) {
  std::string change;
  append_change(change, Family::kWork, {"key", "value"});
  MemoryStore store;
  for (size_t size = 1; size < change.size(); ++size) {
    std::string_view truncated(change.data(), size);
    EXPECT_EQ(apply_next_change(truncated, store).error().code, ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace exnode::meta
