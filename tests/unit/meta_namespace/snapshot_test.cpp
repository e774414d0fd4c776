#include <ranges>

#include "exnode/extent_map.h"
#include "meta/layout/exnode_trim.h"
#include "meta/layout/internal_operations.h"
#include "meta/layout/keys.h"
#include "meta/layout/segment_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/old_records.h"
#include "meta/namespace/trash_table.h"
#include "namespace_fixture.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/snapshots.h"
#include "support/file_system_registry.h"

namespace exnode::meta {
namespace {

using testing::HasSubstr;

/// The attributes of each path, and the stored position of each of its bytes.
using TreeImage = std::map<std::string, std::string>;

/// Two shards with all modules of a metadata node. No migrator runs, so bytes never move.
class SnapshotCluster {
 public:
  explicit SnapshotCluster(uint64_t seed = 1) : random_(seed) {
    for (ShardId shard = 0; shard < 2; ++shard)
      sessions_.push_back(shards.open_session(shard, /*is_mount=*/false));
  }

  template <typename Request, typename Reply>
  Result<Reply> call(const op::Operation<Request, Reply>& operation, InodeId inode,
                     const std::type_identity_t<Request>& request) {
    return shards.call(operation, get_shard(inode), request, {sessions_[get_shard(inode)]});
  }

  Result<pb::SnapshotInfo> create_snapshot(const std::string& name) {
    pb::SnapshotInfo request;
    request.set_name(name);
    request.set_nonce(random_());
    return call(op::kCreateSnapshot, kRootInode, request);
  }
  void delete_snapshot(const std::string& name) {
    pb::SnapshotInfo request;
    request.set_name(name);
    CHECK(call(op::kDeleteSnapshot, kRootInode, request));
  }
  pb::SnapshotCatalog list_snapshots() { return call(op::kListSnapshots, kRootInode, {}).value(); }

  InodeId create(InodeId directory, const std::string& name, uint32_t type, ShardId shard = 0) {
    const auto reply =
        call(op::kCreate, directory, make_create_request(directory, name, type, shard));
    return reply ? reply->inode().id() : 0;
  }

  /// Writes `extent_count` extents of `length` bytes, with gaps of that length.
  void write_file(InodeId inode, uint64_t offset, uint64_t length, uint64_t extent_count = 1) {
    pb::ReserveRequest reserve;
    reserve.set_policy(kDefaultPolicy);
    reserve.set_count(1);
    const pb::Segment segment = call(op::kReserve, inode, reserve).value().segments(0);
    pb::CommitWriteRequest commit;
    commit.set_inode(inode);
    pb::SegmentProgress& progress = *commit.add_progress();
    progress.set_segment(segment.id());
    progress.set_length(length * extent_count);
    progress.mutable_checksums()->Resize(segment.fragments_size(), 0);
    for (uint64_t index = 0; index < extent_count; ++index)
      *commit.add_extents() =
          to_proto({offset + 2 * index * length, length, segment.id(), index * length});
    std::ignore = call(op::kCommitWrite, inode, commit);  // The file may be deleted.
    pb::KeepReservationsRequest finish;
    finish.add_finished(segment.id());
    CHECK(call(op::kKeepReservations, inode, finish));
  }

  /// `snapshot` is 0 for the live tree.
  TreeImage read_tree(uint64_t snapshot, InodeId directory = kRootInode,
                      const std::string& path = "") {
    TreeImage image;
    pb::ReadDirectoryRequest request;
    request.set_directory(directory);
    for (bool has_more = true; has_more;) {
      const auto page = query(snapshot, op::kReadDirectory, directory, request);
      has_more = page.has_more();
      for (const pb::DirectoryEntry& entry : page.entries()) {
        request.set_cookie(entry.cookie());
        const std::string child = path + "/" + entry.name();
        image[child] = describe_inode(snapshot, entry.inode());
        if (S_ISDIR(entry.type())) image.merge(read_tree(snapshot, entry.inode(), child));
      }
    }
    return image;
  }

  /// Returns the number of records of `table` on both shards.
  size_t count_records(NamespaceTable table) const {
    size_t count = 0;
    for (ShardId shard = 0; shard < 2; ++shard)
      shards.get_store(shard).scan(make_key(table), make_key(table),
                                   [&](auto, auto) { return ++count; });
    return count;
  }

