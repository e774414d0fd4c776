#include "archiver/archiver.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "archiver/parallel_shards.h"
#include "archiver/restore_point.h"
#include "archiver/shard_files.h"
#include "archiver/shard_maintenance.h"
#include "client/meta/remote_meta_client.h"
#include "common/data_directory.h"
#include "common/random.h"
#include "common/sleep.h"

namespace exnode::archiver {
namespace {

constexpr Duration kRoundInterval = 500ms;
constexpr Duration kCallTimeout = 5s;
/// A starting archiver reports that it is ready after its first round, or after this long.
constexpr Duration kStartTimeout = 2s;
/// A stopping archiver has this long to store a last restore point.
constexpr Duration kStopTimeout = 2s;
constexpr size_t kShardThreadCount = 16;
constexpr size_t kMaintenanceThreadCount = 2;
/// Keeps the files of an unreadable restore point until there is a new one.
constexpr const char* kDamagedDirectoryName = "damaged";

/// Returns a restore point without shards if `directory` has no readable one.
Result<pb::RestorePoint> open_archive(const std::filesystem::path& directory) {
  Result<pb::RestorePoint> point = load_restore_point(directory);
  if (point) return point;
  if (point.error().code == ErrorCode::kCorrupt) {
    spdlog::error("the backup is damaged, so all shards are copied again: {}", point.error());
    // This fails if an earlier start has moved the files.
    std::ignore = rename_path(directory / kShardsDirectoryName, directory / kDamagedDirectoryName);
  } else if (point.error().code != ErrorCode::kNotFound) {
    return point;
  }
  pb::RestorePoint empty_point;
  empty_point.set_archive_id(generate_random_id());
  return empty_point;
}

class Archiver final : public Daemon {
 public:
  Archiver(const ArchiverConfig& config, FileDescriptor directory_lock, pb::RestorePoint point,
           std::unique_ptr<rpc::Runtime> runtime, std::unique_ptr<client::MetaClient> meta)
      : directory_(config.data_dir),
        directory_lock_(std::move(directory_lock)),
        point_(std::move(point)),
        runtime_(std::move(runtime)),
        meta_(std::move(meta)) {
    settings_.set_archiver_name(config.name);
    settings_.set_archive_id(point_.archive_id());
    settings_.set_hold_limit_ms(config.hold_limit / 1ms);
    settings_.set_change_log_limit_bytes(config.change_log_limit_bytes);
    const auto first_round_end = first_round_end_.get_future();
    rounds_ = std::async(std::launch::async, [this] { run_rounds(); });
    first_round_end.wait_for(kStartTimeout);
  }

  ~Archiver() override {
    last_round_source_.request_stop();
    rounds_.wait_for(kStopTimeout);
    stop_source_.request_stop();
    rounds_.wait();
  }

 private:
  void run_rounds() {
    std::string logged_error;
    for (bool is_first = true, is_last = false; !is_last;) {
      is_last = last_round_source_.stop_requested();
      const TimePoint start_time = Clock::now();
      Status status = store_restore_point();
      if (std::exchange(is_first, false)) {
        if (status) status = store_restore_point();  // Tells the shards of the first one.
        first_round_end_.set_value();
      }
      if (stop_source_.stop_requested()) return;
      const std::string error = status ? "" : status.error().message;
      if (std::exchange(logged_error, error) != error) {
        status ? spdlog::info("storing restore points again")
               : spdlog::error("cannot store a restore point: {}", error);
      }
      if (status || check_directory()) {
        for (ShardMaintenance& maintenance : maintenances_)
          maintenance.advance_tasks(status.has_value(), followers_.size());
      }
      sleep_unless_stopped(start_time + kRoundInterval - Clock::now(),
                           last_round_source_.get_token());
    }
  }

  /// An exit would let a restarted archiver supersede the archive with one on the covered disk.
  Status check_directory() const {
    struct stat named{};
    struct stat locked{};
    if (stat(directory_.c_str(), &named) == 0 && fstat(directory_lock_.get(), &locked) == 0 &&
        named.st_dev == locked.st_dev && named.st_ino == locked.st_ino)
      return {};
    return make_error(ErrorCode::kIo,
                      "data_dir {} was removed, replaced or unmounted; put it back, or restart the "
                      "archiver to start a new archive",
                      directory_.native());
  }

  void resize_followers(uint32_t shard_count) {
    while (followers_.size() > shard_count) {  // Shard 0 was rolled back.
      maintenances_.pop_back();
      followers_.pop_back();
    }
    for (ShardId shard = followers_.size(); shard < shard_count; ++shard) {
      const bool is_archived = std::cmp_less(shard, point_.shards_size());
      ShardFollower& follower = followers_.emplace_back(
          *meta_,
          client::CallOptions{.timeout = kCallTimeout, .stop_token = stop_source_.get_token()},
          settings_, get_shard_directory(directory_, shard), shard,
          is_archived ? &point_.shards(static_cast<int>(shard)) : nullptr);
      maintenances_.emplace_back(follower, maintenance_pool_, stop_source_.get_token());
    }
  }

