// Measures depots through their RPC interface, with the clients in the same process.
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <random>
#include <semaphore>

#include "common/random.h"
#include "depot/data_service.h"
#include "protocol/depot_protocol.h"

namespace exnode::depot {
namespace {

namespace fs = std::filesystem;

constexpr DepotId kDepotId = 1;
constexpr Duration kTimeout = 1min;
constexpr uint64_t kFragmentSize = 64 * kMiB;

template <typename T>
T require_value(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(result).value();
}

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

struct Options {
  fs::path directory;
  size_t depot_count = 1;
  size_t stream_count = 0;
  size_t sync_writer_count = 0;
  size_t reader_count = 0;
  size_t index_size = 0;
  uint64_t bandwidth_mb = 0;
  uint64_t stream_limit_mib = 3072;
  double seconds = 1;
  bool uses_tls = false;
};

class Benchmark {
 public:
  explicit Benchmark(Options options) : options_(std::move(options)) {
    std::ranges::generate(payload_.get_span(), std::mt19937(generate_random_id()));
    *map_.add_capability_keys() = generate_capability_key(1);
    keyring_.emplace(map_);
    for (size_t index = 0; index < options_.depot_count; ++index) {
      DepotConfig config;
      config.data_dir = options_.directory / std::to_string(index);
      config.bandwidth_bytes_per_second = options_.bandwidth_mb * 1'000'000;
      stores_.push_back(require_value(DiskStore::open(config.data_dir, {})));
      services_.push_back(std::make_unique<DataService>(config, DiskIdentity(), *stores_.back(),
                                                        issue_credentials(rpc::Role::kDepot)));
      require_value(services_.back()->listen("127.0.0.1:0"));
      services_.back()->set_membership(kDepotId, map_);
    }
  }

  void run() {
    const double cpu_start = get_cpu_seconds();
    const TimePoint start = Clock::now();
    deadline_ = start + std::chrono::milliseconds(static_cast<int64_t>(options_.seconds * 1000));
    std::vector<std::jthread> threads;
    const auto start_threads = [&](size_t count, void (Benchmark::*body)(size_t)) {
      for (size_t index = 0; index < count; ++index) threads.emplace_back(body, this, index);
    };
    start_threads(options_.stream_count, &Benchmark::stream_fragments);
    start_threads(options_.sync_writer_count, &Benchmark::append_and_sync_blocks);
    start_threads(options_.reader_count, &Benchmark::read_blocks);
    threads.clear();
    const double seconds = get_seconds(Clock::now() - start);
    if (const double gigabytes = static_cast<double>(streamed_bytes_) / 1e9; gigabytes > 0) {
      fmt::print("streams: {:.2f} GB/s, {:.2f} CPU-seconds/GB; ", gigabytes / seconds,
                 (get_cpu_seconds() - cpu_start) / gigabytes);
    }
    for (auto& [name, samples] : latencies_) {
      std::ranges::sort(samples);
      fmt::print("{}: {:.0f}/s, p50 {} us, p99 {} us, max {} us; ", name, samples.size() / seconds,
                 samples[samples.size() / 2] / 1us, samples[samples.size() * 99 / 100] / 1us,
                 samples.back() / 1us);
    }
    fmt::print("\n");
  }

 private:
  rpc::Credentials issue_credentials(rpc::Role role) {
    return require_value(rpc::Credentials::issue(authority_, "benchmark", role));
  }

  rpc::Channel connect(size_t index, rpc::Role role) {
    return {role == rpc::Role::kMount ? foreground_runtime_ : background_runtime_,
            issue_credentials(role),
            services_[index % services_.size()]->get_address(),
            {.is_data_channel = !options_.uses_tls}};
  }

  template <typename Request>
  Request make_request(AllocationId id, uint64_t offset) {
    Request request;
    request.set_depot(kDepotId);
    request.set_allocation(id);
    request.set_capability(keyring_->issue_capability(id, CapabilityRight::kWrite, INT64_MAX));
    request.set_offset(offset);
    return request;
  }

  pb::AppendRequest make_append(AllocationId id, uint64_t offset, const Buffer& bytes, bool sync) {
    auto request = make_request<pb::AppendRequest>(id, offset);
    const auto checksums = compute_block_checksums({}, bytes.get_view());
    request.mutable_checksums()->Add(checksums.begin(), checksums.end());
    request.set_sync(sync);
    return request;
  }

  /// Writes whole fragments at migration priority, with 4 appends of 1 MiB in flight.
  void stream_fragments(size_t index) {
    constexpr int kWindow = 4;
    std::counting_semaphore<kWindow> window(kWindow);
    rpc::Channel channel = connect(index, rpc::Role::kMigrator);
    while (Clock::now() < deadline_.load() && streamed_bytes_ < options_.stream_limit_mib * kMiB) {
      const AllocationId id = next_id_++;
      streamed_bytes_ += kFragmentSize;
      for (uint64_t offset = 0; offset < kFragmentSize; offset += kMiB) {
        auto request = make_append(id, offset, payload_, offset + kMiB == kFragmentSize);
        request.set_priority(pb::PRIORITY_MIGRATION);
        window.acquire();
        channel.call_async(client::kDepotAppend, request, {payload_}, kTimeout,
                           [&](Result<pb::AppendReply> reply) {
                             require_value(std::move(reply));
                             window.release();
                           });
      }
    }
    for (int count = 0; count < kWindow; ++count) window.acquire();
    channel.close();
    deadline_ = std::min(deadline_.load(), Clock::now());
  }

