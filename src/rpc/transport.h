#pragma once

#include <sys/uio.h>

#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "common/file.h"
#include "rpc/credentials.h"
#include "rpc/frame.h"
#include "rpc/openssl_support.h"

namespace exnode::rpc {

/// What a client requests by ALPN. A server that does not know the class ignores the request.
enum class ConnectionClass : uint8_t {
  kDefault,
  kPaced,    ///< Uses a PacedStream.
  kControl,  ///< See ChannelOptions::is_control_channel.
};

/// A non-blocking byte stream over a connected socket. It starts with TLS and may continue in
/// plaintext. After the handshake, one reader and one writer may use it concurrently.
class Transport {
 public:
  /// RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key, which a stream reaches in
  /// minutes. OpenSSL does not change the key by itself.
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 23;

  Transport(FileDescriptor socket, const Credentials& credentials, bool is_server,
            uint64_t records_per_key = kRecordsPerKey);

  int get_descriptor() const { return socket_.get(); }

  void request_class(ConnectionClass connection_class);
  ConnectionClass get_class() const { return class_; }
  bool is_paced() const { return class_ == ConnectionClass::kPaced; }
  /// Asks the network to serve this connection's packets last, and bounds its unsent bytes.
  void mark_as_background();

  /// Advances the TLS handshake. Returns the peer's identity once it is complete.
  Result<std::optional<Identity>> continue_handshake();
  /// On a server, before start_stream: whether the handshake has processed a ClientHello.
  bool has_client_hello() const { return SSL_in_before(tls_.get()) == 0; }
  Status send_hello(const Hello& hello);
  Result<std::optional<Hello>> receive_hello();
  /// Ends the handshake phase, keeping or dropping encryption.
  void start_stream(bool is_plaintext);

  struct ReadResult {
    size_t size = 0;
    bool may_have_more = false;  ///< If false, wait for the socket before the next read.
  };
  /// Fills a prefix of `first` followed by `second`. End of stream is an error.
  Result<ReadResult> read(std::span<char> first, std::span<char> second);
  /// Call before each wait for the socket, with the number of bytes that are certain to follow.
  /// A large frame then wakes the reader a few times, not once for each packet.
  void expect_bytes(size_t size);

  bool is_plaintext() const { return !tls_; }

  /// Consumes a prefix of `parts` and returns its size, which is 0 if the socket is full.
  /// `has_more` promises another write, which may then share a packet with this one.
  Result<size_t> write(std::span<iovec> parts, bool has_more = false);
  /// Like write(), but passes references to the pages of `parts`, which must stay unchanged until
  /// the peer has read them. Requires is_plaintext().
  Result<size_t> write_zero_copy(std::span<iovec> parts);
  /// Sends bytes that write() consumed but holds back. Returns false if the socket is full.
  Result<bool> flush();

 private:
  Result<size_t> send_parts(std::span<iovec> parts, int flags = 0);
  Result<size_t> encrypt_parts(std::span<const iovec> parts);
  Status encrypt_record(std::string_view bytes);
  Result<size_t> decrypt_into(std::span<char> output);
  void collect_ciphertext();
  Status flush_handshake();
  Status check_tls_result(int result);

  FileDescriptor socket_;
  const uint64_t records_per_key_;
  uint64_t record_count_ = 0;
  ConnectionClass class_ = ConnectionClass::kDefault;
  std::mutex tls_mutex_;        // An SSL object does not allow a concurrent read and write.
  std::string new_ciphertext_;  // The output of tls_.
  OpensslPointer<SSL, SSL_free> tls_;
  std::string ciphertext_;  // Being sent.
  size_t ciphertext_offset_ = 0;
  size_t wake_up_size_ = 1;  // The socket's SO_RCVLOWAT.
};

}  // namespace exnode::rpc
