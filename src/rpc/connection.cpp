#include "rpc/connection.h"

#include <absl/container/inlined_vector.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <asio/ip/tcp.hpp>
#include <ranges>

#include "common/background_thread.h"
#include "common/metrics.h"

namespace exnode::rpc {
namespace {

constexpr size_t kReadBufferSize = 32 * kKiB;
// After a large frame another is likely, and whatever is read ahead of it must be copied.
constexpr size_t kReadAheadAfterLargeFrame = 4 * kKiB;
// These bound how long one connection can occupy a thread.
constexpr size_t kMaxBytesPerReadTurn = 512 * kKiB;
/// After handlers have run this long for one connection, the loop serves the others first.
constexpr Duration kMaxDispatchTime = 200us;
constexpr int kMaxWriteRounds = 8;
constexpr size_t kMaxWriteParts = 256;
/// A socket with fewer unacknowledged bytes may hold only requests and pings.
constexpr int kMinOutgoingPayloadSize = 16 * kKiB;
/// Any other peer could acknowledge a payload before reading it, and so read the pages' next bytes.
constexpr RoleSet kZeroCopyPeerRoles{Role::kDepot, Role::kMigrator};

/// Gathers the bytes for one system call, which are either all copied or all zero-copy.
class PartCollector {
 public:
  /// Takes `header`, then skips `skipped_size` bytes of the frames and takes at most `max_size`.
  PartCollector(std::span<char> header, size_t skipped_size, size_t max_size) {
    add_part(header, false);
    skipped_size_ = skipped_size;
    remaining_size_ = max_size;
  }

  /// Returns false if a part of `frame` is left for a later call.
  bool add_frame(OutgoingFrame& frame) {
    return add_part(frame.prefix, false) &&
           std::ranges::all_of(frame.payload, [&](const Buffer& buffer) {
             return add_part(buffer.get_span(), frame.is_zero_copy);
           });
  }

  Result<size_t> write_parts(Transport& transport) {
    const std::span<iovec> parts(parts_.data(), part_count_);
    return is_zero_copy_ ? transport.write_zero_copy(parts) : transport.write(parts, has_more_);
  }

 private:
  bool add_part(std::span<char> bytes, bool is_zero_copy) {
    const size_t offset = std::min(skipped_size_, bytes.size());
    skipped_size_ -= offset;
    if (offset == bytes.size()) return true;
    if (remaining_size_ == 0) return false;
    has_more_ = part_count_ == parts_.size() || (part_count_ > 0 && is_zero_copy != is_zero_copy_);
    if (has_more_) return false;
    is_zero_copy_ = is_zero_copy;
    const size_t size = std::min(bytes.size() - offset, remaining_size_);
    parts_[part_count_++] = {bytes.data() + offset, size};
    remaining_size_ -= size;
    return true;
  }

