#include "mount/cache/kernel_inodes.h"

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "common/hash_tables.h"
#include "common/metrics.h"
#include "mount/process/caller_inspector.h"

namespace exnode::mount {
namespace {

/// The kernel ignores every reply during a local truncation; the periodic check then tries again.
constexpr int kMaxProbeCount = 16;
/// The caller of a SETATTR applies its reply when it runs next. A later one is corrected by the
/// periodic check.
constexpr Duration kMaxForcedReplyDelay = 250ms;
/// The same before a size is raised, for a caller that is not seen to sleep.
constexpr Duration kMaxForcedSizeDelay = 2s;
constexpr Duration kCallerPollInterval = 5ms;
/// A notification sets the size at once, but may then wait for a page that the waiter has locked.
constexpr Duration kMaxRaiseDelay = 250ms;
constexpr size_t kMaxFormerPermissionCount = 16;
constexpr size_t kMaxFormerSizeCount = 256;
/// The kernel may cache either of two versions.
constexpr uint64_t kMixedAclVersion = UINT64_MAX;
constexpr size_t kMinSweptStripeSize = 64;

}  // namespace

template <typename Function>
auto KernelInodes::access_state(InodeId inode, Function function) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.inodes.find(inode);
  State unknown;
  return function(entry == stripe.inodes.end() ? unknown : entry->second);
}

std::span<const uint64_t> KernelInodes::State::list_recent_sizes() const {
  return std::span(former_sizes).last(std::min<size_t>(recent_size_count, former_sizes.size()));
}

void KernelInodes::State::offer_size(uint64_t size, uint64_t size_version) {
  if (size_version < newest_version) return;
  if (size_version > newest_version) {
    written_size = std::min(written_size, size);
    raised_size = std::min(raised_size, size);
  }
  newest_version = size_version;
  newest_size = size;
}

KernelInodes::Sizes KernelInodes::State::list_possible_sizes() const {
  Sizes sizes = former_sizes;
  if (forgotten_sizes)
    sizes.insert(sizes.begin(), {forgotten_sizes->all.min_size, forgotten_sizes->all.max_size});
  sizes.push_back(attributes.size);
  return sizes;
}

void KernelInodes::State::clear_former_sizes() {
  former_sizes.clear();
  forgotten_sizes.reset();
}

void KernelInodes::State::add_former_size(uint64_t size) {
  if (former_sizes.size() == kMaxFormerSizeCount) {
    if (!forgotten_sizes) forgotten_sizes = std::make_unique<ForgottenSizes>();
    forgotten_sizes->all.add_size(former_sizes.front());
    if (recent_size_count >= former_sizes.size())
      forgotten_sizes->recent.add_size(former_sizes.front());
    former_sizes.erase(former_sizes.begin());
  }
  former_sizes.push_back(size);
  recent_size_count = std::min<size_t>(recent_size_count + 1, former_sizes.size());
}

void KernelInodes::State::set_attributes(const KernelAttributes& new_attributes,
                                         uint64_t new_version) {
  version = new_version;
  if (attributes.size != new_attributes.size) add_former_size(attributes.size);
  min_size = std::min(min_size, new_attributes.size);
  offer_size(new_attributes.size, version);
  if (std::exchange(attributes, new_attributes) == new_attributes) return;
  ++change_count;
  is_certain = false;
  if (attributes.size < last_write_end)
    truncated_write = {std::exchange(last_write_end, 0), change_count};
}

void KernelInodes::Stripe::record_former_permissions(InodeId inode, const KernelAttributes& held,
                                                     const KernelAttributes& next) {
  if (held.mode == next.mode && held.uid == next.uid && held.gid == next.gid) return;
  auto& former = former_permissions[inode];
  if (former.size() < kMaxFormerPermissionCount) former.push_back(held);
}

