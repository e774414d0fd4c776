// Measures three Raft hosts in one process over loopback TLS, with 200-byte commands.
// Usage: raft_benchmark PARENT_DIRECTORY
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <ctime>
#include <semaphore>

#include "support/raft_host_cluster.h"

namespace exnode::raft {
namespace {

constexpr GroupId kGroupCount = 8;
constexpr size_t kCommandSize = 200;

double measure_milliseconds(const std::function<void()>& operation) {
  const TimePoint start_time = Clock::now();
  operation();
  return 1000 * get_seconds(Clock::now() - start_time);
}

void report_latency(std::string_view name, const std::function<void()>& operation) {
  std::vector<double> samples(2000);
  for (double& sample : samples) sample = measure_milliseconds(operation);
  std::ranges::sort(samples);
  fmt::print("{}: p50 {:.3f} ms, p99 {:.3f} ms\n", name, samples[1000], samples[1980]);
}

/// The lower bound of a commit: one 4 KiB overwrite and sync, alone on the disk.
void report_sync_latency(const std::filesystem::path& path) {
  CHECK(replace_file(path, std::string(4 * kKiB, 'a')));
  const FileDescriptor descriptor = open_file(path, O_WRONLY).value();
  report_latency("bare sync", [&] {
    CHECK(write_at(descriptor.get(), std::string(4 * kKiB, 'b'), 0));
    CHECK(fdatasync(descriptor.get()) == 0);
  });
}

void report_throughput(HostCluster& cluster, GroupId group_count, int window_size) {
  constexpr int kCommandCount = 300'000;
  std::vector<std::shared_ptr<Group>> groups(group_count);
  for (GroupId id = 0; id < group_count; ++id) groups[id] = cluster.get_leader_group(id);
  const auto window = std::make_shared<std::counting_semaphore<>>(window_size);
  const std::string command(kCommandSize, 'c');
  const double milliseconds = measure_milliseconds([&] {
    for (int count = 0; count < kCommandCount; ++count) {
      window->acquire();
      groups[count % group_count]->propose(
          Buffer::copy_from(command),
          std::make_unique<CallbackProposal>([window](Result<Index> index) {
            CHECK(index);
            window->release();
          }));
    }
    for (int count = 0; count < window_size; ++count) window->acquire();
  });
  fmt::print("{} groups, {} in flight: {:.0f} entries/s\n", group_count, window_size,
             kCommandCount / milliseconds * 1000);
}

void commit_in_all_groups(HostCluster& cluster) {
  for (GroupId id = 0; id < kGroupCount; ++id) {
    CHECK(poll_until(
        [&] { return HostCluster::propose(*cluster.get_leader_group(id), "c").has_value(); }));
  }
}

void run_benchmark(const std::filesystem::path& parent_directory) {
  spdlog::set_level(spdlog::level::err);
  HostCluster cluster(parent_directory);
  cluster.tuning.rebalance_interval = {};
  cluster.bootstrap(3, kGroupCount);
  fmt::print("start until all groups commit: {:.0f} ms\n", measure_milliseconds([&] {
               for (NodeId node = 1; node <= 3; ++node) CHECK(cluster.start_node(node));
               commit_in_all_groups(cluster);
             }));
  const std::clock_t idle_start = std::clock();
  std::this_thread::sleep_for(3s);
  fmt::print("idle CPU of a node: {:.2f}%\n",
             100.0 * static_cast<double>(std::clock() - idle_start) / CLOCKS_PER_SEC / 3 / 3);
  report_sync_latency(cluster.get_directory(1) / "sync");
  const std::shared_ptr<Group> leader = cluster.get_leader_group(0);
  const std::string command(kCommandSize, 'c');
  report_latency("commit", [&] { CHECK(HostCluster::propose(*leader, command)); });
  report_latency("ReadIndex", [&] {
    CHECK(HostCluster::wait_for_completion(
        [&](Completion done) { leader->confirm_leadership(std::move(done)); }));
  });
  fmt::print("planned stop until all groups commit: {:.0f} ms\n", measure_milliseconds([&] {
               cluster.get_node(1).host->stop();
               commit_in_all_groups(cluster);
             }));
  cluster.stop_node(1);
  CHECK(cluster.start_node(1));
  report_throughput(cluster, 1, 1024);
  report_throughput(cluster, kGroupCount, 1024);
  const NodeId target = cluster.wait_for_leader(0);
  fmt::print("lost node until all groups commit: {:.0f} ms\n", measure_milliseconds([&] {
               cluster.get_node(target).disconnect();
               for (GroupId id = 0; id < kGroupCount; ++id) {
                 CHECK(poll_until([&] { return cluster.find_leader(id) != target; }));
               }
               commit_in_all_groups(cluster);
             }));
}

}  // namespace
}  // namespace exnode::raft

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "usage: raft_benchmark PARENT_DIRECTORY\n");
    return 2;
  }
  exnode::raft::run_benchmark(arguments[1]);
}
