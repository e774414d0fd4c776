// Runs the real streams and controllers over simulated first-in, first-out links.
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <numeric>
#include <random>

#include "rpc/paced_stream.h"

namespace exnode::rpc {
namespace {

Duration to_duration(double seconds) { return std::chrono::duration_cast<Duration>(1s * seconds); }

struct Wire {
  double capacity = 0;
  TimePoint idle_time;
  double background_bytes = 0;

  /// Returns when `size` bytes that arrive at `now` have crossed.
  TimePoint add_bytes(size_t size, TimePoint now) {
    return idle_time = std::max(idle_time, now) + to_duration(static_cast<double>(size) / capacity);
  }
};

struct Host {
  Link link{.shared_queue_end_time = TimePoint::max()};
  Wire egress;
  Wire ingress;
  Duration clock_offset{};
  double foreground_rate = 100e3;  ///< Sent by jobs.
  bool has_requests = true;        ///< Otherwise those bytes are replies to probes.
  /// Of the threads that serve its streams.
  std::array<TimePoint, 4> pause_end_times{};
};

class Network {
 public:
  Network(size_t host_count, double capacity) : hosts(host_count) {
    for (Host& host : hosts) {
      host.egress.capacity = host.ingress.capacity = capacity;
      host.clock_offset = random_() % 10'000'000 * 1ms;
      run_jobs(host);
    }
  }

