#include "depot/data_service.h"

#include <spdlog/spdlog.h>

#include "client/restrictions.h"
#include "common/background_thread.h"
#include "common/huge_page_pool.h"
#include "depot/disk_probe.h"
#include "protocol/depot_protocol.h"

namespace exnode::depot {
namespace {

constexpr size_t kForegroundThreadCount = 2;
constexpr size_t kMaxListingSize = 16384;
// Copying this much from the page cache costs the I/O thread less than waking a worker.
constexpr size_t kMaxInlineReadSize = 128 * kKiB;

constexpr Duration kCheckpointRetryDelay = 1s;

// A pass of the scrub takes about kScrubPassDuration, or less on a depot with little data.
constexpr uint64_t kScrubStepSize = kMiB;
constexpr Duration kMaxScrubStepInterval = 1s;
constexpr Duration kScrubPassDuration = 14 * 24h;
constexpr Duration kFirstScrubDelay = 1min;
constexpr Duration kScrubPassInterval = 1h;

ExpectedFragment get_expected_fragment(const pb::ReadRequest& request) {
  return {request.fragment_length(), request.fragment_checksum()};
}

}  // namespace

/// Sends one request's reply when the throttle allows, and records its metrics.
template <typename Reply>
class DataService::Completion {
 public:
  Completion(DataService& service, const MetricsByPriority& metrics, pb::Priority priority,
             size_t size, rpc::Responder<Reply> responder)
      : service_(service),
        metrics_(metrics[priority]),
        priority_(priority),
        size_(size),
        responder_(std::move(responder)) {
    if (priority == pb::PRIORITY_REPAIR) urgency_ = std::make_unique<UrgentWorkScope>();
  }

  bool is_connected() const { return responder_.is_connected(); }

  void report_cancellation() && {
    responder_.respond(make_error(ErrorCode::kCancelled, "the client cancelled the request"));
  }

  void complete(TimePoint transfer_end, Result<Reply> reply, Buffer payload = {}) && {
    const TimePoint now = Clock::now();
    const Duration delay = std::max(transfer_end - now, {}) + service_.added_latency_;
    const Duration latency = now + delay - arrival_time_;
    const bool is_foreground = priority_ == pb::PRIORITY_FOREGROUND;
    if (is_foreground) record_foreground_activity();
    metrics_.latency->Observe(get_seconds(latency));
    if (reply) {
      reply->set_service_us(latency / 1us);
      metrics_.bytes->Increment(static_cast<double>(size_));
    } else {
      metrics_.errors->Increment();
    }
    auto respond = [responder = std::move(responder_), reply = std::move(reply),
                    payload = std::move(payload)]() mutable {
      responder.respond(reply, {std::move(payload)});
    };
    if (delay == Duration::zero()) return respond();
    (is_foreground ? service_.foreground_runtime_ : service_.background_runtime_)
        .post_after(delay, std::move(respond));
  }

