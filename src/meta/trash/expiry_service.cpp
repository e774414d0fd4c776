#include "meta/trash/expiry_service.h"

#include "meta/namespace/trash_table.h"
#include "protocol/operations/trash.h"

namespace exnode::meta {

void TrashExpiryService::handle_event(const std::any& event) {
  next_expiry_ns_ = std::min(next_expiry_ns_, std::any_cast<TrashEntryAdded>(event).expiry_ns);
}

int64_t TrashExpiryService::get_time_ns() {
  const auto snapshot = context_.get_snapshot();
  const int64_t shard_time_ns = load_shard_clock(*snapshot).time_ns();
  if (shard_time_ns != 0 && !std::exchange(has_shard_clock_, true)) clock_.reset();
  is_in_use_ = is_in_use_ || is_trash_in_use(*snapshot);
  if (!is_in_use_) return 0;
  return clock_.get_time_ns(has_shard_clock_ ? shard_time_ns
                                             : load_trash_state(*snapshot).time_ns());
}

void TrashExpiryService::tick() {
  if (is_proposing_) return;
  pb::ExpireTrashRequest request;
  request.set_time_ns(get_time_ns());
  if (request.time_ns() == 0) return;
  pb::TrashKey start;
  start.set_expiry_ns(next_expiry_ns_);
  if (next_expiry_ns_ <= request.time_ns()) {
    next_expiry_ns_ = INT64_MAX;
    scan_trash_entries(*context_.get_snapshot(), std::nullopt, start, [&](const auto& entry) {
      const bool is_included =
          entry.key().expiry_ns() <= request.time_ns() && request.keys_size() < op::kMaxTrashBatch;
      if (is_included) *request.add_keys() = entry.key();
      if (!is_included) next_expiry_ns_ = entry.key().expiry_ns();
      return is_included;
    });
  }
  const Duration store_interval =
      get_clock_store_interval(Duration(next_expiry_ns_ - request.time_ns()));
  if (request.keys().empty() && context_.get_time() < store_time_ + store_interval) return;
  is_proposing_ = true;
  context_.propose(op::kExpireTrash, request, pb::PRIORITY_REPAIR,
                   [this, start](const Result<pb::Empty>& reply) {
                     is_proposing_ = false;
                     if (!reply) {
                       next_expiry_ns_ = std::min(next_expiry_ns_, start.expiry_ns());
                       return;
                     }
                     store_time_ = context_.get_time();
                     tick();
                   });
}

}  // namespace exnode::meta