void KernelInodes::record_reply(const struct stat& status, uint64_t version, Reply reply) {
  const InodeId inode = status.st_ino;
  const KernelAttributes attributes(status);
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  const auto [entry, is_new] = stripe.inodes.try_emplace(inode);
  State& state = entry->second;
  if (is_new) {
    state.attributes = attributes;
    state.min_size = attributes.size;
  }
  if (reply == Reply::kForced) {
    stripe.former_permissions.erase(inode);
  } else {
    stripe.record_former_permissions(inode, state.attributes, attributes);
  }
  state.set_attributes(attributes, version);
  state.sweep_count = 0;
  if (!S_ISREG(status.st_mode)) stripe.special_statuses[inode] = status;
  if (reply == Reply::kEntry) ++state.reference_count;
  if (reply != Reply::kForced) return;
  state.has_unapplied_resize = !std::exchange(state.is_certain, true);
  state.clear_former_sizes();
  state.truncated_write = {};
  state.forced_reply_time = Clock::now();
  state.min_size = state.raised_size = attributes.size;
  wait_for_raises(stripe, lock, inode, attributes.size);
}

int64_t KernelInodes::update_mtime(InodeId inode, int64_t mtime_ns, bool keeps_value) {
  return access_state(inode, [&](State& state) {
    state.mtime_ns = keeps_value ? state.mtime_ns.value_or(mtime_ns) : mtime_ns;
    return state.mtime_ns.value_or(mtime_ns);
  });
}

bool KernelInodes::may_have_checked(InodeId inode,
                                    const std::function<bool(const KernelAttributes&)>& predicate) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto state = stripe.inodes.find(inode);
  if (state == stripe.inodes.end() || predicate(state->second.attributes)) return true;
  const auto former = stripe.former_permissions.find(inode);
  return former != stripe.former_permissions.end() &&
         (former->second.size() == kMaxFormerPermissionCount ||
          std::ranges::any_of(former->second, predicate));
}

bool KernelInodes::may_hold_revoked_access(InodeId inode, mode_t mode_bits) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto former = stripe.former_permissions.find(inode);
  const auto state = stripe.inodes.find(inode);
  if (former == stripe.former_permissions.end() || state == stripe.inodes.end()) return false;
  const KernelAttributes& last = state->second.attributes;
  return former->second.size() == kMaxFormerPermissionCount ||
         std::ranges::any_of(former->second, [&](const KernelAttributes& seen) {
           return (seen.mode & ~last.mode & mode_bits) != 0 || seen.uid != last.uid ||
                  seen.gid != last.gid;
         });
}

void KernelInodes::wait_for_raises(Stripe& stripe, std::unique_lock<std::mutex>& lock,
                                   InodeId inode, uint64_t size) {
  stripe.changed.wait_for(lock, kMaxRaiseDelay, [&] {
    return std::ranges::none_of(stripe.running_raises, [&](const auto& raise) {
      return raise.inode == inode && raise.size > size;
    });
  });
}

void KernelInodes::wait_for_forced_reply(Stripe& stripe, std::unique_lock<std::mutex>& lock,
                                         InodeId inode) {
  // Later replies are computed from a record at least as new as the caller's.
  const uint64_t last_number = stripe.forced_reply_count;
  const auto is_applied = [&] {
    const auto reply = stripe.unapplied_replies.find(inode);
    return reply == stripe.unapplied_replies.end() || reply->second.number > last_number ||
           reply->second.handler == std::this_thread::get_id();
  };
  while (!stripe.changed.wait_for(lock, kCallerPollInterval, is_applied)) {
    // The next holder of the inode's lock may be waiting for this thread.
    const ForcedReply reply = stripe.unapplied_replies.at(inode);
    const Duration age = Clock::now() - reply.send_time;
    if (reply.handler != std::thread::id() || age < kCallerPollInterval) continue;
    lock.unlock();
    const auto call = CallerInspector(reply.caller).get_current_call(0s);
    lock.lock();
    if ((call && call->number != SystemCall::kRunning) ||
        age > (call ? kMaxForcedSizeDelay : kMaxForcedReplyDelay))
      return;
  }
}

uint64_t KernelInodes::get_min_size(InodeId inode) {
  return access_state(inode, [](const State& state) { return state.min_size; });
}

bool KernelInodes::may_be_shorter(InodeId inode, uint64_t size) {
  return size > 0 && access_state(inode, [&](const State& state) {
           return size > state.min_size || (size == state.min_size && state.has_unapplied_write);
         });
}