  size_t skipped_size_ = 0;
  size_t remaining_size_ = SIZE_MAX;
  std::array<iovec, kMaxWriteParts> parts_;
  size_t part_count_ = 0;
  bool is_zero_copy_ = false;
  bool has_more_ = false;
};

void export_rates(const Link& link) {
  const auto get_rate_gauge = [](const char* direction) {
    return &get_gauge("exnode_link_rate_bytes_per_second",
                      "The limit at which a paced link was last used", {{"direction", direction}});
  };
  static auto* const outgoing = get_rate_gauge("outgoing");
  static auto* const incoming = get_rate_gauge("incoming");
  outgoing->Set(link.outgoing.get_rate());
  incoming->Set(link.incoming.get_rate());
}

}  // namespace

asio::ip::address get_socket_address(int socket, decltype(getsockname) get_name) {
  asio::ip::tcp::endpoint endpoint;
  socklen_t size = endpoint.capacity();
  get_name(socket, endpoint.data(), &size);
  return endpoint.address();
}

bool has_remote_peer(int socket) {
  return get_socket_address(socket, getsockname) != get_socket_address(socket, getpeername);
}

bool allows_plaintext(bool is_data_channel, bool encrypt_remote_data, const asio::ip::address& peer,
                      bool is_own_address) {
  const bool is_mapped_loopback =
      peer.is_v6() && peer.to_v6().is_v4_mapped() &&
      asio::ip::make_address_v4(asio::ip::v4_mapped, peer.to_v6()).is_loopback();
  return is_data_channel &&
         (is_own_address || peer.is_loopback() || is_mapped_loopback || !encrypt_remote_data);
}

void select_congestion_control(int socket, const asio::ip::address& address) {
  constexpr std::string_view kAlgorithm = "reno";  // Always built in, and allowed to every user.
  if (!address.is_loopback()) return;
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

SendBatch::~SendBatch() {
  current_ = nullptr;
  for (const auto& connection : connections_) connection->write_frames();
}

Connection::Connection(std::shared_ptr<EventLoop> loop)
    : loop_(std::move(loop)),
      readiness_(loop_->get_context()),
      timer_(loop_->get_context()),
      pacing_timer_(loop_->get_context()) {}

void Connection::shut_down() { close({ErrorCode::kCancelled, "the connection was shut down"}); }

void Connection::close(const Error& cause) {
  const auto self = shared_from_this();
  std::shared_ptr<Transport> transport;
  bool is_writer = false;
  {
    const std::lock_guard lock(mutex_);
    if (is_closed_.exchange(true)) return;
    transport = std::move(transport_);
    activity_.connect_time = {};
    is_writer = !std::exchange(is_writing_, true) || !is_established_;
  }
  if (readiness_.is_open()) readiness_.release();
  timer_.cancel();
  pacing_timer_.cancel();
  transport.reset();
  if (is_writer) write_frames();  // Discards the queue.
  zero_copy_tracker_.abandon_payloads();
  handle_close(cause);
  loop_->remove_resource(this);
}

void Connection::set_timer(TimePoint deadline) {
  if (is_closed_) return;
  timer_.expires_at(deadline);
  timer_.async_wait([self = shared_from_this()](std::error_code error) {
    if (!error && !self->is_closed_) self->handle_timer();
  });
}

void Connection::wait_until_readable(void (Connection::*handler)()) {
  readiness_.async_wait(asio::posix::stream_descriptor::wait_read,
                        [self = shared_from_this(), handler](std::error_code) {
                          if (!self->is_closed_) (self.get()->*handler)();
                        });
}

void Connection::start_handshake(FileDescriptor socket, const Credentials& credentials,
                                 bool is_server, bool allows_plaintext,
                                 ConnectionClass requested_class) {
  is_server_ = is_server;
  if (!is_server) decoder_.enable_page_population();
  allows_plaintext_ = allows_plaintext;
  if (attach_transport(std::make_shared<Transport>(std::move(socket), credentials, is_server))) {
    transport_->request_class(requested_class);
    continue_handshake();
  }
}

void Connection::adopt_transport(std::shared_ptr<Transport> transport, Identity peer) {
  peer_ = std::move(peer);
  if (attach_transport(std::move(transport))) start_frames();
}

bool Connection::attach_transport(std::shared_ptr<Transport> transport) {
  {
    const std::lock_guard lock(mutex_);
    transport_ = std::move(transport);
    activity_.connect_time = Clock::now();
  }
  std::error_code error;
  error = readiness_.assign(transport_->get_descriptor(), error);
  if (error) close({ErrorCode::kUnavailable, error.message()});
  return !error;
}

void Connection::continue_handshake() {
  const Result<bool> is_complete = exchange_hellos();
  if (!is_complete) return close(is_complete.error());
  if (!*is_complete) return wait_until_readable(&Connection::continue_handshake);
  hand_over(transport_) ? shut_down() : start_frames();
}

void Connection::attach_link() {
  if (!transport_->is_paced() && !serves_jobs()) return;
  const int socket = transport_->get_descriptor();
  const asio::ip::address address = get_socket_address(socket, getsockname);
  if (transport_->is_paced()) {
    transport_->mark_as_background();
    Link& link = Link::open(address);
    const std::lock_guard lock(mutex_);
    paced_stream_.emplace(link,
                          std::hash<asio::ip::address>()(get_socket_address(socket, getpeername)));
  } else if (!address.is_loopback() && has_remote_peer(socket)) {
    job_link_ = &Link::open(address);
  }
}

void Connection::record_shared_queue() {
  const std::lock_guard lock(mutex_);
  if (!transport_ || !has_remote_peer(transport_->get_descriptor())) return;
  Link::open(get_socket_address(transport_->get_descriptor(), getsockname))
      .record_shared_queue(Clock::now());
}

void Connection::record_job_traffic(LinkController Link::* direction, size_t size) {
  if (job_link_ == nullptr) return;
  job_link_->record_job_bytes(direction, size, has_foreground_activity(), Clock::now());
}

TimePoint Connection::get_progress_time() {
  const std::lock_guard lock(mutex_);
  if (!paced_stream_) return {};
  const TimePoint piece_time = paced_stream_->get_progress_time();
  // On a saturated link a piece can take seconds, and SO_RCVLOWAT hides its arrival until its end.
  tcp_info info{};
  socklen_t size = sizeof info;
  if (!transport_ || paced_stream_->get_expected_size() == 0 ||
      getsockopt(transport_->get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return piece_time;
  }
  return std::max<TimePoint>(piece_time, Clock::now() - info.tcpi_last_data_recv * 1ms);
}

Activity Connection::sample_activity() {
  const TimePoint paced_time = get_progress_time();
  const std::lock_guard lock(mutex_);
  tcp_info info{};
  socklen_t size = sizeof info;
  int outgoing_size = 0;
  if (!transport_ ||
      getsockopt(transport_->get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      ioctl(transport_->get_descriptor(), SIOCOUTQ, &outgoing_size) != 0) {
    return activity_;
  }
  const TimePoint now = Clock::now();
  auto& [contact_time, payload_time, acknowledgment_time, connect_time] = activity_;
  acknowledgment_time = outgoing_size == 0 ? now : now - info.tcpi_last_ack_recv * 1ms;
  // If only this end's packets are lost, the peer's own packets still count as acknowledgments.
  if (info.tcpi_retransmits > 0) acknowledgment_time = {};
  payload_time = std::max(payload_time, paced_time);
  if (has_received_bytes_) contact_time = now - info.tcpi_last_data_recv * 1ms;
  if (has_incomplete_frame_) payload_time = std::max(payload_time, contact_time);
  // With nothing in flight, an acknowledgment only answers a probe of a closed window.
  if (outgoing_size >= kMinOutgoingPayloadSize && info.tcpi_unacked > 0) {
    payload_time = std::max<TimePoint>(payload_time, now - info.tcpi_last_ack_recv * 1ms);
  }
  return activity_;
}

void Connection::set_pacing_timer() {
  const TimePoint wake_time = paced_stream_->get_wake_time();
  if (is_closed_ || wake_time == TimePoint::max()) return;
  export_rates(paced_stream_->get_link());
  pacing_timer_.expires_after(wake_time - Clock::now());
  pacing_timer_.async_wait([self = shared_from_this()](std::error_code error) {
    if (!error) self->request_write(std::unique_lock(self->mutex_));
  });
}

void Connection::start_frames() {
  attach_link();
  is_established_ = true;
  wait_until_readable(&Connection::read_frames);
  write_frames();
}

Result<bool> Connection::exchange_hellos() {
  Hello own_hello{.allows_plaintext = allows_plaintext_};
  if (!peer_) {
    peer_ = TRY(transport_->continue_handshake());
    if (!peer_) return false;
    if (!is_server_) {
      TRY(check_peer(*peer_));
      TRY(transport_->send_hello(own_hello));
    }
  }
  const std::optional<Hello> peer_hello = TRY(transport_->receive_hello());
  if (!peer_hello) return false;
  if (is_server_) {
    const Status peer_status = check_peer(*peer_);
    own_hello.is_revoked = !peer_status;
    TRY(transport_->send_hello(own_hello));
    TRY(peer_status);
  }
  if (peer_hello->version != kProtocolVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the peer uses protocol version {}; this process supports {}",
                      peer_hello->version, kProtocolVersion);
  }
  if (peer_hello->is_revoked != 0) {
    return make_error(ErrorCode::kPermissionDenied, "this process's certificate has been revoked");
  }
  transport_->start_stream(allows_plaintext_ && peer_hello->allows_plaintext != 0);
  return true;
}

void Connection::resume_reading() {
  if (is_closed_) return;
  if (paced_stream_) paced_stream_->set_reading_paused(false);
  const Result<bool> should_continue = dispatch_frames(std::exchange(unconsumed_input_, {}));
  if (!should_continue) return close(should_continue.error());
  if (*should_continue) read_frames();
}

void Connection::read_frames() {
  std::array<char, kReadBufferSize> buffer;
  const TimePoint yield_time = Clock::now() + kMaxDispatchTime;
  const auto get_missing_bytes = [&] {
    const std::span<char> bytes = decoder_.get_missing_bytes();
    return paced_stream_ ? bytes.first(std::min(bytes.size(), paced_stream_->get_expected_size()))
                         : bytes;
  };
  for (size_t total_size = 0; total_size < kMaxBytesPerReadTurn;) {
    const std::span<char> missing = get_missing_bytes();
    const size_t buffer_size =
        missing.size() > buffer.size() ? kReadAheadAfterLargeFrame : buffer.size();
    const auto result = transport_->read(missing, {buffer.data(), buffer_size});
    if (!result) return close(result.error());
    if (result->size > 0) {
      const size_t direct_size = std::min(result->size, missing.size());
      decoder_.advance(direct_size);
      has_received_bytes_.store(true, std::memory_order_relaxed);
      handle_bytes_received(result->size);
      record_job_traffic(&Link::incoming, result->size);
      std::span input(buffer.data(), result->size - direct_size);
      if (paced_stream_) {
        input = paced_stream_->receive_bytes(direct_size, input, Clock::now());
        // A header may bring a credit, or call for one.
        if (direct_size + input.size() < result->size) request_write(std::unique_lock(mutex_));
      }
      const auto should_continue = dispatch_frames({input.data(), input.size()});
      if (!should_continue) return close(should_continue.error());
      if (!*should_continue) return;
    }
    if (!result->may_have_more) {
      has_incomplete_frame_.store(!decoder_.get_missing_bytes().empty(), std::memory_order_relaxed);
      transport_->expect_bytes(get_missing_bytes().size());
      return wait_until_readable(&Connection::read_frames);
    }
    total_size += result->size;
    yield_to_foreground();
    if (Clock::now() >= yield_time) break;
  }
  loop_->post([self = shared_from_this()] { self->resume_reading(); });
}

Result<bool> Connection::dispatch_frames(std::string_view input) {
  std::optional<SendBatch> batch;
  TimePoint yield_time;
  while (std::optional<IncomingFrame> frame = TRY(decoder_.decode(input))) {
    if (!input.empty() && !batch) {
      batch.emplace();
      yield_time = Clock::now() + kMaxDispatchTime;
    }
    zero_copy_tracker_.acknowledge_payloads(frame->header.acknowledged_count);
    if (frame->header.is_zero_copy != 0) ++received_count_;
    TRY(handle_frame(std::move(*frame)));
    if (is_closed_) return false;
    if (should_pause_reading()) {
      unconsumed_input_ = input;
      if (paced_stream_) {
        paced_stream_->set_reading_paused(true);
        request_write(std::unique_lock(mutex_));
      }
      return false;
    }
    if (!input.empty() && Clock::now() >= yield_time) {
      unconsumed_input_ = input;
      loop_->post([self = shared_from_this()] { self->resume_reading(); });
      return false;
    }
  }
  return true;
}

void Connection::send_frame(OutgoingFrame frame) {
  const size_t size = frame.size;
  queued_bytes_ += size;
  std::unique_lock lock(mutex_);
  if (is_closed_) {
    lock.unlock();
    return dequeue_bytes(size);
  }
  queued_frames_.push_back(std::move(frame));
  request_write(std::move(lock));
}

void Connection::request_write(std::unique_lock<std::mutex> lock) {
  has_write_request_ = true;
  if (std::exchange(is_writing_, true)) return;
  lock.unlock();
  if (SendBatch::current_ == nullptr) return write_frames();
  SendBatch::current_->connections_.push_back(shared_from_this());
}

void Connection::write_frames() {
  for (int round = 0; round < kMaxWriteRounds; ++round) {
    std::shared_ptr<Transport> transport;
    const size_t prepared_count = active_frames_.size();
    {
      const std::lock_guard lock(mutex_);
      std::ranges::move(queued_frames_, std::back_inserter(active_frames_));
      queued_frames_.clear();
      if (!std::exchange(has_write_request_, false) && round > 0 && transport_) {
        is_writing_ = false;
        return;
      }
      transport = transport_;
    }
    if (!transport) {
      for (const OutgoingFrame& frame : std::exchange(active_frames_, {}))
        dequeue_bytes(frame.size);
      return;
    }
    prepare_frames(prepared_count, *transport);
    const Result<bool> is_drained = write_active_frames(*transport);
    if (is_drained && *is_drained) continue;
    loop_->post([self = shared_from_this(), is_drained] {
      if (!is_drained) self->close(is_drained.error());
      self->wait_until_writable();
    });
    return;
  }
  loop_->post([self = shared_from_this()] { self->write_frames(); });
}

void Connection::wait_until_writable() {
  if (is_closed_) return write_frames();
  readiness_.async_wait(asio::posix::stream_descriptor::wait_write,
                        [self = shared_from_this()](std::error_code) { self->write_frames(); });
}

void Connection::prepare_frames(size_t first_index, const Transport& transport) {
  const bool allows_zero_copy =
      transport.is_plaintext() && kZeroCopyPeerRoles.contains(peer_->role);
  for (OutgoingFrame& frame : active_frames_ | std::views::drop(first_index)) {
    frame.set_zero_copy_fields(allows_zero_copy && zero_copy_tracker_.add_payload(frame.payload),
                               acknowledged_count_ = received_count_.load());
    unwritten_size_ += frame.size;
  }
}

bool Connection::continue_piece() {
  if (!piece_header_.empty() || piece_size_ != 0) return true;
  if (const auto header = paced_stream_->start_piece(unwritten_size_, Clock::now())) {
    piece_header_.assign(reinterpret_cast<const char*>(&*header), sizeof *header);
    piece_size_ = header->size;
    return true;
  }
  const TimePoint wake_time = paced_stream_->get_wake_time();
  if (std::exchange(wake_time_, wake_time) != wake_time && wake_time != TimePoint::max()) {
    loop_->post([self = shared_from_this()] { self->set_pacing_timer(); });
  }
  return false;
}

Result<bool> Connection::write_active_frames(Transport& transport) {
  while (paced_stream_ ? continue_piece() : !active_frames_.empty()) {
    PartCollector collector(piece_header_, written_size_, paced_stream_ ? piece_size_ : SIZE_MAX);
    for (OutgoingFrame& frame : active_frames_) {
      if (!collector.add_frame(frame)) break;
    }
    const size_t size = TRY(collector.write_parts(transport));
    if (size == 0) return false;
    remove_written_bytes(size);
    yield_to_foreground();
  }
  return transport.flush();
}

void Connection::remove_written_bytes(size_t size) {
  record_job_traffic(&Link::outgoing, size);
  if (paced_stream_) {
    const size_t header_size = std::min(size, piece_header_.size());
    piece_header_.erase(0, header_size);
    size -= header_size;
    piece_size_ -= size;
  }
  unwritten_size_ -= size;
  written_size_ += size;
  size_t removed_size = 0;
  while (!active_frames_.empty() && written_size_ >= active_frames_.front().size) {
    written_size_ -= active_frames_.front().size;
    removed_size += active_frames_.front().size;
    active_frames_.pop_front();
  }
  dequeue_bytes(removed_size);
}

void Connection::dequeue_bytes(size_t size) {
  queued_bytes_ -= size;
  handle_bytes_dequeued(size);
}

}  // namespace exnode::rpc
