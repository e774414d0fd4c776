#include "mount/permissions/former_modes.h"

#include <sys/stat.h>

#include "common/hash_tables.h"

namespace exnode::mount {
namespace {

/// Between the two steps of a check, its thread can wait for a CPU.
constexpr Duration kMaxCheckDuration = 10s;

/// Has one bit for each permission of the group and others that `mode` grants, and another for each
/// that it denies.
uint32_t encode_decisions(uint32_t mode) {
  constexpr uint32_t kMask = S_IRWXG | S_IRWXO;
  return (mode & kMask) | (~mode & kMask) << 6;
}

}  // namespace

void FormerModes::record_reply(const pb::Inode& record) {
  Stripe& stripe = get_stripe(record.id());
  const std::lock_guard lock(stripe.mutex);
  if (!record.has_xattrs() && !stripe.states.contains(record.id())) return;
  // Without group bits, acl_permission_check (fs/namei.c) reads no ACL.
  const bool may_have_acl = record.has_xattrs() && (record.mode() & S_IRWXG) != 0;
  const uint32_t bits = may_have_acl ? encode_decisions(record.mode()) : 0;
  State& state = stripe.states[record.id()];
  if (bits != state.last_bits) state = {bits, state.get_bits(), Clock::now() + kMaxCheckDuration};
}

void FormerModes::forget_inode(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  if (stripe.states.erase(inode) > 0) shrink_sparse_table(stripe.states);
}

bool FormerModes::has_other_mode(const pb::Inode& record) {
  Stripe& stripe = get_stripe(record.id());
  const std::lock_guard lock(stripe.mutex);
  const auto state = stripe.states.find(record.id());
  return state != stripe.states.end() &&
         (state->second.get_bits() & ~encode_decisions(record.mode())) != 0;
}

bool FormerModes::may_have_had_acl(InodeId inode) {
  Stripe& stripe = get_stripe(inode);
  const std::lock_guard lock(stripe.mutex);
  return stripe.states.contains(inode);
}

}  // namespace exnode::mount
