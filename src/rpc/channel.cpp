#include "rpc/channel.h"

#include "rpc/client_connection.h"

namespace exnode::rpc {
namespace {

// Bounds the rate of connection attempts to a server that is down.
constexpr Duration kMinReconnectInterval = 10ms;
// Keeps deadline arithmetic from overflowing.
constexpr Duration kMaxTimeout = 24h * 365;

}  // namespace

class ChannelCore {
 public:
  ChannelCore(std::shared_ptr<EventLoop> loop, ChannelTarget target)
      : loop_(std::move(loop)), target_(std::make_shared<ChannelTarget>(std::move(target))) {}

  /// Consumes `*call` only on success. `call` is null for a one-way request.
  Status send_request(const MethodInfo& method, const google::protobuf::MessageLite& request,
                      BufferList payload, PendingCall* call) {
    const uint64_t call_id = call != nullptr ? next_call_id_++ : 0;
    OutgoingFrame frame =
        TRY(encode_frame({.type = FrameType::kRequest, .method = method.id, .call_id = call_id},
                         request, std::move(payload)));
    while (true) {
      const auto connection = TRY(get_open_connection());
      if (connection->get_queued_bytes() > target_->options.max_queued_bytes) {
        return make_error(ErrorCode::kBusy, "the send queue to {} exceeds {} bytes",
                          target_->address, target_->options.max_queued_bytes);
      }
      if (connection->send_request(call_id, frame, call)) return {};
    }
  }

  void start_closing() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    if (connection_)
      loop_->post([connection = std::move(connection_)] { connection->shut_down(); });
  }

  size_t get_queued_bytes() {
    const std::lock_guard lock(mutex_);
    return connection_ ? connection_->get_queued_bytes() : 0;
  }

  TimePoint get_progress_time() {
    const std::lock_guard lock(mutex_);
    return connection_ ? connection_->get_progress_time() : TimePoint();
  }

  Activity sample_activity() {
    const std::lock_guard lock(mutex_);
    return connection_ ? connection_->sample_activity() : Activity();
  }

  void record_shared_queue() {
    const std::lock_guard lock(mutex_);
    if (connection_) connection_->record_shared_queue();
  }

  EventLoop& get_loop() const { return *loop_; }
  const std::string& get_address() const { return target_->address; }

 private:
  Result<std::shared_ptr<ClientConnection>> get_open_connection() {
    const std::lock_guard lock(mutex_);
    if (connection_ && !connection_->is_closed()) return connection_;
    if (!is_closed_) {
      const TimePoint now = Clock::now();
      connect_time_ = std::max(now, connect_time_ + kMinReconnectInterval);
      auto connection = std::make_shared<ClientConnection>(loop_, target_);
      if (connection->start(connect_time_ - now)) return connection_ = std::move(connection);
    }
    return make_error(ErrorCode::kCancelled, "the channel to {} is closed", target_->address);
  }

  std::shared_ptr<EventLoop> loop_;
  std::shared_ptr<const ChannelTarget> target_;
  std::atomic<uint64_t> next_call_id_ = 1;
  std::mutex mutex_;
  std::shared_ptr<ClientConnection> connection_;
  TimePoint connect_time_;
  bool is_closed_ = false;
};

Channel::Channel(Runtime& runtime, Credentials credentials, std::string address,
                 ChannelOptions options)
    : core_(std::make_shared<ChannelCore>(
          runtime.select_loop(),
          ChannelTarget{std::move(credentials), std::move(address), options})) {}

Channel::~Channel() { core_->start_closing(); }

void Channel::close() {
  core_->start_closing();
  core_->get_loop().run_and_wait([] {});
}

const std::string& Channel::get_address() const { return core_->get_address(); }

size_t Channel::get_queued_bytes() const { return core_->get_queued_bytes(); }

TimePoint Channel::get_progress_time() const { return core_->get_progress_time(); }

Activity Channel::sample_activity() const { return core_->sample_activity(); }

void Channel::record_shared_queue() { core_->record_shared_queue(); }

void Channel::call_raw(const MethodInfo& method, const google::protobuf::MessageLite& request,
                       BufferList payload, Duration timeout, RawCallback callback) {
  const auto core = core_;  // The callback may destroy this channel before the call returns.
  PendingCall call{method.name, Clock::now() + std::min(timeout, kMaxTimeout), std::move(callback)};
  Status status = core->send_request(method, request, std::move(payload), &call);
  if (status) return;
  Task failure = [callback = std::move(call.callback),
                  error = std::move(status.error())]() mutable {
    callback(std::unexpected(std::move(error)), {});
  };
  // NOLINTNEXTLINE(bugprone-use-after-move): a refused task is not consumed.
  if (!core->get_loop().post(std::move(failure))) failure();
}

bool Channel::send_raw(const MethodInfo& method, const google::protobuf::MessageLite& request,
                       BufferList payload) {
  return core_->send_request(method, request, std::move(payload), nullptr).has_value();
}

}  // namespace exnode::rpc
