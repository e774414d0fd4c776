#include "meta/namespace/unlinked_inodes.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>
#include <google/protobuf/wrappers.pb.h>

#include <algorithm>
#include <deque>

#include "meta/namespace/file_locks.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/keys.h"
#include "meta/namespace/repair_steps.h"
#include "meta/namespace/usage.h"
#include "meta/namespace/xattrs.h"
#include "protocol/operations/namespace.h"
#include "protocol/operations/namespace_internal.h"
#include "protocol/operations/quota.h"
#include "protocol/operations/trash.h"

namespace exnode::meta {
namespace {

using google::protobuf::UInt64Value;

constexpr int kMaxDeleteBatch = 128;
constexpr int kMaxReplySize = 4096;
constexpr size_t kMaxWindowSize = 65536;
/// The window also has room for this many inodes that wait for the eviction of a silent mount.
constexpr size_t kMaxRetainedCount = size_t{1} << 22;
/// Bounds the reads with which a quota refresh tries to avoid a round of reports.
constexpr size_t kMaxInspectedInodes = 64;
/// Bounds the reports that a session sends to one shard, whatever the rate of unlinks.
constexpr Duration kRoundInterval = 250ms;
/// A round reads the record of each session, so with very many the rounds are further apart.
constexpr Duration kRoundIntervalPerSession = 500us;
/// More mounts than this get the list in their heartbeats, which takes longer but needs no request.
constexpr size_t kMaxSignalledCount = 8;
constexpr int kMaxHeartbeatListSize = 1024;
/// A session reports when it closes an inode; asking again repairs a lost or reordered report.
constexpr Duration kHolderPollInterval = 2s;
constexpr Duration kDeletionWaitTimeout = 2s;

/// The event of a new element in the list.
struct InodeUnlinked {};

Key make_unlinked_key(uint64_t index) { return make_key(NamespaceTable::kUnlinkedInodes, index); }

/// Returns the log index, unless commands that add several elements have made the list run ahead.
uint64_t allocate_list_index(CommandContext& context) {
  if (context.format_version < op::kTrashFormatVersion) return context.index;
  const Key key = make_key(NamespaceTable::kNextUnlinkedIndex);
  auto next_index = context.store.load<UInt64Value>(key).value_or(UInt64Value());
  uint64_t index = std::max(context.index, next_index.value());
  if (context.store.get(make_unlinked_key(index))) ++index;
  next_index.set_value(index + 1);
  if (index > context.index) context.store.store(key, next_index);
  return index;
}

Result<pb::Empty> delete_unlinked(CommandContext& context,
                                  const pb::DeleteUnlinkedRequest& request) {
  if (load_repair_state(context.store).is_frozen()) {
    return make_error(ErrorCode::kBusy,
                      "a link count may be too low until the namespace is repaired");
  }
  for (const uint64_t index : request.indexes()) {
    const Key key = make_unlinked_key(index);
    const auto unlinked = context.store.load<pb::UnlinkedInode>(key);
    if (!unlinked) continue;
    context.store.erase(key);
    pb::Inode inode = find_inode(context.store, unlinked->inode()).value();
    publish_mutation(context, InodeDeleted{inode});
    store_xattrs(context.store, inode, {});
    erase_file_locks(context.store, inode.id());
    erase_inode(context, inode);
  }
  return pb::Empty();
}

/// Deletes an element of the list once every mount session has reported a cursor at or after it
/// and does not hold it. A report stays true for ever, so none is logged: a new leader asks again.
/// A silent session owes no report on an inode that is newer than all that it has seen.
class UnlinkedInodeService : public LeaderService {
 public:
  explicit UnlinkedInodeService(LeaderContext& context) : context_(context) {}

  void report_unlinked(const Caller& caller, pb::ReportUnlinkedRequest request,
                       ReplyCallback<pb::ReportUnlinkedReply> callback) {
    pb::ReportUnlinkedReply reply = list_inodes_after(request.cursor());
    reports_[caller.session] = {std::move(request), context_.get_time()};
    const bool is_last_report = reply.inodes().empty() &&
                                awaited_sessions_.erase(caller.session) != 0 &&
                                awaited_sessions_.empty();
    callback(std::move(reply));
    // A refused create holds the kernel's lock of its directory while it waits (XC1).
    if (is_last_report && !waiters_.empty()) tick();
  }

  void wait_for_deletions(const Caller&, pb::Empty, ReplyCallback<pb::Empty> callback) {
    const auto snapshot = context_.get_snapshot();
    load_window(*snapshot);
    if (!may_free_quota(*snapshot)) return callback(pb::Empty());
    waiters_.push_back({window_.rbegin()->first, context_.get_time(), std::move(callback)});
    tick();
  }

  void handle_event(const std::any&) override { has_unloaded_elements_ = true; }

