// Runs many metadata clients, each with its own connections, sessions and cache leases, against the
// tree of population.h. Arrivals are open-loop, latency counts from the scheduled time, and every
// reply is checked. Each line of input is a JSON command, which gets one line of JSON as its
// result; bench/metadata_load.py is the driver.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <latch>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/fsck/namespace_scanner.h"
#include "client/meta/map_cache.h"
#include "client/meta/remote_meta_client.h"
#include "common/random.h"
#include "population.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/namespace.h"

namespace exnode::client {
namespace {

using nlohmann::json;

/// Latencies by operation. Thread-safe.
class Recorder {
 public:
  void record_latency(const char* name, TimePoint start_time) {
    const double milliseconds = 1e3 * get_seconds(Clock::now() - start_time);
    const std::lock_guard lock(mutex_);
    samples_[name].push_back(milliseconds);
  }

  json summarize_latencies() {
    const std::lock_guard lock(mutex_);
    json result = json::object();
    for (auto& [name, samples] : samples_) {
      std::ranges::sort(samples);
      const auto get_percentile = [&samples = samples](size_t percent) {
        return std::round(samples[(samples.size() - 1) * percent / 100] * 100) / 100;
      };
      result[name] = {{"count", samples.size()},
                      {"p50_ms", get_percentile(50)},
                      {"p99_ms", get_percentile(99)},
                      {"max_ms", get_percentile(100)}};
    }
    return result;
  }

 private:
  std::mutex mutex_;
  std::map<std::string_view, std::vector<double>> samples_;
};

template <typename Reply>
const Reply& require_reply(const Result<Reply>& reply) {
  if (!reply) spdlog::critical("a call failed: {}", reply.error());
  CHECK(reply);
  return *reply;
}

std::vector<InodeId> list_subdirectories(MetaClient& client, InodeId directory,
                                         std::string_view name_prefix = {}) {
  std::vector<InodeId> inodes;
  pb::ReadDirectoryRequest request;
  request.set_directory(directory);
  request.set_limit(1024);
  for (bool has_more = true; has_more;) {
    const auto page = require_reply(client.call(op::kReadDirectory, get_shard(directory), request));
    for (const pb::DirectoryEntry& entry : page.entries()) {
      if (entry.name().starts_with(name_prefix)) inodes.push_back(entry.inode());
      request.set_cookie(entry.cookie());
    }
    has_more = page.has_more();
  }
  return inodes;
}

/// Looks a file up, then reads its layout or changes its atime.
class Visit : public std::enable_shared_from_this<Visit> {
 public:
  Visit(MetaClient& client, Recorder& recorder, TimePoint start_time, bool is_write,
        std::latch& completions)
      : client_(client),
        recorder_(recorder),
        start_time_(start_time),
        is_write_(is_write),
        completions_(completions) {}
  ~Visit() {
    recorder_.record_latency(is_write_ ? "write_visit" : "read_visit", arrival_time_);
    completions_.count_down();
  }

  void look_up(InodeId directory, uint32_t file_index) {
    pb::LookupRequest request;
    request.set_directory(directory);
    request.set_name(population::get_file_name(directory, file_index));
    call(op::kLookup, directory, request, [this, directory](const pb::LookupReply& reply) {
      const pb::Inode& inode = reply.entry().record();
      CHECK(inode.uid() == population::get_owner(directory) && inode.size() > 0);
      if (receipt_->accept({inode.id()})) recorder_.record_latency("leased_lookup", start_time_);
      start_time_ = Clock::now();
      is_write_ ? set_access_time(inode) : read_layout(inode);
    });
  }

 private:
  template <typename Request, typename Reply>
  void call(const op::Operation<Request, Reply>& operation, InodeId inode, const Request& request,
            auto handler) {
    client_.call_async(operation, get_shard(inode), request, {.receipt = &receipt_},
                       [self = shared_from_this(), name = operation.name, handler](auto reply) {
                         self->recorder_.record_latency(name, self->start_time_);
                         handler(require_reply(reply));
                       });
  }