void KernelInodes::limit_raises(InodeId inode, uint64_t size, uint64_t version) {
  access_state(inode, [&](State& state) { state.offer_size(size, version); });
}

bool KernelInodes::may_be_longer(InodeId inode, uint64_t size) {
  return access_state(inode, [&](const State& state) {
    return state.attributes.size > size || state.has_unapplied_resize ||
           (!state.is_certain && std::ranges::max(state.list_possible_sizes()) > size);
  });
}

void KernelInodes::raise_size(InodeId inode, uint64_t size, uint64_t version,
                              const std::function<void(uint64_t)>& notify) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  wait_for_forced_reply(stripe, lock, inode);
  auto entry = stripe.inodes.find(inode);
  if (entry == stripe.inodes.end()) return;
  if (version < entry->second.newest_version) size = std::min(size, entry->second.newest_size);
  if (size == 0) return;
  KernelAttributes attributes = entry->second.attributes;
  attributes.size = std::max(attributes.size, size);
  entry->second.set_attributes(attributes, entry->second.version);
  const auto raise = stripe.running_raises.insert(
      stripe.running_raises.end(),
      {inode, size, std::max(entry->second.min_size, entry->second.raised_size)});
  lock.unlock();
  notify(size);
  lock.lock();
  stripe.running_raises.erase(raise);
  for (RunningRaise& other : stripe.running_raises) {
    if (other.inode == inode) other.previous_size = std::max(other.previous_size, size);
  }
  stripe.changed.notify_all();
  entry = stripe.inodes.find(inode);
  if (entry == stripe.inodes.end()) return;
  State& state = entry->second;
  state.raised_size = std::max(state.raised_size, size);
  if (state.attributes.size >= size) {
    state.min_size = std::max(state.min_size, size);
    // The return of that write can wait for a fill, whose walks must not repeat this raise.
    if (state.attributes.size == size) state.has_unapplied_write = false;
  } else {
    ++state.change_count;
    state.is_certain = false;
  }
}

std::optional<uint64_t> KernelInodes::Stripe::find_size_before_raises(InodeId inode) const {
  std::optional<uint64_t> size;
  for (const RunningRaise& raise : running_raises) {
    if (raise.inode == inode && raise.previous_size < raise.size)
      size = std::min(size.value_or(UINT64_MAX), raise.previous_size);
  }
  return size;
}

std::optional<uint64_t> KernelInodes::find_size_before_raises(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  return stripe.find_size_before_raises(inode);
}

void KernelInodes::record_hidden_size(InodeId inode, uint64_t size) {
  access_state(inode, [&](State& state) {
    state.last_hidden_size = size;
    state.add_former_size(size);
    ++state.change_count;
    state.is_certain = false;
  });
}

void KernelInodes::set_last_hidden_size(InodeId inode, uint64_t size) {
  access_state(inode, [&](State& state) { state.last_hidden_size = size; });
}

uint64_t KernelInodes::get_last_hidden_size(InodeId inode) {
  return access_state(inode, [](const State& state) { return state.last_hidden_size; });
}

void KernelInodes::record_smaller_size(InodeId inode, uint64_t end_offset) {
  access_state(inode, [&](State& state) {
    state.raised_size = std::min(state.raised_size, end_offset);
    if (end_offset >= state.min_size) return;
    state.min_size = end_offset;
    state.add_former_size(end_offset);
    ++state.change_count;
    state.is_certain = false;
  });
}

uint64_t KernelInodes::start_forced_reply(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  stripe.unapplied_replies[inode] = {++stripe.forced_reply_count, std::this_thread::get_id()};
  stripe.changed.notify_all();
  return stripe.forced_reply_count;
}

void KernelInodes::mark_forced_reply_sent(InodeId inode, uint64_t number, pid_t thread) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.unapplied_replies.find(inode);
  if (entry == stripe.unapplied_replies.end() || entry->second.number != number) return;
  entry->second = {number, {}, thread, Clock::now()};
}

bool KernelInodes::is_preparing_forced_reply(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.unapplied_replies.find(inode);
  return entry != stripe.unapplied_replies.end() &&
         entry->second.handler == std::this_thread::get_id();
}