  /// Starts an endless transfer.
  void add_stream(size_t sender, size_t receiver) {
    End& source = connect_hosts(sender, receiver);
    source.pending_size = SIZE_MAX;
    events_.emplace(now_ + random_() % 50'000 * 1us, [this, &source] { send_pieces(source); });
  }

  /// Starts a migrator's worker, which writes stripes to nine hosts at a time.
  void add_worker(size_t sender) {
    Worker& worker = workers_.emplace_back(sender);
    start_batch(worker);
    start_batch(worker);
  }

  /// Stops the host's link, and each of its threads, for about `share` of the time, and for 85% of
  /// some half seconds. The pauses have a heavy tail.
  void add_stolen_time(Host& host, double share) {
    const auto schedule_pauses = [&, seed = random_()](std::function<void(Duration)> start_pause) {
      schedule_pause(share, seed, std::move(start_pause));
    };
    schedule_pauses([this, &host](Duration duration) {
      for (Wire* wire : {&host.egress, &host.ingress}) {
        wire->idle_time = std::max(wire->idle_time, now_) + duration;
      }
    });
    for (TimePoint& end_time : host.pause_end_times) {
      schedule_pauses([this, &end_time](Duration duration) { end_time = now_ + duration; });
    }
  }

  /// Resets the byte counts and runs. Returns the p99 of the queues that the jobs met.
  Duration run_for(Duration duration) {
    delays_.clear();
    for (Host& host : hosts) host.egress.background_bytes = host.ingress.background_bytes = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    std::ranges::sort(delays_);
    return delays_[delays_.size() * 99 / 100];
  }

  std::deque<Host> hosts;
  Duration propagation_delay = 100us;
  Duration mean_jitter{};  ///< Exponentially distributed, and added to `propagation_delay`.

 private:
  struct End {
    End(Host& owner, size_t peer_index, size_t thread_index)
        : host(owner),
          stream(owner.link, peer_index),
          pause_end_time(owner.pause_end_times[thread_index % owner.pause_end_times.size()]) {}

    Host& host;
    PacedStream stream;
    const TimePoint& pause_end_time;
    size_t pending_size = 0;
    bool is_socket_full = false;
    End* peer = nullptr;
    TimePoint wake_time = TimePoint::max();
    TimePoint arrival_time;  ///< Of the last piece that it has sent.
    uint64_t queued_size = 0;
    uint64_t delivered_size = 0;
    /// With the `delivered_size` that completes each.
    std::deque<std::pair<uint64_t, std::function<void()>>> appends;
  };
  struct Worker {
    size_t host_index = 0;
    size_t batch_count = 0;
    std::vector<size_t> receivers;
  };

  End& connect_hosts(size_t sender, size_t receiver) {
    End& source = ends_.emplace_back(hosts[sender], receiver, ends_.size() / 2);
    End& sink = ends_.emplace_back(hosts[receiver], sender, sender);
    source.peer = &sink;
    sink.peer = &source;
    return source;
  }

  void start_batch(Worker& worker) {
    constexpr size_t kAppendSize = 700 * kKiB;
    if (worker.batch_count++ % 8 == 0) {
      worker.receivers.resize(hosts.size());
      std::iota(worker.receivers.begin(), worker.receivers.end(), 0);
      std::erase(worker.receivers, worker.host_index);
      std::ranges::shuffle(worker.receivers, random_);
      worker.receivers.resize(9);
    }
    const auto pending_count = std::make_shared<size_t>(worker.receivers.size());
    for (const size_t receiver : worker.receivers) {
      End*& source = sources_[{worker.host_index, receiver}];
      if (source == nullptr) source = &connect_hosts(worker.host_index, receiver);
      source->pending_size += kAppendSize;
      source->appends.emplace_back(source->queued_size += kAppendSize, [=, this, &worker] {
        if (--*pending_count == 0) start_batch(worker);
      });
      send_pieces(*source);
    }
  }

  void schedule_pause(double share, size_t seed, std::function<void(Duration)> start_pause) {
    constexpr double kMeanPauseSeconds = 0.004;
    const double pause_seconds =
        kMeanPauseSeconds * std::lognormal_distribution<double>(-0.5, 1)(random_);
    const size_t epoch_hash =
        std::hash<std::string>()(std::to_string(seed + now_.time_since_epoch() / 500ms));
    const bool is_starved = static_cast<double>(epoch_hash % 1000) < 200 * share;
    const double current_share = is_starved ? 0.85 : share;
    const double run_seconds = kMeanPauseSeconds * (1 / current_share - 1) *
                               std::exponential_distribution<double>()(random_);
    start_pause(to_duration(pause_seconds));
    events_.emplace(now_ + to_duration(pause_seconds + run_seconds),
                    [=, this] { schedule_pause(share, seed, start_pause); });
  }

  void run_jobs(Host& host) {
    constexpr Duration kInterval = 2ms;
    const auto size = static_cast<size_t>(host.foreground_rate * get_seconds(kInterval));
    delays_.push_back(std::max({host.egress.idle_time, host.ingress.idle_time, now_}) - now_);
    if (size != 0) {
      host.link.record_job_bytes(&Link::outgoing, size, host.has_requests,
                                 now_ + host.clock_offset);
      host.egress.add_bytes(size, now_);
    }
    events_.emplace(now_ + kInterval, [this, &host] { run_jobs(host); });
  }

  void send_pieces(End& end) {
    if (now_ < end.pause_end_time) {
      events_.emplace(end.pause_end_time, [this, &end] { send_pieces(end); });
      return;
    }
    while (const auto header = end.stream.start_piece(end.is_socket_full ? 0 : end.pending_size,
                                                      now_ + end.host.clock_offset)) {
      end.pending_size -= header->size;
      end.host.egress.background_bytes += header->size;
      const TimePoint start_time = std::max(end.host.egress.idle_time, now_);
      const TimePoint end_time = end.host.egress.add_bytes(header->size + sizeof *header, now_);
      const Duration jitter =
          to_duration(get_seconds(mean_jitter) * std::exponential_distribution<double>()(random_));
      end.arrival_time = std::max(end.arrival_time, start_time + propagation_delay + jitter);
      events_.emplace(end.arrival_time, [this, &peer = *end.peer, header] {
        events_.emplace(std::max(peer.host.ingress.idle_time, now_),
                        [this, &peer, header] { receive_piece(peer, *header); });
        peer.host.ingress.add_bytes(header->size + sizeof *header, now_);
      });
      if (header->size < kMiB) continue;
      end.is_socket_full = true;
      events_.emplace(end_time, [this, &end] {
        end.is_socket_full = false;
        send_pieces(end);
      });
    }
    const TimePoint wake_time = end.stream.get_wake_time();
    if (std::exchange(end.wake_time, wake_time) == wake_time || wake_time == TimePoint::max())
      return;
    events_.emplace(wake_time - end.host.clock_offset, [this, &end] { send_pieces(end); });
  }

  void receive_piece(End& end, const PieceHeader& header) {
    if (now_ < end.pause_end_time) {
      events_.emplace(end.pause_end_time, [this, &end, header] { receive_piece(end, header); });
      return;
    }
    auto bytes = std::bit_cast<std::array<char, sizeof header>>(header);
    end.stream.receive_bytes(0, bytes, now_ + end.host.clock_offset);
    end.stream.receive_bytes(header.size, {}, now_ + end.host.clock_offset);
    end.host.ingress.background_bytes += header.size;
    End& source = *end.peer;
    source.delivered_size += header.size;
    while (!source.appends.empty() && source.appends.front().first <= source.delivered_size) {
      events_.emplace(now_ + propagation_delay, std::move(source.appends.front().second));
      source.appends.pop_front();
    }
    send_pieces(end);
  }

  std::mt19937 random_{1};
  TimePoint now_{1h};
  std::multimap<TimePoint, std::function<void()>> events_;
  std::deque<End> ends_;
  std::deque<Worker> workers_;
  std::map<std::pair<size_t, size_t>, End*> sources_;  // The workers', by sender and receiver.
  std::vector<Duration> delays_;
};

void expect_paced_share(const Wire& wire, Duration duration) {
  EXPECT_NEAR(wire.background_bytes / get_seconds(duration) / wire.capacity, 0.75, 0.12);
}

/// Host 0 exchanges bytes with nine others.
Network& connect_star(Network& network, bool is_sending) {
  for (size_t index = 1; index < 10; ++index) {
    is_sending ? network.add_stream(0, index) : network.add_stream(index, 0);
  }
  return network;
}

TEST(LinkSimulationTest, FindsTheCapacityOfEitherDirectionAtAnySpeed) {
  for (const double capacity : {12e6, 50e6, 1250e6}) {
    for (const bool is_sending : {true, false}) {
      SCOPED_TRACE(testing::Message() << "capacity=" << capacity << " is_sending=" << is_sending);
      Network network(10, capacity);
      connect_star(network, is_sending).run_for(8s);
      EXPECT_LT(network.run_for(2s), 2ms);
      expect_paced_share(is_sending ? network.hosts[0].egress : network.hosts[0].ingress, 2s);
    }
  }
}

TEST(LinkSimulationTest, SendersGetEqualShares) {
  Network network(10, 50e6);
  connect_star(network, false).run_for(4s);
  network.run_for(2s);
  const double share = network.hosts[0].ingress.background_bytes / 9;
  for (size_t index = 1; index < 10; ++index) {
    EXPECT_NEAR(network.hosts[index].egress.background_bytes, share, share / 20);
  }
}

TEST(LinkSimulationTest, YieldsToJobsDownToTheFloorAndTakesAnIdleLink) {
  Network network(10, 50e6);
  Host& host = network.hosts[0];
  connect_star(network, true).run_for(4s);
  host.foreground_rate = 45e6;
  network.run_for(200ms);
  EXPECT_LT(network.run_for(1s), 2ms);
  EXPECT_NEAR(host.egress.background_bytes, LinkController::kMinBackgroundRate, 0.2e6);
  host.foreground_rate = 100e3;
  network.run_for(500ms);
  network.run_for(1s);
  expect_paced_share(host.egress, 1s);
  for (Host& other : network.hosts) other.foreground_rate = 0;
  network.run_for(3s);
  network.run_for(1s);
  EXPECT_GT(host.egress.background_bytes, 0.95 * host.egress.capacity);
}

TEST(LinkSimulationTest, UsesWhatSteadyJobsLeaveOfAFastLink) {
  Network network(10, 500e6);
  Host& host = network.hosts[0];
  host.foreground_rate = 100e6;  // Above the initial rate.
  connect_star(network, true).run_for(6s);
  EXPECT_LT(network.run_for(1s), 2ms);
  EXPECT_NEAR(host.egress.background_bytes, 275e6, 60e6);
}

TEST(LinkSimulationTest, TakesNoPauseForTheCapacity) {
  Network network(10, 200e6);
  Wire& wire = network.hosts[0].egress;
  connect_star(network, true);
  std::mt19937 random(3);
  for (int count = 0; count < 100; ++count) {
    network.run_for(60ms);
    wire.idle_time += 5ms + random() % 10 * 1ms;
    network.run_for(16ms);
    wire.idle_time += 10ms + random() % 10 * 1ms;
  }
  EXPECT_GT(network.hosts[0].link.outgoing.get_rate(), wire.capacity / 2);
}

TEST(LinkSimulationTest, FollowsAChangingCapacity) {
  Network network(10, 100e6);
  Wire& wire = network.hosts[0].egress;
  connect_star(network, true).run_for(4s);
  wire.capacity = 40e6;
  network.run_for(1s);
  EXPECT_LT(network.run_for(500ms), 2ms);
  expect_paced_share(wire, 500ms);
  wire.capacity = 100e6;
  network.run_for(5s);
  network.run_for(1s);
  expect_paced_share(wire, 1s);
}

TEST(LinkSimulationTest, StaysStableOn600HostsOfMixedSpeeds) {
  constexpr size_t kSenderCount = 60;
  Network network(600, 50e6);
  std::mt19937 random(2);
  for (size_t sender = 0; sender < kSenderCount; ++sender) {
    network.hosts[sender].egress.capacity = 20e6 + 1e6 * static_cast<double>(random() % 30);
    for (size_t index = 0; index < 9; ++index) {
      network.add_stream(sender, kSenderCount * (1 + index) + random() % kSenderCount);
    }
  }
  network.run_for(2s);
  EXPECT_LT(network.run_for(1s), 2ms);
  for (size_t sender = 0; sender < kSenderCount; ++sender) {
    expect_paced_share(network.hosts[sender].egress, 1s);
  }
}

/// Starts four workers on each host. With `has_stolen_time`, the hosts lose 5 to 30% of their time,
/// and a round trip takes 2 ms plus jitter.
Network& start_migration(Network& network, bool has_stolen_time) {
  if (has_stolen_time) network.propagation_delay = network.mean_jitter = 1ms;
  for (size_t index = 0; index < network.hosts.size(); ++index) {
    const double share = index % 6 == 0 ? 0.3 : 0.05 * static_cast<double>(index % 3 + 1);
    if (has_stolen_time) network.add_stolen_time(network.hosts[index], share);
    for (int count = 0; count < 4; ++count) network.add_worker(index);
  }
  return network;
}

/// Returns the bytes a second that the mean host has received in the last `duration`.
double get_mean_rate(const Network& network, Duration duration) {
  double byte_count = 0;
  for (const Host& host : network.hosts) byte_count += host.ingress.background_bytes;
  return byte_count / get_seconds(duration) / static_cast<double>(network.hosts.size());
}

TEST(LinkSimulationTest, StolenTimeKeepsNoHostAtALowRate) {
  Network network(24, 200e6);
  start_migration(network, /*has_stolen_time=*/true).run_for(3s);
  // Without pacing, the rate is 130 MB/s and the p99 is 500 ms.
  for (int count = 0; count < 4; ++count) {
    EXPECT_LT(network.run_for(8s), 100ms);
    EXPECT_GT(get_mean_rate(network, 8s), 80e6);
  }
}

TEST(LinkSimulationTest, LeavesTheInitialRateBesideBusyJobsAndStolenTime) {
  Network network(24, 200e6);
  for (Host& host : network.hosts) host.foreground_rate = 6e6;
  start_migration(network, /*has_stolen_time=*/true).run_for(4s);
  network.run_for(4s);
  EXPECT_GT(get_mean_rate(network, 4s), 80e6);
}

TEST(LinkSimulationTest, ProtectsJobsOnCappedLinksFromWorkersThatWriteStripes) {
  Network network(24, 50e6);
  start_migration(network, /*has_stolen_time=*/false).run_for(10s);
  EXPECT_LT(network.run_for(20s), 4ms);
  EXPECT_GT(get_mean_rate(network, 20s), 30e6);
}

TEST(LinkSimulationTest, JobsAloneDoNotRaiseTheRate) {
  Network network(1, 500e6);
  const double initial_rate = network.hosts[0].link.outgoing.get_rate();
  network.hosts[0].foreground_rate = 100e6;
  network.run_for(2s);
  EXPECT_EQ(network.hosts[0].link.outgoing.get_rate(), initial_rate);
}

TEST(LinkSimulationTest, MountsProbesAloneLeaveALinkUnpaced) {
  Network network(10, 50e6);
  for (Host& host : network.hosts) host.has_requests = false;
  connect_star(network, true).run_for(3s);
  network.run_for(1s);
  EXPECT_GT(network.hosts[0].egress.background_bytes, 0.95 * 50e6);
}

}  // namespace
}  // namespace exnode::rpc