 private:
  DataService& service_;
  const OperationMetrics& metrics_;
  pb::Priority priority_;
  size_t size_;
  TimePoint arrival_time_ = Clock::now();
  rpc::Responder<Reply> responder_;
  std::unique_ptr<UrgentWorkScope> urgency_;
};

DataService::DataService(const DepotConfig& config, const DiskIdentity& identity, DiskStore& store,
                         rpc::Credentials credentials)
    : directory_(config.data_dir),
      start_identity_(identity),
      store_(store),
      device_(store.get_device()),
      added_latency_(config.added_latency),
      witness_file_(config.data_dir),
      scrubber_(store, config.data_dir, std::bind_front(&DataService::start_fragment_check, this)),
      foreground_runtime_(kForegroundThreadCount, "io"),
      background_runtime_(1, "background-io"),
      appends_(store, config.bandwidth_bytes_per_second != 0),
      scheduler_(config.bandwidth_bytes_per_second, [this] { finish_job(); }),
      server_(foreground_runtime_, std::move(credentials),
              {.is_data_channel = true,
               .encrypt_remote_data = config.encrypt_remote_data,
               .is_revoked = std::bind_front(&DataService::is_revoked, this),
               .migrator_runtime = &background_runtime_,
               .max_connection_bytes = 32 * kMiB,
               .max_connection_requests = 1024,
               .max_total_bytes = 256 * kMiB}) {
  foreground_runtime_.enable_polling();
  background_runtime_.lower_priority();
  server_.add_handler(client::kDepotAppend, std::bind_front(&DataService::handle_append, this));
  server_.add_handler(client::kDepotRead, std::bind_front(&DataService::handle_read, this));
  server_.add_handler(client::kDepotCancelReads,
                      [this](const rpc::Identity&, const pb::CancelReadsRequest& request,
                             const Buffer&, rpc::Responder<pb::Empty> responder) {
                        cancelled_reads_.add_id(request.cancellation_id());
                        responder.respond(pb::Empty());
                      });
  server_.add_handler(client::kDepotListAllocations,
                      [this](const rpc::Identity& peer, const pb::ListAllocationsRequest& request,
                             const Buffer&, rpc::Responder<pb::ListAllocationsReply> responder) {
                        Job job{pb::PRIORITY_REPAIR};
                        job.run = [this, request, role = peer.role,
                                   responder = std::move(responder)](TimePoint) mutable {
                          responder.respond(list_allocations(role, request));
                        };
                        scheduler_.submit(std::move(job));
                      });
  server_.add_handler(
      client::kDepotSyncPosition, [this](const rpc::Identity&, const pb::AppendRequest& request,
                                         const Buffer&, rpc::Responder<pb::Empty> responder) {
        if (const auto membership = check_depot_id(request.depot(), /*is_from_client=*/true);
            !membership) {
          return responder.respond(std::unexpected(membership.error()));
        }
        Job job{.is_urgent = true};
        job.run = [this, request, responder = std::move(responder)](TimePoint) mutable {
          store_.sync_position(get_shard(request.allocation()), request.seen_position(),
                               [responder = std::move(responder)](const Status& status) mutable {
                                 if (!status)
                                   return responder.respond(std::unexpected(status.error()));
                                 responder.respond(pb::Empty());
                               });
        };
        scheduler_.submit(std::move(job));
      });
  server_.add_handler(
      client::kDepotUpdateWitness,
      [this](const rpc::Identity&, const pb::WitnessRequest& request, const Buffer&,
             rpc::Responder<pb::WitnessRecord> responder) {
        if (const auto membership = check_depot_id(request.witness(), /*is_from_client=*/false);
            !membership) {
          return responder.respond(std::unexpected(membership.error()));
        }
        Job job{.is_urgent = true, .is_measured = false};
        job.run = [this, request, responder = std::move(responder)](TimePoint) mutable {
          responder.respond(witness_file_.update_record(request));
        };
        scheduler_.submit(std::move(job));
      });
  server_.add_handler(client::kDepotPing,
                      [this](const rpc::Identity&, const pb::PingDepotRequest& request,
                             const Buffer&, rpc::Responder<pb::PingDepotReply> responder) {
                        responder.respond(answer_ping(request));
                      });
  for (const ShardId shard : store_.list_shards()) {
    scheduler_.submit({.priority = pb::PRIORITY_MIGRATION,
                       .run = [this, shard](TimePoint) { store_.detect_recent_tails(shard); }});
  }
  schedule_scrub(kFirstScrubDelay);
  trim_timer_ = background_runtime_.start_periodic_timer(
      HugePagePool::kTrimInterval, [&pool = HugePagePool::enable()] { pool.trim(); });
}

DataService::~DataService() {
  server_.stop();
  scheduler_.stop();
  foreground_runtime_.stop();
  background_runtime_.stop();
}

DataService::MetricsByPriority DataService::create_metrics(const std::string& operation) {
  constexpr std::array<const char*, kPriorityCount> kNames{"foreground", "repair", "migration"};
  MetricsByPriority metrics{};
  for (size_t priority = 0; priority < kPriorityCount; ++priority) {
    const prometheus::Labels labels{{"operation", operation}, {"priority", kNames[priority]}};
    metrics[priority] = {
        &get_counter("exnode_depot_bytes_total", "Bytes of successful requests", labels),
        &get_counter("exnode_depot_errors_total", "Authorized requests that failed", labels),
        &get_latency_histogram("exnode_depot_request_seconds", "Time from request to reply",
                               labels)};
  }
  return metrics;
}

bool DataService::is_revoked(const rpc::Identity& peer) {
  const std::lock_guard lock(membership_mutex_);
  return membership_ && client::is_revoked(membership_->restrictions, peer);
}

void DataService::set_membership(DepotId depot_id, const pb::ClusterMap& map) {
  auto membership = std::make_shared<Membership>(depot_id, CapabilityKeyring(map));
  *membership->restrictions.mutable_client_restrictions() = map.client_restrictions();
  *membership->restrictions.mutable_revoked_serials() = map.revoked_serials();
  const std::lock_guard lock(membership_mutex_);
  membership_ = std::move(membership);
}

void DataService::clear_membership() {
  const std::lock_guard lock(membership_mutex_);
  membership_.reset();
}

uint64_t DataService::get_request_count() {
  const std::lock_guard lock(membership_mutex_);
  return request_count_;
}

void DataService::post_to_io_threads(const std::function<void()>& task) {
  for (size_t count = 0; count < kForegroundThreadCount; ++count) foreground_runtime_.post(task);
  background_runtime_.post(task);
}

Result<pb::PingDepotReply> DataService::answer_ping(const pb::PingDepotRequest& request) {
  TRY(check_depot_id(request.depot(), /*is_from_client=*/false));
  pb::PingDepotReply reply;
  reply.set_instance_id(instance_id_);
  return reply;
}

Result<std::shared_ptr<const DataService::Membership>> DataService::check_depot_id(
    DepotId depot_id, bool is_from_client) {
  const std::lock_guard lock(membership_mutex_);
  if (!membership_) {
    return make_error(ErrorCode::kUnavailable,
                      "the depot is not registered with the metadata service");
  }
  if (membership_->depot_id != depot_id) {
    return make_error(ErrorCode::kNotFound, "the request is for depot {}, but this is depot {}",
                      depot_id, membership_->depot_id);
  }
  if (is_from_client) ++request_count_;
  return membership_;
}

uint64_t DataService::measure_request_rate() {
  const std::lock_guard lock(membership_mutex_);
  const uint64_t count = request_count_ - rate_window_start_count_;
  const TimePoint now = Clock::now();
  const Duration duration = now - rate_window_start_time_;
  if (duration < 1s) return std::max(count, previous_window_rate_);
  rate_window_start_time_ = now;
  rate_window_start_count_ = request_count_;
  return previous_window_rate_ = count * 1000 / (duration / 1ms);
}

template <typename Request>
Status DataService::check_request(const Request& request, CapabilityRight right, size_t size) {
  const auto membership = TRY(check_depot_id(request.depot()));
  Status status = membership->keyring.check_capability(
      request.capability(), request.allocation(), right,
      shard_clocks_.get_time_ns(get_shard(request.allocation())));
  if (!status && status.error().code == ErrorCode::kCapabilityExpired)
    shard_clocks_.record_expiry();
  TRY(std::move(status));
  if (!pb::Priority_IsValid(request.priority())) {
    return make_error(ErrorCode::kInvalidArgument, "unknown priority {}",
                      static_cast<int>(request.priority()));
  }
  if (size > client::kMaxDepotTransferSize) {
    return make_error(ErrorCode::kInvalidArgument, "transfer of {} bytes exceeds the limit of {}",
                      size, client::kMaxDepotTransferSize);
  }
  return {};
}

void DataService::handle_append(const rpc::Identity& /*peer*/, pb::AppendRequest request,
                                Buffer payload, rpc::Responder<pb::AppendReply> responder) {
  const size_t size = payload.size();
  if (const Status status = check_request(request, CapabilityRight::kWrite, size); !status) {
    return responder.respond(std::unexpected(status.error()));
  }
  Job job{request.priority(), size, request.allocation()};
  Completion completion(*this, append_metrics_, job.priority, size, std::move(responder));
  auto complete = [this, completion = std::move(completion)](TimePoint transfer_end,
                                                             const Status& status) mutable {
    pb::AppendReply reply;
    reply.set_slowdown_percent(device_.get_slowdown_percent());
    reply.set_preferred_window(appends_.get_preferred_window());
    std::move(completion)
        .complete(transfer_end,
                  status ? Result<pb::AppendReply>(reply) : std::unexpected(status.error()));
  };
  const auto append =
      appends_.add_append({std::move(request), std::move(payload), std::move(complete)});
  job.run = [this, append](TimePoint transfer_end) {
    appends_.execute_append(append, transfer_end);
  };
  job.is_obsolete = [append] { return append->is_merged; };
  scheduler_.submit(std::move(job));
}

void DataService::handle_read(const rpc::Identity& /*peer*/, pb::ReadRequest request,
                              Buffer /*payload*/, rpc::Responder<pb::ReadReply> responder) {
  if (request.asks_for_request_rate() && check_depot_id(request.depot())) {
    pb::ReadReply reply;
    reply.set_request_rate(measure_request_rate());
    return responder.respond(reply);
  }
  const size_t size = request.length();
  if (const Status status = check_request(request, CapabilityRight::kRead, size); !status) {
    return responder.respond(std::unexpected(status.error()));
  }
  if (request.fragment_length() == 0 && size != 0 &&
      store_.has_unbound_checksums(request.allocation())) {
    return responder.respond(make_error(ErrorCode::kInvalidArgument,
                                        "a read of allocation {:#x} needs fragment_length",
                                        request.allocation()));
  }
  responder.reserve_reply_size(size);
  Job job{.priority = request.priority(), .size = size, .is_urgent = request.is_urgent()};
  Completion completion(*this, read_metrics_, job.priority, size, std::move(responder));
  const auto send_range = [this](auto& completion, TimePoint transfer_end,
                                 Result<BlockRange> range) {
    if (!range) return std::move(completion).complete(transfer_end, std::unexpected(range.error()));
    pb::ReadReply reply;
    reply.set_preferred_window(appends_.get_preferred_window());
    reply.mutable_checksums()->Add(range->checksums.begin(), range->checksums.end());
    std::move(completion).complete(transfer_end, std::move(reply), std::move(range->bytes));
  };
  if (job.priority == pb::PRIORITY_FOREGROUND && size <= kMaxInlineReadSize &&
      !scheduler_.has_throttled_foreground_job()) {
    if (auto range = store_.read_cached(request.allocation(), request.offset(), size,
                                        get_expected_fragment(request))) {
      return send_range(completion, scheduler_.charge_foreground_transfer(size), std::move(*range));
    }
  }
  job.is_cancelled = [this, id = request.cancellation_id()] {
    return cancelled_reads_.contains_id(id);
  };
  job.run = [this, send_range, is_cancelled = job.is_cancelled, request = std::move(request),
             completion = std::move(completion)](TimePoint transfer_end) mutable {
    if (!completion.is_connected()) return;
    if (is_cancelled()) return std::move(completion).report_cancellation();
    send_range(completion, transfer_end, read_range(request));
  };
  scheduler_.submit(std::move(job));
}

Result<BlockRange> DataService::read_range(const pb::ReadRequest& request) {
  const AllocationId id = request.allocation();
  const ExpectedFragment expected = get_expected_fragment(request);
  const bool is_small = request.length() <= kMaxInlineReadSize;
  if (request.priority() != pb::PRIORITY_FOREGROUND) {
    // Staged bytes are small and mostly still cached.
    auto range = is_small ? store_.read_cached(id, request.offset(), request.length(), expected)
                          : std::nullopt;
    if (range) return std::move(*range);
    return store_.read(id, request.offset(), request.length(),
                       request.priority() == pb::PRIORITY_REPAIR ? ReadMode::kRepairUnverified
                                                                 : ReadMode::kBackgroundUnverified,
                       expected);
  }
  const DeviceScheduler::Request marker =
      device_.start_request(is_small ? RequestClass::kSmall : RequestClass::kLarge);
  Result<BlockRange> range =
      store_.read(id, request.offset(), request.length(), ReadMode::kBlocking, expected);
  device_.finish_request(marker);
  return range;
}

Result<pb::ListAllocationsReply> DataService::list_allocations(
    rpc::Role role, const pb::ListAllocationsRequest& request) {
  // No metadata node runs during a restore, so a depot that has started since cannot register.
  const bool is_for_restore = role == rpc::Role::kMeta && request.cluster_id() != 0 &&
                              request.cluster_id() == start_identity_.cluster_id &&
                              request.depot() == start_identity_.depot_id;
  if (!is_for_restore) TRY(check_depot_id(request.depot()));
  // The listing comes from memory, and a restore has no cluster map that shows a failed disk.
  if (request.cluster_id() != 0 && !check_disk_reading(directory_, store_))
    return pb::ListAllocationsReply();
  const size_t limit =
      request.limit() == 0 ? kMaxListingSize : std::min<size_t>(request.limit(), kMaxListingSize);
  auto allocations =
      store_.list_allocations(request.shard(), request.start_allocation(), limit + 1);
  pb::ListAllocationsReply reply;
  reply.set_has_more(allocations.size() > limit);
  if (reply.has_more()) allocations.pop_back();
  for (const AllocationInfo& allocation : allocations) {
    pb::AllocationState& state = *reply.add_allocations();
    state.set_allocation(allocation.id);
    state.set_length(allocation.length);
    state.set_is_damaged(store_.detect_damage(allocation));
  }
  return reply;
}

void DataService::finish_job() {
  store_.flush();
  if (!store_.needs_checkpoint() || is_checkpointing_.exchange(true)) return;
  const Status status = store_.checkpoint();
  if (status) {
    is_checkpointing_ = false;
    return;
  }
  spdlog::error("checkpoint failed: {}", status.error());
  background_runtime_.post_after(kCheckpointRetryDelay, [this] { is_checkpointing_ = false; });
}

void DataService::start_fragment_check(AllocationId id) {
  expected_fragments_.fetch_fragment(
      id, pb::PRIORITY_MIGRATION, [this, id](const Result<ExpectedFragment>& fragment) {
        if (!fragment) return;  // Each read checks it, and so does the next pass.
        auto check = [this, id, expected = *fragment](TimePoint) {
          store_.detect_wrong_fragment(id, expected);
        };
        scheduler_.submit({.priority = pb::PRIORITY_MIGRATION, .run = check});
      });
}

void DataService::schedule_scrub(Duration delay) {
  auto scrub = [this, due_time = Clock::now() + delay](TimePoint) {
    if (!scrubber_.scrub_bytes(kScrubStepSize)) return schedule_scrub(kScrubPassInterval);
    const auto step_count =
        static_cast<int64_t>(scrubber_.estimate_pass_cost() / kScrubStepSize + 1);
    const Duration remaining = due_time + kScrubPassDuration / step_count - Clock::now();
    schedule_scrub(std::clamp(remaining, {}, kMaxScrubStepInterval));
  };
  background_runtime_.post_after(delay, [this, scrub] {
    scheduler_.submit({.priority = pb::PRIORITY_MIGRATION, .size = kScrubStepSize, .run = scrub});
  });
}

}  // namespace exnode::depot
