#pragma once

#include "meta/context.h"
#include "proto/layout.pb.h"

/// The leader's checks that a command's new fragments still protect their bytes. A command may
/// arrive long after its upload, when a depot has failed, moved, or restarted on an older disk.
namespace exnode::meta {

/// Returns a value that changes whenever the process of a depot of `segment` does.
uint64_t sum_depot_instances(const pb::Segment& segment, const ClusterView& cluster);
/// Stores such a value with an open reservation, from format version 3 on.
void store_depot_instances(CommandContext& context, ReservationId id, uint64_t depot_instances);

/// Returns whether a depot of the open `segment` is out of service, or has restarted since the
/// reservation.
bool has_failed_depot(const Reader& store, const pb::Segment& segment, const ClusterView& cluster);

/// Fails with kBusy until ReservationService has closed such a segment. The handler then refuses
/// the commit, unless it is a repetition of one that was applied.
Status check_commit_targets(const Reader& store, const ClusterView& cluster,
                            const pb::CommitWriteRequest& request);

// These commands are idempotent, so the checks fail with kReservationClosed at once.
Status check_swap_targets(const Reader& store, const ClusterView& cluster,
                          const pb::SwapRequest& request);
Status check_replacement_target(const Reader& store, const ClusterView& cluster,
                                const pb::ReplaceFragmentRequest& request);

}  // namespace exnode::meta