  void tick() override {
    finish_waiters();
    const bool is_idle = window_.empty() && !has_unloaded_elements_;
    if (is_idle || !deletable_.empty()) return;
    if (waiters_.empty() && context_.get_time() < next_round_time_) return;
    next_round_time_ = context_.get_time() +
                       std::max(kRoundInterval, kRoundIntervalPerSession * std::ssize(reports_));
    // The sessions come from a snapshot no older than the window, so none is missed.
    const auto snapshot = context_.get_snapshot();
    if (has_unloaded_elements_) load_window(*snapshot);
    if (window_.empty()) return;
    run_round(*snapshot);
    delete_next_batch();
  }

 private:
  struct Report {
    pb::ReportUnlinkedRequest content;
    TimePoint time;
  };

  struct Waiter {
    uint64_t last_index;  ///< Of the list at `start_time`.
    TimePoint start_time;
    ReplyCallback<pb::Empty> callback;
  };

  pb::ReportUnlinkedReply list_inodes_after(uint64_t cursor) const {
    pb::ReportUnlinkedReply list;
    list.set_cursor(cursor);
    for (auto element = window_.upper_bound(cursor);
         element != window_.end() && list.inodes_size() < kMaxReplySize; ++element) {
      list.set_cursor(element->first);
      list.add_inodes(element->second.inode());
    }
    return list;
  }

  /// `lists` caches the serialized list after each cursor, which is empty if it is too long.
  void request_report(SessionId session, uint64_t cursor, bool is_immediate,
                      absl::flat_hash_map<uint64_t, std::string>& lists) {
    if (!is_immediate) {
      const auto [entry, is_new] = lists.try_emplace(cursor);
      if (is_new) {
        const pb::ReportUnlinkedReply list = list_inodes_after(cursor);
        if (list.inodes_size() <= kMaxHeartbeatListSize) entry->second = list.SerializeAsString();
      }
      if (!entry->second.empty()) return context_.send_unlinked_inodes(session, entry->second);
    }
    context_.signal_session(session, op::Signal::kUnlinkedInodes);
  }

  /// Returns false if no inode of the window counts against a quota.
  bool may_free_quota(const Reader& snapshot) const {
    const auto has_limit = [&](QuotaSubject subject) {
      return load_usage(snapshot, subject).shard_limit().ByteSizeLong() != 0;
    };
    return window_.size() > kMaxInspectedInodes ||
           std::ranges::any_of(window_, [&](const auto& element) {
             const auto inode = find_inode(snapshot, element.second.inode());
             return inode && std::ranges::any_of(list_subjects(*inode), has_limit);
           });
  }

  void finish_waiters() {
    const auto is_finished = [&](const Waiter& waiter) {
      return window_.empty() || context_.get_time() >= waiter.start_time + kDeletionWaitTimeout ||
             (deletable_.empty() && reported_index_ >= waiter.last_index &&
              holder_report_time_ > waiter.start_time);
    };
    while (!waiters_.empty() && is_finished(waiters_.front())) {
      auto callback = std::move(waiters_.front().callback);
      waiters_.pop_front();
      callback(pb::Empty());
    }
  }

  void load_window(const Reader& snapshot) {
    has_unloaded_elements_ = false;
    snapshot.scan(make_key(NamespaceTable::kUnlinkedInodes), make_unlinked_key(loaded_index_ + 1),
                  [&](std::string_view key, std::string_view value) {
                    // Inodes that stay open must not keep later ones out of the window.
                    has_unloaded_elements_ = window_.size() >= kMaxWindowSize + held_count_;
                    if (has_unloaded_elements_) return false;
                    loaded_index_ = get_key_number(key, 0);
                    window_[loaded_index_] = parse_record<pb::UnlinkedInode>(value);
                    return true;
                  });
  }

