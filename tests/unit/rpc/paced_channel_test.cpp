#include <random>

#include "rpc/link.h"
#include "unit/rpc/rpc_fixture.h"

namespace exnode::rpc {
namespace {

struct Conditions {
  bool is_contended;
  bool is_plaintext;
  size_t max_connection_bytes;
};

class PacedChannelTest : public RpcFixture, public testing::WithParamInterface<Conditions> {};

TEST_P(PacedChannelTest, EchoesConcurrentPayloadsOfAnySize) {
  const auto [is_contended, is_plaintext, max_connection_bytes] = GetParam();
  // The client's address is 127.0.0.1, so the server counts as another host.
  start_server({.is_data_channel = is_plaintext, .max_connection_bytes = max_connection_bytes},
               "127.0.0.2:0");
  Link& link = Link::open(asio::ip::make_address("127.0.0.2"));
  link.foreground_end_time = is_contended ? TimePoint::max() : TimePoint();
  link.shared_queue_end_time = TimePoint::max();
  Channel channel = connect({.is_data_channel = is_plaintext, .is_background = true});

  constexpr size_t kCallCount = 60;
  std::mt19937 random(1);
  std::atomic<size_t> reply_count = 0;
  for (size_t index = 0; index < kCallCount; ++index) {
    std::string bytes(random() % (size_t{2} << index % 21), 0);
    std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
    channel.call_async(kEcho, make_request(index), {Buffer::copy_from(bytes)}, kLongTimeout,
                       [&, bytes](const Result<pb::Extent>& reply, const Buffer& payload) {
                         EXPECT_TRUE(reply && payload.get_view() == bytes) << bytes.size();
                         ++reply_count;
                       });
  }
  EXPECT_TRUE(wait_until([&] { return reply_count == kCallCount; }));
  EXPECT_NE(channel.get_progress_time(), TimePoint()) << "the connection is not paced";
  channel.close();
}

// With the small limit, the server stops reading while its replies await credits.
INSTANTIATE_TEST_SUITE_P(All, PacedChannelTest,
                         testing::Values(Conditions{false, false, 64 * kMiB},
                                         Conditions{false, true, 64 * kMiB},
                                         Conditions{true, false, 64 * kMiB},
                                         Conditions{true, true, 64 * kMiB},
                                         Conditions{true, false, 64 * kKiB}));

}  // namespace
}  // namespace exnode::rpc
