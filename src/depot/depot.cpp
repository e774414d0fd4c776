#include "depot/depot.h"

#include <spdlog/spdlog.h>

#include "common/data_directory.h"
#include "depot/cluster_member.h"

namespace exnode::depot {
namespace {

/// Exceeds the heartbeat age after which a stopped depot counts as down.
constexpr Duration kRegistrationTimeout = 3s;

class Depot final : public Daemon {
 public:
  ~Depot() override {
    if (!store_) return;
    store_->get_device().set_bypassed(true);
    member_.reset();
    service_.reset();
    if (const Status status = store_->checkpoint_all(); !status) {
      spdlog::error("the final checkpoint failed: {}", status.error());
    }
  }

  Status start(const DepotConfig& config) {
    const rpc::Credentials credentials = TRY(rpc::Credentials::load(config.credentials_dir));
    if (const rpc::Role role = credentials.get_identity().role; role != rpc::Role::kDepot) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the certificate in {} has role {}; expected depot",
                        config.credentials_dir.native(), rpc::get_role_name(role));
    }
    lock_ = TRY(lock_data_directory(config.data_dir));
    const DiskIdentity identity = TRY(load_or_create_identity(config.data_dir));
    store_ = TRY(DiskStore::open(
        config.data_dir, {.capacity_bytes = config.capacity_bytes, .pacing = config.pacing}));
    service_.emplace(config, identity, *store_, credentials);
    TRY(service_->listen(config.listen_address));
    member_.emplace(config, credentials, identity, *store_, *service_);
    // Until then, the cluster map can list the disk that this one replaces as up.
    if (identity.depot_id == 0) member_->wait_for_registration(kRegistrationTimeout);
    return {};
  }

 private:
  FileDescriptor lock_;
  std::unique_ptr<DiskStore> store_;
  std::optional<DataService> service_;
  std::optional<ClusterMember> member_;
};

}  // namespace

Result<std::unique_ptr<Daemon>> start_depot(const DepotConfig& config) {
  auto depot = std::make_unique<Depot>();
  TRY(depot->start(config));
  return depot;
}

}  // namespace exnode::depot