  uint64_t sum_live_bytes() const {
    uint64_t byte_count = 0;
    for (ShardId shard = 0; shard < 2; ++shard) {
      scan_segments(shards.get_store(shard), 0, [&](const pb::SegmentRecord& record) {
        byte_count += record.live_bytes();
        return true;
      });
    }
    return byte_count;
  }

  /// Returns the number of distinct stored bytes that the live files and `snapshots` map.
  uint64_t count_mapped_bytes(const std::vector<uint64_t>& snapshots) {
    seen_bytes_.clear();
    read_tree(0);
    for (const uint64_t snapshot : snapshots) read_tree(snapshot);
    return seen_bytes_.size();
  }

  uint64_t draw_number(uint64_t limit) { return random_() % limit; }

  TestShards shards{make_file_system_modules(), make_test_map(2)};

 private:
  template <typename Request, typename Reply>
  Reply query(uint64_t snapshot, const op::Operation<Request, Reply>& operation, InodeId inode,
              const Request& request) {
    if (snapshot == 0) return call(operation, inode, request).value();
    pb::SnapshotQuery wrapped;
    wrapped.set_snapshot(snapshot);
    wrapped.set_operation(operation.id);
    wrapped.set_body(request.SerializeAsString());
    return parse_record<Reply>(call(op::kQuerySnapshot, inode, wrapped).value().body());
  }

  std::string describe_inode(uint64_t snapshot, InodeId inode) {
    pb::GetXattrsRequest xattrs;
    xattrs.set_inode(inode);
    std::string description = query(snapshot, op::kGetXattrs, inode, xattrs).ShortDebugString();
    pb::GetLayoutRequest request;
    request.set_inode(inode);
    request.set_length(kEndOfOffsets);
    ExtentMap extents;
    while (request.offset() != kEndOfOffsets) {
      const auto layout = query(snapshot, op::kGetLayout, inode, request);
      if (request.offset() == 0) description += layout.inode().ShortDebugString();
      for (const pb::Extent& extent : layout.extents()) extents.insert(from_proto(extent));
      request.set_offset(layout.end_offset());
    }
    for (const Extent& extent : extents.query()) {
      description += to_proto(extent).ShortDebugString();
      for (uint64_t index = 0; index < extent.length; ++index)
        seen_bytes_.emplace(extent.segment, extent.segment_offset + index);
    }
    return description;
  }

  std::mt19937_64 random_;
  std::vector<SessionId> sessions_;
  std::set<std::pair<SegmentId, uint64_t>> seen_bytes_;
};

class RandomHistory : public SnapshotCluster {
 public:
  explicit RandomHistory(uint64_t seed) : SnapshotCluster(seed) {
    directories_ = {kRootInode, create(kRootInode, "directory", S_IFDIR, 1)};
  }

  void run_step() {
    const uint64_t choice = draw_number(100);
    const InodeId directory = directories_[draw_number(2)];
    const std::string name(1, static_cast<char>('a' + draw_number(3)));
    if (choice < 15 || files_.empty()) {
      if (const InodeId file = create(directory, name, S_IFREG)) files_.push_back(file);
    } else if (choice < 60) {
      change_file(files_[files_.size() - 1 - draw_number(std::min<size_t>(files_.size(), 5))]);
    } else if (choice < 68) {
      pb::RemoveRequest request = make_remove_request(directory, name, false);
      request.mutable_trash()->set_period_ms(draw_number(2) * 3000);
      std::ignore = call(op::kRemove, directory, request);
    } else if (choice < 73) {
      restore_entries(get_shard(directory));
    } else if (choice < 78) {
      std::ignore = call(op::kRename, directory,
                         make_rename_request(directory, name, directories_[draw_number(2)], "a"));
    } else if (choice < 88) {
      const std::string snapshot_name = std::to_string(++snapshot_count_);
      const uint64_t id = create_snapshot(snapshot_name).value().id();
      images_[id] = {snapshot_name, read_tree(0)};
    } else if (choice < 96 && !images_.empty()) {
      const auto image = std::next(images_.begin(), std::ssize(images_) * draw_number(100) / 100);
      delete_snapshot(image->second.first);
      images_.erase(image);
    } else {
      shards.advance_time(500ms);
    }
  }

  void check_snapshots() {
    for (const auto& [id, image] : images_)
      ASSERT_EQ(read_tree(id), image.second) << "snapshot " << id;
  }

