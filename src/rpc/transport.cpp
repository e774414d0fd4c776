#include "rpc/transport.h"

#include <fcntl.h>
#include <linux/pkt_sched.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <system_error>

#include "common/clock.h"

namespace exnode::rpc {
namespace {

constexpr size_t kTlsRecordSize = 16 * kKiB;
constexpr size_t kTlsBatchSize = 128 * kKiB;
constexpr size_t kMaxTlsBatchOverhead = 256;  // 22 bytes for each record.
constexpr size_t kTlsReadAheadSize = 64 * kKiB;
constexpr size_t kMinWakeUpSize = 128 * kKiB;
constexpr size_t kMaxWakeUpSize = kMiB;
constexpr int kPipeSize = kMiB;  // The default of fs.pipe-max-size.
/// DSCP 1 (RFC 8622). Unlike CS1, it does not outrank unmarked packets where only precedence
/// counts.
constexpr int kLowerEffortTrafficClass = 1 << 2;
/// The kernel sends such bytes from interrupts, which preempt jobs.
constexpr int kMaxBackgroundUnsentSize = 256 * kKiB;

std::unexpected<Error> make_socket_error(int error_number) {
  return make_error(ErrorCode::kUnavailable, "{}",
                    error_number == 0 ? "connection closed by the peer"
                                      : std::generic_category().message(error_number));
}

Result<size_t> check_sent_size(ssize_t size) {
  if (size >= 0) return size;
  if (errno == EAGAIN) return 0;
  return make_socket_error(errno);
}

/// Returns a BIO that appends to `output`. A memory BIO would zero and copy each byte once more.
BIO* create_string_bio(std::string& output) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "string");
    BIO_meth_set_write(result, [](BIO* bio, const char* data, int size) {
      static_cast<std::string*>(BIO_get_data(bio))->append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(result, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return result;
  }();
  BIO* bio = BIO_new(method);
  CHECK(bio != nullptr);
  BIO_set_data(bio, &output);
  return bio;
}

void set_socket_option(int socket, int level, int option, int value) {
  setsockopt(socket, level, option, &value, sizeof value);
}

void set_keepalive(int socket, Duration idle_time, Duration interval, Duration timeout) {
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(idle_time / 1s));
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, static_cast<int>(interval / 1s));
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout / 1ms));
}

}  // namespace

Transport::Transport(FileDescriptor socket, const Credentials& credentials, bool is_server,
                     uint64_t records_per_key)
    : socket_(std::move(socket)),
      records_per_key_(records_per_key),
      tls_(SSL_new(credentials.get_tls_context().get())) {
  CHECK(tls_ != nullptr);
  set_socket_option(socket_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  // A handshake may wait in a queue, where only the peer's kernel shows that the path works.
  set_keepalive(socket_.get(), 1s, 1s, 5s);
  // Otherwise the kernel would keep sending a dead mount's commands, over later changes by others.
  if (credentials.get_identity().role == Role::kMount) {
    const linger reset_on_close{.l_onoff = 1};
    setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof reset_on_close);
  }
  // Output goes through memory, so that one system call sends many records, without SIGPIPE.
  SSL_set_bio(tls_.get(), BIO_new_socket(socket_.get(), BIO_NOCLOSE),
              create_string_bio(new_ciphertext_));
  is_server ? SSL_set_accept_state(tls_.get()) : SSL_set_connect_state(tls_.get());
}

void Transport::request_class(ConnectionClass connection_class) {
  if (connection_class == ConnectionClass::kDefault) return;
  const std::string_view list =
      connection_class == ConnectionClass::kPaced ? kPacedProtocolList : kControlProtocolList;
  CHECK(SSL_set_alpn_protos(tls_.get(), reinterpret_cast<const unsigned char*>(list.data()),
                            list.size()) == 0);
}

void Transport::mark_as_background() {
  set_socket_option(socket_.get(), IPPROTO_IP, IP_TOS, kLowerEffortTrafficClass);
  set_socket_option(socket_.get(), IPPROTO_IPV6, IPV6_TCLASS, kLowerEffortTrafficClass);
  // After IP_TOS, which resets it.
  set_socket_option(socket_.get(), SOL_SOCKET, SO_PRIORITY, TC_PRIO_BULK);
  set_socket_option(socket_.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxBackgroundUnsentSize);
}

