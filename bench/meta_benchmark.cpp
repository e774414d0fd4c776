// Measures three metadata nodes in one process, over TLS, Raft and RocksDB, with a synthetic
// module: command and query throughput, and foreground latency beside batches shaped like swaps.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <latch>
#include <thread>

#include "support/counter_module.h"
#include "support/meta_node_cluster.h"

namespace exnode::meta {
namespace {

using client::MetaClient;

constexpr uint64_t kBatchSize = 256;
constexpr size_t kRecordSize = 60;
constexpr size_t kLogBytesPerRecord = 40;
constexpr counter::CounterOperation kRewriteRange{
    {910, "rewrite_range", op::Kind::kIdempotentCommand, op::kMigrator}};

struct Options {
  std::filesystem::path directory = "/var/tmp";
  uint32_t shard_count = 4;
  uint64_t record_count = 4'000'000;
  double phase_seconds = 3;
  int idle_client_count = 0;
};

/// Like a small-file swap, reads two records and writes one, for each of kBatchSize inodes.
Result<pb::Inode> rewrite_range(CommandContext& context, const pb::Inode& request) {
  for (InodeId inode = request.id(); inode < request.id() + kBatchSize; ++inode) {
    const Key inode_key = Key(Family::kNamespace, 'n').add_number(inode);
    const Key layout_key = Key(Family::kLayout, 'x').add_number(inode);
    if (!context.store.get(inode_key)) context.store.put(inode_key, std::string(kRecordSize, 'i'));
    std::string layout = context.store.get(layout_key).value_or(std::string(kRecordSize, 'x'));
    ++layout[context.index % kRecordSize];
    context.store.put(layout_key, std::move(layout));
  }
  return pb::Inode();
}

/// Keeps `depth` calls outstanding until it is destroyed.
class Load {
 public:
  using MakeRequest = std::function<pb::Inode(uint64_t)>;

  Load(MetaClient& client, counter::CounterOperation operation, pb::Priority priority, int depth,
       MakeRequest make_request)
      : client_(client),
        operation_(operation),
        priority_(priority),
        make_request_(std::move(make_request)),
        stopped_(depth) {
    for (int index = 0; index < depth; ++index) send_request();
  }
  ~Load() {
    is_stopping_ = true;
    stopped_.wait();
  }

  uint64_t get_count() const { return completed_count_; }
  double get_rate() const { return completed_count_ / get_seconds(Clock::now() - start_time_); }

 private:
  void send_request() {
    const pb::Inode request = make_request_(sent_count_++);
    client_.call_async(operation_, get_shard(request.id()), request, {.priority = priority_},
                       [this](const Result<pb::Inode>& reply) {
                         CHECK(reply);
                         ++completed_count_;
                         is_stopping_ ? stopped_.count_down() : send_request();
                       });
  }

  MetaClient& client_;
  counter::CounterOperation operation_;
  pb::Priority priority_;
  MakeRequest make_request_;
  TimePoint start_time_ = Clock::now();
  std::atomic<uint64_t> sent_count_ = 0;
  std::atomic<uint64_t> completed_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::latch stopped_;
};

/// Returns percentiles of single commands, spread over the shards, and checks their results.
std::string measure_latency(MetaClient& client, const Options& options, uint64_t sequence) {
  std::vector<double> samples;
  for (const TimePoint start = Clock::now();
       get_seconds(Clock::now() - start) < options.phase_seconds;) {
    const ShardId shard = samples.size() % options.shard_count;
    const TimePoint send_time = Clock::now();
    const auto reply =
        client.call(counter::kIncrement, shard, counter::make_request(make_id(shard, sequence)));
    CHECK(reply.value().size() == samples.size() / options.shard_count + 1);
    samples.push_back(1e3 * get_seconds(Clock::now() - send_time));
  }
  std::ranges::sort(samples);
  return fmt::format("command p50 {:.2f} ms, p99 {:.2f} ms", samples[samples.size() / 2],
                     samples[samples.size() * 99 / 100]);
}

void run_benchmark(const Options& options) {
  Registry registry = counter::make_registry();
  registry.add_command(kRewriteRange, rewrite_range);
  MetaNodeCluster cluster(std::move(registry), options.shard_count, options.directory);
  const auto mount = cluster.connect_client();
  const auto migrator = cluster.connect_client(rpc::Role::kMigrator);
  const auto phase_time = std::chrono::duration<double>(options.phase_seconds);
  const int batch_depth = 32 * static_cast<int>(options.shard_count);
  const auto make_batch = [&](uint64_t number) {
    const uint64_t sequence =
        number / options.shard_count * kBatchSize % (options.record_count / options.shard_count);
    pb::Inode request = counter::make_request(make_id(number % options.shard_count, sequence));
    request.set_symlink_target(std::string(kBatchSize * kLogBytesPerRecord, 'r'));
    return request;
  };
  const auto make_scattered = [&](uint64_t number) {
    return counter::make_request(
        make_id(number % options.shard_count, 10 + number * 7919 % 100'000));
  };

  std::vector<std::unique_ptr<MetaClient>> idle_clients;
  for (int index = 0; index < options.idle_client_count; ++index) {
    idle_clients.push_back(cluster.connect_client());
    for (ShardId shard = 0; shard < options.shard_count; ++shard) {
      CHECK(idle_clients.back()->get_session(shard));
    }
  }
  const std::clock_t start_cpu_time = std::clock();
  std::this_thread::sleep_for(phase_time);
  fmt::print("3 nodes and {} idle mounts: {:.3f} cores\n", options.idle_client_count,
             double(std::clock() - start_cpu_time) / CLOCKS_PER_SEC / options.phase_seconds);
  {
    const Load load(*migrator, kRewriteRange, pb::PRIORITY_MIGRATION, batch_depth, make_batch);
    while (load.get_count() * kBatchSize < options.record_count) std::this_thread::sleep_for(10ms);
    fmt::print("loading: {:.0f} inodes/s\n", load.get_rate() * kBatchSize);
  }
  for (const auto& operation : {counter::kIncrement, counter::kGet}) {
    const Load load(*mount, operation, pb::PRIORITY_FOREGROUND, 512, make_scattered);
    std::this_thread::sleep_for(phase_time);
    fmt::print("{} from one client: {:.0f}/s\n", operation.name, load.get_rate());
  }
  fmt::print("idle: {}\n", measure_latency(*mount, options, 1));
  for (const pb::Priority priority : {pb::PRIORITY_MIGRATION, pb::PRIORITY_FOREGROUND}) {
    const Load load(*migrator, kRewriteRange, priority, batch_depth, make_batch);
    const std::string latency = measure_latency(*mount, options, 2 + priority);
    fmt::print("{:.0f} swaps/s {} admission control: {}\n", load.get_rate() * kBatchSize,
               priority == pb::PRIORITY_MIGRATION ? "with" : "without", latency);
  }
}

}  // namespace
}  // namespace exnode::meta

int main(int argc, char** argv) {
  exnode::meta::Options options;
  CLI::App app("Measures the metadata nodes");
  app.add_option("--directory", options.directory)->check(CLI::ExistingDirectory);
  app.add_option("--shards", options.shard_count)->check(CLI::Range(1, 64));
  app.add_option("--inodes", options.record_count)->check(CLI::Range(100'000, 2'000'000'000));
  app.add_option("--seconds", options.phase_seconds, "For each phase")->check(CLI::PositiveNumber);
  app.add_option("--idle-mounts", options.idle_client_count)->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::err);
  exnode::meta::run_benchmark(options);
}
