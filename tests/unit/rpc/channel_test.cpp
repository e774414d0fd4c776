#include <absl/cleanup/cleanup.h>
#include <sys/resource.h>

#include <deque>
#include <latch>
#include <numeric>
#include <random>

#include "unit/rpc/rpc_fixture.h"

namespace exnode::rpc {
namespace {

using ChannelTest = RpcFixture;

class TransferTest : public RpcFixture, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(TlsAndPlaintext, TransferTest, testing::Bool());

TEST_P(TransferTest, EchoesConcurrentPayloadsOfAllSizes) {
  start_server({.is_data_channel = GetParam(), .max_connection_bytes = 2 * kMiB});
  Channel channel = connect({.is_data_channel = GetParam()});
  const Buffer source = Buffer::allocate(9 * kMiB);
  std::ranges::generate(source.get_span(), std::mt19937(1));
  constexpr int kThreadCount = 4;
  constexpr int kCallCount = 100;
  std::latch completions(kThreadCount * kCallCount);
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int seed = 0; seed < kThreadCount; ++seed) {
    threads.emplace_back([&, seed] {
      std::mt19937 random(seed);
      for (int index = 0; index < kCallCount; ++index) {
        const size_t size = random() % (size_t{1} << random() % 23);
        const size_t offset = random() % kMiB;
        const size_t split = random() % (size + 1);
        const Buffer expected = source.get_slice(offset, size);
        channel.call_async(kEcho, make_request(offset),
                           {expected.get_slice(0, split), expected.get_slice(split, size - split)},
                           kLongTimeout,
                           [&, expected, offset](Result<pb::Extent> reply, Buffer payload) {
                             EXPECT_TRUE(reply && reply->offset() == offset);
                             EXPECT_TRUE(payload.get_view() == expected.get_view());
                             completions.count_down();
                           });
      }
    });
  }
  completions.wait();
}

TEST_P(TransferTest, DeliversOneWayRequestsInOrder) {
  start_server({.is_data_channel = GetParam()});
  Channel channel = connect({.is_data_channel = GetParam()});
  std::vector<uint64_t> expected_offsets(5000);
  std::iota(expected_offsets.begin(), expected_offsets.end(), 0);
  for (const uint64_t offset : expected_offsets) {
    ASSERT_TRUE(channel.send(kHold, make_request(offset)));
  }
  ASSERT_TRUE(channel.call(kEcho, {}, kLongTimeout));
  const std::lock_guard lock(mutex_);
  EXPECT_EQ(held_offsets_, expected_offsets);
  EXPECT_EQ(last_peer_.name, "test");
  EXPECT_EQ(last_peer_.role, Role::kMount);
}

TEST_F(ChannelTest, TimesOutOneCallAndKeepsTheConnection) {
  start_server();
  Channel channel = connect();
  auto long_call = start_held_call(channel);
  ASSERT_TRUE(wait_until([&] { return get_held_count() == 1; }));
  EXPECT_EQ(channel.call(kHold, {}, 20ms).error().code, ErrorCode::kTimeout);
  answer_held_requests();
  EXPECT_TRUE(long_call.get());
}

TEST_F(ChannelTest, FailsWhileTheServerIsDownAndThenReconnects) {
  start_server();
  const std::string address = server_->get_address();
  Channel channel = connect();
  auto call = start_held_call(channel);
  ASSERT_TRUE(wait_until([&] { return get_held_count() == 1; }));
  server_->stop();
  EXPECT_EQ(call.get().error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(channel.call(kEcho, {}, kLongTimeout).error().code, ErrorCode::kUnavailable);
  start_server({}, address);
  EXPECT_TRUE(channel.call(kEcho, {}, kLongTimeout));
}

TEST_F(ChannelTest, ReplacesTheConnectionToAPausedServerAndBoundsItsQueue) {
  start_server();
  Channel channel = connect({.max_queued_bytes = kMiB, .liveness_timeout = 500ms});
  ASSERT_TRUE(channel.call(kEcho, {}, kLongTimeout));
  {
    std::promise<void> resume;
    server_runtime_.post([resumed = resume.get_future()] { resumed.wait(); });
    const absl::Cleanup resume_server = [&] { resume.set_value(); };
    std::this_thread::sleep_for(50ms);
    auto call = start_held_call(channel);
    const Buffer payload = Buffer::copy_from(std::string(kMiB, 'x'));
    int accepted_count = 0;
    while (accepted_count < 100 && channel.send(kEcho, {}, {payload})) ++accepted_count;
    EXPECT_LT(accepted_count, 100);
    EXPECT_EQ(call.get().error().code, ErrorCode::kUnavailable);
  }
  EXPECT_TRUE(channel.call(kEcho, {}, kLongTimeout));
}

TEST_F(ChannelTest, WaitsForAHandshakeThatIsQueuedAtABusyServer) {
  start_server();
  server_runtime_.post([] { std::this_thread::sleep_for(3s); });
  std::deque<Channel> channels;
  std::vector<std::future<Result<pb::Extent>>> calls;
  const Credentials credentials = issue_credentials(Role::kMount);
  calls.reserve(100);
  for (int count = 0; count < 100; ++count) {
    calls.push_back(
        start_held_call(channels.emplace_back(client_runtime_, credentials, server_->get_address(),
                                              ChannelOptions{.liveness_timeout = 2s})));
  }
  ASSERT_TRUE(wait_until([&] { return get_held_count() == calls.size(); }));
  answer_held_requests();
  for (auto& call : calls) EXPECT_TRUE(call.get());
}

TEST_F(ChannelTest, HandshakeTimeoutEndsTheWaitForAPausedServer) {
  start_server();
  std::promise<void> resume;
  server_runtime_.post([resumed = resume.get_future()] { resumed.wait(); });
  const absl::Cleanup resume_server = [&] { resume.set_value(); };
  const auto reply =
      connect({.liveness_timeout = 1s, .handshake_timeout = 200ms}).call(kEcho, {}, kLongTimeout);
  EXPECT_EQ(reply.error().code, ErrorCode::kUnavailable);
}

TEST_F(ChannelTest, BusyThreadsDelayNoControlChannelAndNoDepot) {
  Runtime own_runtime;
  start_server({.control_runtime = &own_runtime, .depot_runtime = &own_runtime});
  const absl::Cleanup stop_server = [&] { server_.reset(); };
  Channel control = connect({.is_control_channel = true}, Role::kMeta);
  Channel depot = connect({}, Role::kDepot);
  Channel mount = connect({.is_control_channel = true}, Role::kMount);
  const auto is_answered = [](Channel& channel, Duration timeout) {
    const auto reply = channel.call(kEcho, {}, timeout);
    return reply || reply.error().code == ErrorCode::kPermissionDenied;
  };
  for (Channel* channel : {&control, &depot, &mount})
    ASSERT_TRUE(is_answered(*channel, kLongTimeout));
  std::promise<void> resume;
  std::latch is_blocked(1);
  server_runtime_.post([&, resumed = resume.get_future()] {
    is_blocked.count_down();
    resumed.wait();
  });
  const absl::Cleanup resume_server = [&] { resume.set_value(); };
  is_blocked.wait();
  EXPECT_TRUE(is_answered(control, kLongTimeout));
  EXPECT_TRUE(is_answered(depot, kLongTimeout));
  EXPECT_FALSE(is_answered(mount, 100ms));
}

TEST_F(ChannelTest, BackpressureStopsDispatchButKeepsTheConnection) {
  start_server({.max_connection_bytes = 3 * kMiB});
  Channel channel = connect({.liveness_timeout = 1s});
  pb::Extent request;
  request.set_length(kMiB);
  std::array<std::future<Result<pb::Extent>>, 6> calls;
  for (auto& call : calls) call = start_held_call(channel, request);
  ASSERT_TRUE(wait_until([&] { return get_held_count() == 3; }));
  std::this_thread::sleep_for(1500ms);
  EXPECT_EQ(get_held_count(), 3);
  answer_held_requests();
  ASSERT_TRUE(wait_until([&] { return get_held_count() == 6; }));
  answer_held_requests();
  for (auto& call : calls) EXPECT_TRUE(call.get());
}

TEST_F(ChannelTest, ReportsADroppedResponder) {
  start_server();
  Channel channel = connect();
  auto call = start_held_call(channel);
  ASSERT_TRUE(wait_until([&] { return get_held_count() == 1; }));
  held_responders_.clear();
  EXPECT_EQ(call.get().error().code, ErrorCode::kUnavailable);
}

TEST_F(ChannelTest, CancelsCallsWhenTheChannelOrRuntimeStops) {
  start_server();
  Channel closed_channel = connect();
  auto first_call = start_held_call(closed_channel);
  closed_channel.close();
  ASSERT_EQ(first_call.wait_for(0s), std::future_status::ready);
  EXPECT_EQ(first_call.get().error().code, ErrorCode::kCancelled);

  Channel channel = connect();
  auto second_call = start_held_call(channel);
  client_runtime_.stop();
  EXPECT_EQ(second_call.get().error().code, ErrorCode::kCancelled);
  EXPECT_EQ(channel.call(kEcho, {}, kLongTimeout).error().code, ErrorCode::kCancelled);
}

TEST_F(ChannelTest, RejectsOversizedPayloadsUnknownMethodsAndInvalidAddresses) {
  start_server();
  Channel channel = connect();
  EXPECT_EQ(
      channel.call(kEcho, {}, kLongTimeout, {Buffer::allocate(kMaxPayloadSize + 1)}).error().code,
      ErrorCode::kInvalidArgument);
  constexpr Method<pb::Empty, pb::Empty> kUnknown{99, "unknown", kAllRoles};
  EXPECT_EQ(channel.call(kUnknown, {}, kLongTimeout).error().code, ErrorCode::kUnsupportedVersion);
  Channel invalid(client_runtime_, issue_credentials(Role::kMount), "127.0.0.1:70000");
  EXPECT_EQ(invalid.call(kEcho, {}, kLongTimeout).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(ChannelTest, ListenWithoutFreeDescriptorsNamesTheCause) {
  start_server();  // Creates the loops' own descriptors.
  Server server(server_runtime_, issue_credentials(Role::kDepot), {});
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit exhausted{.rlim_cur = 0, .rlim_max = original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  const Status status = server.listen("127.0.0.1:0");
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original), 0);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().message, "cannot listen on 127.0.0.1:0: Too many open files");
}

TEST(RuntimeTest, RunsAndCancelsTimers) {
  Runtime runtime(2);
  std::atomic<int> tick_count = 0;
  std::atomic<bool> has_fired = false;
  Timer cancelled = runtime.start_timer(1h, [] { ADD_FAILURE(); });
  const Timer pending_at_stop = runtime.start_timer(1h, [] { ADD_FAILURE(); });
  Timer periodic = runtime.start_periodic_timer(1ms, [&] { ++tick_count; });
  cancelled.cancel();
  ASSERT_TRUE(wait_until([&] { return tick_count >= 3; }));
  periodic.cancel();
  const int final_count = tick_count;
  runtime.post_after(20ms, [&] { has_fired = true; });
  ASSERT_TRUE(wait_until([&] { return has_fired.load(); }));
  runtime.stop();
  EXPECT_EQ(tick_count, final_count);
}

}  // namespace
}  // namespace exnode::rpc
