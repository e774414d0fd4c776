#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <latch>

#include "common/file.h"
#include "common/huge_page_pool.h"
#include "rpc/zero_copy_tracker.h"
#include "unit/rpc/rpc_fixture.h"

namespace exnode::rpc {
namespace {

/// Replies with `length` bytes of the value `offset`.
constexpr Method<pb::Extent, pb::Extent> kFill{3, "fill", kAllRoles};

std::atomic<int> live_buffer_count = 0;

/// Returns a buffer whose bytes are overwritten at its release, as a reuse would do.
Buffer make_counted_buffer(size_t size, char value) {
  ++live_buffer_count;
  auto* memory = static_cast<char*>(std::aligned_alloc(get_page_size(), size));
  std::fill_n(memory, size, value);
  return Buffer::adopt_pages(memory, size, [](char* data, size_t data_size) {
    explicit_bzero(data, data_size);
    std::free(data);
    --live_buffer_count;
  });
}

bool is_filled_with(std::string_view bytes, char value) {
  return !bytes.empty() && bytes.find_first_not_of(value) == std::string_view::npos;
}

bool add_payload(ZeroCopyTracker& tracker, BufferList payload) {
  return tracker.add_payload(payload);
}

class ZeroCopyTest : public RpcFixture {
 protected:
  void SetUp() override {
    server_.emplace(server_runtime_, issue_credentials(Role::kDepot),
                    ServerOptions{.is_data_channel = true});
    server_->add_handler(kFill, [](const Identity&, const pb::Extent& request,
                                   const Buffer& payload, Responder<pb::Extent> responder) {
      const auto value = static_cast<char>(request.offset());
      EXPECT_TRUE(is_filled_with(payload.get_view(), value));
      responder.respond(request, {make_counted_buffer(request.length(), value)});
    });
    ASSERT_TRUE(server_->listen("127.0.0.1:0"));
  }

  static void start_fill(Channel& channel, char value, size_t size, std::latch& completions) {
    pb::Extent request = make_request(value);
    request.set_length(size);
    channel.call_async(
        kFill, request, {make_counted_buffer(size, value)}, kLongTimeout,
        [&completions, value](const Result<pb::Extent>& reply, const Buffer& payload) {
          EXPECT_TRUE(reply && is_filled_with(payload.get_view(), value));
          completions.count_down();
        });
  }
};

TEST_F(ZeroCopyTest, KeepsPayloadsUntilTheyAreReceivedAndNoLonger) {
  for (const Role role : {Role::kMigrator, Role::kMount}) {
    Channel channel = connect({.is_data_channel = true}, role);
    constexpr char kCallCount = 40;
    std::latch completions(kCallCount);
    for (char value = 1; value <= kCallCount; ++value) {
      start_fill(channel, value, (64 * kKiB) << value % 8, completions);
    }
    completions.wait();
    EXPECT_TRUE(wait_until([] { return live_buffer_count == 0; }));
  }
}

TEST(ZeroCopyTrackerTest, RefusesSmallPayloadsAndThoseAboveTheLimit) {
  ZeroCopyTracker tracker;
  const Buffer buffer = Buffer::allocate(kMiB);
  EXPECT_FALSE(add_payload(tracker, {buffer.get_slice(0, ZeroCopyTracker::kMinPayloadSize - 1)}));
  EXPECT_FALSE(add_payload(tracker, BufferList(100, Buffer::allocate(4 * kKiB))));
  for (size_t size = 0; size < ZeroCopyTracker::kMaxConnectionBytes; size += kMiB) {
    ASSERT_TRUE(add_payload(tracker, {buffer}));
  }
  EXPECT_FALSE(add_payload(tracker, {buffer}));
  tracker.acknowledge_payloads(1);
  EXPECT_TRUE(add_payload(tracker, {buffer}));
  EXPECT_FALSE(add_payload(tracker, {buffer}));
}

TEST(ZeroCopyTrackerTest, CopiesOnlyBuffersThatShareTheirPages) {
  const Buffer large = Buffer::allocate(kMiB);
  BufferList payload{Buffer::copy_from("head"), large, Buffer(), Buffer::copy_from("tail")};
  ZeroCopyTracker tracker;
  ASSERT_TRUE(tracker.add_payload(payload));
  EXPECT_TRUE(std::ranges::all_of(payload, &Buffer::has_own_pages));
  EXPECT_EQ(payload[0].get_view(), "head");
  EXPECT_EQ(payload[1].data(), large.data());
  EXPECT_EQ(payload[3].get_view(), "tail");
}

TEST(ZeroCopyTrackerTest, AcknowledgmentsWrapAround) {
  ZeroCopyTracker tracker;
  const Buffer buffer = Buffer::allocate(kMiB);
  for (uint32_t count = 0; count < 70'000; ++count) {
    ASSERT_TRUE(add_payload(tracker, {buffer}));
    tracker.acknowledge_payloads(static_cast<uint16_t>(count));
  }
  ASSERT_TRUE(add_payload(tracker, {make_counted_buffer(kMiB, 'x')}));
  tracker.acknowledge_payloads(static_cast<uint16_t>(70'000));
  EXPECT_EQ(live_buffer_count, 1);
  tracker.acknowledge_payloads(static_cast<uint16_t>(70'001));
  EXPECT_EQ(live_buffer_count, 0);
}

TEST(ZeroCopyTrackerTest, AbandonedPagesKeepTheirBytes) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const FileDescriptor read_end(ends[0]);
  const FileDescriptor write_end(ends[1]);
  HugePagePool& pool = HugePagePool::enable();
  std::string received(Buffer::kAlignment, '\0');
  const char* address = nullptr;
  {
    const Buffer buffer = pool.allocate(2 * kMiB);
    address = buffer.data();
    std::ranges::fill(buffer.get_span(), 'a');
    const iovec part{buffer.data(), received.size()};
    ASSERT_EQ(vmsplice(write_end.get(), &part, 1, 0), std::ssize(received));
    ZeroCopyTracker tracker;
    ASSERT_TRUE(add_payload(tracker, {buffer}));
  }
  const Buffer successor = pool.allocate(2 * kMiB);
  ASSERT_EQ(successor.data(), address);
  std::ranges::fill(successor.get_span(), 'b');
  ASSERT_EQ(read(read_end.get(), received.data(), received.size()), std::ssize(received));
  EXPECT_TRUE(is_filled_with(received, 'a'));
}

}  // namespace
}  // namespace exnode::rpc
