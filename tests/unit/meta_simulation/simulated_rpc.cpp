// Replaces the threads and sockets of src/rpc. Messages are also reordered and duplicated, which
// real connections do only through a reconnection and a retry.

#include "meta/server/worker_pool.h"
#include "rpc/channel.h"
#include "unit/meta_simulation/world.h"

namespace exnode {
namespace {

using simulation::Process;
using simulation::World;

World& get_world() { return *World::get_instance(); }

}  // namespace

namespace rpc {

class TimerState {
 public:
  Task task;
  bool is_cancelled = false;
};

class ChannelCore {
 public:
  Process& client;
  std::string address;
  Duration liveness_timeout;
};

/// One call.
class ServerConnection : public std::enable_shared_from_this<ServerConnection> {
 public:
  ServerConnection(Process& client, Process& server, Channel::RawCallback callback)
      : client_(client), server_(server), callback_(std::move(callback)) {}

  void fail_after(Duration delay) {
    complete_after(delay, make_error(ErrorCode::kUnavailable, "the connection broke"), {});
  }

  /// A loss breaks the connection, which the client notices sooner or later.
  std::vector<Duration> draw_deliveries(const Process& sender, const Process& recipient) {
    std::vector<Duration> delays = get_world().draw_deliveries(sender, recipient.host);
    if (delays.empty() || !recipient.is_alive) fail_after(get_world().draw_duration(500ms));
    return delays;
  }

  void send_reply(const Result<std::string>& message, const Buffer& payload) {
    for (const Duration delay : draw_deliveries(server_, client_)) {
      complete_after(delay, message, payload);
    }
  }

 private:
  void complete_after(Duration delay, Result<std::string> message, Buffer payload) {
    get_world().schedule(client_, delay, [self = shared_from_this(), message, payload] {
      if (!self->callback_) return;
      auto callback = std::exchange(self->callback_, nullptr);
      if (!message) return callback(std::unexpected(message.error()), {});
      callback(std::string_view(*message), payload);
    });
  }

  Process& client_;
  Process& server_;
  Channel::RawCallback callback_;
};

namespace {

void repeat_task(const std::shared_ptr<TimerState>& state, Duration period) {
  get_world().schedule(get_world().get_current_process(), period, [state, period] {
    if (state->is_cancelled) return;
    state->task();
    repeat_task(state, period);
  });
}

}  // namespace

Timer& Timer::operator=(Timer&& other) noexcept {
  cancel();
  state_ = std::move(other.state_);
  return *this;
}

void Timer::cancel() {
  if (state_) state_->is_cancelled = true;
}

Runtime::Runtime(size_t /*thread_count*/, const std::string& /*thread_name*/) {}
Runtime::~Runtime() = default;
bool Runtime::is_io_thread() { return true; }  // Nothing may block.
void Runtime::post(Task task) { post_after({}, std::move(task)); }

void Runtime::post_after(Duration delay, Task task) {
  get_world().schedule(get_world().get_current_process(), delay, std::move(task));
}

Timer Runtime::start_periodic_timer(Duration period, Task task) {
  const auto state = std::make_shared<TimerState>(std::move(task));
  repeat_task(state, period);
  return Timer(state);
}

Channel::Channel(Runtime& /*runtime*/, Credentials /*credentials*/, std::string address,
                 ChannelOptions options)
    : core_(std::make_shared<ChannelCore>(get_world().get_current_process(), std::move(address),
                                          options.liveness_timeout)) {}
Channel::~Channel() = default;
void Channel::close() {}
TimePoint Channel::get_progress_time() const { return {}; }
Activity Channel::sample_activity() const { return {}; }
size_t Channel::get_queued_bytes() const { return 0; }
const std::string& Channel::get_address() const { return core_->address; }

void Channel::call_raw(const MethodInfo& method, const google::protobuf::MessageLite& request,
                       BufferList /*payload*/, Duration timeout, RawCallback callback) {
  Process& client = core_->client;
  Process& server = get_world().get_process(std::stoul(core_->address));
  const auto call = std::make_shared<ServerConnection>(client, server, std::move(callback));
  call->fail_after(std::min(timeout, core_->liveness_timeout));
  for (const Duration delay : call->draw_deliveries(client, server)) {
    get_world().schedule(
        server, delay,
        [&client, &server, call, id = method.id, body = request.SerializeAsString()] {
          get_world().add_to_trace(body);
          Identity identity = client.credentials.get_identity();
          if (!client.name.empty()) identity.name = client.name;
          identity.can_administer = true;  // Model mounts set rules.
          server.handlers.at(id)(identity, body, {}, {call, 0, 0});
        });
  }
}

RawResponder::~RawResponder() {
  if (connection_) send_error({ErrorCode::kUnavailable, "the request was dropped"});
}

void RawResponder::send_reply(const google::protobuf::MessageLite& reply, BufferList payload) {
  CHECK(connection_ && payload.size() <= 1);
  std::exchange(connection_, nullptr)
      ->send_reply(reply.SerializeAsString(), payload.empty() ? Buffer() : payload.front());
}

void RawResponder::send_error(const Error& error) {
  std::exchange(connection_, nullptr)->send_reply(std::unexpected(error), {});
}

Server::Server(Runtime& /*runtime*/, Credentials /*credentials*/, ServerOptions /*options*/) {}
Server::~Server() = default;

void Server::add_raw_handler(const MethodInfo& method, RawHandler handler) {
  get_world().get_current_process().handlers[method.id] = std::move(handler);
}

}  // namespace rpc

namespace meta {

struct WorkerPool::Threads {};

WorkerPool::WorkerPool(size_t /*thread_count*/) {}
WorkerPool::~WorkerPool() = default;

WorkerPool::Strand WorkerPool::create_strand() {
  // Random delays vary the interleaving of strands, and never reorder the tasks of one.
  return [&process = get_world().get_current_process(),
          last_run_time = std::make_shared<TimePoint>()](Task task) {
    if (!process.is_alive) return;
    World& world = get_world();
    const TimePoint now = world.get_simulator().get_time();
    const Duration limit = world.draw_percent(2) ? Duration(50ms) : Duration(200us);
    *last_run_time = std::max(*last_run_time, now + world.draw_duration(limit));
    world.schedule(process, *last_run_time - now, std::move(task));
  };
}

}  // namespace meta
}  // namespace exnode