void KernelInodes::finish_forced_reply(InodeId inode, std::optional<uint64_t> number) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.unapplied_replies.find(inode);
  const bool is_awaited = entry != stripe.unapplied_replies.end();
  if (number && (!is_awaited || entry->second.number != *number)) return;
  if (const auto state = stripe.inodes.find(inode); state != stripe.inodes.end()) {
    state->second.has_unapplied_resize = false;
    state->second.truncation_return_deadline = {};
  }
  if (!is_awaited) return;
  stripe.unapplied_replies.erase(entry);
  stripe.changed.notify_all();
}

bool KernelInodes::try_start_truncation_return(InodeId inode,
                                               const std::function<bool()>& may_have_intent) {
  return access_state(inode, [&](State& state) {
    if (may_have_intent()) return false;
    state.truncation_return_deadline = Clock::now() + kTruncationReturnTimeout;
    return true;
  });
}

TimePoint KernelInodes::get_truncation_deadline(InodeId inode) {
  return access_state(inode, [](const State& state) { return state.truncation_return_deadline; });
}

void KernelInodes::wait_for_truncation_return(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  const auto get_deadline = [&] {
    const auto entry = stripe.inodes.find(inode);
    return entry == stripe.inodes.end() ? TimePoint() : entry->second.truncation_return_deadline;
  };
  const TimePoint deadline = get_deadline();
  stripe.changed.wait_until(lock, deadline, [&] { return get_deadline() != deadline; });
}

void KernelInodes::record_write(InodeId inode, uint64_t end_offset) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  stripe.changed.wait(lock,
                      [&] { return std::ranges::count(stripe.refreshing_inodes, inode) == 0; });
  State& state = stripe.inodes[inode];
  if (end_offset > 0) state.last_write_end = end_offset;
  // Only an extending write is certain to hold the inode's lock, and so to follow all appends.
  if (state.is_certain && end_offset > state.attributes.size) state.clear_former_sizes();
  state.min_size = std::max(state.min_size, end_offset);
  state.written_size = std::max(state.written_size, end_offset);
  for (uint64_t& size : state.former_sizes) size = std::max(size, end_offset);
  if (state.forgotten_sizes) {
    SizeRange& sizes = state.forgotten_sizes->all;
    sizes = {std::max(sizes.min_size, end_offset), std::max(sizes.max_size, end_offset)};
  }
  if (end_offset <= state.attributes.size) return;
  state.attributes.size = end_offset;
  state.has_unapplied_write = true;
}

void KernelInodes::finish_writes(InodeId inode) {
  access_state(inode, [](State& state) { state.has_unapplied_write = false; });
}

bool KernelInodes::forget_inode(InodeId inode, uint64_t count) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  uint64_t& reference_count = stripe.inodes[inode].reference_count;
  reference_count -= std::min(reference_count, count);
  if (reference_count > 0) return false;
  stripe.inodes.erase(inode);
  stripe.special_statuses.erase(inode);
  stripe.former_permissions.erase(inode);
  shrink_sparse_table(stripe.former_permissions);
  shrink_sparse_table(stripe.inodes);
  shrink_sparse_table(stripe.special_statuses);
  static auto& eviction_counter =
      get_counter("exnode_mount_evicted_inodes_total", "Inodes that the kernel has evicted.");
  eviction_counter.Increment();
  return true;
}

std::vector<InodeId> KernelInodes::sweep_stripe(size_t stripe_number) {
  Stripe& stripe = stripes_[stripe_number % stripes_.size()];
  const std::lock_guard lock(stripe.mutex);
  std::vector<InodeId> idle_inodes;
  if (stripe.inodes.size() < kMinSweptStripeSize) return idle_inodes;
  for (auto& [inode, state] : stripe.inodes) {
    if (std::has_single_bit(state.sweep_count++)) idle_inodes.push_back(inode);
  }
  return idle_inodes;
}

std::optional<struct stat> KernelInodes::find_special_status(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.special_statuses.find(inode);
  return entry == stripe.special_statuses.end() ? std::nullopt : std::optional(entry->second);
}