Status Transport::check_tls_result(int result) {
  const int error_number = errno;
  switch (SSL_get_error(tls_.get(), result)) {
    case SSL_ERROR_NONE:
    case SSL_ERROR_WANT_READ:
      return {};
    case SSL_ERROR_ZERO_RETURN:
      return make_socket_error(0);
    case SSL_ERROR_SYSCALL:
      return make_socket_error(error_number);
    default:
      break;
  }
  if (const long verify_result = SSL_get_verify_result(tls_.get()); verify_result != X509_V_OK) {
    ERR_clear_error();
    return make_error(ErrorCode::kPermissionDenied,
                      "the peer's certificate is not valid under this cluster's CA: {}",
                      X509_verify_cert_error_string(verify_result));
  }
  return make_openssl_error(ErrorCode::kUnavailable, "TLS failure");
}

Result<std::optional<Identity>> Transport::continue_handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(tls_.get());
  const Status handshake_status = check_tls_result(result);
  const Status flush_status = flush_handshake();  // After a failure this sends the alert.
  TRY(handshake_status);
  TRY(flush_status);
  if (result != 1) return std::nullopt;
  const unsigned char* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(tls_.get(), &protocol, &protocol_size);
  const std::string_view name(reinterpret_cast<const char*>(protocol), protocol_size);
  if (name == kPacedProtocolList.substr(1)) class_ = ConnectionClass::kPaced;
  if (name == kControlProtocolList.substr(1)) class_ = ConnectionClass::kControl;
  return parse_identity(SSL_get0_peer_certificate(tls_.get()));
}

Status Transport::flush_handshake() {
  collect_ciphertext();
  // A handshake is far smaller than the minimum socket buffer.
  if (!TRY(flush())) return make_socket_error(ENOBUFS);
  return {};
}

Status Transport::send_hello(const Hello& hello) {
  TRY(check_tls_result(SSL_write(tls_.get(), &hello, sizeof hello)));
  return flush_handshake();
}

Result<std::optional<Hello>> Transport::receive_hello() {
  std::array<char, sizeof(Hello)> bytes{};
  const size_t size = TRY(decrypt_into(bytes));
  if (size == 0) return std::nullopt;
  const auto hello = std::bit_cast<Hello>(bytes);
  if (size != sizeof hello || hello.magic != kHelloMagic || SSL_pending(tls_.get()) != 0) {
    return make_error(ErrorCode::kUnsupportedVersion, "the peer does not use the exnode protocol");
  }
  return hello;
}

void Transport::start_stream(bool is_plaintext) {
  // The kernel drops a connection whose peer has vanished or stopped reading for a minute.
  set_keepalive(socket_.get(), 30s, 10s, 60s);
  if (is_plaintext) return tls_.reset();
  SSL_set_read_ahead(tls_.get(), 1);
  SSL_set_default_read_buffer_len(tls_.get(), kTlsReadAheadSize);
}

Result<size_t> Transport::decrypt_into(std::span<char> output) {
  ERR_clear_error();
  size_t size = 0;
  TRY(check_tls_result(SSL_read_ex(tls_.get(), output.data(), output.size(), &size)));
  return size;
}

Result<Transport::ReadResult> Transport::read(std::span<char> first, std::span<char> second) {
  if (tls_) {
    const std::lock_guard lock(tls_mutex_);
    const size_t size = TRY(decrypt_into(first.empty() ? second : first));
    // Within a frame, another read is more likely to succeed than not.
    return ReadResult{size, size > 0 && (size < first.size() || SSL_has_pending(tls_.get()) == 1)};
  }
  const std::array<iovec, 2> parts{{{first.data(), first.size()}, {second.data(), second.size()}}};
  const ssize_t size = readv(socket_.get(), parts.data(), parts.size());
  if (size < 0 && errno == EAGAIN) return ReadResult{};
  if (size <= 0) return make_socket_error(size == 0 ? 0 : errno);
  return ReadResult{static_cast<size_t>(size),
                    static_cast<size_t>(size) == first.size() + second.size()};
}

