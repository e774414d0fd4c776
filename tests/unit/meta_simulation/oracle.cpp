#include "unit/meta_simulation/oracle.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <cstring>

#include "common/hash.h"
#include "meta/layout/lineage.h"
#include "meta/namespace/directory_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/transactions.h"
#include "protocol/operations/namespace_internal.h"
#include "support/file_system_registry.h"
#include "unit/meta_simulation/simulated_store.h"

namespace exnode::simulation {
namespace {

using meta::Family;

/// Field 1000, of type fixed64.
constexpr std::string_view kTagField = "\xc1\x3e";

Tag parse_tag(std::string_view body) {
  Tag tag = 0;
  if (body.size() < sizeof tag || !body.substr(0, body.size() - sizeof tag).ends_with(kTagField)) {
    return 0;
  }
  std::memcpy(&tag, body.end() - sizeof tag, sizeof tag);
  return tag;
}

}  // namespace

std::string add_tag(std::string body, Tag tag) {
  return body.append(kTagField).append(reinterpret_cast<const char*>(&tag), sizeof tag);
}

uint64_t hash_leased_attributes(const pb::Inode& inode) {
  uint64_t hash = mix_bits(inode.mode());
  if (S_ISDIR(inode.mode())) return hash;
  for (const uint64_t field : {inode.size(), inode.data_version(), uint64_t{inode.link_count()}}) {
    hash = mix_bits(hash + field);
  }
  return hash;
}

bool Oracle::Step::has_effect() const {
  return has_changed(Family::kNamespace) || has_changed(Family::kLayout) ||
         has_changed(Family::kWork);
}

void Oracle::record_committed_entry(ShardId id, uint64_t index, std::string_view data) {
  Shard& shard = shards_.at(id);
  if (index < shard.entries.size()) {
    return expect(shard.entries[index] == data, "I7: committed entry {} of shard {} was replaced",
                  index, id);
  }
  CHECK(index == shard.entries.size());
  shard.entries.emplace_back(data);
  shard.digests.push_back(shard.digests.back());
  if (data.empty()) return;

  const meta::Registry& registry = meta::get_file_system_registry();
  const auto entry = meta::parse_record<pb::LogEntry>(data);
  meta::Overlay overlay(shard.store);
  const meta::CommandOutcome outcome = apply_command(
      registry, id, overlay, index + meta::load_lineage(shard.store).index_offset(), entry);
  const Step step{entry, outcome, shard.store, overlay};
  const char* name = registry.handlers.at(entry.operation()).descriptor.name;
  const Tag tag = find_tag(step);
  spdlog::debug("shard {} applies entry {}, {} with tag {}: {}", id, index, name, tag,
                outcome.reply.body ? "ok" : outcome.reply.body.error().message);
  if (outcome.reply.body) count_event(name);
  check_single_execution(step, tag);
  record_namespace_changes(step, tag);
  check_layout_changes(step);
  check_cut_order(id, step, tag);
  shard.digests.back() += compute_digest_change(shard.store, overlay);
  shard.store.write_changes(overlay);
  check_jobs(entry, outcome);
  check_snapshots(id, entry, outcome.reply.body.has_value());
}

void Oracle::check_replica(NodeId node, ShardId shard, uint64_t index, uint64_t digest) {
  shards_.at(shard).applied_indexes[node] = index;
  expect(shards_[shard].digests.at(index) == digest,
         "replicas: shard {} on node {} differs from the reference at index {}", shard, node,
         index);
}

Tag Oracle::find_tag(const Step& step) {
  if (step.entry.operation() == op::kAdvanceTransaction.id) {
    const auto request = meta::parse_record<pb::AdvanceTransactionRequest>(step.entry.body());
    return tags_by_sequence_.at(
        {request.transaction().session(), request.transaction().sequence()});
  }
  if (step.entry.sequence() == 0) return 0;
  return tags_by_sequence_[{step.entry.session(), step.entry.sequence()}] =
             parse_tag(step.entry.body());
}

void Oracle::check_single_execution(const Step& step, Tag tag) {
  if (tag != 0 && step.entry.sequence() != 0) {
    if (!step.has_effect() && commands_.at(tag - 1).has_taken_effect) count_event("repetitions");
    if (step.outcome.reply.body && !step.outcome.is_deferred)
      record_success(tag, step.has_effect());
  }
  for (const auto& [caller, reply] : step.outcome.completed_replies) {
    if (reply.body) record_success(tags_by_sequence_.at({caller.session, caller.sequence}), true);
  }
}

void Oracle::record_success(Tag tag, bool has_effect) {
  Command& command = commands_.at(tag - 1);
  command.has_succeeded = true;
  if (!has_effect) return;
  expect(!command.has_taken_effect, "I8: the command with tag {} was applied twice", tag);
  expect(!command.was_refused, "I8: the command with tag {} was applied after its refusal", tag);
  command.has_taken_effect = true;
}

void Oracle::record_reply(Tag tag, const Result<std::string>& result) {
  Command& command = commands_.at(tag - 1);
  spdlog::debug("tag {} returns {}", tag, result ? "ok" : result.error().message);
  if (!result) {
    const ErrorCode code = result.error().code;
    command.was_refused = code != ErrorCode::kTimeout && code != ErrorCode::kCancelled &&
                          code != ErrorCode::kSessionExpired;
    count_event(command.was_refused ? "refusals" : "unknown outcomes");
    return expect(!command.was_refused || !command.has_taken_effect,
                  "I8: the command with tag {} was applied, but returned: {}", tag, result.error());
  }
  expect(command.has_succeeded, "I7: the command with tag {} succeeded before its commit", tag);
  for (const auto& [key, version] : command.created_versions) {
    keys_[key].acknowledged_version = std::max(keys_[key].acknowledged_version, version);
  }
}

size_t Oracle::check_read(const CacheKey& key, uint64_t value, size_t min_version) {
  const std::vector<uint64_t>& values = keys_[key].values;
  size_t version = values.size() - 1;
  while (version > min_version && values[version] != value) --version;
  expect(values[version] == value, "I7: a read of ({:x}, '{}') is older than version {}", key.first,
         key.second, min_version);
  return version;
}

void Oracle::record_namespace_changes(const Step& step, Tag tag) {
  for (const auto& [key, value] : step.after.get_changes(Family::kNamespace)) {
    const auto table = static_cast<meta::NamespaceTable>(key.front());
    if (table == meta::NamespaceTable::kInodes)
      record_inode(step, meta::get_key_number(key, 0), tag);
    if (table != meta::NamespaceTable::kEntries) continue;
    std::map<std::string, InodeId> entries;
    const auto old_bucket = step.before.load<pb::EntryBucket>(make_raw_key(Family::kNamespace, key))
                                .value_or(pb::EntryBucket());
    const auto new_bucket = meta::parse_record<pb::EntryBucket>(value.value_or(""));
    for (const pb::StoredEntry& entry : old_bucket.entries()) entries[entry.name()] = 0;
    for (const pb::StoredEntry& entry : new_bucket.entries()) entries[entry.name()] = entry.inode();
    for (const auto& [name, inode] : entries) {
      record_value({meta::get_key_number(key, 0), name}, inode, tag);
    }
  }
}

void Oracle::record_inode(const Step& step, InodeId id, Tag tag) {
  const auto inode = meta::find_inode(step.after, id);
  check_trash(step, id);
  record_value({id, ""}, inode ? hash_leased_attributes(*inode) : 0, tag);
  if (!inode) {
    std::erase(directories, id);
    std::erase(files, id);
    std::erase(version_inodes, id);
  } else if (!meta::find_inode(step.before, id)) {
    expect(issued_inodes_.insert(id).second, "I1: inode ID {:x} was reused", id);
    if (inode->snapshot_file() != 0) count_event("version inodes");
    (S_ISDIR(inode->mode())        ? directories
     : inode->snapshot_file() != 0 ? version_inodes
                                   : files)
        .push_back(id);
  }
}

void Oracle::record_value(const CacheKey& key, uint64_t value, Tag tag) {
  std::vector<uint64_t>& values = keys_[key].values;
  if (values.back() == value) return;
  spdlog::debug("({:x}, '{}') reaches version {}", key.first, key.second, values.size());
  if (tag != 0) commands_.at(tag - 1).created_versions.emplace_back(key, values.size());
  values.push_back(value);
}

std::optional<std::string> Oracle::find_unfinished_work() const {
  for (ShardId id = 0; id < shards_.size(); ++id) {
    const Shard& shard = shards_[id];
    for (const auto& [node, index] : shard.applied_indexes) {
      if (index + 1 < shard.entries.size())
        return fmt::format("node {} lags in shard {}", node, id);
    }
    if (!meta::list_pending_transactions(shard.store).empty()) {
      return fmt::format("shard {} has a pending transaction", id);
    }
    if (auto work = find_unfinished_layout_work(id)) return work;
  }
  for (const auto* inodes : {&directories, &files}) {
    for (const InodeId id : *inodes) {
      const pb::Inode inode = *meta::find_inode(get_store(get_shard(id)), id);
      if (inode.link_count() == 0 && inode.trash_entry_count() == 0) {
        return fmt::format("unlinked inode {:x} still exists", id);
      }
    }
  }
  return std::nullopt;
}

void Oracle::check_namespace() {
  std::map<InodeId, uint32_t> name_counts{{kRootInode, 1}};
  for (std::vector<InodeId> pending{kRootInode}; !pending.empty() && !violation;) {
    const InodeId directory = pending.back();
    pending.pop_back();
    const auto visit_entry = [&](const pb::StoredEntry& entry, uint64_t /*cookie*/) {
      const auto inode = meta::find_inode(get_store(get_shard(entry.inode())), entry.inode());
      const uint32_t name_count = ++name_counts[entry.inode()];
      expect(inode && !entry.has_lock(), "namespace: entry ({:x}, '{}') is dangling or locked",
             directory, entry.name());
      if (!inode || !S_ISDIR(inode->mode())) return true;
      expect(name_count == 1 && inode->parent() == directory,
             "namespace: directory {:x} has two names or a wrong parent", inode->id());
      pending.push_back(inode->id());
      return true;
    };
    meta::scan_stored_entries(get_store(get_shard(directory)), directory, 0, visit_entry);
  }
  for (const InodeId id : directories) {
    const bool is_in_trash = meta::find_inode(get_store(get_shard(id)), id)->link_count() == 0;
    expect(name_counts[id] == (is_in_trash ? 0 : 1), "namespace: directory {:x} has {} names", id,
           name_counts[id]);
  }
  for (const InodeId id : files) {
    const uint32_t link_count = meta::find_inode(get_store(get_shard(id)), id)->link_count();
    expect(name_counts[id] == link_count, "namespace: file {:x} has {} names and link count {}", id,
           name_counts[id], link_count);
  }
}

}  // namespace exnode::simulation
