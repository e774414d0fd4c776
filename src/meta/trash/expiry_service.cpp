#include "meta/trash/expiry_service.h"

#include "meta/namespace/trash_table.h"
#include "protocol/operations/trash.h"

namespace exnode::meta {

void TrashExpiryService::handle_event(const std::any& event) {
  next_expiry_ns_ = std::min(next_expiry_ns_, std::any_cast<TrashEntryAdded>(event).expiry_ns);
}

void TrashExpiryService::tick() {
  if (is_proposing_) return;
  if (!clock_) {
    const int64_t stored_time_ns = load_trash_state(*context_.get_snapshot()).time_ns();
    if (stored_time_ns == 0) return;
    clock_.emplace(context_, stored_time_ns);
  }
  pb::ExpireTrashRequest request;
  request.set_time_ns(clock_->get_time_ns());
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
  if (request.keys().empty() && context_.get_time() < next_store_time_) return;
  is_proposing_ = true;
  context_.propose(op::kExpireTrash, request, pb::PRIORITY_REPAIR,
                   [this, start](const Result<pb::Empty>& reply) {
                     is_proposing_ = false;
                     if (!reply) {
                       next_expiry_ns_ = std::min(next_expiry_ns_, start.expiry_ns());
                       return;
                     }
                     next_store_time_ = context_.get_time() + CheckedClock::kStoreInterval;
                     tick();
                   });
}

}  // namespace exnode::meta
