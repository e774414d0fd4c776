#include "meta/rules/link_name_scan.h"

#include <sys/stat.h>

#include <set>

#include "meta/namespace/directory_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/link_names.h"
#include "meta/namespace/repair_steps.h"
#include "meta/namespace/usage.h"
#include "meta/work/keys.h"
#include "proto/link_name_scan.pb.h"

namespace exnode::meta {
namespace {

constexpr uint32_t kFormatVersion = 4;
constexpr int kEntriesPerBatch = 1024;
constexpr int kMaxCorrectionCount = 64;
constexpr Duration kCheckpointInterval = 5s;

constexpr op::Operation<pb::LinkNameScan, pb::Empty> kStoreLinkNameScan{
    {1210, "store_link_name_scan", op::Kind::kIdempotentCommand, op::kInternal, kFormatVersion}};
/// Fails with kBusy until the shard has scanned its entries.
constexpr op::Operation<pb::Empty, pb::Empty> kCheckLinkNameScan{
    {1211, "check_link_name_scan", op::Kind::kQuery, op::kMeta}};
/// Returns a correction for each of the first kMaxCorrectionCount links that its inode lacks.
constexpr op::Operation<pb::FileLinks, pb::LinkNameCorrections> kFindUnrecordedLinks{
    {1212, "find_unrecorded_links", op::Kind::kQuery, op::kMeta}};
/// Returns the links that have no entry. Fails with kBusy if a transaction has locked one.
constexpr op::Operation<pb::FileLinks, pb::FileLinks> kFindAbsentLinks{
    {1213, "find_absent_links", op::Kind::kQuery, op::kMeta}};
constexpr op::Operation<pb::LinkNameCorrections, pb::Empty> kCorrectLinkNames{
    {1214, "correct_link_names", op::Kind::kIdempotentCommand, op::kMeta, kFormatVersion}};

Key make_scan_key() { return make_work_key(WorkTable::kLinkNameScan); }

pb::FileLink make_link(InodeId inode, InodeId directory, const std::string& name) {
  pb::FileLink link;
  link.set_inode(inode);
  link.set_directory(directory);
  link.set_name(name);
  return link;
}

pb::TransactionEntry make_entry(const pb::FileLink& link) {
  pb::TransactionEntry entry;
  entry.set_directory(link.directory());
  entry.set_name(link.name());
  return entry;
}

/// Returns the inode of `link`, if it has a name and does not record this one.
std::optional<pb::Inode> find_inode_without_link(const Reader& store, const pb::FileLink& link) {
  auto inode = find_inode(store, link.inode());
  if (inode && (!S_ISREG(inode->mode()) || inode->link_count() == 0 ||
                has_link_name(store, *inode, make_entry(link)))) {
    inode.reset();
  }
  return inode;
}

void request_scan(CommandContext& context, uint32_t previous_version) {
  if (previous_version < kFormatVersion && context.format_version >= kFormatVersion &&
      load_inode_count(context.store).inodes() > 0) {
    context.store.store(make_scan_key(), pb::LinkNameScan());
  }
}

Result<pb::Empty> store_scan(CommandContext& context, const pb::LinkNameScan& scan) {
  if (scan.is_cluster_scanned()) {
    context.store.erase(make_scan_key());
  } else if (!are_link_names_complete(context.store)) {
    context.store.store(make_scan_key(), scan);
  }
  return pb::Empty();
}

Result<pb::Empty> check_scan(QueryContext& context, const pb::Empty& /*request*/) {
  const auto scan = context.store.load<pb::LinkNameScan>(make_scan_key());
  if (get_format_version(context.store) < kFormatVersion || (scan && !scan->is_scanned()))
    return make_error(ErrorCode::kBusy, "shard {} is still scanning its entries", context.shard);
  return pb::Empty();
}

Result<pb::LinkNameCorrections> find_unrecorded_links(QueryContext& context,
                                                      const pb::FileLinks& request) {
  // Below that version, a change of a link could still drop a name that this query has found.
  if (get_format_version(context.store) < kFormatVersion)
    return make_error(ErrorCode::kBusy, "shard {} is not upgraded yet", context.shard);
  pb::LinkNameCorrections reply;
  for (const pb::FileLink& link : request.links()) {
    const auto inode = find_inode_without_link(context.store, link);
    if (!inode) continue;
    pb::LinkNameCorrection& correction = *reply.add_corrections();
    *correction.mutable_unrecorded_link() = link;
    if (!inode->is_link_name_removed()) {
      *correction.add_recorded_links() =
          make_link(inode->id(), inode->link_directory(), inode->link_name());
    }
    for (const pb::Inode::LinkName& other : inode->other_link_names())
      *correction.add_recorded_links() = make_link(inode->id(), other.directory(), other.name());
    correction.set_link_count(inode->link_count());
    correction.set_link_time_ns(inode->link_time_ns());
    correction.set_link_move_time_ns(inode->link_move_time_ns());
    if (reply.corrections_size() == kMaxCorrectionCount) break;
  }
  return reply;
}

Result<pb::FileLinks> find_absent_links(QueryContext& context, const pb::FileLinks& request) {
  // The repair restores a lost entry from the name that its inode records.
  if (load_repair_state(context.store).is_frozen())
    return make_error(ErrorCode::kBusy, "shard {} awaits a namespace repair", context.shard);
  pb::FileLinks reply;
  for (const pb::FileLink& link : request.links()) {
    const EntryBucket bucket(context.store, link.directory(),
                             EntryBucket::hash_name(link.directory(), link.name()));
    const pb::StoredEntry* entry = bucket.find_entry(link.name());
    if (entry != nullptr && entry->has_lock())
      return make_error(ErrorCode::kBusy, "a name in directory {} is locked", link.directory());
    if (entry == nullptr || entry->inode() != link.inode()) *reply.add_links() = link;
  }
  return reply;
}

Result<pb::Empty> correct_link_names(CommandContext& context,
                                     const pb::LinkNameCorrections& request) {
  for (const pb::LinkNameCorrection& correction : request.corrections()) {
    auto inode = find_inode_without_link(context.store, correction.unrecorded_link());
    if (!inode || inode->link_count() != correction.link_count() ||
        inode->link_time_ns() != correction.link_time_ns() ||
        inode->link_move_time_ns() != correction.link_move_time_ns()) {
      continue;
    }
    for (const pb::FileLink& link : correction.recorded_links())
      remove_link_name(context, *inode, make_entry(link));
    restore_link_name(context, *inode, make_entry(correction.unrecorded_link()));
    store_inode_policy(context, *inode);  // No call of a user returns the recorded names.
  }
  return pb::Empty();
}

/// Repeats each batch of entries until their inodes lack none of them.
class LinkNameScanner : public LeaderService {
 public:
  explicit LinkNameScanner(LeaderContext& context) : context_(context) {}

