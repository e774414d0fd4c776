#include "mount/fuse/worker_pool.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <csignal>

#include "common/polling.h"
#include "mount/fuse/fuse_channel.h"

namespace exnode::mount {
namespace {

constexpr Duration kSpinDuration = 100us;
/// With two, the thread that takes a request need not wake another.
constexpr int kMaxSpinningReceivers = 2;
/// While cores are idle, this many times more receivers spin, each this many times longer.
constexpr int kIdleMachineSpinFactor = 2;
/// A worker that stays parked this long ends, and frees its request buffer of over 1 MiB.
constexpr Duration kParkTimeout = 10s;
/// Lock waits leave this many workers, since the process may be unable to start another thread.
constexpr size_t kReservedWorkerCount = 4;
constexpr size_t kMinWorkerCount = 2 * kReservedWorkerCount;

bool may_wait_for_lock(const fuse_in_header& header) {
  return header.opcode == FUSE_SETLKW &&
         reinterpret_cast<const fuse_lk_in*>(&header + 1)->lk.type != F_UNLCK;
}

/// An unlock or a close writes mapped pages back by opening and closing the file on this mount.
bool may_nest_requests(const fuse_in_header& header) {
  return header.opcode == FUSE_FLUSH || header.opcode == FUSE_SETLK ||
         (header.opcode == FUSE_SETLKW && !may_wait_for_lock(header));
}

bool is_own_thread(pid_t thread) { return thread > 0 && tgkill(getpid(), thread, 0) == 0; }

}  // namespace

FuseWorkerPool::FuseWorkerPool(fuse_session* session, LoadMonitor& load_monitor,
                               std::function<void()> on_disconnect)
    : session_(session),
      load_monitor_(load_monitor),
      on_disconnect_(std::move(on_disconnect)),
      spin_duration_(has_cores_for_polling() ? kSpinDuration : 0us),
      stop_event_(eventfd(0, EFD_CLOEXEC)) {
  const int device = fuse_session_fd(session_);
  CHECK(stop_event_.get() >= 0);
  CHECK(fcntl(device, F_SETFL, fcntl(device, F_GETFL) | O_NONBLOCK) == 0);
  const std::lock_guard lock(mutex_);
  CHECK(start_workers(kMinWorkerCount));
}

FuseWorkerPool::~FuseWorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    for (const auto& worker : parked_workers_) worker->resumed.notify_one();
  }
  eventfd_write(stop_event_.get(), 1);
  threads_.stop();
}

void FuseWorkerPool::run() {
  enable_polling();
  fuse_buf buffer{};
  while (receive_request(buffer)) {
    if (--receiver_count_ == 0) add_receiver();
    record_application_request();
    if (may_nest_requests(*static_cast<const fuse_in_header*>(buffer.mem))) {
      handle_nesting_request(buffer);
    } else {
      handle_request(buffer);
    }
    ++receiver_count_;
  }
  free(buffer.mem);
}

size_t FuseWorkerPool::get_required_worker_count() const {
  return lock_wait_count_ + nesting_count_ + kReservedWorkerCount;
}

void FuseWorkerPool::handle_nesting_request(const fuse_buf& buffer) {
  const auto& header = *static_cast<const fuse_in_header*>(buffer.mem);
  std::unique_lock lock(mutex_);
  // The first takes a reserved worker, so that an unlock can always end the lock waits.
  if (nesting_count_ > 0 && !start_workers(get_required_worker_count())) {
    if (!is_own_thread(static_cast<pid_t>(header.pid))) {
      queued_requests_.emplace_back(static_cast<const char*>(buffer.mem), header.len);
      return;
    }
    lock.unlock();
    return handle_request(buffer);
  }
  ++nesting_count_;
  lock.unlock();
  handle_request(buffer);
  for (lock.lock(); !queued_requests_.empty(); lock.lock()) {
    std::string request = std::move(queued_requests_.front());
    queued_requests_.pop_front();
    lock.unlock();
    attach_request(*reinterpret_cast<const fuse_in_header*>(request.data()));
    handle_request({.size = request.size(), .mem = request.data()});
  }
  --nesting_count_;
}