  void append_and_sync_blocks(size_t index) {
    rpc::Channel channel = connect(index, rpc::Role::kMount);
    const AllocationId id = next_id_++;
    const Buffer block = payload_.get_slice(0, kBlockSize);
    measure_latency("append+sync", [&](size_t count) {
      require_value(channel.call(client::kDepotAppend,
                                 make_append(id, count * kBlockSize, block, true), kTimeout,
                                 {block}));
    });
  }

  void read_blocks(size_t index) {
    rpc::Channel channel = connect(index, rpc::Role::kMount);
    const AllocationId id = next_id_++;
    require_value(channel.call(client::kDepotAppend, make_append(id, 0, payload_, true), kTimeout,
                               {payload_}));
    measure_latency("read", [&](size_t count) {
      const size_t offset = count * 37 * kBlockSize % kMiB;
      auto request = make_request<pb::ReadRequest>(id, offset);
      request.set_length(kBlockSize);
      Buffer block;
      require_value(channel.call(client::kDepotRead, request, kTimeout, {}, &block));
      CHECK(block.get_view() == payload_.get_view().substr(offset, kBlockSize));
    });
  }

  void measure_latency(const std::string& name, const std::function<void(size_t)>& operation) {
    std::vector<Duration> samples;
    do {
      const TimePoint start = Clock::now();
      operation(samples.size());
      samples.push_back(Clock::now() - start);
    } while (Clock::now() < deadline_.load());
    const std::lock_guard lock(mutex_);
    std::ranges::copy(samples, std::back_inserter(latencies_[name]));
  }

  Options options_;
  Buffer payload_ = Buffer::allocate(kMiB);
  rpc::KeyPair authority_ = require_value(rpc::create_authority());
  pb::ClusterMap map_;
  std::optional<CapabilityKeyring> keyring_;
  std::vector<std::unique_ptr<DiskStore>> stores_;
  std::vector<std::unique_ptr<DataService>> services_;
  rpc::Runtime foreground_runtime_{4};
  rpc::Runtime background_runtime_{4};
  std::atomic<TimePoint> deadline_;
  std::atomic<AllocationId> next_id_ = 1;
  std::atomic<uint64_t> streamed_bytes_ = 0;
  std::mutex mutex_;
  std::map<std::string, std::vector<Duration>> latencies_;
};

/// Prints the time to open a store of `count` allocations, and its memory.
void measure_restart(const fs::path& directory, size_t count) {
  auto store = require_value(DiskStore::open(directory, {}));
  for (AllocationId id = 1; id <= count; ++id) {
    require_value(store->append(id, 0, {}, {}, CacheMode::kBuffered));
    store->sync(id, require_value<void>);
    if (id % 1024 == 0 || id == count) store->flush();
    require_value(store->checkpoint());
    store->take_changed_allocations();
  }
  require_value(store->checkpoint_all());
  store.reset();
  const TimePoint start = Clock::now();
  const size_t heap_before = mallinfo2().uordblks;
  store = require_value(DiskStore::open(directory, {}));
  fmt::print("opened {} allocations in {:.2f} s with {} MB of heap\n",
             require_value(store->get_usage()).allocation_count, get_seconds(Clock::now() - start),
             (mallinfo2().uordblks - heap_before) / 1'000'000);
}

}  // namespace
}  // namespace exnode::depot

int main(int argc, char** argv) {
  exnode::depot::Options options;
  CLI::App app("Measures depot throughput and latency");
  app.add_option("directory", options.directory, "Created, and deleted at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--depots", options.depot_count, "Number of depots")->check(CLI::PositiveNumber);
  app.add_option("--streams", options.stream_count, "Writers of 64 MiB fragments");
  app.add_option("--sync-writers", options.sync_writer_count, "Writers of synced 4 KiB appends");
  app.add_option("--readers", options.reader_count, "Readers of 4 KiB blocks");
  app.add_option("--restart", options.index_size, "Measure a restart with this many allocations");
  app.add_option("--bandwidth", options.bandwidth_mb, "Throttle of each depot in MB/s");
  app.add_option("--stream-limit", options.stream_limit_mib, "End after streaming this many MiB");
  app.add_option("--seconds", options.seconds, "Duration");
  app.add_flag("--tls", options.uses_tls, "Encrypt the data");
  CLI11_PARSE(app, argc, argv);
  if (options.index_size > 0) {
    exnode::depot::measure_restart(options.directory, options.index_size);
  } else {
    exnode::depot::Benchmark(options).run();
  }
  std::filesystem::remove_all(options.directory);
}