  void read_layout(const pb::Inode& inode) {
    pb::GetLayoutRequest request;
    request.set_inode(inode.id());
    request.set_length(inode.size());
    call(op::kGetLayout, inode.id(), request, [size = inode.size()](const auto& reply) {
      CHECK(reply.extents_size() == 1 && reply.extents(0).length() == size);
      CHECK(reply.segments_size() == 1 && reply.segments(0).id() == reply.extents(0).segment());
    });
  }

  void set_access_time(const pb::Inode& inode) {
    pb::SetAttributesRequest request;
    request.set_inode(inode.id());
    request.set_atime_ns(get_wall_time_ns());
    call(op::kSetAttributes, inode.id(), request,
         [time_ns = request.atime_ns(), version = inode.version()](const auto& reply) {
           CHECK(reply.inode().atime_ns() == time_ns && reply.inode().version() > version);
         });
  }

  MetaClient& client_;
  Recorder& recorder_;
  TimePoint start_time_;  // Of the current call.
  TimePoint arrival_time_ = start_time_;
  bool is_write_;
  std::latch& completions_;
  std::unique_ptr<LeaseReceipt> receipt_;
};

class Load {
 public:
  Load(const std::filesystem::path& config_path, size_t thread_count)
      : config_(require_reply(load_mount_config(config_path))),
        credentials_(require_reply(rpc::Credentials::load(config_.credentials_dir))),
        runtime_(thread_count) {}
  ~Load() {
    std::vector<std::jthread> threads;
    threads.reserve(kClosingThreadCount);
    for (size_t first = 0; first < kClosingThreadCount; ++first) {
      threads.emplace_back([this, first] {
        for (size_t index = first; index < clients_.size(); index += kClosingThreadCount) {
          clients_[index].reset();
        }
      });
    }
  }

  /// All clients connect at once. Each has its own cluster map, as a mount does.
  json connect_clients(size_t client_count) {
    const TimePoint start_time = Clock::now();
    clients_.push_back(connect_meta_client(config_, runtime_, credentials_).value());
    const uint32_t shard_count = clients_[0]->get_cluster()->get_shard_count();
    while (clients_.size() < client_count) {
      clients_.push_back(create_meta_client(config_.meta_addresses, runtime_, credentials_,
                                            std::make_shared<MapCache>()));
    }
    std::latch opened(std::ssize(clients_) * shard_count);
    for (const auto& client : clients_) {
      for (ShardId shard = 0; shard < shard_count; ++shard) {
        client->call_async(op::kGetInodes, shard, {}, {}, [&](const auto& reply) {
          require_reply(reply);
          opened.count_down();
        });
      }
    }
    opened.wait();
    return {{"seconds", get_seconds(Clock::now() - start_time)}};
  }

  json list_directories() {
    for (const InodeId top :
         list_subdirectories(*clients_[0], kRootInode, population::kTopDirectoryPrefix)) {
      std::ranges::copy(list_subdirectories(*clients_[0], top), std::back_inserter(directories_));
    }
    std::ranges::shuffle(directories_, random_);
    return {{"file_count", directories_.size() * population::kFilesPerDirectory}};
  }

  json run_visits(double rate, double seconds, double write_fraction, bool is_uniform) {
    CHECK(!directories_.empty());
    Recorder recorder;
    const auto visit_count = static_cast<ptrdiff_t>(rate * seconds);
    std::latch completions(visit_count);
    const TimePoint start_time = Clock::now();
    double offset_seconds = 0;
    for (ptrdiff_t count = 0; count < visit_count; ++count) {
      offset_seconds += std::exponential_distribution(rate)(random_);
      const TimePoint time = start_time + std::chrono::duration_cast<Duration>(offset_seconds * 1s);
      std::this_thread::sleep_until(time);
      const bool is_write = std::bernoulli_distribution(write_fraction)(random_);
      // Popular files are mostly read: only one write in a hundred follows the reads' ranks.
      const uint64_t rank = draw_rank(is_uniform || (is_write && random_() % 100 != 0));
      std::make_shared<Visit>(*clients_[random_() % clients_.size()], recorder, time, is_write,
                              completions)
          ->look_up(directories_[rank % directories_.size()], rank / directories_.size());
    }
    completions.wait();
    json result = recorder.summarize_latencies();
    result["calls_per_s"] = std::round(2.0 * visit_count / get_seconds(Clock::now() - start_time));
    return result;
  }

