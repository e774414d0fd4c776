#include "unit/meta_simulation/model_client.h"

#include "client/meta/map_cache.h"
#include "client/meta/remote_meta_client.h"
#include "exnode/segment_geometry.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/namespace.h"

namespace exnode::simulation {

ModelClient::ModelClient(Environment& environment, NodeId host, rpc::Role role)
    : environment_(environment),
      world_(environment.world),
      oracle_(environment.oracle),
      process_(world_.start_process(host, role)) {
  const auto maps = std::make_shared<client::MapCache>();
  maps->offer_map(environment.initial_map);
  meta_ =
      client::create_meta_client(environment.meta_addresses, runtime_, process_.credentials, maps);
}

void ModelClient::release_unlinked_inodes() {
  meta_->set_signal_handler([this](ShardId shard, op::Signal) { report_unlinked(shard, 0); });
}

void ModelClient::report_unlinked(ShardId shard, uint64_t cursor) {
  pb::ReportUnlinkedRequest request;
  request.set_cursor(cursor);
  call_shard(op::kReportUnlinked, shard, request, [this, shard](auto reply) {
    if (reply && !reply->inodes().empty()) report_unlinked(shard, reply->cursor());
  });
}

ModelWriter::ModelWriter(Environment& environment, NodeId host, rpc::Role role)
    : ModelClient(environment, host, role) {
  run_periodically(kLeasePeriod / 12, [this] { send_reservation_heartbeats(); });
}

void ModelWriter::send_reservation_heartbeats() {
  for (auto& [shard, request] : reservations_) {
    if (request.in_use().empty() && request.finished().empty()) continue;
    call_shard(op::kKeepReservations, shard, request, [](auto) {}, {.timeout = kLeasePeriod / 3});
    request.clear_finished();
  }
}

void ModelWriter::reserve_segment(ShardId shard, const pb::ReserveRequest& request,
                                  std::function<void(std::optional<pb::Segment>)> callback) {
  call_shard(op::kReserve, shard, request, [this, callback](Result<pb::ReserveReply> reply) {
    if (!reply) return callback(std::nullopt);
    keep_reservation(reply->segments(0).id());
    callback(reply->segments(0));
  });
}

void ModelWriter::keep_reservation(ReservationId id) {
  reservations_[get_shard(id)].add_in_use(id);
}

void ModelWriter::finish_reservation(ReservationId id) {
  auto& in_use = *reservations_[get_shard(id)].mutable_in_use();
  in_use.erase(std::remove(in_use.begin(), in_use.end(), id), in_use.end());
  reservations_[get_shard(id)].add_finished(id);
}

bool ModelWriter::grow_fragment(const pb::Fragment& fragment, uint64_t length) {
  const Process& depot = world_.get_process(get_depot_host(fragment.depot()));
  if (!depot.is_alive || oracle_.destroyed_allocations.contains(fragment.allocation()))
    return false;
  environment_.disks.at(fragment.depot())->append(fragment.allocation(), length);
  return true;
}

std::optional<pb::SegmentProgress> ModelWriter::append_bytes(const pb::Segment& segment,
                                                             const Bytes& bytes) {
  Bytes& stored = oracle_.segment_bytes[segment.id()];
  stored.insert(stored.end(), bytes.begin(), bytes.end());
  pb::SegmentProgress progress;
  progress.set_segment(segment.id());
  progress.set_length(stored.size());
  for (int index = 0; index < segment.fragments_size(); ++index) {
    const uint64_t length = get_geometry(segment).get_fragment_length(index, stored.size());
    if (length > 0 && !grow_fragment(segment.fragments(index), length)) return std::nullopt;
    progress.add_checksums(length);
  }
  return progress;
}

void ModelWriter::delay_commit(ReservationId id, rpc::Task commit) {
  if (environment_.is_settling || !world_.draw_percent(6)) {
    return run_after(world_.draw_duration(200ms), std::move(commit));
  }
  finish_reservation(id);
  reservations_[get_shard(id)].mutable_finished()->RemoveLast();
  run_after(world_.draw_duration(2 * kLeasePeriod), std::move(commit));
}

}  // namespace exnode::simulation
