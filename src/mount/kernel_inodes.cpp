#include "mount/kernel_inodes.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/hash_tables.h"
#include "common/metrics.h"

namespace exnode::mount {
namespace {

/// The kernel ignores every reply during a local truncation; the periodic check then tries again.
constexpr int kMaxProbeCount = 16;
/// The caller of a SETATTR applies its reply when it runs next. A later one is corrected by the
/// periodic check.
constexpr Duration kMaxForcedReplyDelay = 250ms;
/// Another probe may wait for the page of a READ that waits for the present revocation.
constexpr Duration kMaxProbeDelay = 250ms;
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

void KernelInodes::State::set_attributes(const KernelAttributes& new_attributes,
                                         uint64_t new_version) {
  version = new_version;
  if (attributes.size != new_attributes.size) {
    if (former_sizes.size() == kMaxFormerSizeCount) former_sizes.erase(former_sizes.begin());
    former_sizes.push_back(attributes.size);
  }
  if (std::exchange(attributes, new_attributes) == new_attributes) return;
  ++change_count;
  is_certain = false;
}

void KernelInodes::record_reply(const struct stat& status, uint64_t version, Reply reply) {
  const InodeId inode = status.st_ino;
  const KernelAttributes attributes(status);
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  State& state = stripe.inodes.try_emplace(inode, State{attributes}).first->second;
  state.set_attributes(attributes, version);
  state.sweep_count = 0;
  if (!S_ISREG(status.st_mode)) stripe.special_statuses[inode] = status;
  if (reply == Reply::kEntry) ++state.reference_count;
  if (reply != Reply::kForced) return;
  state.has_unapplied_resize = !std::exchange(state.is_certain, true);
  state.former_sizes.clear();
  state.forced_reply_time = Clock::now();
}

uint64_t KernelInodes::start_forced_reply(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  return stripe.unapplied_replies[inode] = ++stripe.forced_reply_count;
}

void KernelInodes::finish_forced_reply(InodeId inode, std::optional<uint64_t> number) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  const auto entry = stripe.unapplied_replies.find(inode);
  const bool is_awaited = entry != stripe.unapplied_replies.end();
  if (number && (!is_awaited || entry->second != *number)) return;
  if (const auto state = stripe.inodes.find(inode); state != stripe.inodes.end()) {
    state->second.has_unapplied_resize = false;
  }
  if (!is_awaited) return;
  stripe.unapplied_replies.erase(entry);
  stripe.changed.notify_all();
}

void KernelInodes::record_write(InodeId inode, uint64_t end_offset) {
  Stripe& stripe = get_stripe(inode);
  std::unique_lock lock(stripe.mutex);
  stripe.changed.wait(lock,
                      [&] { return std::ranges::count(stripe.refreshing_inodes, inode) == 0; });
  State& state = stripe.inodes[inode];
  if (state.is_certain) state.former_sizes.clear();
  for (uint64_t& size : state.former_sizes) size = std::max(size, end_offset);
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
                           stripe.unapplied_replies.contains(inode);
  if (size_check == SizeCheck::kExact && is_changing) return false;
  if (size_check == SizeCheck::kNone) attributes.size = state.attributes.size;
  return state.is_certain && state.attributes == attributes;
}

std::optional<KernelAttributes> KernelInodes::run_probe(Stripe& stripe,
                                                        std::unique_lock<std::mutex>& lock,
                                                        InodeId inode, const Probe& probe) {
  const std::pair own_probe(inode, ++stripe.probe_count);
  stripe.running_probes.push_back(own_probe);
  lock.unlock();
  const std::optional<KernelAttributes> held_attributes = probe();
  lock.lock();
  std::erase(stripe.running_probes, own_probe);
  stripe.changed.notify_all();
  // The thread that has set a new size then zeroes the rest of the last page. If the revocation
  // completed first, that page could by then hold the bytes of the next append.
  const uint64_t last_number = stripe.probe_count;
  stripe.changed.wait_for(lock, kMaxProbeDelay, [&] {
    return std::ranges::none_of(stripe.running_probes, [&](const auto& other) {
      return other.first == inode && other.second <= last_number;
    });
  });
  return held_attributes;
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
           reply->second > last_number;
  });
  auto entry = stripe.inodes.find(inode);
  if (entry == stripe.inodes.end()) return true;
  if (version >= entry->second.version) entry->second.set_attributes(attributes, version);
  stripe.refreshing_inodes.push_back(inode);
  bool has_old_size = false;
  for (int attempt = 0; attempt < kMaxProbeCount; ++attempt) {
    const uint64_t change_count = entry->second.change_count;
    const TimePoint start_time = Clock::now();
    // Whether or not the kernel applies the probe's reply, it ignores all older ones from then on.
    const std::optional<KernelAttributes> held_attributes = run_probe(stripe, lock, inode, probe);
    entry = stripe.inodes.find(inode);
    has_old_size = false;
    if (!held_attributes || entry == stripe.inodes.end()) break;
    State& state = entry->second;
    state.is_certain = false;
    has_old_size = held_attributes->size != state.attributes.size || state.version < version;
    // The last reply can come from a request that read its record before the change.
    if (*held_attributes != state.attributes || state.version < version) continue;
    state.has_unapplied_write = state.has_unapplied_resize = false;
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
  return access_state(inode, [](const State& state) {
    Sizes sizes = state.former_sizes;
    sizes.push_back(state.attributes.size);
    return sizes;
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
