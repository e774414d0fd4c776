#include "meta/namespace/file_summaries.h"

#include "meta/namespace/keys.h"
#include "meta/rules/rule_engine.h"
#include "meta/work/jobs/job_discovery.h"
#include "meta/work/jobs/policy_editor.h"
#include "packed_fixture.h"

namespace exnode::meta {
namespace {

/// Knows which keys differ from an older copy of its store, and counts the reads of inodes.
class TrackingReader : public Reader {
 public:
  TrackingReader(const Reader& store, const Reader& old_store)
      : store_(store), old_store_(old_store) {}

  std::optional<std::string> get(const Key& key) const override {
    if (key.get_family() == Family::kNamespace &&
        key.get_bytes().front() == static_cast<char>(NamespaceTable::kInodes)) {
      ++inode_read_count;
    }
    return store_.get(key);
  }
  void scan(const Key& prefix, const Key& start, Visitor visitor) const override {
    store_.scan(prefix, start, visitor);
  }
  bool is_unchanged_since(const Key& key, uint64_t /*index*/) const override {
    return store_.get(key) == old_store_.get(key);
  }

  mutable size_t inode_read_count = 0;

 private:
  const Reader& store_;
  const Reader& old_store_;
};

class FileSummariesTest : public PackedTest {
 protected:
  /// Summarizes the files, and then changes some of them in each way that a command can see.
  FileSummariesTest() : files_(create_packed_files({tree_}).files) {
    shards_.run_command(0, [&](CommandContext& context) {
      PolicyEditor editor(context, "");
      for (const InodeId file : files_) {
        pb::Inode summary = editor.find_inode(file).value();
        editor.set_policy(summary, kArchive, /*is_explicit=*/false);
      }
      editor.flush();
    });
    files_.push_back(create_file(tree_, "other", kMiB, /*user=*/7));
    files_.push_back(files_.back());  // As for a hard link.
    old_store_ = shards_.get_store(0);
    FileSummaryWriter writer(1);
    for (const InodeId file : files_) writer.add_file(get_inode(file));
    summaries_ = writer.serialize_summaries();

    write_range(files_[1], kMiB, kKiB);
    remove_file(tree_, "f2");
    CHECK(set_policy(files_[3], kMirror));
    pb::StartJobRequest request = make_job_request(files_[4], kCapacity);  // Changes only a page.
    request.set_is_recursive(false);
    run_job(call(op::kStartJob, 0, request).id());
    shards_.advance_time(2s);
  }

  /// Expects the same writes with and without summaries, and few reads with them.
  template <typename Request>
  void compare_effects(Result<pb::Empty> (*handler)(CommandContext&, const Request&),
                       Request request) {
    std::vector<MemoryStore> results;
    for (const bool has_summaries : {false, true}) {
      request.set_file_summaries(has_summaries ? summaries_ : "\xff");
      const TrackingReader reader(shards_.get_store(0), old_store_);
      Overlay overlay(reader);
      const Hooks hooks;
      CommandContext context{.store = overlay, .hooks = hooks, .index = 1'000'000, .time_ns = 1};
      ASSERT_TRUE(handler(context, request));
      EXPECT_EQ(reader.inode_read_count < 10, has_summaries);
      EXPECT_EQ(find_inode(overlay, files_.back())->policy(), kCapacity);
      results.emplace_back().write_changes(overlay);
    }
    for (const Family family : {Family::kNamespace, Family::kLayout, Family::kWork})
      EXPECT_EQ(results[0].get_records(family), results[1].get_records(family));
  }

  std::vector<InodeId> files_;
  MemoryStore old_store_;
  std::string summaries_;
};

TEST_F(FileSummariesTest, VisitHasTheSameEffectWithSummaries) {
  // The job does not scan, because one shard does not receive it.
  shards_.call_filter = [](const op::Descriptor&, ShardId, ShardId target) {
    return target == 1 ? TestShards::Delivery::kDropRequest : TestShards::Delivery::kDeliver;
  };
  pb::VisitRequest request;
  request.set_job(static_cast<uint32_t>(start_job(tree_, kCapacity)));
  request.mutable_files()->Add(files_.begin(), files_.end());
  compare_effects(visit_inodes, request);
}

TEST_F(FileSummariesTest, MovesHaveTheSameEffectWithSummaries) {
  pb::ApplyMovesRequest request;
  for (const InodeId file : files_) {
    pb::ApplyMovesRequest::Move& move = *request.add_moves();
    move.set_inode(file);
    move.set_policy_epoch(find_inode(old_store_, file)->policy_epoch());
    move.set_policy(kCapacity);
  }
  compare_effects(apply_moves, request);
}

TEST_F(FileSummariesTest, FullPageKeepsTheOtherFieldsOfARecord) {
  const pb::Inode old_record = get_inode(files_[20]);
  for (size_t index = 10; index <= 20; ++index) {
    shards_.run_command(0, [&](CommandContext& context) {
      PolicyEditor editor(context, "");
      pb::Inode summary = editor.find_inode(files_[index]).value();
      summary.set_rule_time_ns(static_cast<int64_t>(index));  // Needs another group.
      editor.set_policy(summary, kCapacity, /*is_explicit=*/false);
      editor.flush();
    });
  }

  pb::Inode record =
      shards_.get_store(0).load<pb::Inode>(make_key(NamespaceTable::kInodes, files_[20])).value();
  EXPECT_EQ(record.policy(), kCapacity);
  copy_summary_policy(old_record, record);
  EXPECT_EQ(record.SerializeAsString(), old_record.SerializeAsString());
}

}  // namespace
}  // namespace exnode::meta