  /// Keeps as many expensive calls outstanding as the client allows; returns their rate.
  json run_abuse(bool is_listing, double seconds) {
    constexpr int kDepth = 16000;
    const TimePoint start_time = Clock::now();
    std::latch stopped(kDepth);
    std::atomic<uint64_t> call_count = 0;
    std::function<void()> send_call = [&] {
      if (get_seconds(Clock::now() - start_time) > seconds) return stopped.count_down();
      const InodeId directory = directories_[call_count++ % directories_.size()];
      const auto repeat = [&](const auto&) { send_call(); };
      if (is_listing) {
        pb::ReadDirectoryRequest request;
        request.set_directory(directory);
        request.set_limit(population::kFilesPerDirectory);
        request.set_include_records(true);
        return clients_[0]->call_async(op::kReadDirectory, get_shard(directory), request, {},
                                       repeat);
      }
      pb::SetAttributesRequest request;
      request.set_inode(directory);
      request.set_atime_ns(get_wall_time_ns());
      clients_[0]->call_async(op::kSetAttributes, get_shard(directory), request, {}, repeat);
    };
    for (int index = 0; index < kDepth; ++index) send_call();
    stopped.wait();
    return {
        {"calls_per_s", std::round(double(call_count) / get_seconds(Clock::now() - start_time))}};
  }

  /// Reads every inode record, one shard after another.
  json scan_inodes() {
    const TimePoint start_time = Clock::now();
    uint64_t inode_count = 0;
    CHECK(NamespaceScanner(*clients_[0], {}).scan_inodes([&](const pb::Inode&) {
      ++inode_count;
      return Status();
    }));
    return {{"inode_count", inode_count}, {"seconds", get_seconds(Clock::now() - start_time)}};
  }

 private:
  static constexpr size_t kClosingThreadCount = 16;

  /// The Zipf distribution has exponent 1, for which the logarithm of the rank is uniform.
  uint64_t draw_rank(bool is_uniform) {
    const uint64_t file_count = directories_.size() * population::kFilesPerDirectory;
    if (is_uniform) return random_() % file_count;
    return static_cast<uint64_t>(std::pow(file_count, std::uniform_real_distribution()(random_))) -
           1;
  }

  MountConfig config_;
  rpc::Credentials credentials_;
  rpc::Runtime runtime_;
  std::vector<std::unique_ptr<MetaClient>> clients_;
  std::vector<InodeId> directories_;
  std::mt19937_64 random_{generate_random_id()};
};

json run_command(Load& load, const json& command) {
  const std::string name = command.at("command");
  if (name == "connect") return load.connect_clients(command.at("client_count"));
  if (name == "list") return load.list_directories();
  if (name == "scan") return load.scan_inodes();
  if (name == "abuse") return load.run_abuse(command.at("is_listing"), command.at("seconds"));
  CHECK(name == "visit");
  return load.run_visits(command.at("rate"), command.at("seconds"),
                         command.value("write_fraction", 0.05), command.value("is_uniform", false));
}

}  // namespace
}  // namespace exnode::client

int main(int argc, char** argv) {
  std::filesystem::path config_path;
  size_t thread_count = 4;
  CLI::App app("Runs many metadata clients; reads JSON commands from standard input");
  app.add_option("CONFIG", config_path, "A mount's TOML file, for its addresses and certificate")
      ->required();
  app.add_option("--threads", thread_count)->check(CLI::Range(1, 256));
  CLI11_PARSE(app, argc, argv);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("metadata_load"));
  exnode::client::Load load(config_path, thread_count);
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << exnode::client::run_command(load, nlohmann::json::parse(line)) << '\n'
              << std::flush;
  }
}
