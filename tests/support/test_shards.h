#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <random>

#include "meta/shard.h"
#include "meta/store/memory_store.h"
#include "protocol/operations/session.h"
#include "support/command_size.h"

namespace exnode::meta {

/// Returns a map with `shard_count` shards, a lease period of 20 s, the policies mirror (1),
/// capacity (2) and archive (3), and 6 + 12 + 16 depots in two rooms.
inline pb::ClusterMap make_test_map(uint32_t shard_count) {
  pb::ClusterMap map;
  map.set_version(1);
  map.set_cluster_id(1);
  map.set_lease_period_ms(20'000);
  pb::CapabilityKey& key = *map.add_capability_keys();
  key.set_id(1);
  key.set_secret(std::string(32, 'k'));
  for (ShardId shard = 0; shard < shard_count; ++shard) map.add_shards()->set_id(shard);
  const auto add_tier = [&](const char* policy_name, const char* tier, uint32_t data_count,
                            uint32_t parity_count, uint32_t room_count, int depot_count) {
    pb::Policy& policy = *map.add_policies();
    policy.set_id(map.policies_size());
    policy.set_name(policy_name);
    policy.set_tier(tier);
    policy.set_data_count(data_count);
    policy.set_parity_count(parity_count);
    policy.set_room_count(room_count);
    policy.set_cell_size(64 * 1024);
    for (int index = 0; index < depot_count; ++index) {
      pb::DepotInfo& depot = *map.add_depots();
      depot.set_id(map.depots_size());
      depot.set_name(fmt::format("{}{}", tier, index));
      depot.set_host(depot.name());
      depot.set_room(index % 2 == 0 ? "a" : "b");
      depot.set_tier(tier);
      depot.set_capacity_bytes(uint64_t{1} << 40);
      depot.set_free_bytes(depot.capacity_bytes());
    }
  };
  add_tier("mirror", "ssd", 1, 2, 0, 6);
  add_tier("capacity", "capacity", 6, 3, 0, 12);
  add_tier("archive", "archive", 10, 4, 2, 16);
  return map;
}

/// Runs the shards of a cluster map deterministically on one thread, with a manual clock.
class TestShards {
 public:
  enum class Delivery : uint8_t { kDeliver, kDropRequest, kDropReply, kDuplicate };

  /// `registry` holds the modules under test; the session commands are added here.
  /// Shards start at the map's `format_version`, or at the newest if it has none.
  TestShards(Registry registry, pb::ClusterMap map, uint64_t seed = 1)
      : registry_(std::move(registry)), random_(seed) {
    register_sessions(registry_);
    set_cluster(std::move(map));
    run_until_idle();
  }
  ~TestShards() {
    for (Shard& shard : shards_) shard.services.clear();
  }

  /// Replaces the cluster view, starts the shards that it adds and raises their format version.
  void set_cluster(pb::ClusterMap map) {
    if (map.format_version() == 0) map.set_format_version(op::kFormatVersion);
    pb::FormatVersion format;
    format.set_version(map.format_version());
    cluster_ = std::make_shared<ClusterView>(std::move(map));
    for (ShardId shard = 0; shard < cluster_->get_shard_count(); ++shard) {
      const bool is_new = shard == shards_.size();
      if (is_new) shards_.emplace_back();
      if (get_format_version(get_store(shard)) < format.version()) {
        apply_entry(shard, make_entry(op::kRaiseShardFormat, format.SerializeAsString()),
                    [](auto) {});
      }
      if (!is_new) continue;
      apply_entry(shard, make_entry(op::kInitializeShard, cluster_->get_map().SerializeAsString()),
                  [](auto) {});
      restart_leader(shard);
    }
  }
  const ClusterView& get_cluster() const { return *cluster_; }

  SessionId open_session(ShardId shard, bool is_mount = true) {
    pb::Session request;
    request.set_nonce(++last_sequence_);
    request.set_is_mount(is_mount);
    return call(op::kOpenSession, shard, request).value().session();
  }
  void close_session(SessionId session) {
    CHECK(call(op::kCloseSession, get_shard(session), {}, {.session = session}));
  }

  /// Calls like a client: runs all queued work, and advances the clock while the reply is
  /// outstanding (kTimeout after 60 s). kBusy is returned, not retried. A kCommand needs a session
  /// in `caller` only if it defers its reply or reads the session.
  template <typename Request, typename Reply>
  Result<Reply> call(const op::Operation<Request, Reply>& operation, ShardId shard,
                     const std::type_identity_t<Request>& request, const Caller& caller = {}) {
    auto reply = std::make_shared<std::optional<Result<Reply>>>();
    call_async(operation, shard, request, caller,
               [reply](Result<Reply> result) { *reply = std::move(result); });
    if (!run_until([&] { return reply->has_value(); })) {
      return make_error(ErrorCode::kTimeout, "no reply to {}", operation.name);
    }
    return std::move(**reply);
  }

  /// Only queues the request. A deferred reply survives a leader restart, as clients retry.
  template <typename Request, typename Reply>
  void call_async(const op::Operation<Request, Reply>& operation, ShardId shard,
                  const std::type_identity_t<Request>& request, const Caller& caller,
                  std::type_identity_t<ReplyCallback<Reply>> callback) {
    call_raw_async(operation.id, shard, request.SerializeAsString(), caller,
                   [callback = std::move(callback)](Result<std::string> reply) mutable {
                     if (!reply) return callback(std::unexpected(std::move(reply.error())));
                     callback(parse_record<Reply>(*reply));
                   });
  }

  void call_raw_async(uint32_t operation, ShardId shard, std::string body, const Caller& caller,
                      ReplyCallback<std::string> callback) {
    tasks_.emplace_back([=, this, callback = std::move(callback)]() mutable {
      dispatch_request(operation, shard, body, caller, std::move(callback));
    });
  }

  /// Runs one queued task: a request, proposal, event, callback or tick. False if there is none.
  bool run_one_task() {
    if (tasks_.empty()) return false;
    auto task = std::move(tasks_.front());
    tasks_.pop_front();
    task();
    return true;
  }
  void run_until_idle() {
    while (run_one_task()) {
    }
  }

  /// Advances in steps of kTickInterval, with a tick of every service and all work after each.
  void advance_time(Duration duration) {
    run_until_idle();
    for (const TimePoint end = time_ + duration; time_ < end;) {
      time_ += std::min(kTickInterval, end - time_);
      for (Shard& shard : shards_) {
        for (const auto& service : shard.services) service->post_tick();
      }
      run_until_idle();
    }
  }

  /// Advances the clock until `is_done()` holds; returns false after `timeout`.
  bool run_until(const std::function<bool()>& is_done, Duration timeout = 60s) {
    run_until_idle();
    for (const TimePoint end = time_ + timeout; !is_done(); advance_time(kTickInterval)) {
      if (time_ >= end) return false;
    }
    return true;
  }

  /// Replaces the shard's services. Their queued proposals still commit, without callbacks, and
  /// their unanswered calls get kNotLeader.
  void restart_leader(ShardId shard) {
    shards_.at(shard).services.clear();
    for (const Registry::Service& type : registry_.services) {
      auto runner = std::make_shared<ServiceRunner>(*this, shard, type);
      shards_[shard].services.push_back(runner);
      runner->service = type.create(*runner);
      runner->post_tick();
    }
  }

  TimePoint get_time() const { return time_; }
  int64_t get_wall_time_ns() const {
    return 1'700'000'000'000'000'000 + (time_.time_since_epoch() + wall_clock_error) / 1ns;
  }
  /// The reference is valid until the shard's next command.
  const MemoryStore& get_store(ShardId shard) const { return *shards_.at(shard).store; }

  /// Runs `function` as if it were a command's handler, for set-up.
  void run_command(ShardId shard, const std::function<void(CommandContext&)>& function) {
    CommandContext context{get_mutable_store(shard), registry_.hooks, shard, ++shards_[shard].index,
                           get_wall_time_ns()};
    function(context);
    deliver_events(shard, context.events);
  }

  /// Decides the outcome of each LeaderContext::call_shard. A drop fails it with kUnavailable.
  std::function<Delivery(const op::Descriptor&, ShardId source, ShardId target)> call_filter;
  /// A service's proposal for which this returns false fails with kBusy.
  std::function<bool(const op::Descriptor&)> proposal_filter;
  Duration wall_clock_error{};
  // Effects since the test last cleared them.
  size_t max_command_bytes = 0;
  std::vector<LeaseKey> invalidated;
  std::vector<LeaseKey> lease_offers;
  std::vector<std::pair<SessionId, op::Signal>> signals;

 private:
  using RawCallback = ReplyCallback<std::string>;
  using Task = std::move_only_function<void()>;

  struct ServiceRunner final : LeaderContext, std::enable_shared_from_this<ServiceRunner> {
    ServiceRunner(TestShards& owner, ShardId shard, const Registry::Service& type)
        : owner(owner), shard(shard), type(type) {}

    ShardId get_shard_id() const override { return shard; }
    TimePoint get_time() const override { return owner.time_; }
    int64_t get_wall_time_ns() const override { return owner.get_wall_time_ns(); }
    uint64_t generate_random() override { return owner.random_(); }
    std::shared_ptr<const ClusterView> get_cluster() const override { return owner.cluster_; }
    std::shared_ptr<const Reader> get_snapshot() const override {
      return owner.shards_[shard].store;
    }
    uint64_t get_applied_index() const override { return owner.shards_[shard].index; }
    std::vector<NodeId> list_lagging_replicas() const override { return {}; }
    void signal_session(SessionId session, op::Signal signal) override {
      owner.signals.emplace_back(session, signal);
    }
    void post(Task function) override {
      owner.tasks_.emplace_back([self = weak_from_this(), task = std::move(function)]() mutable {
        if (!self.expired()) task();
      });
    }
    void post_tick() {
      post([this] { service->tick(); });
    }

    void propose_raw(const op::Descriptor& operation, std::string body, pb::Priority /*priority*/,
                     RawCallback callback) override {
      if (owner.proposal_filter && !owner.proposal_filter(operation)) {
        return bind(std::move(callback))(
            make_error(ErrorCode::kBusy, "{} was refused", operation.name));
      }
      owner.tasks_.emplace_back([&owner = owner, shard = shard, done = bind(std::move(callback)),
                                 entry = owner.make_entry(operation, body)]() mutable {
        owner.apply_entry(shard, entry, std::move(done));
      });
    }

    void call_shard_raw(const op::Descriptor& operation, ShardId target, std::string body,
                        RawCallback callback) override {
      CHECK(operation.kind != op::Kind::kCommand && (operation.callers & op::kMeta) != 0);
      const Delivery delivery =
          owner.call_filter ? owner.call_filter(operation, shard, target) : Delivery::kDeliver;
      const auto send_request = [&](RawCallback done) {
        owner.tasks_.emplace_back(
            [&owner = owner, id = operation.id, target, body, done = std::move(done)]() mutable {
              owner.dispatch_request(id, target, body, {.name = "meta"}, std::move(done));
            });
      };
      RawCallback done = bind(std::move(callback));
      if (delivery == Delivery::kDuplicate || delivery == Delivery::kDropReply) {
        send_request([](auto) {});
      }
      if (delivery == Delivery::kDeliver || delivery == Delivery::kDuplicate) {
        return send_request(std::move(done));
      }
      done(make_error(ErrorCode::kUnavailable, "{} was dropped", operation.name));
    }

    /// Returns a callback that posts `callback` if the service still exists.
    RawCallback bind(RawCallback callback) {
      return [self = weak_from_this(),
              callback = std::move(callback)](Result<std::string> reply) mutable {
        const auto runner = self.lock();
        if (!runner) return;
        runner->post([callback = std::move(callback), reply = std::move(reply)]() mutable {
          callback(std::move(reply));
        });
      };
    }

    ~ServiceRunner() override {
      service.reset();
      for (auto& [id, callback] : open_calls) {
        owner.tasks_.emplace_back([callback = std::move(callback)]() mutable {
          callback(make_error(ErrorCode::kNotLeader, "the leader restarted"));
        });
      }
    }

    TestShards& owner;
    ShardId shard;
    const Registry::Service& type;
    std::map<uint64_t, RawCallback> open_calls;
    std::unique_ptr<LeaderService> service;
  };

  struct Shard {
    std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>();
    uint64_t index = 0;
    std::vector<std::shared_ptr<ServiceRunner>> services;
  };

  pb::LogEntry make_entry(const op::Descriptor& operation, const std::string& body) const {
    pb::LogEntry entry;
    entry.set_operation(operation.id);
    entry.set_body(body);
    entry.set_time_ns(get_wall_time_ns());
    entry.set_monotonic_clock_id(1);
    entry.set_monotonic_time_ns(time_.time_since_epoch() / 1ns);
    return entry;
  }

  /// Copies the store if a service holds it as a snapshot.
  MemoryStore& get_mutable_store(ShardId shard) {
    auto& store = shards_.at(shard).store;
    if (store.use_count() > 1) store = std::make_shared<MemoryStore>(*store);
    return *store;
  }

  /// Returns a new sequence whose slot holds no deferred command of `session`.
  uint64_t allocate_sequence(SessionId session) {
    uint64_t slot = 0;
    while (std::ranges::any_of(deferred_, [&](const auto& entry) {
      return entry.first.first == session && entry.first.second % op::kCommandSlotCount == slot;
    })) {
      ++slot;
    }
    return ++last_sequence_ * op::kCommandSlotCount + slot;
  }

  void dispatch_request(uint32_t id, ShardId shard, const std::string& body, const Caller& caller,
                        RawCallback done) {
    const Registry::Handler& handler = registry_.handlers.at(id);
    if (handler.query) {
      QueryContext context{get_store(shard), *cluster_, shard, get_wall_time_ns(), caller};
      auto reply = handler.query(context, body);
      if (reply) std::ranges::move(context.lease_offers, std::back_inserter(lease_offers));
      return done(std::move(reply));
    }
    if (handler.call) return call_service(handler, shard, body, caller, std::move(done));
    if (const Status status =
            handler.admit ? handler.admit(get_store(shard), *cluster_, body) : Status();
        !status) {
      return done(std::unexpected(status.error()));
    }
    pb::LogEntry entry = make_entry(handler.descriptor, body);
    entry.set_session(caller.session);
    if (caller.user) entry.set_user(*caller.user);
    *entry.mutable_user_rights() = caller.rights;
    if (handler.descriptor.kind == op::Kind::kCommand) {
      entry.set_sequence(allocate_sequence(caller.session));
    }
    apply_entry(shard, entry, std::move(done));
  }

  void call_service(const Registry::Handler& handler, ShardId shard, const std::string& body,
                    const Caller& caller, RawCallback done) {
    for (const auto& runner : shards_.at(shard).services) {
      if (runner->type.type != handler.service_type) continue;
      const uint64_t call_id = ++last_sequence_;
      runner->open_calls.emplace(call_id, std::move(done));
      return handler.call(*runner->service, caller, body,
                          [weak = std::weak_ptr(runner), call_id](Result<std::string> reply) {
                            if (const auto self = weak.lock()) {
                              self->open_calls.extract(call_id).mapped()(std::move(reply));
                            }
                          });
    }
    CHECK(!"the operation's service is not registered");
  }

  void apply_entry(ShardId shard, const pb::LogEntry& entry, RawCallback done) {
    MemoryStore& store = get_mutable_store(shard);
    Overlay overlay(store);
    CommandOutcome outcome =
        apply_command(registry_, shard, overlay, ++shards_[shard].index, entry);
    const size_t byte_count = count_written_bytes(overlay);
    CHECK(byte_count <= kMaxCommandBytes);
    max_command_bytes = std::max(max_command_bytes, byte_count);
    store.write_changes(overlay);
    std::ranges::move(outcome.reply.invalidated, std::back_inserter(invalidated));
    std::ranges::move(outcome.lease_offers, std::back_inserter(lease_offers));
    deliver_events(shard, outcome.events);
    if (outcome.is_deferred) {
      deferred_.emplace(std::pair(entry.session(), entry.sequence()), std::move(done));
    } else {
      done(std::move(outcome.reply.body));
    }
    for (auto& [deferred, reply] : outcome.completed_replies) {
      auto waiter = deferred_.extract({deferred.session, deferred.sequence});
      if (waiter) waiter.mapped()(std::move(reply.body));
    }
  }

  void deliver_events(ShardId shard, const std::vector<std::any>& events) {
    for (const std::any& event : events) {
      for (const auto& runner : shards_[shard].services) {
        if (std::ranges::count(runner->type.event_types, std::type_index(event.type())) == 0) {
          continue;
        }
        runner->post([service = runner->service.get(), event] { service->handle_event(event); });
      }
    }
  }

  Registry registry_;
  std::mt19937_64 random_;
  TimePoint time_{1h};
  uint64_t last_sequence_ = 0;
  std::shared_ptr<const ClusterView> cluster_;
  std::deque<Task> tasks_;
  std::map<std::pair<SessionId, uint64_t>, RawCallback> deferred_;
  std::deque<Shard> shards_;
};

}  // namespace exnode::meta