void FuseWorkerPool::handle_request(const fuse_buf& buffer) {
  const auto header = *static_cast<const fuse_in_header*>(buffer.mem);
  const bool is_lock_wait = may_wait_for_lock(*static_cast<const fuse_in_header*>(buffer.mem));
  int error_number = admission_.start_request(header) ? 0 : EAGAIN;
  if (is_lock_wait && !admit_lock_wait()) error_number = ENOLCK;
  if (error_number == 0) {
    const LoadMonitor::CallScope call(load_monitor_,
                                      *static_cast<const fuse_in_header*>(buffer.mem));
    fuse_session_process_buf(session_, &buffer);
  } else {
    fuse_out_header reply{.len = sizeof reply, .error = -error_number, .unique = header.unique};
    iovec part{&reply, sizeof reply};
    write_message(fuse_session_fd(session_), &part, 1, nullptr);
  }
  if (is_lock_wait) --lock_wait_count_;
  admission_.finish_request(header);
}

bool FuseWorkerPool::admit_lock_wait() {
  const std::lock_guard lock(mutex_);
  ++lock_wait_count_;
  return start_workers(get_required_worker_count() - std::min<size_t>(nesting_count_, 1));
}

bool FuseWorkerPool::receive_request(fuse_buf& buffer) {
  TimePoint spin_start = Clock::now();
  while (!is_stopping_) {
    const int result = fuse_session_receive_buf(session_, &buffer);
    if (result > 0) return true;
    if (result != -EAGAIN && result != -EINTR) {
      if (!is_stopping_) std::call_once(disconnect_flag_, on_disconnect_);
      return false;
    }
    // On a busy machine, a yield would cost this thread a whole time slice.
    const bool is_idle = has_idle_cores();
    const int scale = is_idle ? kIdleMachineSpinFactor : 1;
    if (receiver_count_ <= scale * kMaxSpinningReceivers &&
        Clock::now() - spin_start < scale * spin_duration_) {
      if (is_idle) std::this_thread::yield();
      continue;
    }
    const ParkResult park_result = park_worker();
    if (park_result == ParkResult::kTimedOut) return false;
    if (park_result == ParkResult::kOnlyReceiver) {
      std::array<pollfd, 2> sources{
          {{fuse_session_fd(session_), POLLIN}, {stop_event_.get(), POLLIN}}};
      poll(sources.data(), sources.size(), -1);
    }
    spin_start = Clock::now();
  }
  return false;
}

FuseWorkerPool::ParkResult FuseWorkerPool::park_worker() {
  int count = receiver_count_;
  if (count <= 1) return ParkResult::kOnlyReceiver;
  std::unique_lock lock(mutex_);
  if (!receiver_count_.compare_exchange_strong(count, count - 1)) return ParkResult::kResumed;
  const auto worker = parked_workers_.emplace_back(std::make_shared<ParkedWorker>());
  const auto should_resume = [&] { return worker->is_resumed || is_stopping_; };
  do {
    if (worker->resumed.wait_for(lock, kParkTimeout, should_resume)) return ParkResult::kResumed;
  } while (worker_count_ <= std::max(kMinWorkerCount, get_required_worker_count()));
  std::erase(parked_workers_, worker);
  --worker_count_;
  return ParkResult::kTimedOut;
}

void FuseWorkerPool::add_receiver() {
  std::unique_lock lock(mutex_);
  if (is_stopping_) return;
  if (!parked_workers_.empty()) {
    ++receiver_count_;
    const auto worker = std::move(parked_workers_.back());
    parked_workers_.pop_back();
    worker->is_resumed = true;
    lock.unlock();  // Waking an idle core is slow, and every request may need the mutex.
    worker->resumed.notify_one();
  } else {
    start_workers(worker_count_ + 1);
  }
}

bool FuseWorkerPool::start_workers(size_t worker_count) {
  for (; worker_count_ < worker_count; ++worker_count_) {
    ++receiver_count_;
    if (worker_count_ == kMaxThreadCount || !threads_.try_post([this] { run(); })) {
      --receiver_count_;
      return false;
    }
  }
  return true;
}

}  // namespace exnode::mount
