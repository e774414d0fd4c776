#include "raft/host/engine_runner.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/random.h"
#include "raft/host/methods.h"

namespace exnode::raft {

namespace {

/// No caller waits for a follower's entries, so they are applied in batches. A later dispatch, at
/// the latest that of a tick, wakes the thread for those that are left.
constexpr Duration kFollowerApplyInterval = 10ms;

void wake_apply_thread(GroupSignals& signals) {
  if (!signals.driver->has_task()) return;
  if (!signals.driver->has_urgent_task()) {
    const TimePoint now = Clock::now();
    if (now < signals.next_follower_wake_time) return;
    signals.next_follower_wake_time = now + kFollowerApplyInterval;
  }
  signals.task_ready.notify_one();
}

/// A write that hangs adds a sample this often, so that an alert need not wait for its end.
constexpr Duration kUnfinishedWriteSampleInterval = 1s;

prometheus::Histogram& get_sync_latency() {
  static prometheus::Histogram& histogram = get_latency_histogram(
      "exnode_raft_log_sync_seconds", "Time to write and sync one batch of the Raft log.");
  return histogram;
}

}  // namespace

void exit_on_error(const Status& status, std::string_view operation) {
  if (status) return;
  exit_on_storage_failure(fmt::format("raft: cannot {}: {}", operation, status.error()));
}

EngineRunner::EngineRunner(HostOptions options, rpc::Runtime& runtime, rpc::Credentials credentials)
    : options_(std::move(options)), runtime_(runtime), credentials_(std::move(credentials)) {}

Result<StoredNode> EngineRunner::recover() {
  const size_t file_bytes = options_.tuning.log_file_bytes;
  pacer_ = TRY(DeviceScheduler::open({.state_file = options_.pacing_state_file}));
  device_ = TRY(open_log_directory(options_.directory / "log", file_bytes));
  log_ = std::make_unique<SharedLog>(*device_, file_bytes, generate_random_id());
  StoredNode stored = TRY(log_->recover());
  if (stored.node != 0 && stored.node != options_.node_id) {
    return make_error(ErrorCode::kInvalidArgument, "{} belongs to node {}, not to node {}",
                      options_.directory.native(), stored.node, options_.node_id);
  }
  auto load_batch = [this](LogPosition position) {
    auto batch = log_->load_batch(position);
    if (!batch) exit_on_error(std::unexpected(batch.error()), "read the log");
    return *batch;
  };
  engine_ = std::make_unique<Engine>(Context{options_.node_id, options_.tuning, load_batch,
                                             std::mt19937_64(generate_random_id()), Clock::now()},
                                     stored, options_.advertised_address, log_->get_last_file());
  engine_->set_seen_entry_lookup(options_.find_seen_entry);
  engine_->set_handover_delay_lookup(options_.get_handover_delay);
  engine_->set_witness_provider(options_.witness_provider);
  return stored;
}

void EngineRunner::start(std::function<bool()> is_overloaded,
                         std::function<void(GroupId)> handle_missing_group) {
  {
    const Lock lock = lock_engine();
    handle_missing_group_ = std::move(handle_missing_group);
    is_running_ = true;
    engine_->start();
  }
  log_thread_ = std::thread([this] { run_log_thread(); });
  pthread_setname_np(log_thread_.native_handle(), "raft-log");
  tick_timer_ = runtime_.start_periodic_timer(options_.tuning.tick_interval,
                                              [this, is_overloaded = std::move(is_overloaded)] {
                                                Lock lock = lock_engine();
                                                engine_->set_overloaded(is_overloaded());
                                                engine_->handle_tick();
                                                sample_unfinished_write();
                                                dispatch(lock);
                                              });
}

void EngineRunner::stop() {
  tick_timer_.cancel();
  Lock lock(mutex_);
  if (engine_) engine_->request_peer_write();
  is_running_ = false;
  lock.unlock();
  write_ready_.notify_one();
  if (log_thread_.joinable()) log_thread_.join();
  lock.lock();
  dispatched_.wait(lock, [&] { return !is_sending_; });
  channels_.clear();
  engine_.reset();
  log_.reset();
  device_.reset();
}

EngineRunner::Lock EngineRunner::lock_engine() {
  Lock lock(mutex_);
  if (engine_) update_time();
  return lock;
}

void EngineRunner::handle_envelope(const pb::RaftEnvelope& envelope) {
  if (envelope.has_application_requests()) record_replicated_request();
  Lock lock = lock_engine();
  if (!is_running_) return;
  engine_->handle_envelope(envelope);
  for (const GroupId group : engine_->take_missing_groups()) handle_missing_group_(group);
  dispatch(lock);
}

void EngineRunner::attach_group(GroupId group, GroupSignals& signals) {
  signals.driver = engine_->find_driver(group);
  groups_[group] = &signals;
}

GroupSignals* EngineRunner::find_signals(GroupId group) {
  auto found = groups_.find(group);
  return found == groups_.end() ? nullptr : found->second;
}

void EngineRunner::dispatch(Lock& lock) {
  if (!is_running_) return;
  std::ranges::move(engine_->flush(), std::back_inserter(unsent_envelopes_));
  // A lease is withdrawn here, before any message that could start another term is sent.
  for (auto& [group, signals] : groups_) {
    signals->lease_expiry = signals->driver->get_lease_expiry();
    signals->leader = signals->driver->get_replica().get_leader();
    wake_apply_thread(*signals);
  }
  if (engine_->has_log_write()) wake_log_thread();
  std::ranges::move(engine_->take_witness_requests(), std::back_inserter(unsent_witness_requests_));
  if (!is_sending_) send_envelopes(lock);
  dispatched_.notify_all();
}

void EngineRunner::send_witness_request(const pb::WitnessRequest& request) {
  options_.witness_provider->send_request(
      request, [weak = weak_from_this(), request](const Result<pb::WitnessRecord>& reply) {
        const auto self = weak.lock();
        if (!self) return;
        Lock lock = self->lock_engine();
        if (!self->is_running_) return;
        self->engine_->handle_witness_reply(request, reply);
        self->dispatch(lock);
      });
}

void EngineRunner::send_envelopes(Lock& lock) {
  is_sending_ = true;
  while (!unsent_envelopes_.empty() || !unsent_witness_requests_.empty()) {
    const auto witness_requests = std::exchange(unsent_witness_requests_, {});
    std::vector<pb::RaftEnvelope> envelopes = std::exchange(unsent_envelopes_, {});
    absl::InlinedVector<rpc::Channel*, 8> channels;
    for (const pb::RaftEnvelope& envelope : envelopes) {
      channels.push_back(get_channel(envelope.recipient()));
    }
    lock.unlock();
    for (size_t index = 0; index < envelopes.size(); ++index) {
      envelopes[index].set_has_application_requests(has_application_requests());
      options_.prepare_envelope(envelopes[index]);
      if (channels[index] != nullptr) channels[index]->send(kEnvelopeMethod, envelopes[index]);
    }
    envelopes.clear();
    for (const pb::WitnessRequest& request : witness_requests) send_witness_request(request);
    lock.lock();
  }
  is_sending_ = false;
  update_time();
}

rpc::Channel* EngineRunner::get_channel(NodeId node) {
  const std::string& address = engine_->get_peer_table().get_peers().at(node).address;
  if (address.empty()) return nullptr;
  std::unique_ptr<rpc::Channel>& channel = channels_[node];
  if (!channel || channel->get_address() != address) {
    channel =
        std::make_unique<rpc::Channel>(runtime_, credentials_, address, options_.channel_options);
  }
  return channel.get();
}

std::unique_ptr<rpc::Channel> EngineRunner::open_channel(NodeId node) {
  const Lock lock = lock_engine();
  const auto& peers = engine_->get_peer_table().get_peers();
  auto found = peers.find(node);
  if (found == peers.end()) return nullptr;
  return std::make_unique<rpc::Channel>(runtime_, credentials_, found->second.address,
                                        options_.channel_options);
}

void EngineRunner::wait_for_log_write(Lock& lock) {
  const uint64_t write_count = started_write_count_ + (engine_->has_log_write() ? 1 : 0);
  wake_log_thread();
  dispatched_.wait(lock, [&] { return finished_write_count_ >= write_count; });
}

void EngineRunner::run_log_thread() {
  enable_polling();
  Lock lock(mutex_);
  while (true) {
    write_ready_.wait_adaptively(lock, [&] { return !is_running_ || engine_->has_log_write(); });
    if (!engine_->has_log_write()) return;
    write_log(lock);
  }
}

void EngineRunner::sample_unfinished_write() {
  const TimePoint now = Clock::now();
  if (started_write_count_ != finished_write_count_ &&
      now - write_sample_time_ >= kUnfinishedWriteSampleInterval)
    get_sync_latency().Observe(get_seconds(now - std::exchange(write_sample_time_, now)));
}

void EngineRunner::write_log(Lock& lock) {
  update_time();
  LogWrite write = engine_->start_log_write(log_->is_file_start());
  ++started_write_count_;
  write_sample_time_ = Clock::now();
  dispatch(lock);  // The followers write the new entries while this node does.
  lock.unlock();
  const TimePoint start_time = Clock::now();
  const DeviceScheduler::Request request = pacer_->start_request(RequestClass::kLogWrite);
  const Result<LogPosition> position = log_->append_batch(write.batch);
  pacer_->finish_request(request);
  if (!position) exit_on_error(std::unexpected(position.error()), "write the log");
  get_sync_latency().Observe(get_seconds(Clock::now() - start_time));
  lock = lock_engine();
  engine_->finish_log_write(*position);
  ++finished_write_count_;
  dispatch(lock);
  lock.unlock();
  write.batch = {};
  exit_on_error(log_->release_files_before(write.first_needed_file), "recycle a log file");
  lock.lock();
}

}  // namespace exnode::raft
