#include "meta/rules/link_name_scan.h"

#include "exnode/link_names.h"
#include "protocol/operations/rules.h"
#include "work_fixture.h"

namespace exnode::meta {
namespace {

class LinkNameScanTest : public WorkTest {
 protected:
  using Name = std::pair<InodeId, std::string>;

  LinkNameScanTest() : WorkTest(/*format_version=*/2) {
    for (ShardId shard = 0; shard < kShardCount; ++shard)
      directories_.push_back(create_directory(kRootInode, std::to_string(shard), shard));
  }

  void raise_format(uint32_t format_version) {
    pb::ClusterMap map = shards_.get_cluster().get_map();
    map.set_format_version(format_version);
    shards_.set_cluster(std::move(map));
  }
  bool is_complete() {
    return std::ranges::all_of(directories_, [&](InodeId directory) {
      return are_link_names_complete(shards_.get_store(get_shard(directory)));
    });
  }

  Name make_name() {
    return {directories_[random_() % kShardCount], std::to_string(++name_count_)};
  }
  void add_file() {
    const Name name = make_name();
    names_[create_file(name.first, name.second, 0)] = {name};
  }
  void add_link(InodeId file) {
    const Name& name = names_[file].emplace_back(make_name());
    pb::LinkRequest request;
    request.set_inode(file);
    request.set_directory(name.first);
    request.set_name(name.second);
    call(op::kLink, get_shard(name.first), request);
  }
  void rename_link(Name& name) {
    pb::RenameRequest request;
    request.set_source_directory(name.first);
    request.set_source_name(name.second);
    name = make_name();
    request.set_target_directory(name.first);
    request.set_target_name(name.second);
    call(op::kRename, get_shard(request.source_directory()), request);
  }
  void remove_link(InodeId file, size_t index) {
    remove_file(names_[file][index].first, names_[file][index].second);
    names_[file].erase(names_[file].begin() + static_cast<ptrdiff_t>(index));
  }
  void change_links(int change_count) {
    for (; change_count > 0; --change_count) {
      auto& [file, names] = *std::next(names_.begin(), static_cast<int>(random_() % names_.size()));
      const uint64_t choice = random_() % 5;
      if (choice < 2 || names.size() == 1) {
        add_link(file);
      } else if (choice == 2) {
        rename_link(names[random_() % names.size()]);
      } else {
        remove_link(file, random_() % names.size());
      }
    }
  }

  /// Removes each file's names but one, and checks at each step which of them rules would match.
  void expect_existing_names() {
    for (auto& [file, names] : names_) {
      for (;; remove_link(file, random_() % names.size())) {
        pb::Inode inode = get_inode(file);
        select_existing_name(inode);
        EXPECT_FALSE(inode.is_link_name_removed());
        EXPECT_THAT(names, testing::Contains(Name(inode.link_directory(), inode.link_name())));
        if (names.size() == 1) break;
      }
    }
  }

  std::mt19937_64 random_{1};
  std::vector<InodeId> directories_;
  std::map<InodeId, std::vector<Name>> names_;
  int name_count_ = 0;
};

TEST_F(LinkNameScanTest, CorrectsNamesBesideChangesAndLostCalls) {
  for (int count = 0; count < 100; ++count) add_file();
  for (int count = 0; count < 20; ++count) add_link(names_.begin()->first);
  change_links(1000);
  raise_format(3);
  change_links(200);

  raise_format(4);
  shards_.call_filter = [&](const op::Descriptor& operation, ShardId, ShardId) {
    const bool is_scan_call = std::string_view(operation.name).contains("_link");
    return static_cast<TestShards::Delivery>(is_scan_call && random_() % 4 == 0 ? random_() % 4
                                                                                : 0);
  };
  for (int round = 0; round < 1000 && !is_complete(); ++round) {
    change_links(10);
    if (round % 4 == 3) shards_.restart_leader(random_() % kShardCount);
    shards_.advance_time(kTickInterval);
  }

  ASSERT_TRUE(is_complete());
  expect_existing_names();
}

TEST_F(LinkNameScanTest, NamesThatAreRenamedBeforeTheirScanStayRecorded) {
  add_file();
  const InodeId file = names_.begin()->first;
  for (int count = 0; count < 2; ++count) add_link(file);
  remove_link(file, 2);

  raise_format(4);
  for (Name& name : names_[file]) rename_link(name);
  remove_link(file, 1);

  expect_existing_names();
}

TEST_F(LinkNameScanTest, RulesMatchNoNameUntilEveryShardHasScanned) {
  pb::PreviewRulesRequest request;
  pb::RuleSet& rules = *request.mutable_rule_set();
  rules.set_scan_interval_ns(Duration(1s).count());
  rules.set_scan_rate(1'000'000);
  rules.add_rules()->set_policy(kCapacity);
  shards_.call_filter = [](const op::Descriptor&, ShardId, ShardId target) {
    return target == 2 ? TestShards::Delivery::kDropRequest : TestShards::Delivery::kDeliver;
  };
  raise_format(4);
  shards_.advance_time(2s);

  EXPECT_TRUE(shards_.call(op::kPreviewRules, 0, request));
  rules.mutable_rules(0)->add_patterns("*.log");
  EXPECT_EQ(shards_.call(op::kPreviewRules, 0, request).error().code, ErrorCode::kBusy);
  shards_.call_filter = nullptr;
  shards_.advance_time(1s);
  EXPECT_TRUE(shards_.call(op::kPreviewRules, 0, request));
}

}  // namespace
}  // namespace exnode::meta
