#pragma once

#include <asio/basic_waitable_timer.hpp>
#include <asio/ip/address.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "rpc/activity.h"
#include "rpc/event_loop.h"
#include "rpc/frame.h"
#include "rpc/paced_stream.h"
#include "rpc/send_batch.h"
#include "rpc/transport.h"
#include "rpc/zero_copy_tracker.h"

namespace exnode::rpc {

/// Returns whether this end agrees to send frames to `peer` without encryption.
bool allows_plaintext(bool is_data_channel, bool encrypt_remote_data, const asio::ip::address& peer,
                      bool is_own_address = false);

/// `get_name` is getsockname or getpeername. Returns the unspecified address if it fails.
asio::ip::address get_socket_address(int socket, decltype(getsockname) get_name);

/// Returns whether the two ends of `socket` have different addresses.
bool has_remote_peer(int socket);

/// Call before `socket` connects to or listens on `address`. Loopback has no congestion, and a
/// pacing algorithm such as BBR would cost it a timer for each packet.
void select_congestion_control(int socket, const asio::ip::address& address);

/// The part of a connection that both ends share: handshake, frame input and frame output. Members
/// run on the loop's thread unless they are marked thread-safe.
class Connection : public LoopResource, public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(std::shared_ptr<EventLoop> loop);

  /// Queues `frame`, and writes it from the calling thread unless another thread is writing.
  /// Thread-safe.
  void send_frame(OutgoingFrame frame);
  void close(const Error& cause);
  void shut_down() override;

  // Thread-safe.
  bool is_closed() const { return is_closed_; }
  size_t get_queued_bytes() const { return queued_bytes_; }
  EventLoop& get_loop() const { return *loop_; }
  TimePoint get_progress_time();
  /// Samples the socket, so it misses a payload that starts and ends between two calls.
  Activity sample_activity();
  void record_shared_queue();

 protected:
  /// Starts the handshake on `socket`, which is connected.
  void start_handshake(FileDescriptor socket, const Credentials& credentials, bool is_server,
                       bool allows_plaintext,
                       ConnectionClass requested_class = ConnectionClass::kDefault);
  /// Starts exchanging frames over the transport of a connection whose handshake is complete.
  void adopt_transport(std::shared_ptr<Transport> transport, Identity peer);
  void resume_reading();
  /// Schedules handle_timer(), replacing the previous deadline.
  void set_timer(TimePoint deadline);
  /// Returns whether the peer keeps a payload until this end sends any frame.
  bool has_unacknowledged_payload() const { return acknowledged_count_ != received_count_; }
  bool is_established() const { return is_established_; }
  bool has_client_hello() const { return transport_->has_client_hello(); }
  const Identity& get_peer() const { return *peer_; }

  template <typename Derived>
  std::shared_ptr<Derived> share(Derived* /*self*/) {
    return std::static_pointer_cast<Derived>(shared_from_this());
  }

  /// An error refuses the peer.
  virtual Status check_peer(const Identity& peer) = 0;
  /// Called after the handshake. Returns true if another connection will adopt `transport`.
  virtual bool hand_over(const std::shared_ptr<Transport>& /*transport*/) { return false; }
  /// An error closes the connection.
  virtual Status handle_frame(IncomingFrame frame) = 0;
  virtual void handle_bytes_received(size_t size) = 0;
  virtual void handle_timer() = 0;
  virtual void handle_close(const Error& cause) = 0;
  /// Returns whether background traffic on this link must yield to this connection.
  virtual bool serves_jobs() const { return false; }
  /// Asked after each frame. After true, nothing is read until resume_reading().
  virtual bool should_pause_reading() { return false; }
  /// Reports that frames were written or discarded. Runs on any thread.
  virtual void handle_bytes_dequeued(size_t /*size*/) {}

 private:
  friend class SendBatch;

  bool attach_transport(std::shared_ptr<Transport> transport);
  void start_frames();
  void continue_handshake();
  Result<bool> exchange_hellos();
  void wait_until_readable(void (Connection::*handler)());
  void read_frames();
  Result<bool> dispatch_frames(std::string_view input);
  void attach_link();
  void set_pacing_timer();

  // Thread-safe.
  void record_job_traffic(LinkController Link::* direction, size_t size);
  /// Releases `lock`. Writes from the calling thread, unless another is writing and so takes over.
  void request_write(std::unique_lock<std::mutex> lock);

  // Only the thread that set is_writing_ calls these.
  void write_frames();
  void prepare_frames(size_t first_index, const Transport& transport);
  Result<bool> write_active_frames(Transport& transport);
  /// Returns whether a piece is in progress, after starting one if the pacing allows it.
  bool continue_piece();
  void remove_written_bytes(size_t size);
  void wait_until_writable();
  void dequeue_bytes(size_t size);

  std::shared_ptr<EventLoop> loop_;
  asio::posix::stream_descriptor readiness_;  // Borrows the transport's descriptor.
  asio::basic_waitable_timer<Clock> timer_;
  asio::basic_waitable_timer<Clock> pacing_timer_;
  Link* job_link_ = nullptr;  // Set if serves_jobs().
  std::optional<PacedStream> paced_stream_;
  bool is_server_ = false;
  bool allows_plaintext_ = false;
  bool is_established_ = false;
  std::optional<Identity> peer_;
  FrameDecoder decoder_;
  std::string unconsumed_input_;  // Received before reading was paused.

  std::mutex mutex_;
  std::shared_ptr<Transport> transport_;  // A writer's copy keeps the descriptor open.
  std::vector<OutgoingFrame> queued_frames_;
  bool is_writing_ = true;  // The handshake is the first writer.
  bool has_write_request_ = false;
  Activity activity_;
  std::atomic<bool> has_received_bytes_ = false;  // Since the handshake.
  std::atomic<bool> has_incomplete_frame_ = false;
  std::atomic<bool> is_closed_ = false;
  std::atomic<size_t> queued_bytes_ = 0;

  ZeroCopyTracker zero_copy_tracker_;
  std::atomic<uint16_t> received_count_ = 0;      // Of zero-copy frames.
  std::atomic<uint16_t> acknowledged_count_ = 0;  // The last received_count_ that was sent.

  std::deque<OutgoingFrame> active_frames_;  // Owned by the writer.
  size_t written_size_ = 0;                  // Of the first active frame.
  size_t unwritten_size_ = 0;                // Of all active frames.
  // The unwritten parts of the current piece.
  std::string piece_header_;
  size_t piece_size_ = 0;
  TimePoint wake_time_ = TimePoint::max();  // The last one that the writer saw.
};

}  // namespace exnode::rpc
