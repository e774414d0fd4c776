#include "meta/cluster/security.h"

#include <algorithm>

#include "common/text.h"
#include "exnode/capability.h"
#include "meta/cluster/map_settings.h"
#include "meta/cluster/map_table.h"
#include "meta/store/system_keys.h"
#include "proto/meta.pb.h"
#include "protocol/operations/cluster.h"
#include "protocol/operations/security.h"

namespace exnode::meta {
namespace {

/// From this version, no request lengthens the grace period of a rotation in progress.
constexpr uint32_t kShorterGraceFormatVersion = 5;
constexpr int kMaxListSize = 8192;
constexpr size_t kMaxNameSize = 64;
constexpr uint64_t kMaxGracePeriodMs = 24h / 1ms;
/// Depots receive a map within a second. One that is later refuses capabilities until it has.
constexpr Duration kKeyDistributionTime = 3s;

Status check_list_size(int size) {
  if (size <= kMaxListSize) return {};
  return make_error(ErrorCode::kNoSpace, "the list already has {} entries", kMaxListSize);
}

bool has_session(const Reader& store, const std::string& client_name) {
  return std::ranges::any_of(list_sessions(store), [&](SessionId id) {
    const auto session = store.load<pb::Session>(system_keys::make_session_key(id));
    return session && session->client_name() == client_name;
  });
}

Result<pb::Empty> restrict_client(CommandContext& context,
                                  const pb::RestrictClientRequest& request) {
  if (request.name().empty() || request.name().size() > kMaxNameSize) {
    return make_error(ErrorCode::kInvalidArgument, "a client's name has 1 to {} bytes, not {}",
                      kMaxNameSize, request.name().size());
  }
  const auto session =
      context.store.load<pb::Session>(system_keys::make_session_key(context.caller.session));
  if (session && session->client_name() == request.name() &&
      (request.is_revoked() || request.squashes_root())) {
    return make_error(ErrorCode::kConflict,
                      "'{}' is the mount that this command uses, and could not undo the "
                      "restriction; use another mount",
                      escape_text(request.name()));
  }
  pb::ClusterMap map = TRY(load_map(context.store));
  auto& restrictions = *map.mutable_client_restrictions();
  pb::ClientRestriction restriction;
  const auto entry = std::ranges::find(restrictions, request.name(), &pb::ClientRestriction::name);
  if (entry != restrictions.end()) {
    restriction = *entry;
    restrictions.erase(entry);
  } else if (!request.is_offline() && !has_session(context.store, request.name())) {
    return make_error(ErrorCode::kNotFound,
                      "no client named '{}' is connected; correct the name, or pass --offline",
                      escape_text(request.name()));
  }
  restriction.set_name(request.name());
  if (request.has_is_revoked()) restriction.set_is_revoked(request.is_revoked());
  if (request.has_squashes_root()) restriction.set_squashes_root(request.squashes_root());
  if (restriction.is_revoked() || restriction.squashes_root()) *restrictions.Add() = restriction;
  TRY(check_list_size(restrictions.size()));
  std::sort(restrictions.pointer_begin(), restrictions.pointer_end(),
            [](const auto* left, const auto* right) { return left->name() < right->name(); });
  return store_map_settings(context, std::move(map));
}

Result<pb::Empty> revoke_certificate(CommandContext& context,
                                     const pb::RevokeCertificateRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  auto& serials = *map.mutable_revoked_serials();
  serials.erase(std::remove(serials.begin(), serials.end(), request.serial()), serials.end());
  if (request.is_revoked()) serials.Add(request.serial());
  TRY(check_list_size(serials.size()));
  std::sort(serials.begin(), serials.end());
  return store_map_settings(context, std::move(map));
}

Result<pb::Empty> start_key_rotation(CommandContext& context, const pb::KeyRotation& request) {
  if (request.grace_period_ms() > kMaxGracePeriodMs) {
    return make_error(ErrorCode::kInvalidArgument, "the grace period exceeds 24 hours");
  }
  pb::ClusterMap map = TRY(load_map(context.store));
  // A rotation in progress only takes the new grace period, so that an operator can shorten it.
  if (!map.has_key_rotation() || request.grace_period_ms() < map.key_rotation().grace_period_ms() ||
      context.format_version < kShorterGraceFormatVersion)
    map.mutable_key_rotation()->set_grace_period_ms(request.grace_period_ms());
  return store_map(context, std::move(map));
}

Result<pb::Empty> advance_key_rotation(CommandContext& context,
                                       const pb::AdvanceKeyRotationRequest& request) {
  pb::ClusterMap map = TRY(load_map(context.store));
  if (!map.has_key_rotation() || map.key_rotation().phase() != request.phase()) return pb::Empty();
  auto& keys = *map.mutable_capability_keys();
  if (request.phase() == pb::KeyRotation::PHASE_REQUESTED) {
    *keys.Add() = request.key();
    map.mutable_key_rotation()->set_phase(pb::KeyRotation::PHASE_DISTRIBUTING);
  } else if (request.phase() == pb::KeyRotation::PHASE_DISTRIBUTING) {
    keys.SwapElements(0, keys.size() - 1);
    map.set_signing_key_id(keys[0].id());
    map.mutable_key_rotation()->set_phase(pb::KeyRotation::PHASE_RETIRING);
    if (map.format_version() >= kKeySettingFormatVersion)
      return store_map_settings(context, std::move(map));
  } else {
    keys.DeleteSubrange(1, keys.size() - 1);
    map.clear_key_rotation();
  }
  return store_map(context, std::move(map));
}

/// Runs on shard 0, and ends each phase of a rotation when its time has passed. A new leader waits
/// for the whole phase again.
class KeyRotator : public LeaderService {
 public:
  explicit KeyRotator(LeaderContext& context) : context_(context) {}