  Status run_on_followers(absl::FunctionRef<Status(ShardFollower&)> function) {
    return run_on_shards(shard_pool_, followers_.size(),
                         [&](ShardId shard) { return function(followers_[shard]); });
  }

  Status store_restore_point() {
    TRY(check_directory());
    const auto cluster = meta_->get_cluster();
    resize_followers(cluster->get_shard_count());
    TRY(run_on_followers([](ShardFollower& follower) { return follower.catch_up(); }));

    pb::RestorePoint point;
    point.set_cluster_id(cluster->get_map().cluster_id());
    point.set_archive_id(settings_.archive_id());
    point.set_hold_limit_ms(settings_.hold_limit_ms());
    point.set_time_ns(get_wall_time_ns());
    for (const ShardFollower& follower : followers_)
      point.set_cut_number(std::max(point.cut_number(), follower.get_cut_number() + 1));
    TRY(run_on_followers([&](ShardFollower& follower) {
      return follower.request_cut(point.cut_number(), point_.time_ns());
    }));
    TRY(run_on_followers(
        [&](ShardFollower& follower) { return follower.read_to_cut(point.cut_number()); }));
    // The others may reference a shard that was added before their cuts.
    const uint32_t shard_count = TRY(meta_->refresh_cluster(kCallTimeout))->get_shard_count();
    if (shard_count != followers_.size()) {
      return make_error(ErrorCode::kBusy, "the number of shards has changed from {} to {}",
                        followers_.size(), shard_count);
    }
    TRY(check_directory());
    return commit_restore_point(std::move(point));
  }

  Status commit_restore_point(pb::RestorePoint point) {
    uint64_t byte_count = 0;
    for (const ShardFollower& follower : followers_) {
      byte_count += get_archived_size(*point.add_shards() = follower.get_files());
      if (point.outdated_cause().empty()) point.set_outdated_cause(follower.get_outdated_cause());
    }
    // After a failed sync, either restore point may be the durable one.
    if (const Status status = save_restore_point(directory_, point); !status)
      exit_on_storage_failure(status.error().message);
    for (ShardFollower& follower : followers_) follower.commit_files();
    const bool is_first = point_.shards().empty();
    point_ = std::move(point);
    size_gauge_.Set(static_cast<double>(byte_count));
    if (!is_first) return {};
    spdlog::info("stored the first restore point of {} shards", point_.shards_size());
    return remove_tree(directory_ / kDamagedDirectoryName);
  }

  const std::filesystem::path directory_;
  const FileDescriptor directory_lock_;
  pb::RestorePoint point_;  ///< The durable one; without shards if there is none.
  pb::BackupSettings settings_;
  const std::unique_ptr<rpc::Runtime> runtime_;
  const std::unique_ptr<client::MetaClient> meta_;
  std::stop_source last_round_source_;
  std::stop_source stop_source_;
  TaskPool shard_pool_{kShardThreadCount, "archive"};
  TaskPool maintenance_pool_{kMaintenanceThreadCount, "maintenance"};
  std::deque<ShardFollower> followers_;  ///< By shard, as is `maintenances_`.
  std::deque<ShardMaintenance> maintenances_;
  prometheus::Gauge& size_gauge_ =
      get_gauge("exnode_archiver_archive_bytes", "Size of the files of the restore point");
  std::promise<void> first_round_end_;
  std::future<void> rounds_;
};

}  // namespace

Result<std::unique_ptr<Daemon>> start_archiver(const ArchiverConfig& config) {
  const rpc::Credentials credentials = TRY(rpc::Credentials::load(config.credentials_dir));
  if (const rpc::Role role = credentials.get_identity().role; role != rpc::Role::kArchiver) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the certificate in {} has role {}, not archiver",
                      config.credentials_dir.native(), rpc::get_role_name(role));
  }
  FileDescriptor directory_lock = TRY(lock_data_directory(config.data_dir));
  pb::RestorePoint point = TRY(open_archive(config.data_dir));
  auto runtime = std::make_unique<rpc::Runtime>(2);
  auto meta =
      TRY(client::connect_meta_client(config, *runtime, credentials, client::kStartAttemptTimeout));
  const uint64_t cluster_id = meta->get_cluster()->get_map().cluster_id();
  if (!point.shards().empty() && point.cluster_id() != cluster_id) {
    return make_error(ErrorCode::kConflict,
                      "data_dir {} holds the backup of cluster {:016x}, not of {:016x}",
                      config.data_dir.native(), point.cluster_id(), cluster_id);
  }
  return std::make_unique<Archiver>(config, std::move(directory_lock), std::move(point),
                                    std::move(runtime), std::move(meta));
}

}  // namespace exnode::archiver
