#include "migrator/queue_probe.h"

#include <map>
#include <mutex>

#include "client/data/depot_connection.h"
#include "common/metrics.h"
#include "pacing/queue_detector.h"

namespace exnode::migrator {
namespace {

constexpr Duration kProbeInterval = 40ms;
/// Between probes of a path whose last one was delayed.
constexpr Duration kRepeatInterval = 5ms;
constexpr Duration kProbeTimeout = 1s;
/// Each new path costs a TLS handshake, so the set changes slowly.
constexpr size_t kMaxPathCount = 4;
constexpr Duration kPathLifetime = 10s;

struct Path {
  std::optional<rpc::Channel> channel;
  DepotId depot = 0;
  TimePoint use_time;
  QueueDetector detector;
};

}  // namespace

struct QueueProbe::State : std::enable_shared_from_this<State> {
  State(rpc::Runtime& runtime, rpc::Credentials credentials, bool encrypt_remote_data)
      : runtime(runtime),
        credentials(std::move(credentials)),
        options(client::make_depot_channel_options(encrypt_remote_data)) {}

  /// A null `path` stands for the one that a copy has waited for last.
  void schedule_probe(Duration delay, std::shared_ptr<Path> path = nullptr) {
    runtime.post_after(delay, [weak_self = weak_from_this(), path = std::move(path)] {
      if (const auto self = weak_self.lock()) self->send_probe(path ? path : self->take_path());
    });
  }

  std::shared_ptr<Path> take_path() {
    const std::lock_guard lock(mutex);
    is_probing = next_path != nullptr;
    return std::move(next_path);
  }

  void send_probe(const std::shared_ptr<Path>& path) {
    if (!path) return;
    path->channel->call_async(client::kDepotRead, client::make_probe_request(path->depot),
                              kProbeTimeout,
                              [weak_self = weak_from_this(), path,
                               start_time = Clock::now()](const Result<pb::ReadReply>& reply) {
                                const auto self = weak_self.lock();
                                if (!self) return;
                                if (!reply && reply.error().code == ErrorCode::kUnavailable) {
                                  return self->schedule_probe(kProbeInterval);
                                }
                                self->record_round_trip(path, Clock::now() - start_time);
                              });
  }

  void record_round_trip(const std::shared_ptr<Path>& path, Duration round_trip_time) {
    const QueueDetector::Verdict verdict = path->detector.add_sample(round_trip_time);
    if (verdict == QueueDetector::Verdict::kUncertain) return schedule_probe(kRepeatInterval, path);
    if (verdict == QueueDetector::Verdict::kQueue) {
      static auto& detections = get_counter("exnode_link_shared_queues_total",
                                            "Times that unmarked probes met a standing queue");
      detections.Increment();
      path->channel->record_shared_queue();
    }
    schedule_probe(kProbeInterval);
  }

  rpc::Runtime& runtime;
  const rpc::Credentials credentials;
  const rpc::ChannelOptions options;
  std::mutex mutex;
  std::map<std::string, std::shared_ptr<Path>> paths;  // By address.
  std::shared_ptr<Path> next_path;
  bool is_probing = false;  // A probe is scheduled or pending.
};

QueueProbe::QueueProbe(rpc::Runtime& runtime, rpc::Credentials credentials,
                       bool encrypt_remote_data)
    : state_(std::make_shared<State>(runtime, std::move(credentials), encrypt_remote_data)) {}

void QueueProbe::add_candidate(DepotId depot, const std::string& address) {
  State& state = *state_;
  const TimePoint now = Clock::now();
  const std::lock_guard lock(state.mutex);
  std::erase_if(state.paths,
                [&](const auto& entry) { return now - entry.second->use_time > kPathLifetime; });
  if (state.paths.size() < kMaxPathCount && !state.paths.contains(address)) {
    const auto path = state.paths[address] = std::make_shared<Path>();
    path->channel.emplace(state.runtime, state.credentials, address, state.options);
    path->depot = depot;
    path->use_time = now;
  }
  auto entry = state.paths.find(address);
  if (entry != state.paths.end()) {
    entry->second->use_time = now;
    state.next_path = entry->second;
  } else if (!state.next_path) {  // Every path includes this host's own link.
    entry = state.paths.upper_bound(address);
    state.next_path = (entry != state.paths.end() ? entry : state.paths.begin())->second;
  }
  if (!std::exchange(state.is_probing, true)) state.schedule_probe({});
}

}  // namespace exnode::migrator