  void tick() override {
    if (is_finished_ || pending_call_count_ > 0) return;
    const auto store = context_.get_snapshot();
    if (get_format_version(*store) < kFormatVersion) return;
    const auto stored_scan = store->load<pb::LinkNameScan>(make_scan_key());
    is_finished_ = !stored_scan;
    if (is_finished_) return;
    if (stored_scan->is_scanned()) return check_other_shards();
    if (!scan_) scan_ = stored_scan;
    scan_batch();
  }

 private:
  template <typename Request>
  using ShardRequests = std::map<ShardId, Request>;

  /// Calls `continuation` once every call has succeeded. After a failure, the next tick resumes.
  template <typename Request, typename Reply>
  void call_shards(const op::Operation<Request, Reply>& operation,
                   const ShardRequests<Request>& requests,
                   const std::type_identity_t<std::function<void(const Reply&)>>& continuation) {
    // The merged replies, or nothing after a failure.
    const auto total = std::make_shared<std::optional<Reply>>(std::in_place);
    const auto handle_reply = [this, total, continuation](const Result<Reply>& reply) {
      if (!reply) total->reset();
      if (*total) (*total)->MergeFrom(*reply);
      if (--pending_call_count_ == 0 && *total) continuation(**total);
    };
    pending_call_count_ = requests.size() + 1;
    for (const auto& [shard, request] : requests)
      context_.call_shard(operation, shard, request, handle_reply);
    context_.post([handle_reply] { handle_reply(Reply()); });
  }

  void propose_scan(const pb::LinkNameScan& scan) {
    pending_call_count_ = 1;
    checkpoint_time_ = context_.get_time();
    context_.propose(kStoreLinkNameScan, scan, pb::PRIORITY_MIGRATION,
                     [this](const Result<pb::Empty>&) { pending_call_count_ = 0; });
  }

