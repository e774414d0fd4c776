#include "mount/kernel_inodes.h"

#include <algorithm>
#include <utility>

namespace exnode::mount {
namespace {

/// The kernel ignores every reply during a local truncation; the periodic check then tries again.
constexpr int kMaxProbeCount = 16;
/// The caller of a SETATTR applies its reply when it runs next, which is assumed to be this soon.
constexpr Duration kMaxForcedReplyDelay = 250ms;

}  // namespace

void KernelInodes::State::set_attributes(const KernelAttributes& new_attributes) {
  if (std::exchange(attributes, new_attributes) == new_attributes) return;
  ++change_count;
  is_certain = false;
}

void KernelInodes::record_reply(InodeId inode, const KernelAttributes& attributes, Reply reply) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  State& state = stripe.inodes.try_emplace(inode, State{attributes}).first->second;
  state.set_attributes(attributes);
  if (reply == Reply::kEntry) ++state.reference_count;
  if (reply != Reply::kForced) return;
  state.is_certain = true;
  state.forced_reply_time = Clock::now();
}

void KernelInodes::record_write(InodeId inode, uint64_t end_offset) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  stripe.refresh_finished.wait(
      lock, [&] { return std::ranges::count(stripe.refreshing_inodes, inode) == 0; });
  uint64_t& size = stripe.inodes[inode].attributes.size;
  size = std::max(size, end_offset);
}

bool KernelInodes::forget_inode(InodeId inode, uint64_t count) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  uint64_t& reference_count = stripe.inodes[inode].reference_count;
  reference_count -= std::min(reference_count, count);
  return reference_count == 0 && stripe.inodes.erase(inode) > 0;
}

bool KernelInodes::is_current(InodeId inode, KernelAttributes attributes, bool compares_size) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.inodes.find(inode);
  if (entry == stripe.inodes.end()) return true;
  const State& state = entry->second;
  if (!compares_size) attributes.size = state.attributes.size;
  return state.is_certain && state.attributes == attributes;
}

void KernelInodes::refresh_attributes(InodeId inode, const KernelAttributes& attributes,
                                      const Probe& probe) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  auto entry = stripe.inodes.find(inode);
  if (entry == stripe.inodes.end()) return;
  entry->second.set_attributes(attributes);
  stripe.refreshing_inodes.push_back(inode);
  for (int attempt = 0; attempt < kMaxProbeCount; ++attempt) {
    const uint64_t change_count = entry->second.change_count;
    const TimePoint start_time = Clock::now();
    lock.unlock();
    // Whether or not the kernel applies the probe's reply, it ignores all older ones from then on.
    const std::optional<KernelAttributes> held_attributes = probe();
    lock.lock();
    entry = stripe.inodes.find(inode);
    if (!held_attributes || entry == stripe.inodes.end()) break;
    State& state = entry->second;
    state.is_certain = false;
    if (*held_attributes != state.attributes) continue;
    state.is_certain = state.change_count == change_count &&
                       start_time - state.forced_reply_time > kMaxForcedReplyDelay;
    break;
  }
  stripe.refreshing_inodes.erase(std::ranges::find(stripe.refreshing_inodes, inode));
  stripe.refresh_finished.notify_all();
}

}  // namespace exnode::mount
