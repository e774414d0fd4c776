#include "meta/leader/service_runner.h"

#include <algorithm>

#include "common/random.h"
#include "meta/leader/shard_leader.h"

namespace exnode::meta {
namespace {

constexpr size_t kMaxQueuedCallCount = 8192;
constexpr Duration kShardCallTimeout = 3s;

/// Answers kNotLeader if it is destroyed without a reply, or if the term has ended, because the
/// reply may then reflect entries of a later term.
class OpenCall {
 public:
  OpenCall(ShardId shard, uint64_t index, std::stop_token stop_token, MetaCallback callback)
      : shard_(shard),
        index_(index),
        stop_token_(std::move(stop_token)),
        callback_(std::move(callback)) {}
  OpenCall(OpenCall&& other) noexcept
      : shard_(other.shard_),
        index_(other.index_),
        stop_token_(std::move(other.stop_token_)),
        callback_(std::exchange(other.callback_, nullptr)) {}
  ~OpenCall() {
    if (callback_) callback_(make_reply(make_not_leader_error(shard_)));
  }

  void operator()(Result<std::string> body) {
    if (stop_token_.stop_requested()) body = make_not_leader_error(shard_);
    pb::MetaReply reply = make_reply(std::move(body));
    if (!reply.has_error()) reply.set_index(index_);
    std::exchange(callback_, nullptr)(std::move(reply));
  }