  void tick() override {
    if (context_.get_shard_id() != kRootShard || is_proposing_ || is_confirming_) return;
    const auto cluster = context_.get_cluster();
    const pb::ClusterMap& map = cluster->get_map();
    if (!map.has_key_rotation()) return;
    const pb::KeyRotation& rotation = map.key_rotation();
    if (rotation.phase() == pb::KeyRotation::PHASE_RETIRING &&
        confirmed_shard_count_ < cluster->get_shard_count()) {
      return confirm_next_shard(map.version());
    }
    if (!phase_start_time_) phase_start_time_ = context_.get_time();
    const Duration elapsed = context_.get_time() - *phase_start_time_;
    pb::AdvanceKeyRotationRequest request;
    request.set_phase(rotation.phase());
    if (rotation.phase() == pb::KeyRotation::PHASE_REQUESTED) {
      *request.mutable_key() = generate_capability_key(map.capability_keys(0).id() + 1);
    } else if (rotation.phase() == pb::KeyRotation::PHASE_DISTRIBUTING) {
      if (elapsed < kKeyDistributionTime) return;
    } else if (elapsed < std::chrono::milliseconds(rotation.grace_period_ms())) {
      return;
    }
    is_proposing_ = true;
    context_.propose(op::kAdvanceKeyRotation, request, pb::PRIORITY_FOREGROUND,
                     [this](const Result<pb::Empty>& /*reply*/) {
                       is_proposing_ = false;
                       phase_start_time_.reset();
                       confirmed_shard_count_ = 0;
                       signing_map_version_ = 0;
                     });
  }

 private:
  /// The grace period starts once every shard's leader has a map in which the new key signs.
  void confirm_next_shard(uint64_t map_version) {
    if (signing_map_version_ == 0) signing_map_version_ = map_version;
    is_confirming_ = true;
    context_.call_shard(op::kGetMapVersion, confirmed_shard_count_, {},
                        [this](const Result<pb::MapVersion>& reply) {
                          is_confirming_ = false;
                          if (!reply || reply->version() < signing_map_version_) return;
                          ++confirmed_shard_count_;
                          tick();
                        });
  }

  LeaderContext& context_;
  uint64_t signing_map_version_ = 0;
  uint32_t confirmed_shard_count_ = 0;
  bool is_confirming_ = false;
  std::optional<TimePoint> phase_start_time_;
  bool is_proposing_ = false;
};

}  // namespace

void register_security(Registry& registry) {
  registry.add_command(op::kRestrictClient, restrict_client);
  registry.add_command(op::kRevokeCertificate, revoke_certificate);
  registry.add_command(op::kStartKeyRotation, start_key_rotation);
  registry.add_command(op::kAdvanceKeyRotation, advance_key_rotation);
  registry.add_service<KeyRotator>();
}

}  // namespace exnode::meta
