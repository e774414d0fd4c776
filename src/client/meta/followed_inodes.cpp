#include "client/meta/followed_inodes.h"

#include <algorithm>

namespace exnode::client {
namespace {

constexpr Duration kFollowPeriod = 10s;

}  // namespace

void FollowedInodes::follow_inode(InodeId inode, const HeldLeases::RequestMark& mark) {
  auto entry = std::ranges::find(entries_, inode, &Entry::inode);
  if (entry == entries_.end()) {
    entry = entries_.size() < kMaxFollowedCount
                ? entries_.emplace(entries_.end())
                : std::ranges::min_element(entries_, {}, &Entry::use_time);
  }
  if (entry->inode != inode || entry->first_mark.epoch != mark.epoch) *entry = {inode, mark};
  entry->use_time = mark.send_time;
  entry->refresh.reset();
}

void FollowedInodes::fill_heartbeat(pb::SessionHeartbeat& heartbeat, TimePoint now) const {
  const uint64_t epoch = leases_.mark_request(now).epoch;
  for (const Entry& entry : entries_) {
    if (!entry.refresh && entry.first_mark.epoch == epoch && now < entry.use_time + kFollowPeriod)
      heartbeat.add_followed_inodes(entry.inode);
  }
}

void FollowedInodes::record_refreshes(const pb::SessionUpdate& update, TimePoint send_time) {
  // The reply to a later heartbeat may have overtaken this one, and revoked the new leases.
  if (update.refreshes().empty() ||
      update.first_revocation() + update.revoked_size() != leases_.get_received_revocation() + 1) {
    return;
  }
  for (Entry& entry : entries_) {
    const auto reply = update.refreshes().find(entry.inode);
    // An earlier heartbeat may be from an earlier epoch.
    if (reply == update.refreshes().end() || send_time < entry.first_mark.send_time) continue;
    entry.refresh = {reply->second, leases_.mark_request(send_time)};
    entry.refresh->mark.epoch = entry.first_mark.epoch;
  }
}

std::optional<FollowedInodes::Refresh> FollowedInodes::take_refresh(InodeId inode, TimePoint now) {
  const auto entry = std::ranges::find(entries_, inode, &Entry::inode);
  if (entry == entries_.end() || !entry->refresh) return std::nullopt;
  Refresh refresh = *std::exchange(entry->refresh, std::nullopt);
  const auto lease = leases_.make_receipt(refresh.mark, refresh.reply)->accept({inode});
  if (!lease || leases_.get_remaining(*lease, now) == Duration::zero()) return std::nullopt;
  entry->use_time = now;
  return refresh;
}

}  // namespace exnode::client