bool KernelInodes::is_current(InodeId inode, KernelAttributes attributes, SizeCheck size_check) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.inodes.find(inode);
  if (entry == stripe.inodes.end()) return true;
  const State& state = entry->second;
  const bool is_changing = state.has_unapplied_write || state.has_unapplied_resize ||
                           stripe.unapplied_replies.contains(inode) ||
                           stripe.find_size_before_raises(inode);
  if (size_check == SizeCheck::kExact && is_changing) return false;
  if (size_check == SizeCheck::kNone) attributes.size = state.attributes.size;
  return state.is_certain && state.attributes == attributes;
}

bool KernelInodes::refresh_attributes(InodeId inode, const KernelAttributes& attributes,
                                      uint64_t version, const Probe& probe,
                                      bool waits_for_forced_reply) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  // Later replies are computed from a record at least as new as `attributes`.
  const uint64_t last_number = stripe.forced_reply_count;
  stripe.changed.wait_for(lock, kMaxForcedReplyDelay, [&] {
    const auto reply = stripe.unapplied_replies.find(inode);
    return !waits_for_forced_reply || reply == stripe.unapplied_replies.end() ||
           reply->second.number > last_number;
  });
  // The probe that lowers the size then zeroes the rest of the last page, which must not hold the
  // bytes of a later change by then.
  stripe.changed.wait(lock, [&] {
    return !S_ISREG(attributes.mode) || std::ranges::count(stripe.refreshing_inodes, inode) == 0;
  });
  auto entry = stripe.inodes.find(inode);
  if (entry == stripe.inodes.end()) return true;
  if (version >= entry->second.version) {
    stripe.record_former_permissions(inode, entry->second.attributes, attributes);
    entry->second.set_attributes(attributes, version);
  }
  stripe.refreshing_inodes.push_back(inode);
  bool has_old_size = false;
  for (int attempt = 0; attempt < kMaxProbeCount; ++attempt) {
    const uint64_t change_count = entry->second.change_count;
    const TimePoint start_time = Clock::now();
    // Whether or not the kernel applies the probe's reply, it ignores all older ones from then on.
    wait_for_raises(stripe, lock, inode, entry->second.attributes.size);
    lock.unlock();
    const std::optional<KernelAttributes> held_attributes = probe();
    lock.lock();
    entry = stripe.inodes.find(inode);
    has_old_size = false;
    if (!held_attributes || entry == stripe.inodes.end()) break;
    State& state = entry->second;
    state.is_certain = false;
    // Another thread's raise may have set the size, and not yet dropped the previous last page.
    state.min_size = std::min({held_attributes->size, state.attributes.size,
                               stripe.find_size_before_raises(inode).value_or(UINT64_MAX)});
    state.raised_size = std::min(state.raised_size, held_attributes->size);
    if (held_attributes->size == state.attributes.size && state.version == state.newest_version)
      state.written_size = std::min(state.written_size, state.attributes.size);
    has_old_size = held_attributes->size != state.attributes.size || state.version < version;
    // The last reply can come from a request that read its record before the change.
    if (*held_attributes != state.attributes || state.version < version) continue;
    state.has_unapplied_write = state.has_unapplied_resize = false;
    state.confirmed_change_count = change_count;
    state.is_certain = state.change_count == change_count &&
                       start_time - state.forced_reply_time > kMaxForcedReplyDelay;
    break;
  }
  stripe.refreshing_inodes.erase(std::ranges::find(stripe.refreshing_inodes, inode));
  stripe.changed.notify_all();
  return !has_old_size;
}

bool KernelInodes::has_valid_size(InodeId inode) {
  return access_state(inode, [](const State& state) {
    return state.copy_stage == CopyStage::kSizeValid ||
           (state.is_certain && !state.has_unapplied_resize);
  });
}

void KernelInodes::start_copy(InodeId inode, const std::function<bool()>& synchronize) {
  access_state(inode, [](State& state) { state.copy_stage = CopyStage::kStarting; });
  if (!synchronize()) return;
  access_state(inode, [](State& state) {
    if (state.copy_stage == CopyStage::kStarting) state.copy_stage = CopyStage::kSizeValid;
  });
}

