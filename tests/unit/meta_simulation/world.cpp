#include "unit/meta_simulation/world.h"

#include <openssl/rand.h>
#include <pthread.h>

#include <array>
#include <ctime>

#include "common/hash.h"
#include "common/starvation_watchdog.h"

namespace exnode::simulation {
namespace {

constexpr Duration kWallClockStart = 1'700'000'000s;

World* instance = nullptr;

std::map<rpc::Role, rpc::Credentials> issue_credentials() {
  using enum rpc::Role;
  const rpc::KeyPair authority = rpc::create_authority().value();
  std::map<rpc::Role, rpc::Credentials> credentials;
  for (const rpc::Role role : {kMeta, kDepot, kMigrator, kMount, kArchiver}) {
    const std::string name(rpc::get_role_name(role));
    credentials.emplace(role, rpc::Credentials::issue(authority, name, role).value());
  }
  return credentials;
}

const rpc::Credentials& get_credentials(rpc::Role role) {
  static const auto credentials = issue_credentials();
  return credentials.at(role);
}

/// The StarvationWatchdog's thread runs beside the simulation, so it must not read its state.
bool is_watchdog_thread() {
  thread_local const bool is_watchdog = [] {
    std::array<char, 16> name{};
    pthread_getname_np(pthread_self(), name.data(), name.size());
    return std::string_view(name.data()) == "watchdog";
  }();
  return is_watchdog;
}

Duration read_host_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

World::World(uint64_t seed, const raft::Options& options, raft::SimulatedStores& stores)
    : random_(mix_bits(seed)), simulator_(std::in_place, seed, options, stores, "checkpoints") {
  get_credentials(rpc::Role::kMeta);    // Issuing them must not draw from `random_`.
  StarvationWatchdog::find_instance();  // Nor must its construction.
  CHECK(std::exchange(instance, this) == nullptr);
  simulator_->enter_node = [this](NodeId node) { enter_process(get_process(node)); };
}

World::~World() { instance = nullptr; }

World* World::get_instance() { return instance; }

Process& World::start_process(NodeId host, rpc::Role role) {
  Process& process = processes_.emplace_back(host, get_credentials(role));
  current_process_ = processes_by_host_[host] = &process;
  return process;
}

void World::shut_down() {
  for (Process& process : processes_) process.is_alive = false;
  for (Process& process : processes_) process.delayed_tasks.clear();
  simulator_.reset();
}

void World::schedule(Process& process, Duration delay, rpc::Task task) {
  if (!process.is_alive) return;
  simulator_->schedule(delay, [this, &process, task = std::move(task)]() mutable {
    enter_process(process);
    if (!process.is_alive) return;
    if (!process.is_paused) return task();
    process.delayed_tasks.push_back(std::move(task));
  });
}

void World::pause_process(Process& process, Duration duration) {
  if (std::exchange(process.is_paused, true)) return;
  if (simulator_->get_nodes().contains(process.host))
    simulator_->pause_node(process.host, duration);
  simulator_->schedule(duration, [this, &process] {
    process.is_paused = false;
    for (rpc::Task& task : std::exchange(process.delayed_tasks, {})) {
      enter_process(process);
      if (process.is_alive) task();
    }
  });
}

std::vector<Duration> World::draw_deliveries(const Process& sender, NodeId recipient) {
  std::vector<Duration> delays;
  if (!sender.is_alive || !simulator_->is_delivered(sender.host, recipient)) return delays;
  do {
    delays.push_back(simulator_->draw_network_delay());
  } while (draw_percent(simulator_->conditions.duplicate_percent));
  return delays;
}

TimePoint World::get_process_time() const {
  if (current_process_ == nullptr || !current_process_->is_alive) return {};
  const NodeId host = current_process_->host;
  return simulator_->get_nodes().contains(host) ? simulator_->get_node_time(host)
                                                : simulator_->get_time();
}

void World::add_to_trace(std::string_view bytes) {
  trace_hash_ = mix_bits(trace_hash_ + std::hash<std::string_view>()(bytes) +
                         simulator_->get_time().time_since_epoch().count());
}

}  // namespace exnode::simulation

// These take precedence over the definitions in exnode_common, libstdc++ and libcrypto.

exnode::TimePoint exnode::Clock::now() noexcept {
  using namespace exnode::simulation;
  return !is_watchdog_thread() && instance ? instance->get_process_time()
                                           : time_point(read_host_clock(kId));
}

std::chrono::steady_clock::time_point std::chrono::steady_clock::now() noexcept {
  using namespace exnode::simulation;
  return time_point(instance ? instance->get_process_time().time_since_epoch()
                             : read_host_clock(CLOCK_MONOTONIC));
}

std::chrono::system_clock::time_point std::chrono::system_clock::now() noexcept {
  using namespace exnode::simulation;
  if (instance == nullptr) return time_point(read_host_clock(CLOCK_REALTIME));
  return time_point(kWallClockStart + instance->get_process_time().time_since_epoch() +
                    instance->get_current_process().wall_clock_offset);
}

extern "C" int RAND_bytes(unsigned char* bytes, int size) {
  using exnode::simulation::instance;
  if (instance == nullptr) return RAND_bytes_ex(nullptr, bytes, size, 0);
  std::generate_n(bytes, size, [] { return instance->draw_number(256); });
  return 1;
}
