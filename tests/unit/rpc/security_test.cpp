#include <arpa/inet.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "rpc/address.h"
#include "rpc/connection.h"
#include "support/temporary_directory.h"
#include "unit/rpc/rpc_fixture.h"

namespace exnode::rpc {
namespace {

template <typename T>
std::string encode_struct(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

/// Drives the test's own server below the Channel interface.
class SecurityTest : public RpcFixture {
 protected:
  FileDescriptor connect_socket() {
    FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in address{.sin_family = AF_INET,
                              .sin_port = htons(parse_address(server_->get_address())->port),
                              .sin_addr = {htonl(INADDR_LOOPBACK)}};
    CHECK(::connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) ==
          0);
    return client;
  }

  /// Completes a handshake that offers `hello`, and returns the server's hello.
  Hello exchange_hellos(const Hello& hello) {
    FileDescriptor client = connect_socket();
    CHECK(fcntl(client.get(), F_SETFL, O_NONBLOCK) == 0);
    transport_.emplace(std::move(client), issue_credentials(Role::kMount), false);
    while (!transport_->continue_handshake().value()) wait_for_input(transport_->get_descriptor());
    CHECK(transport_->send_hello(hello));
    wait_for_input(transport_->get_descriptor());
    return transport_->receive_hello().value().value();
  }

  static bool wait_for_input(int socket) {
    pollfd request{.fd = socket, .events = POLLIN};
    return poll(&request, 1, kLongTimeout / 1ms) == 1;
  }

  static bool is_closed_after_sending(int socket, std::string_view bytes) {
    send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    std::array<char, 256> discarded{};
    while (wait_for_input(socket)) {
      if (recv(socket, discarded.data(), discarded.size(), 0) <= 0) return true;
    }
    return false;
  }

  std::optional<Transport> transport_;
};

TEST_F(SecurityTest, ChecksTheRolesOfBothEnds) {
  start_server();
  EXPECT_EQ(connect({}, Role::kDepot).call(kEcho, {}, kLongTimeout).error().code,
            ErrorCode::kPermissionDenied);
  EXPECT_EQ(connect({.server_roles = {Role::kMeta}}).call(kEcho, {}, kLongTimeout).error().code,
            ErrorCode::kPermissionDenied);
}

TEST_F(SecurityTest, RefusesCertificatesOfAnotherAuthority) {
  start_server();
  const KeyPair other_authority = create_authority().value();
  const KeyPair foreign = issue_certificate(other_authority, {"foreign", Role::kMount}).value();
  const auto call_trusting = [&](const KeyPair& authority) {
    return Channel(client_runtime_, Credentials::create(authority.certificate_pem, foreign).value(),
                   server_->get_address())
        .call(kEcho, {}, kLongTimeout);
  };
  EXPECT_EQ(call_trusting(other_authority).error().code, ErrorCode::kPermissionDenied);
  EXPECT_FALSE(call_trusting(authority_));
  // A member's certificate cannot sign others.
  const KeyPair member = issue_certificate(authority_, {"member", Role::kMount}).value();
  const KeyPair derived = issue_certificate(member, {"derived", Role::kMount}).value();
  EXPECT_FALSE(Channel(client_runtime_,
                       Credentials::create(authority_.certificate_pem, derived).value(),
                       server_->get_address())
                   .call(kEcho, {}, kLongTimeout));
}

TEST_F(SecurityTest, RevocationClosesOpenConnectionsAndRefusesNewOnes) {
  const auto revoked_serial = std::make_shared<std::atomic<uint64_t>>(0);
  start_server(
      {.is_revoked = [=](const Identity& peer) { return peer.serial == *revoked_serial; }});
  Channel channel = connect();
  auto call = start_held_call(channel);
  ASSERT_TRUE(wait_until([&] { return get_held_count() == 1; }));
  *revoked_serial = last_peer_.serial;
  EXPECT_EQ(call.get().error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(channel.call(kEcho, {}, kLongTimeout).error().code, ErrorCode::kPermissionDenied);
  EXPECT_TRUE(connect().call(kEcho, {}, kLongTimeout));
}

TEST_F(SecurityTest, ChannelsRefuseARevokedServer) {
  start_server();
  const Credentials credentials = issue_credentials(Role::kMount);
  Channel idle_channel(client_runtime_, credentials, server_->get_address(),
                       {.liveness_timeout = 500ms});
  Channel busy_channel(client_runtime_, credentials, server_->get_address());
  ASSERT_TRUE(idle_channel.call(kEcho, {}, kLongTimeout));
  auto call = start_held_call(busy_channel);
  ASSERT_TRUE(wait_until([&] { return get_held_count() == 1; }));
  std::this_thread::sleep_for(300ms);  // The idle channel's last sweep has run.

  RevocationList& revocations = credentials.get_revocations();
  ASSERT_TRUE(revocations.replace_serials({server_serial_}));
  EXPECT_THAT(call.get().error().message, testing::HasSubstr("is revoked"));
  for (Channel* channel : {&idle_channel, &busy_channel}) {
    const auto reply = channel->call(kEcho, {}, kLongTimeout);
    ASSERT_FALSE(reply);
    EXPECT_EQ(reply.error().code, ErrorCode::kUnavailable);
    EXPECT_THAT(reply.error().message, testing::HasSubstr("is revoked"));
  }
  ASSERT_TRUE(revocations.replace_serials({}));
  EXPECT_TRUE(idle_channel.call(kEcho, {}, kLongTimeout));
}

TEST_F(SecurityTest, BothEndsChangeTheirKeysWithinAStream) {
  constexpr uint64_t kRecordsPerKey = 3;
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  Transport client(FileDescriptor{sockets[0]}, issue_credentials(Role::kMount), false,
                   kRecordsPerKey);
  Transport server(FileDescriptor{sockets[1]}, issue_credentials(Role::kDepot), true,
                   kRecordsPerKey);
  for (Transport* end : {&client, &server, &client, &server})
    ASSERT_TRUE(end->continue_handshake());
  for (Transport* end : {&client, &server}) end->start_stream(false);

  constexpr int kRecordOverhead = 22;
  for (uint64_t record_number = 1; record_number <= 100; ++record_number) {
    for (const auto& [sender, receiver] : {std::pair(&client, &server), {&server, &client}}) {
      std::string message = std::to_string(record_number);
      iovec part{message.data(), message.size()};
      ASSERT_EQ(sender->write({&part, 1}).value(), message.size());
      ASSERT_TRUE(sender->flush().value());
      int ciphertext_size = 0;
      ASSERT_EQ(ioctl(receiver->get_descriptor(), FIONREAD, &ciphertext_size), 0);
      const bool has_key_update = ciphertext_size > std::ssize(message) + kRecordOverhead;
      EXPECT_EQ(has_key_update, record_number % kRecordsPerKey == 0);
      std::string received(16, '\0');
      received.resize(receiver->read(received, {}).value().size);
      ASSERT_EQ(received, message);
    }
  }
}

TEST_F(SecurityTest, ClosesSilentAndNonTlsConnections) {
  start_server({.handshake_timeout = 50ms});
  EXPECT_TRUE(is_closed_after_sending(connect_socket().get(), ""));
  start_server({.handshake_timeout = 1h});
  EXPECT_TRUE(is_closed_after_sending(connect_socket().get(), "GET / HTTP/1.1\r\n\r\n"));
  EXPECT_TRUE(connect().call(kEcho, {}, kLongTimeout));
}

TEST_F(SecurityTest, ClosesConnectionsWithInvalidFramesOrVersions) {
  start_server({.is_data_channel = true});
  for (const FrameHeader& header :
       {FrameHeader{}, FrameHeader{.type = FrameType::kReply},
        FrameHeader{.type = FrameType::kRequest, .message_size = UINT32_MAX},
        FrameHeader{.type = FrameType::kRequest, .payload_size = UINT32_MAX}}) {
    ASSERT_EQ(exchange_hellos({.allows_plaintext = 1}).allows_plaintext, 1);
    EXPECT_TRUE(is_closed_after_sending(transport_->get_descriptor(), encode_struct(header)));
  }
  EXPECT_EQ(exchange_hellos({.version = kProtocolVersion + 1}).version, kProtocolVersion);
  EXPECT_TRUE(is_closed_after_sending(transport_->get_descriptor(), ""));
  EXPECT_TRUE(connect().call(kEcho, {}, kLongTimeout));
}

TEST_F(SecurityTest, AllowsPlaintextOnlyForDataOnLoopbackOrByOptOut) {
  const auto loopback = asio::ip::make_address("127.0.0.1");
  const auto remote = asio::ip::make_address("192.0.2.1");  // Never contacted.
  EXPECT_TRUE(allows_plaintext(true, true, loopback));
  EXPECT_FALSE(allows_plaintext(true, true, remote));
  EXPECT_TRUE(allows_plaintext(true, false, remote));
  EXPECT_TRUE(allows_plaintext(true, true, remote, /*is_own_address=*/true));
  EXPECT_FALSE(allows_plaintext(false, true, remote, /*is_own_address=*/true));
  EXPECT_FALSE(allows_plaintext(false, false, loopback));
  start_server();
  EXPECT_EQ(exchange_hellos({.allows_plaintext = 1}).allows_plaintext, 0);
  EXPECT_TRUE(connect({.is_data_channel = true}).call(kEcho, {}, kLongTimeout));
}

TEST_F(SecurityTest, StoresAndValidatesCredentials) {
  const TemporaryDirectory directory;
  KeyPair key_pair = issue_certificate(authority_, {"depot-1", Role::kDepot}).value();
  ASSERT_TRUE(save_credentials(directory.get_path(), authority_, key_pair));
  const Identity identity = Credentials::load(directory.get_path())->get_identity();
  EXPECT_EQ(identity.name, "depot-1");
  EXPECT_EQ(identity.role, Role::kDepot);
  key_pair.key_pem = authority_.key_pem;
  EXPECT_FALSE(Credentials::create(authority_.certificate_pem, key_pair));
  EXPECT_FALSE(Credentials::create(authority_.certificate_pem, authority_));
  EXPECT_FALSE(issue_certificate(authority_, {"", Role::kMount}));
}

TEST(FrameDecoderTest, DecodesAStreamSplitAtAnyInterval) {
  const std::string prefix =
      encode_frame({.type = FrameType::kRequest}, make_request(7), {Buffer::copy_from("payload")})
          ->prefix;
  const std::string stream = prefix + "payload" + prefix + "payload";
  for (size_t interval = 1; interval <= stream.size(); ++interval) {
    FrameDecoder decoder;
    int frame_count = 0;
    for (size_t offset = 0; offset < stream.size(); offset += interval) {
      std::string_view input = std::string_view(stream).substr(offset, interval);
      while (const auto frame = decoder.decode(input).value()) {
        EXPECT_EQ(frame->message, make_request(7).SerializeAsString());
        EXPECT_EQ(frame->payload.get_view(), "payload");
        ++frame_count;
      }
    }
    EXPECT_EQ(frame_count, 2);
  }
}

TEST_F(SecurityTest, SilentConnectionsDoNotBlockHandshakes) {
  start_server({.handshake_timeout = 2 * kLongTimeout});
  std::vector<FileDescriptor> silent_sockets(64);
  for (FileDescriptor& silent_socket : silent_sockets) silent_socket = connect_socket();
  EXPECT_TRUE(connect({.liveness_timeout = kLongTimeout}).call(kEcho, {}, kLongTimeout));
}

TEST_F(SecurityTest, FloodOfSlowRequestsDoesNotDelayOtherConnections) {
  constexpr int kFloodSize = 2000;
  std::atomic<int> handled_count = 0;
  std::promise<void> is_flood_sent;
  server_.emplace(server_runtime_, issue_credentials(Role::kDepot));
  server_->add_handler(kHold, [&](const auto&, const auto&, auto, auto responder) {
    if (++handled_count == 1) is_flood_sent.get_future().wait();
    std::this_thread::sleep_for(1ms);
    responder.respond(pb::Extent());
  });
  server_->add_handler(kEcho, [&](const auto&, const auto&, auto, auto responder) {
    responder.respond(make_request(handled_count));
  });
  ASSERT_TRUE(server_->listen("127.0.0.1:0"));
  Channel flooding = connect();
  Channel other = connect();
  ASSERT_TRUE(flooding.call(kEcho, {}, kLongTimeout) && other.call(kEcho, {}, kLongTimeout));
  for (int index = 0; index < kFloodSize; ++index) start_held_call(flooding);
  is_flood_sent.set_value();
  ASSERT_TRUE(wait_until([&] { return handled_count > 1; }));
  EXPECT_LT(other.call(kEcho, {}, kLongTimeout).value().offset(), kFloodSize / 2);
  server_.reset();
}

}  // namespace
}  // namespace exnode::rpc
