#include "meta/leader/reply_confirmer.h"

namespace exnode::meta {
namespace {

/// About what the caller's own request and a write to the witnesses would take.
constexpr Duration kHoldTimeout = 1ms;
constexpr Duration kMaxSuspension = 1s;

}  // namespace

PendingReply ReplyConfirmer::add_confirmation(PendingReply caller, bool may_wait) {
  auto hold = [this, caller = std::move(caller), may_wait](pb::MetaReply reply) mutable {
    hold_reply(std::move(reply), std::move(caller), may_wait);
  };
  return {term_.shard, term_.make_locked(std::move(hold))};
}

void ReplyConfirmer::send_confirmed_reply(pb::MetaReply reply, MetaCallback callback) {
  if (reply.has_error()) return callback(std::move(reply));
  auto ask_witnesses =
      [this, owner = term_.owner,
       caller = PendingReply(term_.shard, std::move(callback))](pb::MetaReply held) mutable {
        if (held.has_error() || held.is_confirmed()) return caller(std::move(held));
        auto self = owner.lock();
        if (!self) return;
        const uint64_t index = held.index();
        term_.group->confirm_entry(
            index, /*writes_to_witnesses=*/true,
            [this, self = std::move(self), held = std::move(held),
             caller = std::move(caller)](Status status) mutable {
              // In a later term, `index` may belong to another history.
              if (term_.is_stopped) status = make_not_leader_error(term_.shard);
              caller(status ? std::move(held) : make_reply(std::unexpected(status.error())));
            });
      };
  add_confirmation({term_.shard, std::move(ask_witnesses)}, /*may_wait=*/true)(std::move(reply));
}

void ReplyConfirmer::hold_reply(pb::MetaReply reply, PendingReply caller, bool may_wait) {
  const TimePoint now = Clock::now();
  const uint64_t index = reply.index();
  if (reply.has_error() || index == 0 || term_.is_stopped)
    return term_.mutex.defer(bind_reply(std::move(caller), std::move(reply)));
  const uint64_t id = ++last_id_;
  held_replies_.emplace(id, HeldReply{now + kHoldTimeout, std::move(reply), std::move(caller)});
  term_.mutex.defer([this, id, index, is_held = may_wait && now >= suspension_end_time_] {
    auto release = [this, id](const Status& status) {
      // In a later term, `index` may belong to a history that a recovery has started.
      release_reply(id, status.has_value() && !term_.is_stopped);
    };
    term_.group->confirm_entry(index, /*writes_to_witnesses=*/false, term_.make_locked(release));
    const std::lock_guard lock(term_.mutex);
    is_held ? schedule_timeout() : release_reply(id, /*is_confirmed=*/false);
  });
}

void ReplyConfirmer::release_reply(uint64_t id, bool is_confirmed) {
  auto entry = held_replies_.extract(id);
  if (!entry) return;
  if (is_confirmed) suspension_ /= 2;
  HeldReply& held = entry.mapped();
  held.reply.set_is_confirmed(is_confirmed);
  term_.mutex.defer(bind_reply(std::move(held.caller), std::move(held.reply)));
}

void ReplyConfirmer::schedule_timeout() {
  if (held_replies_.empty() || std::exchange(is_timeout_scheduled_, true)) return;
  term_.node.runtime->post_after(held_replies_.begin()->second.deadline - Clock::now(),
                                 term_.make_locked([this] { release_overdue_replies(); }));
}

void ReplyConfirmer::release_overdue_replies() {
  is_timeout_scheduled_ = false;
  const TimePoint now = Clock::now();
  const auto has_overdue_reply = [&] {
    return !held_replies_.empty() && held_replies_.begin()->second.deadline <= now;
  };
  if (has_overdue_reply()) {
    suspension_ = std::clamp(2 * suspension_, kHoldTimeout, kMaxSuspension);
    suspension_end_time_ = now + suspension_;
  }
  while (has_overdue_reply()) release_reply(held_replies_.begin()->first, /*is_confirmed=*/false);
  schedule_timeout();
}

}  // namespace exnode::meta