  /// Signals the sessions that owe a report, and fills `deletable_`.
  void run_round(const Reader& snapshot) {
    const uint64_t last_index = window_.rbegin()->first;
    reported_index_ = last_index;
    holder_report_time_ = TimePoint::max();
    awaited_sessions_.clear();
    const TimePoint poll_time =
        waiters_.empty() ? context_.get_time() - kHolderPollInterval : waiters_.back().start_time;
    absl::flat_hash_set<InodeId> held_inodes;
    absl::flat_hash_map<SessionId, Report> open_reports;
    std::vector<std::pair<uint64_t, uint64_t>> silent_mounts;  // Cursor and last seen index.
    const std::vector<SessionId> sessions = list_mount_sessions(snapshot);
    const bool is_immediate = !waiters_.empty() || sessions.size() <= kMaxSignalledCount;
    absl::flat_hash_map<uint64_t, std::string> lists;
    for (const SessionId session : sessions) {
      const Report& report = open_reports[session] = std::move(reports_[session]);
      const auto& open_inodes = report.content.open_inodes();
      const uint64_t cursor = report.content.cursor();
      const auto heartbeat_age = load_heartbeat_age(snapshot, session);
      const bool is_silent = heartbeat_age.duration_ms() != 0;
      if (is_silent) {
        silent_mounts.emplace_back(cursor, heartbeat_age.seen_index());
      } else {
        reported_index_ = std::min(reported_index_, cursor);
        if (!open_inodes.empty()) holder_report_time_ = std::min(holder_report_time_, report.time);
      }
      held_inodes.insert(open_inodes.begin(), open_inodes.end());
      if (cursor < last_index || (!open_inodes.empty() && report.time <= poll_time)) {
        request_report(session, cursor, is_immediate, lists);
        if (!is_silent) awaited_sessions_.insert(session);
      }
    }
    reports_ = std::move(open_reports);
    size_t retained_count = 0;
    std::ranges::sort(silent_mounts);
    auto next_mount = silent_mounts.begin();
    std::optional<uint64_t> seen_index;  // Of the silent mounts that have not reported on `index`.
    for (const auto& [index, unlinked] : window_) {
      if (index > reported_index_) break;
      for (; next_mount != silent_mounts.end() && next_mount->first < index; ++next_mount) {
        seen_index = std::max(seen_index.value_or(0), next_mount->second);
      }
      const bool may_be_known = seen_index && unlinked.creation_index() <= *seen_index;
      if (held_inodes.contains(unlinked.inode())) continue;
      if (may_be_known) {
        ++retained_count;
      } else {
        deletable_.push_back(index);
      }
    }
    held_count_ = held_inodes.size() + std::min(retained_count, kMaxRetainedCount);
    std::ranges::reverse(deletable_);
  }

  void delete_next_batch() {
    if (deletable_.empty()) return finish_waiters();
    const size_t batch_size = std::min<size_t>(deletable_.size(), kMaxDeleteBatch);
    pb::DeleteUnlinkedRequest request;
    request.mutable_indexes()->Add(deletable_.rbegin(), deletable_.rbegin() + batch_size);
    context_.propose(op::kDeleteUnlinked, request, pb::PRIORITY_REPAIR,
                     [this, batch_size](Result<pb::Empty> reply) {
                       if (!reply) return deletable_.clear();
                       for (size_t count = 0; count < batch_size; ++count) {
                         window_.erase(deletable_.back());
                         deletable_.pop_back();
                       }
                       delete_next_batch();
                     });
  }

  LeaderContext& context_;
  /// Every element of the list up to `loaded_index_`, by log index.
  absl::btree_map<uint64_t, pb::UnlinkedInode> window_;
  uint64_t loaded_index_ = 0;
  bool has_unloaded_elements_ = true;
  size_t held_count_ = 0;  ///< Open, or possibly known to a silent mount.
  absl::flat_hash_map<SessionId, Report> reports_;
  /// Those that the last round signalled, without silent mounts, until they have reported.
  absl::flat_hash_set<SessionId> awaited_sessions_;
  /// In descending order. A deletion is in flight unless it is empty.
  std::vector<uint64_t> deletable_;
  TimePoint next_round_time_;
  // At the last round, without silent mounts: the lowest cursor, and the oldest report of a holder.
  uint64_t reported_index_ = 0;
  TimePoint holder_report_time_;
  std::deque<Waiter> waiters_;
};

}  // namespace

void add_unlinked_inode(CommandContext& context, InodeId inode) {
  pb::UnlinkedInode unlinked;
  unlinked.set_inode(inode);
  if (const auto record = find_inode(context.store, inode))
    unlinked.set_creation_index(record->creation_index());
  context.store.store(make_unlinked_key(allocate_list_index(context)), unlinked);
  context.events.emplace_back(InodeUnlinked{});
}

void remove_unlinked_inode(Transaction& store, InodeId inode) {
  std::optional<uint64_t> index;
  const Key prefix = make_key(NamespaceTable::kUnlinkedInodes);
  store.scan(prefix, prefix, [&](std::string_view key, std::string_view value) {
    if (parse_record<pb::UnlinkedInode>(value).inode() == inode) index = get_key_number(key, 0);
    return !index;
  });
  if (index) store.erase(make_unlinked_key(*index));
}

void register_unlinked_inodes(Registry& registry) {
  registry.add_command(op::kDeleteUnlinked, delete_unlinked);
  registry.add_service<UnlinkedInodeService, InodeUnlinked>();
  registry.add_leader_call(op::kReportUnlinked, &UnlinkedInodeService::report_unlinked);
  registry.add_leader_call(op::kWaitForDeletions, &UnlinkedInodeService::wait_for_deletions);
}

}  // namespace exnode::meta