void Transport::expect_bytes(size_t size) {
  // OpenSSL may already hold a part of the expected bytes.
  if (tls_) size -= std::min(size, 2 * kTlsReadAheadSize);
  const size_t wake_up_size = size >= kMinWakeUpSize ? std::min(size, kMaxWakeUpSize) : 1;
  if (std::exchange(wake_up_size_, wake_up_size) == wake_up_size) return;
  set_socket_option(socket_.get(), SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(wake_up_size));
}

Result<size_t> Transport::write(std::span<iovec> parts, bool has_more) {
  if (!tls_) return send_parts(parts, has_more ? MSG_MORE : 0);
  if (!TRY(flush())) return 0;
  return encrypt_parts(parts);
}

Result<size_t> Transport::write_zero_copy(std::span<iovec> parts) {
  // splice() has no MSG_NOSIGNAL. MSG_ZEROCOPY would need no pipe, but copies on loopback.
  [[maybe_unused]] static const auto previous_handler = std::signal(SIGPIPE, SIG_IGN);
  // Closing the pipe drops what the socket did not take, and returns the user's quota of pipe
  // pages.
  std::array ends{-1, -1};
  const bool has_pipe = pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) == 0;
  const FileDescriptor read_end(ends[0]);
  const FileDescriptor write_end(ends[1]);
  if (!has_pipe || fcntl(write_end.get(), F_SETPIPE_SZ, kPipeSize) < 0) return send_parts(parts);
  const ssize_t piped_size = vmsplice(write_end.get(), parts.data(), parts.size(), 0);
  if (piped_size < 0) return send_parts(parts);  // Some containers' seccomp filters refuse it.
  return check_sent_size(splice(read_end.get(), nullptr, socket_.get(), nullptr, piped_size, 0));
}

Result<size_t> Transport::send_parts(std::span<iovec> parts, int flags) {
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return check_sent_size(sendmsg(socket_.get(), &message, MSG_NOSIGNAL | flags));
}

Result<size_t> Transport::encrypt_parts(std::span<const iovec> parts) {
  const std::lock_guard lock(tls_mutex_);
  ERR_clear_error();
  size_t offered_size = 0;
  for (const iovec& part : parts) offered_size += part.iov_len;
  new_ciphertext_.reserve(std::min(offered_size, kTlsBatchSize) + kMaxTlsBatchOverhead);
  std::array<char, kTlsRecordSize> record;  // Small parts share a record.
  size_t record_size = 0;
  size_t total_size = 0;
  for (const iovec& part : parts) {
    std::string_view bytes(static_cast<const char*>(part.iov_base),
                           std::min(part.iov_len, kTlsBatchSize - total_size));
    total_size += bytes.size();
    while (!bytes.empty()) {
      const size_t size = std::min(bytes.size(), kTlsRecordSize - record_size);
      if (size == kTlsRecordSize) {
        TRY(encrypt_record(bytes.substr(0, size)));
      } else {
        record_size += bytes.copy(&record[record_size], size);
      }
      if (record_size == kTlsRecordSize)
        TRY(encrypt_record({record.data(), std::exchange(record_size, 0)}));
      bytes.remove_prefix(size);
    }
  }
  if (record_size > 0) TRY(encrypt_record({record.data(), record_size}));
  collect_ciphertext();
  return total_size;
}

Status Transport::encrypt_record(std::string_view bytes) {
  if (++record_count_ % records_per_key_ == 0 &&
      SSL_key_update(tls_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
    return make_openssl_error(ErrorCode::kUnavailable, "cannot update the TLS key");
  }
  return check_tls_result(SSL_write(tls_.get(), bytes.data(), static_cast<int>(bytes.size())));
}

void Transport::collect_ciphertext() {
  CHECK(ciphertext_.empty());
  ciphertext_.swap(new_ciphertext_);
}

Result<bool> Transport::flush() {
  while (ciphertext_offset_ < ciphertext_.size()) {
    iovec part{&ciphertext_[ciphertext_offset_], ciphertext_.size() - ciphertext_offset_};
    const size_t size = TRY(send_parts({&part, 1}));
    if (size == 0) return false;
    ciphertext_offset_ += size;
  }
  std::string().swap(ciphertext_);
  ciphertext_offset_ = 0;
  return true;
}

}  // namespace exnode::rpc
