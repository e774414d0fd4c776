// Runs overlapping random operations on five shards, with dropped, duplicated and late calls and
// leader restarts, and requires each batch to equal some serial order on an in-memory tree.
#include <cstdio>
#include <numeric>

#include "meta/namespace/transaction_stages.h"
#include "namespace_fixture.h"

namespace exnode::meta {
namespace {

struct Operation {
  enum Kind : uint8_t { kCreate, kMkdir, kLink, kUnlink, kRmdir, kRename } kind;
  InodeId directory;
  std::string name;
  InodeId other;  ///< The inode to link, or the target directory of a rename.
  std::string target_name;
  uint32_t flags;
  std::optional<int> outcome;
  InodeId created = 0;
};

/// Returns the errno of each operation, in the order in which the shards make their checks.
class Model {
 public:
  struct Node {
    bool is_directory = false;
    std::map<std::string, InodeId> entries;
  };

  int apply(const Operation& operation) {
    if (count_names(operation.directory) == 0) return ENOENT;
    auto& entries = nodes.at(operation.directory).entries;
    const bool exists = entries.contains(operation.name);
    if (operation.kind <= Operation::kLink) return exists ? EEXIST : add_entry(operation);
    if (!exists) return ENOENT;
    if (operation.kind == Operation::kRename) return rename(operation);
    const Node& node = nodes.at(entries[operation.name]);
    if (node.is_directory != (operation.kind == Operation::kRmdir)) {
      return node.is_directory ? EISDIR : ENOTDIR;
    }
    if (!node.entries.empty()) return ENOTEMPTY;
    entries.erase(operation.name);
    return 0;
  }

  uint32_t count_names(InodeId id) const {
    uint32_t count = id == kRootInode;
    for (const auto& [directory, node] : nodes) {
      for (const auto& [name, child] : node.entries) count += child == id;
    }
    return count;
  }

  std::map<InodeId, Node> nodes = {{kRootInode, {true}}};

 private:
  int add_entry(const Operation& operation) {
    InodeId id = operation.created;
    if (operation.kind == Operation::kLink) {
      id = operation.other;
      if (nodes.at(id).is_directory) return EPERM;
      if (count_names(id) == 0) return ENOENT;
    } else {
      nodes[id].is_directory = operation.kind == Operation::kMkdir;
    }
    nodes.at(operation.directory).entries[operation.name] = id;
    return 0;
  }

  bool is_in_subtree(InodeId id, InodeId top) const {
    return id == top || std::ranges::any_of(nodes.at(top).entries, [&](const auto& entry) {
             return is_in_subtree(id, entry.second);
           });
  }

  int rename(const Operation& operation) {
    if (count_names(operation.other) == 0) return ENOENT;
    auto& sources = nodes.at(operation.directory).entries;
    auto& targets = nodes.at(operation.other).entries;
    const InodeId moved = sources[operation.name];
    const InodeId replaced =
        targets.contains(operation.target_name) ? targets[operation.target_name] : 0;
    if (operation.flags == RENAME_EXCHANGE) {
      if (replaced == 0) return ENOENT;
      if (is_in_subtree(operation.other, moved) || is_in_subtree(operation.directory, replaced)) {
        return EINVAL;
      }
      std::swap(sources[operation.name], targets[operation.target_name]);
      return 0;
    }
    if (replaced != 0) {
      if (operation.flags == RENAME_NOREPLACE) return EEXIST;
      if (replaced == moved) return 0;
      if (replaced == operation.directory) return ENOTEMPTY;
      if (nodes.at(replaced).is_directory != nodes.at(moved).is_directory) {
        return nodes.at(moved).is_directory ? ENOTDIR : EISDIR;
      }
    }
    if (is_in_subtree(operation.other, moved)) return EINVAL;
    if (replaced != 0 && !nodes.at(replaced).entries.empty()) return ENOTEMPTY;
    sources.erase(operation.name);
    targets[operation.target_name] = moved;
    return 0;
  }
};

class ModelTest : public NamespaceFixture, public testing::WithParamInterface<int> {
 protected:
  size_t pick(size_t count) { return random_() % count; }

  Operation generate_operation() {
    std::vector<InodeId> directories;
    std::vector<InodeId> inodes;
    for (const auto& [id, node] : model_.nodes) {
      inodes.push_back(id);
      if (node.is_directory) directories.push_back(id);
    }
    const auto pick_name = [&] { return std::string(1, "abc"[pick(3)]); };
    // A small tree keeps conflicts frequent.
    const size_t first_kind = inodes.size() > 10 ? Operation::kLink : Operation::kCreate;
    const auto kind = std::min<size_t>(first_kind + pick(8 - first_kind), Operation::kRename);
    const auto& others = kind == Operation::kLink ? inodes : directories;
    constexpr uint32_t kFlags[] = {0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE};
    return {static_cast<Operation::Kind>(kind),
            directories[pick(directories.size())],
            pick_name(),
            others[pick(others.size())],
            pick_name(),
            kFlags[pick(4)]};
  }

