#include "meta/namespace/keys.h"
#include "meta/rules/rule_engine.h"
#include "packed_fixture.h"
#include "protocol/operations/rules.h"

namespace exnode::meta {
namespace {

class PolicyPagesTest : public PackedTest {
 protected:
  size_t count_policy_pages() {
    return read_records(make_key(NamespaceTable::kPolicyPages)).size();
  }

  /// Gives `files` the policy as a rule does.
  void apply_moves(const std::vector<InodeId>& files, PolicyId policy) {
    pb::ApplyMovesRequest request;
    for (const InodeId file : files) {
      pb::ApplyMovesRequest::Move& move = *request.add_moves();
      move.set_inode(file);
      move.set_policy_epoch(get_inode(file).policy_epoch());
      move.set_policy(policy);
    }
    shards_.run_command(
        0, [&](CommandContext& context) { ASSERT_TRUE(meta::apply_moves(context, request)); });
  }

  void change_mode(InodeId file) {
    pb::SetAttributesRequest request;
    request.set_inode(file);
    request.set_mode(0600);
    call(op::kSetAttributes, 0, request);
  }
};

TEST_F(PolicyPagesTest, JobWritesNoRecordOfAFile) {
  const PackedSegment packed = create_packed_files({tree_});
  auto records = read_records(make_key(NamespaceTable::kInodes));

  const uint64_t job = start_job(tree_, kCapacity);
  shards_.advance_time(1s);

  EXPECT_EQ(count_tasks(0), kFileCount);
  EXPECT_EQ(count_records(0, WorkTable::kTasks), 0);
  EXPECT_LE(count_records(0, WorkTable::kTaskPages), 4);
  EXPECT_EQ(run_job(job).finished_files(), kFileCount);
  EXPECT_LE(count_policy_pages(), 4);
  for (const auto& [key, value] : read_records(make_key(NamespaceTable::kInodes))) {
    EXPECT_EQ(value != records.at(key), get_key_number(key, 0) == tree_);
  }
  size_t file_count = 0;
  scan_inodes(shards_.get_store(0), packed.files[0], [&](const pb::Inode& inode) {
    EXPECT_EQ(inode.SerializeAsString(), get_inode(inode.id()).SerializeAsString());
    EXPECT_EQ(inode.policy(), kCapacity);
    EXPECT_TRUE(inode.is_policy_explicit());
    return ++file_count > 0;
  });
  EXPECT_EQ(file_count, kFileCount);
}

TEST_F(PolicyPagesTest, LaterChoiceWinsWhereverItIsStored) {
  const InodeId file = create_file(tree_, "file", kMiB);
  run_job(start_job(tree_, kCapacity));
  change_mode(file);
  EXPECT_EQ(get_inode(file).policy(), kCapacity);

  ASSERT_TRUE(set_policy(file, kArchive));
  EXPECT_EQ(get_inode(file).policy(), kArchive);
  run_job(start_job(tree_, kMirror));
  EXPECT_TRUE(is_migrated(file, kMirror));

  pb::UnsetPolicyRequest request;
  request.add_inodes(file);
  call(op::kUnsetPolicy, 0, request);
  EXPECT_FALSE(get_inode(file).is_policy_explicit());
  EXPECT_EQ(get_inode(file).policy(), kMirror);
}

TEST_F(PolicyPagesTest, FileWithTwoNamesIsCountedOnce) {
  pb::LinkRequest request;
  request.set_inode(create_file(tree_, "file", kMiB));
  request.set_directory(tree_);
  request.set_name("link");
  call(op::kLink, 0, request);

  const pb::Job job = run_job(start_job(tree_, kCapacity));

  EXPECT_EQ(job.found_files(), 1);
  EXPECT_EQ(job.found_bytes(), kMiB);
}

TEST_F(PolicyPagesTest, FullPageFallsBackToTheFilesRecord) {
  const std::vector<InodeId> files = create_packed_files({tree_}, 40).files;
  for (const PolicyId policy : {kCapacity, kArchive}) {
    for (const InodeId file : files) {
      apply_moves({file}, policy);
      EXPECT_EQ(get_inode(file).rule_time_ns(), shards_.get_wall_time_ns());
      shards_.advance_time(kTickInterval);  // The next move needs another group.
    }
    for (const InodeId file : files) EXPECT_EQ(get_inode(file).policy(), policy);
  }
  for (const auto& [key, value] : read_records(make_key(NamespaceTable::kPolicyPages))) {
    EXPECT_LE(parse_record<pb::PolicyPage>(value).groups_size(), 8);
  }
}

TEST_F(PolicyPagesTest, PageIsErasedWithItsLastFile) {
  create_packed_files({tree_}, 10);
  run_job(start_job(tree_, kCapacity));
  EXPECT_GT(count_policy_pages(), 0);

  for (int index = 0; index < 10; ++index) remove_file(tree_, fmt::format("f{}", index));
  shards_.advance_time(2s);

  EXPECT_EQ(count_policy_pages(), 0);
}

TEST_F(PolicyPagesTest, MovesOfARuleSwapTheWholeSegment) {
  const PackedSegment packed = create_packed_files({tree_});

  apply_moves(packed.files, kArchive);
  run_migrator_for(1s);

  EXPECT_EQ(get_segment(packed.id).policy(), kArchive);
  EXPECT_EQ(count_records(0, WorkTable::kQueues), 0);
}

// Inodes from before format version 3 have IDs at any distance.
TEST(TaskPagesTest, ScansInterleavedPagesInInodeOrder) {
  MemoryStore store;
  pb::WorkQueue queue;
  queue.set_has_task_pages(true);
  std::mt19937_64 random(1);
  std::map<InodeId, pb::Task> expected;
  TaskEditor editor(store);
  for (int count = 0; count < 3000; ++count) {
    const InodeId inode = random() % 50000;
    pb::Task& task = expected[inode];
    task.set_generation(1 + random() % 1000);
    task.set_end(random() >> 1);
    task.set_counted_bytes(random() % task.end());
    editor.store_task(queue, inode, task);
  }
  editor.flush();

  for (const InodeId start : {0, 16383, 16384, 20001}) {
    auto next = expected.lower_bound(start);
    TaskReader(store, queue).scan_tasks(start, [&](InodeId inode, const pb::Task& task) {
      EXPECT_EQ(inode, next->first);
      EXPECT_EQ(task.SerializeAsString(), next->second.SerializeAsString());
      return ++next != expected.end();
    });
    EXPECT_EQ(next, expected.end());
  }
}

TEST(PolicyPageEditorTest, SeparatesInodesOfOneSlot) {
  MemoryStore store;
  PolicyPageEditor editor(store);
  pb::Inode file;
  file.set_mode(S_IFREG);
  file.set_policy(kCapacity);
  file.set_policy_epoch(1);
  for (InodeId id = 0; id < 300; id += 3) {
    file.set_id(id);
    ASSERT_TRUE(editor.store_policy(file));
  }
  editor.flush();

  for (InodeId id = 0; id < 300; ++id) {
    file.set_id(id);
    file.set_policy(kMirror);
    file.set_policy_epoch(0);
    PolicyPageReader(store).apply_policy(file);
    EXPECT_EQ(file.policy(), id % 3 == 0 ? kCapacity : kMirror);
  }
}

TEST(TaskPagesTest, QueueOfFormatVersion3KeepsItsRecordsAfterTheUpgrade) {
  MemoryStore store;
  const Hooks hooks;
  const QueueId id = make_queue_id(QueueKind::kPolicy, kCapacity);
  for (const uint32_t format_version : {3, 4}) {
    CommandContext context{
        .store = store, .hooks = hooks, .index = 9, .format_version = format_version};
    pb::Inode inode;
    inode.set_id(format_version);
    QueueEditor editor(context);
    editor.add_task(id, inode, 0, 100);
    editor.flush();
  }

  EXPECT_FALSE(find_queue(store, id)->has_task_pages());
  for (const InodeId inode : {3, 4}) {
    EXPECT_EQ(store.load<pb::Task>(make_work_key(WorkTable::kTasks, {id, inode}))->end(), 100);
  }
}

}  // namespace
}  // namespace exnode::meta
