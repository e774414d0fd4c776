#pragma once

#include <map>

#include "meta/leader/leader_term.h"

namespace exnode::meta {

/// Holds the replies to commands until the last replica has their entries, which spares their
/// callers a confirm_index request. Guarded by the term's mutex.
class ReplyConfirmer {
 public:
  explicit ReplyConfirmer(LeaderTerm& term) : term_(term) {}

  /// Returns a callback that passes a reply to `caller`: a successful one with `is_confirmed` once
  /// its index is confirmed, or without it after a short timeout. Without `may_wait`, there is no
  /// delay, so only an index that is already confirmed counts.
  PendingReply add_confirmation(PendingReply caller, bool may_wait);
  /// Passes `reply` on once its index is confirmed, with the witnesses' help if the hold does not
  /// suffice. Passes an error if that fails. Call it without the term's mutex.
  void send_confirmed_reply(pb::MetaReply reply, MetaCallback callback);

 private:
  struct HeldReply {
    TimePoint deadline;
    pb::MetaReply reply;
    PendingReply caller;
  };

  void hold_reply(pb::MetaReply reply, PendingReply caller, bool may_wait);
  void release_reply(uint64_t id, bool is_confirmed);
  void schedule_timeout();
  void release_overdue_replies();

  LeaderTerm& term_;
  std::map<uint64_t, HeldReply> held_replies_;  ///< In the order of their deadlines.
  uint64_t last_id_ = 0;
  bool is_timeout_scheduled_ = false;
  /// A replica that is slow or down would delay each reply by the timeout. So no reply is held for
  /// this long after one. It doubles with each timeout, and halves with each confirmation.
  Duration suspension_{};
  TimePoint suspension_end_time_;
};

}  // namespace exnode::meta