  /// Expects that exactly the bytes are stored which a file or snapshot maps.
  void check_space() {
    shards.advance_time(5s);
    std::vector<uint64_t> ids;
    ids.reserve(images_.size());
    for (const auto& [id, image] : images_) ids.push_back(id);
    EXPECT_EQ(sum_live_bytes(), count_mapped_bytes(ids));
  }

  void delete_all_snapshots() {
    for (const auto& [id, image] : std::exchange(images_, {})) delete_snapshot(image.first);
  }

 private:
  void change_file(InodeId file) {
    const uint64_t choice = draw_number(100);
    if (choice < 60)
      return write_file(file, draw_number(60), 1 + draw_number(20), 1 + draw_number(3));
    if (choice < 70) {
      pb::SetXattrRequest request;
      request.set_inode(file);
      request.set_name("user.name");
      if (choice < 66) request.set_value(std::to_string(choice));
      std::ignore = call(op::kSetXattr, file, request);
      return;
    }
    pb::ResizeRequest request;
    request.set_inode(file);
    request.set_mode(choice < 88 ? pb::ResizeRequest::MODE_TRUNCATE
                                 : pb::ResizeRequest::MODE_PUNCH_HOLE);
    request.set_offset(draw_number(100));
    request.set_length(choice < 88 ? 0 : draw_number(30));
    std::ignore = call(op::kResize, file, request);
  }

  void restore_entries(ShardId shard) {
    std::vector<pb::LinkRequest> requests;
    scan_trash_entries(shards.get_store(shard), std::nullopt, {}, [&](const pb::TrashEntry& entry) {
      requests.push_back(make_link_request(entry.directory(), entry.name(), entry.inode()));
      *requests.back().mutable_trash()->mutable_restored_entry() = entry.key();
      return true;
    });
    for (const pb::LinkRequest& request : requests)
      std::ignore = call(op::kLink, request.directory(), request);
  }

  std::vector<InodeId> directories_;
  std::vector<InodeId> files_;
  std::map<uint64_t, std::pair<std::string, TreeImage>> images_;  ///< With the name, by ID.
  int snapshot_count_ = 0;
};

TEST(SnapshotModelTest, KeepsEachSnapshotAndOnlyItsBytesThroughRandomHistories) {
  for (uint64_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomHistory history(seed);
    for (int step = 0; step < 200; ++step) {
      history.run_step();
      if (step % 20 == 19) history.check_snapshots();
    }
    history.check_space();
    history.delete_all_snapshots();
    history.check_space();
    EXPECT_EQ(history.count_records(NamespaceTable::kOldRecords), 0);
    EXPECT_EQ(history.count_records(NamespaceTable::kFileVersions), 0);
  }
}

/// One file with several times kExtentsPerTrim extents, whose trims advance only in chosen steps.
class TrimHistory : public SnapshotCluster {
 public:
  static constexpr uint64_t kSize = 8 * kExtentsPerTrim;

  explicit TrimHistory(uint64_t seed) : SnapshotCluster(seed) {
    shards.proposal_filter = [this](const op::Descriptor& operation) {
      return !holds_trims_ ||
             (operation.id != op::kTrimExnodes.id && operation.id != op::kPurgeExnodes.id);
    };
    create_file();
  }

  void run_step() {
    const uint64_t choice = draw_number(100);
    if (choice < 20) {
      const uint64_t offset = draw_number(kSize);
      const uint64_t length = 1 + draw_number(3);
      write_extents(offset / (1 + draw_number(8)), length, 1 + draw_number(1000));
    } else if (choice < 40) {
      resize_file(pb::ResizeRequest::MODE_TRUNCATE, draw_number(1 + size_ * 5 / 4));
    } else if (choice < 45) {
      resize_file(pb::ResizeRequest::MODE_PUNCH_HOLE, draw_number(kSize), draw_number(kSize / 4));
    } else if (choice < 63) {
      const std::string name = std::to_string(++name_count_);
      const uint64_t id = create_snapshot(name).value().id();
      images_[id] = {name, read_tree(0)};
    } else if (choice < 71 && !images_.empty()) {
      const auto image = std::next(images_.begin(), std::ssize(images_) * draw_number(100) / 100);
      delete_snapshot(image->second.first);
      images_.erase(image);
      shards.advance_time(kTickInterval * draw_number(4));
    } else if (choice < 79) {
      CHECK(call(op::kRemove, kRootInode, make_remove_request(kRootInode, "file", false)));
      CHECK(shards.run_until([&] { return !find_inode(shards.get_store(0), file_); }));
      create_file();
    } else {
      const InodeId file = files_[files_.size() - 1 - draw_number(std::min(files_.size(), 3UL))];
      shards.run_command(0, [&](CommandContext& context) {
        context.format_version = op::kFormatVersion;
        advance_trim(context, file);
      });
    }
    trimming_step_count += has_trim(shards.get_store(0), file_) ? 1 : 0;
  }