  void check_other_shards() {
    ShardRequests<pb::Empty> requests;
    for (ShardId shard = 0; shard < get_shard_count(); ++shard) requests.try_emplace(shard);
    call_shards(kCheckLinkNameScan, requests, [this](const pb::Empty&) {
      pb::LinkNameScan scan;
      scan.set_is_cluster_scanned(true);
      propose_scan(scan);
    });
  }

  uint32_t get_shard_count() const { return context_.get_cluster()->get_shard_count(); }

  void scan_batch() {
    if (scan_->is_scanned() || context_.get_time() >= checkpoint_time_ + kCheckpointInterval)
      return propose_scan(*scan_);
    pb::LinkNameScan batch_end;
    ShardRequests<pb::FileLinks> requests;
    int entry_count = 0;
    const uint32_t shard_count = get_shard_count();
    scan_all_entries(*context_.get_snapshot(), scan_->directory(), scan_->cookie(),
                     [&](InodeId directory, const pb::DirectoryEntry& entry) {
                       if (const ShardId shard = get_shard(entry.inode());
                           S_ISREG(entry.type()) && shard < shard_count) {
                         *requests[shard].add_links() =
                             make_link(entry.inode(), directory, entry.name());
                       }
                       batch_end.set_directory(directory);
                       batch_end.set_cookie(entry.cookie());
                       return ++entry_count < kEntriesPerBatch;
                     });
    batch_end.set_is_scanned(entry_count < kEntriesPerBatch);
    call_shards(kFindUnrecordedLinks, requests,
                [this, batch_end](const pb::LinkNameCorrections& reply) {
                  if (!reply.corrections().empty()) return check_links(reply);
                  scan_ = batch_end;
                  scan_batch();
                });
  }

  /// Reads the entries after their inodes, so that a change in between invalidates the correction.
  void check_links(const pb::LinkNameCorrections& candidates) {
    ShardRequests<pb::FileLinks> requests;
    const auto add_link = [&, shard_count = get_shard_count()](const pb::FileLink& link) {
      if (const ShardId shard = get_shard(link.directory()); shard < shard_count)
        *requests[shard].add_links() = link;
    };
    for (const pb::LinkNameCorrection& candidate : candidates.corrections()) {
      add_link(candidate.unrecorded_link());
      std::ranges::for_each(candidate.recorded_links(), add_link);
    }
    call_shards(kFindAbsentLinks, requests, [this, candidates](const pb::FileLinks& absent) {
      send_corrections(candidates, absent);
    });
  }

  void send_corrections(const pb::LinkNameCorrections& candidates, const pb::FileLinks& absent) {
    std::set<std::string> absent_links;
    for (const pb::FileLink& link : absent.links()) absent_links.insert(link.SerializeAsString());
    const auto has_entry = [&](const pb::FileLink& link) {
      return !absent_links.contains(link.SerializeAsString());
    };
    ShardRequests<pb::LinkNameCorrections> requests;
    for (pb::LinkNameCorrection correction : candidates.corrections()) {
      if (!has_entry(correction.unrecorded_link())) continue;
      auto& links = *correction.mutable_recorded_links();
      links.erase(std::remove_if(links.begin(), links.end(), has_entry), links.end());
      const ShardId shard = get_shard(correction.unrecorded_link().inode());
      *requests[shard].add_corrections() = std::move(correction);
    }
    call_shards(kCorrectLinkNames, requests, [this](const pb::Empty&) { scan_batch(); });
  }

  LeaderContext& context_;
  std::optional<pb::LinkNameScan> scan_;  ///< May be ahead of the stored record.
  TimePoint checkpoint_time_ = context_.get_time();
  size_t pending_call_count_ = 0;
  bool is_finished_ = false;
};

}  // namespace

bool are_link_names_complete(const Reader& store) { return !store.get(make_scan_key()); }

void register_link_name_scan(Registry& registry) {
  registry.hooks.on_format_raised.emplace_back(request_scan);
  registry.add_command(kStoreLinkNameScan, store_scan);
  registry.add_query(kCheckLinkNameScan, check_scan);
  registry.add_long_query(kFindUnrecordedLinks, find_unrecorded_links);
  registry.add_long_query(kFindAbsentLinks, find_absent_links);
  registry.add_command(kCorrectLinkNames, correct_link_names);
  registry.add_service<LinkNameScanner>();
}

}  // namespace exnode::meta
