#include "rpc/link.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "common/file.h"

namespace exnode::rpc {
namespace {

/// Part of the file's name, so that programs with different layouts of Link share nothing.
constexpr int kLayoutVersion = 4;
/// Pacing removes the queue that called for it, so only its end can show that it is still needed.
/// That delays jobs for about 0.1 s. The first period is short, as its cause may have been another.
constexpr Duration kFirstPacingDuration = 60s;
constexpr Duration kPacingDuration = 10min;
/// Reports within this time describe one queue.
constexpr Duration kMaxQueueDuration = 1s;
/// Less traffic in a period builds no queue on any link, so its probes prove nothing.
constexpr double kMinTestedRate = 2e6;
constexpr Duration kTrafficPeriod = 1s;
constexpr size_t kMaxProbeSize = kKiB;

Result<Link*> map_shared_link(const std::string& address) {
  struct stat status{};
  if (stat("/proc/self/ns/net", &status) != 0)
    return make_system_error("stat", "the network namespace");
  const std::string path = fmt::format("/dev/shm/exnode-link{}-{}-{}-{}", kLayoutVersion, geteuid(),
                                       status.st_ino, address);
  const FileDescriptor file = TRY(open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW, 0600));
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid()) {
    return make_error(ErrorCode::kPermissionDenied, "{} belongs to another user", path);
  }
  // Allocated now, because a write fault on a full file system would raise SIGBUS.
  errno = posix_fallocate(file.get(), 0, sizeof(Link));
  if (errno != 0) return make_system_error("allocate", path);
  void* memory = mmap(nullptr, sizeof(Link), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return make_system_error("map", path);
  // The mapping keeps the lock. The first process discards what earlier ones have left.
  if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) new (memory) Link();
  if (flock(file.get(), LOCK_SH) != 0) return make_system_error("lock", path);
  return static_cast<Link*>(memory);
}

}  // namespace

void Link::record_shared_queue(TimePoint now) {
  const Duration interval = now - shared_queue_time.load();
  if (interval < kMaxQueueDuration) return;
  const bool is_repeated =
      shared_queue_time.exchange(now) != TimePoint() && interval < 2 * kPacingDuration;
  shared_queue_end_time = now + (is_repeated ? kPacingDuration : kFirstPacingDuration);
}

void Link::record_job_bytes(LinkController Link::* direction, size_t size, bool has_requests,
                            TimePoint now) {
  if (has_requests || size > kMaxProbeSize) foreground_end_time = now + kContentionTimeout;
  (this->*direction).record_foreground(size, now);
}

void Link::adapt_to_probes(size_t piece_size, TimePoint now) {
  period_bytes += piece_size;
  TimePoint start_time = period_start_time;
  const bool was_quiet = now >= start_time + kTrafficPeriod &&
                         period_start_time.compare_exchange_strong(start_time, now) &&
                         static_cast<double>(period_bytes.exchange(0)) <
                             kMinTestedRate * get_seconds(now - start_time);
  const bool is_suspected = is_queue_suspected(now);
  for (LinkController* controller : {&outgoing, &incoming}) {
    if (is_suspected ? controller->is_unlimited() : was_quiet) controller->reset_rate();
    if (!is_suspected) controller->raise_rate(now);
  }
}

Link& Link::open(const asio::ip::address& address) {
  static std::mutex mutex;
  static auto& links = *new std::map<asio::ip::address, Link*>();
  const std::lock_guard lock(mutex);
  Link*& link = links[address];
  if (link != nullptr) return *link;
  if (address.is_loopback()) return *(link = new Link());  // Jobs never contend for it.
  const Result<Link*> shared = map_shared_link(address.to_string());
  if (!shared)
    spdlog::warn("pacing {} apart from this host's other daemons: {}", address.to_string(),
                 shared.error());
  link = shared ? *shared : new Link();
  return *link;
}

}  // namespace exnode::rpc