  void check_files() {
    for (const auto& [id, image] : images_)
      ASSERT_TRUE(read_tree(id) == image.second) << "snapshot " << id;
    pb::GetLayoutRequest request;
    request.set_inode(file_);
    request.set_length(kEndOfOffsets);
    std::vector<uint64_t> offsets;
    while (request.offset() != kEndOfOffsets) {
      const auto layout = call(op::kGetLayout, file_, request).value();
      ASSERT_EQ(layout.inode().size(), size_);
      ASSERT_EQ(layout.inode().mapped_bytes(), mapped_offsets_.size());
      for (const pb::Extent& extent : layout.extents()) {
        for (uint64_t index = 0; index < extent.length(); ++index)
          offsets.push_back(extent.offset() + index);
      }
      request.set_offset(layout.end_offset());
    }
    ASSERT_TRUE(std::ranges::equal(offsets, mapped_offsets_));
  }

  /// Lets the leader finish, and expects exactly the bytes that the file and the snapshots map.
  void check_space() {
    holds_trims_ = false;
    shards.advance_time(5s);
    check_files();
    const auto ids = std::views::keys(images_);
    EXPECT_EQ(sum_live_bytes(), count_mapped_bytes({ids.begin(), ids.end()}));
    for (const InodeId file : files_) EXPECT_FALSE(has_trim(shards.get_store(0), file));
  }

  int trimming_step_count = 0;

 private:
  void create_file() {
    files_.push_back(file_ = create(kRootInode, "file", S_IFREG));
    size_ = 0;
    mapped_offsets_.clear();
    for (uint64_t offset = 0; offset < kSize; offset += 2048) write_extents(offset, 1, 1024);
  }

  void write_extents(uint64_t offset, uint64_t length, uint64_t extent_count) {
    const uint64_t version = find_inode(shards.get_store(0), file_).value().data_version();
    write_file(file_, offset, length, extent_count);
    if (find_inode(shards.get_store(0), file_).value().data_version() == version) {
      EXPECT_TRUE(has_trim(shards.get_store(0), file_));
      return;
    }
    for (uint64_t index = 0; index < extent_count * length; ++index)
      mapped_offsets_.insert(offset + index + index / length * length);
    size_ = std::max(size_, offset + (2 * extent_count - 1) * length);
  }

  void resize_file(pb::ResizeRequest::Mode mode, uint64_t offset, uint64_t length = 0) {
    pb::ResizeRequest request;
    request.set_inode(file_);
    request.set_mode(mode);
    request.set_offset(offset);
    request.set_length(length);
    if (const auto reply = call(op::kResize, file_, request); !reply) {
      EXPECT_EQ(reply.error().code, ErrorCode::kBusy);
      EXPECT_GT(offset + length, size_);
      return;
    }
    const bool is_truncation = mode == pb::ResizeRequest::MODE_TRUNCATE;
    if (is_truncation) size_ = offset;
    mapped_offsets_.erase(
        mapped_offsets_.lower_bound(offset),
        mapped_offsets_.lower_bound(is_truncation ? UINT64_MAX : offset + length));
  }

  bool holds_trims_ = true;
  InodeId file_ = 0;
  std::vector<InodeId> files_;
  uint64_t size_ = 0;
  std::set<uint64_t> mapped_offsets_;
  std::map<uint64_t, std::pair<std::string, TreeImage>> images_;  ///< With the name, by ID.
  int name_count_ = 0;
};

TEST(SnapshotModelTest, KeepsEachSnapshotThroughUnfinishedTruncationsAndDeletions) {
  int trimming_step_count = 0;
  for (uint64_t seed = 0; seed < 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    TrimHistory history(seed);
    for (int step = 0; step < 60; ++step) {
      history.run_step();
      if (step % 10 == 9) history.check_files();
    }
    history.check_space();
    trimming_step_count += history.trimming_step_count;
  }
  EXPECT_GT(trimming_step_count, 30);
}

class SnapshotTest : public testing::Test, public SnapshotCluster {
 protected:
  static pb::SnapshotPause make_pause() {
    pb::SnapshotPause pause;
    pause.set_id(1);
    pause.set_timeout_ms(180);
    return pause;
  }

