// Runs the real streams and controllers over simulated first-in, first-out links.
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <deque>
#include <functional>
#include <map>
#include <random>

#include "rpc/paced_stream.h"

namespace exnode::rpc {
namespace {

constexpr Duration kPropagationDelay = 100us;

struct Wire {
  double capacity = 0;
  TimePoint idle_time;
  double background_bytes = 0;

  /// Returns when `size` bytes that arrive at `now` have crossed.
  TimePoint add_bytes(size_t size, TimePoint now) {
    return idle_time = std::max(idle_time, now) + std::chrono::duration_cast<Duration>(
                                                      1s * (static_cast<double>(size) / capacity));
  }
};

struct Host {
  Link link{.shared_queue_end_time = TimePoint::max()};
  Wire egress;
  Wire ingress;
  Duration clock_offset{};
  double foreground_rate = 100e3;  ///< Sent by jobs.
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
    End& source = ends_.emplace_back(hosts[sender], receiver, kMiB);
    End& sink = ends_.emplace_back(hosts[receiver], sender, 0);
    source.peer = &sink;
    sink.peer = &source;
    events_.emplace(now_ + random_() % 50'000 * 1us, [this, &source] { send_pieces(source); });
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

 private:
  struct End {
    End(Host& owner, size_t peer_index, size_t size)
        : host(owner), stream(owner.link, peer_index), pending_size(size) {}

    Host& host;
    PacedStream stream;
    size_t pending_size;
    End* peer = nullptr;
    TimePoint wake_time = TimePoint::max();
  };

  void run_jobs(Host& host) {
    constexpr Duration kInterval = 2ms;
    const auto size = static_cast<size_t>(host.foreground_rate * get_seconds(kInterval));
    delays_.push_back(std::max({host.egress.idle_time, host.ingress.idle_time, now_}) - now_);
    if (size != 0) {
      host.link.foreground_end_time = now_ + host.clock_offset + Link::kContentionTimeout;
      host.link.outgoing.record_foreground(size, now_ + host.clock_offset);
      host.egress.add_bytes(size, now_);
    }
    events_.emplace(now_ + kInterval, [this, &host] { run_jobs(host); });
  }

  void send_pieces(End& end) {
    while (const auto header =
               end.stream.start_piece(end.pending_size, now_ + end.host.clock_offset)) {
      end.host.egress.background_bytes += header->size;
      const TimePoint start_time = std::max(end.host.egress.idle_time, now_);
      const TimePoint end_time = end.host.egress.add_bytes(header->size + sizeof *header, now_);
      events_.emplace(start_time + kPropagationDelay, [this, &peer = *end.peer, header] {
        events_.emplace(std::max(peer.host.ingress.idle_time, now_),
                        [this, &peer, header] { receive_piece(peer, *header); });
        peer.host.ingress.add_bytes(header->size + sizeof *header, now_);
      });
      if (header->size < kMiB) continue;
      end.pending_size = 0;  // The socket is full.
      events_.emplace(end_time, [this, &end] {
        end.pending_size = kMiB;
        send_pieces(end);
      });
    }
    const TimePoint wake_time = end.stream.get_wake_time();
    if (std::exchange(end.wake_time, wake_time) == wake_time || wake_time == TimePoint::max())
      return;
    events_.emplace(wake_time - end.host.clock_offset, [this, &end] { send_pieces(end); });
  }

  void receive_piece(End& end, const PieceHeader& header) {
    auto bytes = std::bit_cast<std::array<char, sizeof header>>(header);
    end.stream.receive_bytes(0, bytes, now_ + end.host.clock_offset);
    end.stream.receive_bytes(header.size, {}, now_ + end.host.clock_offset);
    end.host.ingress.background_bytes += header.size;
    send_pieces(end);
  }

  std::mt19937 random_{1};
  TimePoint now_{1h};
  std::multimap<TimePoint, std::function<void()>> events_;
  std::deque<End> ends_;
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

}  // namespace
}  // namespace exnode::rpc
