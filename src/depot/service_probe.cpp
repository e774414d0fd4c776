#include "depot/service_probe.h"

#include <spdlog/spdlog.h>

#include "exnode/client_report.h"
#include "protocol/depot_protocol.h"
#include "rpc/host_resolver.h"

namespace exnode::depot {
namespace {

constexpr Duration kProbeInterval = 4s;
constexpr Duration kPingTimeout = 2s;
/// Pings must fail for this long, which a pause of this process cannot cause.
constexpr Duration kMinFailureDuration = 2s;
/// Exceeds the interval at which migrators contact an unreachable depot.
constexpr Duration kRequestEvidenceLifetime = 3s;
/// Covers the delivery of a cluster map to the clients, and the timeout of a broken connection.
constexpr Duration kClientContactTimeout = 7s;
/// A new connection also tests the listener and the certificate, but costs a TLS handshake.
constexpr Duration kReconnectionInterval = 2min;
/// Background requests also wait for the device and the throttle.
constexpr Duration kBackgroundHangTimeout = 30s;

}  // namespace

void ServiceProbe::record_faults(DepotId depot, const pb::DepotHealth& listed_health,
                                 HealthState& state, TimePoint now) {
  check_threads(state, now);
  if (const uint64_t count = service_.get_request_count();
      std::exchange(request_count_, count) != count) {
    request_time_ = now;
    doubt_time_.reset();
  }
  if (ping_.valid() && ping_.wait_for(0s) == std::future_status::ready) {
    finish_ping(ping_.get(), now);
  }
  if (!ping_.valid() && now >= next_ping_time_) start_ping(depot, now);
  state.record_fault(address_fault_, now);
  check_clients(listed_health, state, now);
}

void ServiceProbe::check_clients(const pb::DepotHealth& listed_health, HealthState& state,
                                 TimePoint now) {
  if (!is_reachability_in_doubt(listed_health)) return doubt_time_.reset();
  if (!doubt_time_) doubt_time_ = now;
  if (now - *doubt_time_ < kClientContactTimeout) return;
  state.record_fault({pb::DepotHealth::CONDITION_UNREACHABLE,
                      fmt::format("no client reaches its advertised address {}", address_)},
                     now);
}

void ServiceProbe::check_threads(HealthState& state, TimePoint now) {
  const Duration age = now - thread_probe_time_;
  if (thread_token_.use_count() > 1) {
    state.record_delay("a network thread", age, age, pb::DepotHealth::CONDITION_FAILED, now);
  } else if (age >= kProbeInterval) {
    thread_probe_time_ = now;
    service_.post_to_io_threads([token = thread_token_] {});
  }
  const Scheduler::Delay delay = service_.measure_delay(pb::PRIORITY_FOREGROUND);
  state.record_delay("a disk request", delay.queue_delay, delay.stall,
                     pb::DepotHealth::CONDITION_FAILED, now);
  for (const pb::Priority priority : {pb::PRIORITY_REPAIR, pb::PRIORITY_MIGRATION}) {
    if (service_.measure_delay(priority).stall < kBackgroundHangTimeout) continue;
    state.record_fault({pb::DepotHealth::CONDITION_IMPAIRED,
                        fmt::format("a background disk request has hung for over {} s",
                                    kBackgroundHangTimeout / 1s)},
                       now);
  }
}

void ServiceProbe::start_ping(DepotId depot, TimePoint now) {
  if (now >= reconnection_time_) {
    reconnection_time_ = now + kReconnectionInterval;
    channel_.emplace(runtime_, credentials_, address_, client::make_depot_channel_options(true));
  }
  next_ping_time_ = now + kProbeInterval;
  std::promise<Result<pb::PingDepotReply>> promise;
  ping_ = promise.get_future();
  pb::PingDepotRequest request;
  request.set_depot(depot);
  channel_->call_async(client::kDepotPing, request, kPingTimeout,
                       [promise = std::move(promise)](Result<pb::PingDepotReply> reply) mutable {
                         promise.set_value(std::move(reply));
                       });
}

void ServiceProbe::finish_ping(const Result<pb::PingDepotReply>& reply, TimePoint now) {
  address_fault_ = {};
  if (reply && reply->instance_id() == service_.get_instance_id()) {
    has_ping_succeeded_ = true;
    ping_failure_time_.reset();
    return;
  }
  // The connection still waits for its turn or its address, and another would only wait longer.
  if (!reply && reply.error().code == ErrorCode::kTimeout &&
      (service_.has_connection_backlog() || rpc::is_first_lookup_pending(address_))) {
    next_ping_time_ = now;
    reconnection_time_ = now + kReconnectionInterval;
    return ping_failure_time_.reset();
  }
  if (!ping_failure_time_) ping_failure_time_ = now;
  const bool has_clients = now - request_time_ < kRequestEvidenceLifetime;
  // Clients use a former address until they fetch the new map, which must not pass for NAT.
  const bool is_other_depot = reply || reply.error().code == ErrorCode::kNotFound;
  if (has_clients && !is_other_depot && !has_ping_succeeded_ &&
      now - *ping_failure_time_ >= kMinFailureDuration) {
    spdlog::warn("clients reach {} but this host does not, as behind NAT; it is not probed again",
                 address_);
    next_ping_time_ = TimePoint::max();
    return;
  }
  next_ping_time_ = reconnection_time_ = now;
  if (now - *ping_failure_time_ < kMinFailureDuration) return;
  address_fault_ = {
      has_clients ? pb::DepotHealth::CONDITION_IMPAIRED : pb::DepotHealth::CONDITION_UNREACHABLE,
      fmt::format("its advertised address {} does not answer: {}", address_,
                  reply ? "another process has that address" : reply.error().message)};
}

}  // namespace exnode::depot