  void start(Operation& operation) {
    const auto& [kind, directory, name, other, target_name, flags, outcome, created] = operation;
    const auto send = [&](const auto& descriptor, const auto& request) {
      shards.call_async(
          descriptor, get_shard(operation.directory), request, get_caller(operation.directory),
          [&](Result<pb::MutationReply> reply) {
            operation.outcome = get_outcome(reply);
            // A mount repeats an abandoned mkdir.
            if (operation.outcome == kAbandonedOutcome && operation.kind == Operation::kMkdir) {
              operation.outcome = kBusyOutcome;
            }
            if (reply) operation.created = reply->inode().id();
          });
    };
    if (kind == Operation::kLink) return send(op::kLink, make_link_request(directory, name, other));
    if (kind == Operation::kRename) {
      return send(op::kRename, make_rename_request(directory, name, other, target_name, flags));
    }
    if (kind >= Operation::kUnlink) {
      return send(op::kRemove, make_remove_request(directory, name, kind == Operation::kRmdir));
    }
    const uint32_t mode = kind == Operation::kMkdir ? S_IFDIR : S_IFREG;
    send(op::kCreate, make_create_request(directory, name, mode, pick(kShardCount)));
  }

  /// Saves the next hop of each running transaction, and sends a saved one again.
  void send_late_request() {
    for (auto& record : list_transactions(shards.get_store(pick(kShardCount)))) {
      if (needs_cycle_check(record)) continue;
      *late_requests_.emplace_back().mutable_transaction() = std::move(record);
    }
    if (late_requests_.empty()) return;
    const auto& request = late_requests_[pick(late_requests_.size())];
    shards.call_async(op::kAdvanceTransaction, get_next_shard(request.transaction()), request, {},
                      [](auto) {});
  }

  void run_batch(std::vector<Operation>& batch) {
    for (Operation& operation : batch) operation.outcome = kBusyOutcome;
    const auto is_done = [](const Operation& operation) {
      return operation.outcome && operation.outcome != kBusyOutcome;
    };
    for (int step = 0; !std::ranges::all_of(batch, is_done); ++step) {
      ASSERT_LT(step, 100'000) << "the batch makes no progress";
      if (Operation& operation = batch[pick(batch.size())]; operation.outcome == kBusyOutcome) {
        operation.outcome.reset();
        start(operation);
      }
      if (pick(25) == 0) shards.restart_leader(pick(kShardCount));
      if (pick(10) == 0) send_late_request();
      for (size_t count = pick(8); count > 0; --count) {
        if (!shards.run_one_task() && pick(4) == 0) shards.advance_time(kTickInterval);
      }
    }
  }

  bool matches_shards(const Model& model) const {
    return std::ranges::all_of(model.nodes, [&](const auto& element) {
      const auto& [id, node] = element;
      if (!node.is_directory) return get_inode(id).link_count() == model.count_names(id);
      const auto listing = read_directory(id).value();
      std::map<std::string, InodeId> entries;
      for (const auto& entry : listing.entries()) entries[entry.name()] = entry.inode();
      return entries == node.entries && !listing.has_more();
    });
  }

  /// Advances the model by a serial order of `batch` that explains all outcomes and the new state.
  bool find_serial_order(const std::vector<Operation>& batch) {
    std::vector<size_t> order(batch.size());
    std::iota(order.begin(), order.end(), 0);
    do {
      Model candidate = model_;
      const auto is_explained = [&](size_t index) {
        return candidate.apply(batch[index]) == batch[index].outcome;
      };
      if (!std::ranges::all_of(order, is_explained) || !matches_shards(candidate)) continue;
      model_ = candidate;
      std::erase_if(model_.nodes,
                    [&](const auto& element) { return candidate.count_names(element.first) == 0; });
      return true;
    } while (std::ranges::next_permutation(order).found);
    return false;
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  Model model_;
  std::vector<pb::AdvanceTransactionRequest> late_requests_;
};

std::string describe_batch(const std::vector<Operation>& batch) {
  std::string text;
  for (const auto& [kind, directory, name, other, target_name, flags, outcome, created] : batch) {
    text += fmt::format("kind {} {:x}/{} {:x}/{} flags {}: errno {}\n", int{kind}, directory, name,
                        other, target_name, flags, outcome.value());
  }
  return text;
}

TEST_P(ModelTest, OverlappingOperationsAreSerializable) {
  shards.call_filter = [&](const op::Descriptor&, ShardId, ShardId) {
    return pick(3) == 0 ? static_cast<TestShards::Delivery>(pick(4))
                        : TestShards::Delivery::kDeliver;
  };
  for (int batch_index = 0; batch_index < 1000; ++batch_index) {
    std::vector<Operation> batch(1 + pick(5));
    std::ranges::generate(batch, [&] { return generate_operation(); });
    ASSERT_NO_FATAL_FAILURE(run_batch(batch));
    ASSERT_TRUE(find_serial_order(batch)) << "batch " << batch_index << "\n"
                                          << describe_batch(batch);
  }
  EXPECT_FALSE(has_pending_transactions());
  EXPECT_THAT(find_errors(), testing::IsEmpty());
  for (const auto& [id, node] : model_.nodes) EXPECT_EQ(get_inode(id).locked_entry_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range(0, 20));

}  // namespace
}  // namespace exnode::meta
