#pragma once

#include "client/meta/meta_client.h"
#include "unit/meta_simulation/fiber.h"
#include "unit/meta_simulation/world.h"

namespace exnode::simulation {

/// Gives fibers the blocking calls of a MetaClient. A fiber of a dead process stays suspended; if
/// its owner resumes it, all its calls fail with kCancelled.
class FiberMetaClient : public client::MetaClient {
 public:
  FiberMetaClient(World& world, Process& process, client::MetaClient& meta)
      : world_(world), process_(process), meta_(meta) {}

  Result<std::string> call_raw(const op::Descriptor& operation, ShardId shard, std::string body,
                               const client::CallOptions& options) override {
    const auto reply = std::make_shared<Result<std::string>>(
        make_error(ErrorCode::kCancelled, "the process has died"));
    if (!process_.is_alive) return *reply;
    // The call can outlive the fiber's stack.
    const auto receipt = std::make_shared<std::unique_ptr<client::LeaseReceipt>>();
    client::CallOptions own_options = options;
    if (options.receipt != nullptr) own_options.receipt = receipt.get();
    Fiber& fiber = Fiber::get_current();
    call_raw_async(
        operation, shard, std::move(body), own_options,
        [&world = world_, &process = process_, &fiber, reply, receipt](Result<std::string> result) {
          *reply = std::move(result);
          world.schedule(process, 0s, [&fiber] { fiber.resume(); });
        });
    fiber.suspend();
    if (options.receipt != nullptr) *options.receipt = std::move(*receipt);
    return process_.is_alive ? *reply : make_error(ErrorCode::kCancelled, "the process has died");
  }

  void call_raw_async(const op::Descriptor& operation, ShardId shard, std::string body,
                      const client::CallOptions& options, RawCallback callback) override {
    if (process_.is_alive)
      meta_.call_raw_async(operation, shard, std::move(body), options, std::move(callback));
  }

  std::shared_ptr<const ClusterView> get_cluster() const override { return meta_.get_cluster(); }
  Result<std::shared_ptr<const ClusterView>> refresh_cluster(Duration timeout) override {
    return meta_.refresh_cluster(timeout);
  }
  Result<SessionId> get_session(ShardId shard, const client::CallOptions& options) override {
    return meta_.get_session(shard, options);
  }
  bool has_leader(ShardId shard) override { return meta_.has_leader(shard); }
  bool can_claim_intents(ShardId shard) override { return meta_.can_claim_intents(shard); }
  Duration get_remaining(const client::Lease& lease) const override {
    return meta_.get_remaining(lease);
  }
  void set_lease_listener(client::LeaseListener* listener) override {
    meta_.set_lease_listener(listener);
  }
  void set_signal_handler(std::function<void(ShardId, op::Signal)> handler) override {
    meta_.set_signal_handler(std::move(handler));
  }

 protected:
  World& world_;
  Process& process_;

 private:
  client::MetaClient& meta_;
};

}  // namespace exnode::simulation
