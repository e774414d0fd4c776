#include "client/namespace/open_inodes.h"

#include <spdlog/spdlog.h>

#include "common/hash_tables.h"
#include "protocol/operations/namespace.h"

namespace exnode::client {
namespace {

constexpr Duration kCloseCheckInterval = 200ms;
constexpr Duration kReportTimeout = 1s;
/// Outlasts the wait of a create's reply for a silent mount's lease.
constexpr Duration kCreationTimeout = 3 * kCacheLeaseDuration;
constexpr Duration kQuotaPollInterval = 20ms;
constexpr size_t kReleasedGenerationSize = 65536;
constexpr size_t kMaxHeldCountPerHeartbeat = 1024;

pb::ReportUnlinkedRequest make_report(uint64_t cursor,
                                      const absl::flat_hash_set<InodeId>& held_inodes) {
  pb::ReportUnlinkedRequest request;
  request.set_cursor(cursor);
  request.mutable_open_inodes()->Add(held_inodes.begin(), held_inodes.end());
  return request;
}

}  // namespace

OpenInodes::OpenInodes(MetaClient& meta, NamespaceClient& names, FileIo& file_io)
    : meta_(meta),
      names_(names),
      file_io_(file_io),
      thread_([this](std::stop_token stop_token) { run(stop_token); }) {
  meta_.set_signal_handler([this](ShardId shard, op::Signal signal) {
    if (signal != op::Signal::kUnlinkedInodes) return;
    const std::lock_guard lock(mutex_);
    signalled_shards_.insert(shard);
    signalled_.notify_one();
  });
  meta_.set_unlinked_handler([this](UnlinkedNotice notice) {
    const std::lock_guard lock(mutex_);
    const ShardId shard = get_shard(notice.session);
    notices_[shard] = std::move(notice);
    signalled_.notify_one();
  });
}

OpenInodes::~OpenInodes() {
  meta_.set_signal_handler({});
  meta_.set_unlinked_handler({});
}

void OpenInodes::add_hold(InodeId inode, uint32_t user, TimePoint expiry) {
  const std::lock_guard lock(mutex_);
  TimePoint& current = hold_expiries_[{inode, user}];
  current = std::max(current, expiry);
}

void OpenInodes::remove_holds(const pb::MutationReply& reply, uint32_t user) {
  const std::lock_guard lock(mutex_);
  hold_expiries_.erase({reply.inode().id(), user});
  for (const pb::Inode& record : reply.changed_inodes()) hold_expiries_.erase({record.id(), user});
}

Result<pb::Inode> OpenInodes::acquire(InodeId inode, std::stop_token stop_token) {
  {
    const std::lock_guard lock(mutex_);
    if (released_inodes_.find(inode) != nullptr) return make_posix_error(ESTALE);
    ++references_[inode].count;
  }
  auto record = names_.get_inode(inode, std::move(stop_token));
  if (!record) release(inode);
  return record;
}

void OpenInodes::release(InodeId inode) {
  const std::lock_guard lock(mutex_);
  const auto entry = references_.find(inode);
  CHECK(entry != references_.end());
  if (--entry->second.count > 0) return;
  if (entry->second.is_held) closed_inodes_.push_back(inode);
  references_.erase(entry);
  shrink_sparse_table(references_);
}

std::shared_ptr<void> OpenInodes::start_creation(ShardId shard) {
  const std::lock_guard lock(mutex_);
  const std::pair creation(shard, ++creation_count_);
  creations_.emplace(creation, std::this_thread::get_id());
  return {nullptr, [this, creation](void*) {
            const std::lock_guard guard(mutex_);
            creations_.erase(creation);
            creation_finished_.notify_one();
          }};
}

void OpenInodes::wait_for_creations(ShardId shard, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  decltype(creations_) awaited(creations_.lower_bound({shard, 0}),
                               creations_.upper_bound({shard, creation_count_}));
  const auto is_finished = [&] {
    std::erase_if(awaited,
                  [&](const auto& creation) { return !creations_.contains(creation.first); });
    return awaited.empty() || stop_token.stop_requested();
  };
  for (Duration waited = 0s; waited < kCreationTimeout; waited += kQuotaPollInterval) {
    lock.unlock();
    std::erase_if(
        awaited, [&](const auto& creation) { return meta_.is_refreshing_quotas(creation.second); });
    lock.lock();
    if (creation_finished_.wait_for(lock, stop_token, kQuotaPollInterval, is_finished)) return;
  }
  for (const auto& [creation, thread] : awaited) creations_.erase(creation);
}

bool OpenInodes::is_released(InodeId inode) {
  const std::lock_guard lock(mutex_);
  return released_inodes_.find(inode) != nullptr;
}

void OpenInodes::run(std::stop_token stop_token) {
  while (!stop_token.stop_requested()) {
    decltype(notices_) notices;
    {
      std::unique_lock lock(mutex_);
      signalled_.wait_for(lock, stop_token, kCloseCheckInterval,
                          [&] { return !signalled_shards_.empty() || !notices_.empty(); });
      notices.swap(notices_);
      for (const ShardId shard : signalled_shards_) shards_[shard].needs_report = true;
      signalled_shards_.clear();
      std::erase_if(hold_expiries_,
                    [now = Clock::now()](const auto& hold) { return hold.second <= now; });
      for (const InodeId inode : std::exchange(closed_inodes_, {})) {
        shards_[get_shard(inode)].unchecked_inodes.insert(inode);
      }
    }
    for (const auto& [shard, notice] : notices) {
      shards_.try_emplace(shard);
      if (!answer_notice(notice, stop_token)) shards_.at(shard).needs_report = true;
    }
    for (auto& [shard, state] : shards_) {
      if (!remove_closed_inodes(state) && !state.needs_report) continue;
      const Status status = report(shard, stop_token);
      state.needs_report = !status;
      if (!status)
        spdlog::debug("cannot report open inodes to shard {}: {}", shard, status.error());
    }
  }
}

Result<SessionId> OpenInodes::update_session(ShardId shard, const CallOptions& options) {
  const SessionId session = TRY(meta_.get_session(shard, options));
  if (ShardState& state = shards_.at(shard); state.session != session) state = {.session = session};
  return session;
}

void OpenInodes::check_inodes(ShardId shard, const pb::ReportUnlinkedReply& list,
                              const std::stop_token& stop_token) {
  ShardState& state = shards_.at(shard);
  state.held_inodes.insert(list.inodes().begin(), list.inodes().end());
  state.unchecked_inodes.insert(list.inodes().begin(), list.inodes().end());
  if (!list.inodes().empty()) wait_for_creations(shard, stop_token);
  remove_closed_inodes(state);
}

Status OpenInodes::report(ShardId shard, std::stop_token stop_token) {
  ShardState& state = shards_.at(shard);
  CallOptions options{.timeout = kReportTimeout, .stop_token = std::move(stop_token)};
  options.required_session = TRY(update_session(shard, options));
  while (true) {
    const auto reply = TRY(meta_.call(op::kReportUnlinked, shard,
                                      make_report(state.cursor, state.held_inodes), options));
    check_inodes(shard, reply, options.stop_token);
    state.cursor = reply.cursor();
    if (reply.inodes().empty()) return {};
  }
}

bool OpenInodes::answer_notice(const UnlinkedNotice& notice, const std::stop_token& stop_token) {
  const ShardId shard = get_shard(notice.session);
  pb::ReportUnlinkedReply list;
  if (update_session(shard, {.timeout = kReportTimeout, .stop_token = stop_token}).value_or(0) !=
          notice.session ||
      !list.ParseFromString(notice.inodes)) {
    return false;
  }
  check_inodes(shard, list, stop_token);
  const auto& held_inodes = shards_.at(shard).held_inodes;
  if (held_inodes.size() > kMaxHeldCountPerHeartbeat) return false;
  // The stored cursor stays: a heartbeat does not advance the position that reveals a rollback.
  notice.queue_report(make_report(list.cursor(), held_inodes).SerializeAsString());
  return true;
}

bool OpenInodes::remove_closed_inodes(ShardState& state) {
  const size_t previous_count = state.held_inodes.size();
  absl::erase_if(state.unchecked_inodes, [&](InodeId inode) {
    if (file_io_.has_dirty_bytes(inode)) return false;
    const std::lock_guard lock(mutex_);
    if (const auto entry = references_.find(inode); entry != references_.end()) {
      entry->second.is_held = true;
      return true;
    }
    if (const auto hold = hold_expiries_.lower_bound({inode, 0});
        hold != hold_expiries_.end() && hold->first.first == inode) {
      return false;
    }
    if (released_inodes_.get_generation_size() >= kReleasedGenerationSize) {
      released_inodes_.start_generation();
    }
    released_inodes_.find_or_insert(inode);
    state.held_inodes.erase(inode);
    return true;
  });
  return state.held_inodes.size() != previous_count;
}

}  // namespace exnode::client