void KernelInodes::finish_copy(InodeId inode) {
  access_state(inode, [](State& state) { state.copy_stage = CopyStage::kNone; });
}

KernelInodes::Sizes KernelInodes::list_possible_sizes(InodeId inode) {
  return access_state(inode, [](const State& state) { return state.list_possible_sizes(); });
}

bool KernelInodes::may_be_forgotten_size(InodeId inode, uint64_t offset) {
  return access_state(inode, [&](const State& state) {
    return state.forgotten_sizes && state.forgotten_sizes->all.contains(offset);
  });
}

bool KernelInodes::is_recent_size(InodeId inode, uint64_t offset) {
  return access_state(inode, [&](State& state) {
    const auto sizes = state.list_recent_sizes();
    state.has_unknown_flags = true;
    if (offset < state.written_size) return false;  // The kernel has ignored such a reply.
    return offset == state.attributes.size || std::ranges::count(sizes, offset) > 0 ||
           (state.forgotten_sizes && state.forgotten_sizes->recent.contains(offset));
  });
}

bool KernelInodes::has_only_known_writes(InodeId inode) {
  return access_state(
      inode, [](const State& state) { return state.written_size > 0 && !state.has_unknown_flags; });
}

void KernelInodes::limit_written_size(InodeId inode, uint64_t offset,
                                      const std::function<uint64_t()>& get_file_size) {
  if (access_state(inode, [&](const State& state) { return offset >= state.written_size; })) return;
  const uint64_t size = get_file_size();
  access_state(inode,
               [&](State& state) { state.written_size = std::min(state.written_size, size); });
}

uint64_t KernelInodes::get_min_recent_size(InodeId inode) {
  return access_state(inode, [](const State& state) {
    uint64_t min_size = state.attributes.size;
    for (const uint64_t size : state.list_recent_sizes()) min_size = std::min(min_size, size);
    return state.forgotten_sizes ? std::min(min_size, state.forgotten_sizes->recent.min_size)
                                 : min_size;
  });
}

std::optional<uint64_t> KernelInodes::find_recent_change(InodeId inode) {
  return access_state(inode, [](const State& state) -> std::optional<uint64_t> {
    if (state.list_recent_sizes().empty() && state.truncated_write.end_offset == 0)
      return std::nullopt;
    return state.change_count;
  });
}

uint64_t KernelInodes::get_confirmed_change(InodeId inode) {
  return access_state(inode, [](const State& state) {
    return state.is_certain ? state.change_count : state.confirmed_change_count;
  });
}

bool KernelInodes::expire_recent_sizes(InodeId inode, uint64_t change_count) {
  return access_state(inode, [&](State& state) {
    if (state.truncated_write.end_offset > 0 &&
        state.truncated_write.change_count <= change_count) {
      state.add_former_size(std::exchange(state.truncated_write, {}).end_offset);
      ++state.change_count;
      state.is_certain = false;
      return false;
    }
    // Each later change has added at most one size.
    if (state.forgotten_sizes && state.change_count - change_count <= state.former_sizes.size())
      state.forgotten_sizes->recent = {};
    if (state.recent_size_count > state.change_count - change_count)
      state.recent_size_count = state.change_count - change_count;
    return true;
  });
}

void KernelInodes::record_acl(InodeId inode, uint64_t xattr_version) {
  access_state(inode, [&](State& state) {
    const bool is_mixed = state.acl_version && state.acl_version != xattr_version;
    state.acl_version = is_mixed ? kMixedAclVersion : xattr_version;
    ++state.acl_count;
  });
}

bool KernelInodes::has_outdated_acl(InodeId inode, uint64_t xattr_version) {
  return access_state(inode, [&](const State& state) {
    return state.acl_version && state.acl_version != xattr_version;
  });
}

void KernelInodes::invalidate_attributes(InodeId inode, const std::function<void()>& invalidate) {
  const uint64_t acl_count =
      access_state(inode, [](const State& state) { return state.acl_count; });
  invalidate();
  access_state(inode, [&](State& state) {
    if (state.acl_count == acl_count) state.acl_version.reset();
    state.copy_stage = CopyStage::kNone;
  });
}

}  // namespace exnode::mount
