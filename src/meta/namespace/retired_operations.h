#pragma once

#include "protocol/operations/namespace.h"

// No client may call these commands, but a stored log can contain them.
namespace exnode::op {

inline constexpr Operation<pb::LockDelegation, pb::LockDelegation> kDelegateLocks{
    {115, "delegate_locks", Kind::kCommand, kInternal}};
inline constexpr Operation<pb::LockDelegation, pb::Empty> kRecallLocks{
    {116, "recall_locks", Kind::kCommand, kInternal}};
inline constexpr Operation<pb::LockDelegation, pb::Empty> kReturnLocks{
    {117, "return_locks", Kind::kCommand, kInternal}};

}  // namespace exnode::op
