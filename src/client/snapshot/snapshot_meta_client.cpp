#include "client/snapshot/snapshot_meta_client.h"

#include <cerrno>

#include "common/text.h"
#include "protocol/operations/snapshots.h"
#include "protocol/snapshot_queries.h"

namespace exnode::client {
namespace {

class SnapshotReceipt final : public LeaseReceipt {
 public:
  std::optional<Lease> accept(const LeaseKey& key) const override {
    return Lease{get_shard(key.inode), 1, expiry_};
  }

 private:
  const TimePoint expiry_ = Clock::now() + kMaxGrantAge;
};

class SnapshotMetaClient final : public MetaClient {
 public:
  SnapshotMetaClient(MetaClient& live, uint64_t snapshot) : live_(live), snapshot_(snapshot) {}

  Result<std::string> call_raw(const op::Descriptor& operation, ShardId shard, std::string body,
                               const CallOptions& options) override {
    Call call = TRY(prepare_call(operation, std::move(body), options));
    return decode_reply(call.operation, operation,
                        live_.call_raw(call.operation, shard, std::move(call.body), call.options));
  }

  void call_raw_async(const op::Descriptor& operation, ShardId shard, std::string body,
                      const CallOptions& options, RawCallback callback) override {
    auto call = prepare_call(operation, std::move(body), options);
    if (!call) return callback(std::unexpected(std::move(call.error())));
    live_.call_raw_async(call->operation, shard, std::move(call->body), call->options,
                         [sent = call->operation, operation,
                          callback = std::move(callback)](Result<std::string> reply) mutable {
                           callback(decode_reply(sent, operation, std::move(reply)));
                         });
  }

  std::shared_ptr<const ClusterView> get_cluster() const override { return live_.get_cluster(); }
  Result<std::shared_ptr<const ClusterView>> refresh_cluster(Duration timeout) override {
    return live_.refresh_cluster(timeout);
  }
  Result<SessionId> get_session(ShardId shard, const CallOptions& /*options*/) override {
    return make_id(shard, 1);
  }
  bool has_leader(ShardId shard) override { return live_.has_leader(shard); }
  pb::LineagePosition get_seen_position(ShardId shard) override {
    return live_.get_seen_position(shard);
  }
  Duration get_remaining(const Lease& lease) const override {
    // The nodes do not answer a revoked client, which must then stop serving from its cache.
    if (!live_.has_leader(lease.shard)) return 0s;
    return std::clamp<Duration>(lease.expiry - Clock::now(), 0s, kCacheLeaseDuration);
  }
  void set_lease_listener(LeaseListener* /*listener*/) override {}
  void set_signal_handler(std::function<void(ShardId, op::Signal)> /*handler*/) override {}

 private:
  struct Call {
    op::Descriptor operation;
    std::string body;
    CallOptions options;
  };

  Result<Call> prepare_call(const op::Descriptor& operation, std::string body,
                            const CallOptions& options) const {
    if (operation.kind == op::Kind::kCommand) return make_posix_error(EROFS);
    Call call{operation, std::move(body), options};
    if (options.receipt != nullptr) *options.receipt = std::make_unique<SnapshotReceipt>();
    call.options.receipt = nullptr;
    call.options.required_session = 0;
    call.options.requires_leases = false;
    // A mount's session would have to report on each unlinked inode.
    call.operation.properties.session_use = op::SessionUse::kNever;
    if (!op::is_snapshot_query(operation.id)) return call;
    pb::SnapshotQuery query;
    query.set_snapshot(snapshot_);
    query.set_operation(operation.id);
    query.set_body(std::move(call.body));
    call.operation = op::kQuerySnapshot;
    call.body = query.SerializeAsString();
    return call;
  }

  static Result<std::string> decode_reply(const op::Descriptor& sent,
                                          const op::Descriptor& requested,
                                          Result<std::string> body) {
    if (!body || sent.id == requested.id) return body;
    pb::SnapshotQueryReply reply;
    if (reply.ParseFromString(*body)) return std::move(*reply.mutable_body());
    return make_error(ErrorCode::kCorrupt, "cannot parse a {}", reply.GetTypeName());
  }

  MetaClient& live_;
  const uint64_t snapshot_;
};

}  // namespace

std::unique_ptr<MetaClient> create_snapshot_client(MetaClient& live, uint64_t snapshot) {
  return std::make_unique<SnapshotMetaClient>(live, snapshot);
}

Result<pb::SnapshotInfo> find_snapshot(const pb::SnapshotCatalog& catalog, std::string_view name) {
  const auto found = std::ranges::find(catalog.snapshots(), name, &pb::SnapshotInfo::name);
  if (found != catalog.snapshots().end()) return *found;
  return make_error(ErrorCode::kNotFound, "no snapshot is named '{}'; see `exnode snapshot list`",
                    escape_text(name));
}

}  // namespace exnode::client