  /// Returns the request that cuts `shard` under this pause.
  pb::CutSnapshotRequest pause_shard(ShardId shard) {
    pb::CutSnapshotRequest cut;
    cut.set_id(1);
    cut.add_pause_nonces(shards.call(op::kPauseForSnapshot, shard, make_pause()).value().nonce());
    return cut;
  }

  int try_create(const std::string& name, uint32_t type, ShardId shard = 0) {
    return get_outcome(
        call(op::kCreate, kRootInode, make_create_request(kRootInode, name, type, shard)));
  }

  /// Starts a mkdir that needs shard 1, and returns at once.
  void start_transaction() {
    shards.call_async(op::kCreate, 0, make_create_request(kRootInode, "directory", S_IFDIR, 1),
                      {shards.open_session(0, /*is_mount=*/false)}, [](const auto&) {});
    shards.run_until_idle();
  }
};

TEST_F(SnapshotTest, ReadsLargeDirectoriesAndFilesAtEachStepOfADeletion) {
  const InodeId file = create(kRootInode, "file", S_IFREG);
  for (uint64_t part = 0; part < 3; ++part) write_file(file, 2000 * part, 1, 1000);
  for (int index = 0; index < 1200; ++index)
    create(kRootInode, fmt::format("old{}", index), S_IFIFO);
  const TreeImage expected = read_tree(0);
  const uint64_t first = create_snapshot("first").value().id();
  write_file(file, 1000, 1, 500);
  CHECK(create_snapshot("second"));
  write_file(file, 0, 6000);
  for (int index = 0; index < 600; ++index) {
    CHECK(call(op::kRemove, kRootInode,
               make_remove_request(kRootInode, fmt::format("old{}", 2 * index), false)));
    create(kRootInode, fmt::format("new{}", index), S_IFIFO);
  }
  // The clock stands still, so the leader sweeps nothing by itself.
  pb::RetainSnapshotsRequest request;
  request.add_ids(first);
  request.set_last_id(first + 1);
  CHECK(call(op::kRetainSnapshots, kRootInode, request));
  int step_count = 0;
  for (; call(op::kGetShardSnapshots, kRootInode, {}).value().snapshots_size() > 1; ++step_count) {
    ASSERT_EQ(read_tree(first), expected);
    if (step_count == 1) write_file(file, 0, 3, 1000);
    CHECK(call(op::kSweepSnapshot, kRootInode, {}));
  }
  EXPECT_GT(step_count, 5);
  EXPECT_EQ(read_tree(first), expected);
  EXPECT_EQ(sum_live_bytes(), count_mapped_bytes({first}));

  CHECK(call(op::kRemove, kRootInode, make_remove_request(kRootInode, "file", false)));
  shards.advance_time(1s);
  delete_snapshot("first");
  shards.advance_time(1s);
  const Key pages = make_layout_key(LayoutTable::kExtentPages);
  shards.get_store(0).scan(pages, pages, [](std::string_view key, std::string_view) {
    ADD_FAILURE() << "inode " << get_key_number(key, 0) << " still has a page of extents";
    return false;
  });
}

TEST_F(SnapshotTest, TruncatesAndDeletesLargeFilesInBoundedCommands) {
  constexpr uint64_t kSegmentCount = 2000;
  constexpr uint64_t kExtentsPerSegment = 50;
  const std::array files{create(kRootInode, "truncated", S_IFREG),
                         create(kRootInode, "deleted", S_IFREG)};
  for (const InodeId file : files) {
    for (uint64_t index = 0; index < kSegmentCount; ++index)
      write_file(file, 2 * kExtentsPerSegment * index, 1, kExtentsPerSegment);
  }
  const TreeImage expected = read_tree(0);
  const uint64_t snapshot = create_snapshot("snapshot").value().id();
  shards.max_command_bytes = 0;

  pb::ResizeRequest request;
  request.set_inode(files[0]);
  request.set_mode(pb::ResizeRequest::MODE_TRUNCATE);
  EXPECT_EQ(call(op::kResize, files[0], request).value().inode().mapped_bytes(), 0);
  CHECK(call(op::kRemove, kRootInode, make_remove_request(kRootInode, "deleted", false)));
  shards.advance_time(1s);

  EXPECT_LT(shards.max_command_bytes, 64 * 1024);
  EXPECT_TRUE(read_tree(snapshot) == expected);
  delete_snapshot("snapshot");
  EXPECT_TRUE(shards.run_until([&] { return sum_live_bytes() == 0; }));
}

TEST_F(SnapshotTest, PausesNoShardWhileOneIsDown) {
  shards.call_filter = [](const op::Descriptor& operation, ShardId, ShardId target) {
    EXPECT_NE(operation.id, op::kDrainForSnapshot.id);
    EXPECT_NE(operation.id, op::kPauseForSnapshot.id);
    return target == 1 ? TestShards::Delivery::kDropRequest : TestShards::Delivery::kDeliver;
  };
  EXPECT_THAT(create_snapshot("name").error().message, HasSubstr("shard 1 is unavailable"));
  EXPECT_TRUE(list_snapshots().snapshots().empty());
}

TEST_F(SnapshotTest, DeletesTheCutsOfAFailedCreation) {
  shards.call_filter = [](const op::Descriptor& operation, ShardId, ShardId target) {
    return target == 1 && operation.id == op::kCutSnapshot.id ? TestShards::Delivery::kDropRequest
                                                              : TestShards::Delivery::kDeliver;
  };
  EXPECT_FALSE(create_snapshot("name"));
  EXPECT_NE(create(kRootInode, "directory", S_IFDIR, 1), 0);
  shards.advance_time(1s);
  EXPECT_TRUE(call(op::kGetShardSnapshots, kRootInode, {}).value().snapshots().empty());
  EXPECT_EQ(count_records(NamespaceTable::kOldRecords), 0);
}

TEST_F(SnapshotTest, DelaysOnlyTransactionsBetweenShardsDuringTheDrain) {
  CHECK(shards.call(op::kDrainForSnapshot, 0, make_pause()));
  EXPECT_EQ(try_create("file", S_IFREG), 0);
  EXPECT_EQ(try_create("directory", S_IFDIR, 1), kBusyOutcome);
  shards.advance_time(200ms);
  EXPECT_EQ(try_create("directory", S_IFDIR, 1), 0);
  EXPECT_FALSE(shards.call(op::kCutSnapshot, 0, pause_shard(0)));
}

TEST_F(SnapshotTest, RefusesTheCutOnceAChangeHasEndedThePause) {
  CHECK(shards.call(op::kDrainForSnapshot, 0, make_pause()));
  const pb::CutSnapshotRequest cut = pause_shard(0);
  EXPECT_EQ(try_create("file", S_IFREG), kBusyOutcome);
  shards.advance_time(200ms);
  EXPECT_EQ(try_create("file", S_IFREG), 0);
  EXPECT_FALSE(shards.call(op::kCutSnapshot, 0, cut));
  EXPECT_FALSE(shards.call(op::kDrainForSnapshot, 0, make_pause()));
  EXPECT_FALSE(shards.call(op::kCutSnapshot, 0, pause_shard(0)));
}

TEST_F(SnapshotTest, RefusesTheCutUnderAPauseThatTheCoordinatorHasNotSeen) {
  CHECK(shards.call(op::kDrainForSnapshot, 0, make_pause()));
  const pb::CutSnapshotRequest first_cut = pause_shard(0);
  const pb::CutSnapshotRequest second_cut = pause_shard(0);
  EXPECT_FALSE(shards.call(op::kCutSnapshot, 0, first_cut));
  EXPECT_TRUE(shards.call(op::kCutSnapshot, 0, second_cut));
}

TEST_F(SnapshotTest, KeepsATransactionFromAfterOneCutOutOfALaterCut) {
  CHECK(shards.call(op::kDrainForSnapshot, 1, make_pause()));
  const pb::CutSnapshotRequest cut = pause_shard(1);
  const size_t inode_count = count_records(NamespaceTable::kInodes);
  start_transaction();
  EXPECT_EQ(count_records(NamespaceTable::kInodes), inode_count);
  EXPECT_TRUE(shards.call(op::kCutSnapshot, 1, cut));
  shards.advance_time(200ms);
  EXPECT_TRUE(read_tree(0).contains("/directory"));
}

TEST_F(SnapshotTest, WaitsForASlowTransactionWithoutDelayingOthers) {
  create(kRootInode, "source", S_IFDIR, 1);
  const TimePoint start_time = shards.get_time();
  int drain_count = 0;
  shards.call_filter = [&](const op::Descriptor& operation, ShardId, ShardId target) {
    if (shards.get_time() >= start_time + 5s) return TestShards::Delivery::kDeliver;
    drain_count += operation.id == op::kDrainForSnapshot.id && target == 0 ? 1 : 0;
    return operation.id == op::kAdvanceTransaction.id ? TestShards::Delivery::kDropRequest
                                                      : TestShards::Delivery::kDeliver;
  };
  // A slow mkdir would be abandoned.
  shards.call_async(op::kRename, 0,
                    make_rename_request(kRootInode, "source", kRootInode, "directory"),
                    {shards.open_session(0, /*is_mount=*/false)}, [](const auto&) {});
  shards.run_until_idle();
  ASSERT_FALSE(list_transactions(shards.get_store(0)).empty());
  const auto snapshot = create_snapshot("name");
  ASSERT_TRUE(snapshot) << snapshot.error().message;
  EXPECT_EQ(drain_count, 1);
  EXPECT_TRUE(read_tree(snapshot->id()).contains("/directory"));
}

TEST_F(SnapshotTest, FailsIfATransactionNeverEnds) {
  shards.call_filter = [](const op::Descriptor& operation, ShardId, ShardId) {
    return operation.id == op::kAdvanceTransaction.id ? TestShards::Delivery::kDropRequest
                                                      : TestShards::Delivery::kDeliver;
  };
  start_transaction();
  EXPECT_THAT(create_snapshot("name").error().message, HasSubstr("has been pending for over"));
  EXPECT_TRUE(list_snapshots().snapshots().empty());
}

TEST_F(SnapshotTest, KeepsTheLatestSnapshotsOfAScheduleThroughAFailover) {
  CHECK(create_snapshot("manual"));
  pb::SnapshotSchedule schedule;
  schedule.set_name("often");
  schedule.set_interval_ms(10'000);
  schedule.set_keep_count(op::kMaxSnapshotCount);
  EXPECT_FALSE(call(op::kSetSnapshotSchedule, kRootInode, schedule));
  schedule.set_keep_count(2);
  CHECK(call(op::kSetSnapshotSchedule, kRootInode, schedule));
  shards.advance_time(25s);
  shards.restart_leader(kRootShard);
  shards.advance_time(10s);
  std::vector<uint64_t> ids;
  const pb::SnapshotCatalog catalog = list_snapshots();
  for (const pb::SnapshotInfo& snapshot : catalog.snapshots()) ids.push_back(snapshot.id());
  EXPECT_THAT(ids, testing::ElementsAre(1, 4, 5));
  EXPECT_EQ(call(op::kGetShardSnapshots, make_id(1, 0), {}).value().snapshots_size(), 3);
}

TEST(SnapshotModelTest, SweepContinuesFromItsPosition) {
  SnapshotCluster cluster;
  ASSERT_TRUE(cluster.create_snapshot("old"));
  for (int index = 0; index < 600; ++index)
    cluster.create(kRootInode, std::to_string(index), S_IFREG);
  // Without an event, the leader does not sweep.
  cluster.shards.run_command(0, [](CommandContext& context) {
    pb::ShardSnapshots state = load_shard_snapshots(context.store);
    state.mutable_snapshots(0)->set_is_deleted(true);
    store_shard_snapshots(context.store, state);
  });
  std::string position;
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(cluster.shards.call(op::kSweepSnapshot, 0, {}));
    const pb::ShardSnapshots state = load_shard_snapshots(cluster.shards.get_store(0));
    const std::string previous_position = std::exchange(position, state.snapshots(0).sweep_key());
    EXPECT_GT(position, previous_position);
  }
  ASSERT_TRUE(cluster.shards.call(op::kSweepSnapshot, 0, {}));
  EXPECT_EQ(cluster.count_records(NamespaceTable::kOldRecords), 0);
}

}  // namespace
}  // namespace exnode::meta
