#include "exnode/segment_geometry.h"
#include "protocol/operations/layout.h"
#include "protocol/operations/work.h"
#include "rpc/error_conversion.h"
#include "unit/meta_simulation/model_client.h"

namespace exnode::simulation {
namespace {

bool is_partial(const pb::SwapReply& reply) {
  return std::ranges::count(reply.files(), pb::FileSwapResult::OUTCOME_PARTIAL,
                            &pb::FileSwapResult::outcome) != 0;
}

/// Executes the shards' copy and repair orders. It ignores the expiry of its claims.
class ModelMigrator final : public ModelWriter {
 public:
  ModelMigrator(Environment& environment, NodeId host)
      : ModelWriter(environment, host, rpc::Role::kMigrator) {
    for (ShardId shard = 0; shard < oracle_.get_shard_count(); ++shard) poll_work(shard);
    run_periodically(op::kClaimHeartbeatInterval, [this] { report_claims(); });
  }

 private:
  struct Claim {
    pb::Claim message;
    ShardId shard;
    client::CallOptions get_options() const {
      return {.priority = message.priority(), .timeout = 10s};
    }
  };

  void poll_work(ShardId shard) {
    call_shard(op::kWaitForWork, shard, {}, [this, shard](auto) { take_claim(shard); });
  }

  void take_claim(ShardId shard) {
    call_shard(op::kTakeClaim, shard, {}, [this, shard](Result<pb::Claim> claim) {
      run_after(world_.draw_duration(50ms), [this, shard] { poll_work(shard); });
      if (!claim || claim->id() == 0) return;
      claims_[shard].add_active(claim->id());
      claim->has_copy() ? copy_ranges({*claim, shard}) : repair_fragment({*claim, shard}, 0);
    });
  }

  void report_claims() {
    for (auto& [shard, request] : claims_) {
      if (request.active().empty() && request.finished().empty()) continue;
      call_shard(op::kReportClaims, shard, request, [](auto) {}, {.timeout = 1s});
      request.clear_finished();
    }
  }

  void finish_claim(const Claim& claim, bool has_succeeded) {
    auto& active = *claims_[claim.shard].mutable_active();
    active.erase(std::ranges::find(active, claim.message.id()));
    pb::ClaimResult& result = *claims_[claim.shard].add_finished();
    result.set_claim(claim.message.id());
    if (!has_succeeded) *result.mutable_error() = rpc::encode_error({ErrorCode::kIo, "failed"});
  }

  void copy_ranges(const Claim& claim) {
    pb::ReserveRequest request;
    request.set_policy(claim.message.copy().policy());
    request.set_is_staged(claim.message.copy().is_staged());
    request.set_count(1);
    request.set_priority(claim.message.priority());
    reserve_segment(claim.shard, request, [this, claim](const std::optional<pb::Segment>& target) {
      if (!target) return finish_claim(claim, false);
      const auto finish = [this, claim, id = target->id()](bool has_succeeded) {
        finish_reservation(id);
        finish_claim(claim, has_succeeded);
      };
      const auto swap = store_copy(claim.message.copy(), *target);
      if (!swap) return finish(false);
      delay_commit(target->id(), [=, this] {
        if (claim.message.copy().prepared_swap() != 0) {
          return swap_segment(claim, swap->swap().progress(0), finish);
        }
        call_shard(
            op::kSwapClaim, claim.shard, *swap,
            [finish](auto reply) { finish(reply && !is_partial(*reply)); }, claim.get_options());
      });
    });
  }

  void swap_segment(const Claim& claim, const pb::SegmentProgress& progress,
                    const std::function<void(bool)>& finish) {
    pb::SwapSegmentRequest request;
    request.set_queue(claim.message.copy().queue());
    request.set_segment(claim.message.copy().segments(0).id());
    request.set_prepared_swap(claim.message.copy().prepared_swap());
    *request.mutable_progress() = progress;
    call_shard(
        op::kSwapSegment, claim.shard, request, [finish](auto reply) { finish(reply.has_value()); },
        claim.get_options());
  }

  std::optional<pb::SwapClaimRequest> store_copy(const pb::CopyOrder& order,
                                                 const pb::Segment& target) {
    pb::SwapClaimRequest request;
    request.set_queue(order.queue());
    request.mutable_swap()->set_is_compaction(order.is_compaction());
    Bytes bytes;
    for (const pb::CopyRange& source : order.ranges()) {
      pb::FileSwap& file = *request.mutable_swap()->add_files();
      file.set_inode(source.inode());
      pb::SwapRange& range = *file.add_ranges();
      *range.mutable_source() = source.source();
      range.set_target_segment(target.id());
      range.set_target_offset(bytes.size());
      const Bytes& stored = oracle_.segment_bytes.at(source.source().segment());
      std::copy_n(&stored.at(source.source().segment_offset()), source.source().length(),
                  std::back_inserter(bytes));
    }
    const auto progress = append_bytes(target, bytes);
    if (!progress) return std::nullopt;
    *request.mutable_swap()->add_progress() = *progress;
    request.mutable_swap()->add_finished_reservations(target.id());
    return request;
  }

  void repair_fragment(const Claim& claim, int index) {
    if (index == claim.message.repair().allocations_size()) return finish_claim(claim, true);
    pb::ReserveFragmentRequest request;
    request.set_segment(claim.message.repair().segment());
    request.set_allocation(claim.message.repair().allocations(index));
    request.set_priority(claim.message.priority());
    *request.mutable_excluded_depots() = claim.message.repair().excluded_depots();
    call_shard(op::kReserveFragment, claim.shard, request, [=, this](auto reply) {
      if (!reply) return finish_claim(claim, false);
      const uint64_t length = get_fragment_length(reply->segment(), reply->fragment_index());
      if (!grow_fragment(reply->replacement(), length)) return finish_claim(claim, false);
      keep_reservation(reply->reservation());
      delay_commit(reply->reservation(), [=, this] { replace_fragment(claim, index, *reply); });
    });
  }

  void replace_fragment(const Claim& claim, int index, const pb::ReserveFragmentReply& reserved) {
    pb::ReplaceFragmentRequest request;
    request.set_segment(reserved.segment().id());
    request.set_allocation(reserved.replacement().allocation());
    request.set_checksum(reserved.replacement().checksum());
    auto callback = [=, this](const Result<pb::Empty>& reply) {
      finish_reservation(reserved.reservation());
      reply ? repair_fragment(claim, index + 1) : finish_claim(claim, false);
    };
    call_shard(op::kReplaceFragment, claim.shard, request, callback, claim.get_options());
  }

  std::map<ShardId, pb::ReportClaimsRequest> claims_;
};

}  // namespace

std::unique_ptr<ModelClient> start_model_migrator(Environment& environment, NodeId host) {
  return std::make_unique<ModelMigrator>(environment, host);
}

}  // namespace exnode::simulation