 private:
  ShardId shard_;
  uint64_t index_;
  std::stop_token stop_token_;
  MetaCallback callback_;
};

}  // namespace

ServiceRunner::ServiceRunner(NodeContext& node, ShardId shard, const Registry::Service& type,
                             std::shared_ptr<const RocksStore> store,
                             std::weak_ptr<ShardLeader> leader)
    : node_(node),
      shard_(shard),
      type_(type),
      store_(std::move(store)),
      leader_(std::move(leader)),
      strand_((type.is_monitor ? node.monitor_workers : node.workers).create_strand()),
      random_(generate_random_id()) {}

void ServiceRunner::start() {
  post([this] { service_ = type_.create(*this); });
  post_tick();
}

void ServiceRunner::stop() {
  stop_source_.request_stop();
  strand_([self = shared_from_this()] { self->service_.reset(); });
}

void ServiceRunner::post(std::move_only_function<void()> function) {
  if (stop_source_.stop_requested()) return;
  strand_([self = shared_from_this(), function = std::move(function)]() mutable {
    if (!self->stop_source_.stop_requested()) function();
  });
}

void ServiceRunner::post_tick() {
  if (is_tick_queued_.exchange(true)) return;
  post([this] {
    is_tick_queued_ = false;
    service_->tick();
  });
}

void ServiceRunner::post_events(const std::vector<std::any>& events) {
  std::vector<std::any> selected;
  std::ranges::copy_if(events, std::back_inserter(selected), [&](const std::any& event) {
    return std::ranges::count(type_.event_types, std::type_index(event.type())) > 0;
  });
  if (selected.empty()) return;
  post([this, selected = std::move(selected)] {
    for (const std::any& event : selected) service_->handle_event(event);
  });
}

void ServiceRunner::post_call(const Registry::Handler& handler, Caller caller, std::string body,
                              MetaCallback callback) {
  if (queued_call_count_ >= kMaxQueuedCallCount) {
    return callback(make_reply(
        make_error(ErrorCode::kBusy, "shard {} has {} queued calls", shard_, kMaxQueuedCallCount)));
  }
  ++queued_call_count_;
  OpenCall call(shard_, store_->get_snapshot()->get_index(), stop_source_.get_token(),
                std::move(callback));
  post([this, &handler, caller = std::move(caller), body = std::move(body),
        call = std::move(call)]() mutable {
    --queued_call_count_;
    handler.call(*service_, caller, body, std::move(call));
  });
}

std::vector<NodeId> ServiceRunner::list_lagging_replicas() const {
  std::vector<NodeId> nodes;
  const auto leader = leader_.lock();
  if (!leader) return nodes;
  for (const raft::MemberStatus& member : leader->get_group().get_status().members) {
    if (!member.is_voter || !member.is_reachable || member.has_apply_backlog) {
      nodes.push_back(member.node);
    }
  }
  return nodes;
}

bool ServiceRunner::has_foreground() const {
  constexpr Duration kForegroundTimeout = 250ms;
  return Clock::now() < node_.foreground_time.load() + kForegroundTimeout;
}

bool ServiceRunner::has_unlogged_rollback() const {
  const auto leader = leader_.lock();
  return leader && leader->has_unlogged_rollback();
}

bool ServiceRunner::has_depot_reported(const pb::DepotInfo& depot) const {
  if (!node_.find_depot_report_time) return true;
  const std::optional<TimePoint> report_time = node_.find_depot_report_time(depot.name());
  // A depot renews at least this often.
  return report_time && Clock::now() >= *report_time + get_cluster()->get_lease_period() / 4;
}

void ServiceRunner::signal_session(SessionId session, op::Signal signal) {
  if (const auto leader = leader_.lock()) leader->signal_session(session, signal);
}

void ServiceRunner::send_unlinked_inodes(SessionId session, const std::string& inodes) {
  if (const auto leader = leader_.lock()) leader->send_unlinked_inodes(session, inodes);
}

void ServiceRunner::wait_for_revocations(const LeaseKey& key,
                                         std::move_only_function<void()> function) {
  const auto leader = leader_.lock();
  if (!leader) return;
  leader->wait_for_revocations(key,
                               [weak = weak_from_this(), function = std::move(function)]() mutable {
                                 if (const auto self = weak.lock()) self->post(std::move(function));
                               });
}

void ServiceRunner::confirm_applied_entries(std::move_only_function<void(Status)> callback) {
  const auto leader = leader_.lock();
  if (!leader) return;
  pb::MetaReply reply;
  reply.set_index(get_applied_index());
  auto done = bind_to_strand([callback = std::move(callback)](Result<std::string> body) mutable {
    callback(body ? Status() : std::unexpected(std::move(body.error())));
  });
  leader->send_confirmed_reply(std::move(reply),
                               [done = std::move(done)](const pb::MetaReply& outcome) mutable {
                                 if (outcome.has_error())
                                   return done(std::unexpected(rpc::decode_error(outcome.error())));
                                 done(std::string());
                               });
}

ReplyCallback<std::string> ServiceRunner::bind_to_strand(ReplyCallback<std::string> callback) {
  return
      [weak = weak_from_this(), callback = std::move(callback)](Result<std::string> body) mutable {
        const auto self = weak.lock();
        if (!self) return;
        self->post([callback = std::move(callback), body = std::move(body)]() mutable {
          callback(std::move(body));
        });
      };
}

void ServiceRunner::propose_raw(const op::Descriptor& operation, std::string body,
                                pb::Priority priority, ReplyCallback<std::string> callback) {
  const auto leader = leader_.lock();
  if (!leader) return;
  pb::MetaRequest request;
  request.set_operation(operation.id);
  request.set_body(std::move(body));
  request.set_priority(priority);
  leader->submit_command(std::move(request),
                         [done = bind_to_strand(std::move(callback))](pb::MetaReply reply) mutable {
                           if (reply.has_error())
                             return done(std::unexpected(rpc::decode_error(reply.error())));
                           done(std::move(*reply.mutable_body()));
                         });
}

void ServiceRunner::call_shard_raw(const op::Descriptor& operation, ShardId shard, std::string body,
                                   ReplyCallback<std::string> callback) {
  CHECK(operation.kind != op::Kind::kCommand);
  node_.client->call_raw_async(
      operation, shard, std::move(body),
      {.timeout = kShardCallTimeout, .stop_token = stop_source_.get_token()},
      bind_to_strand(std::move(callback)));
}

}  // namespace exnode::meta
