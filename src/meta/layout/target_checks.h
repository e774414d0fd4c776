#pragma once

#include "meta/context.h"
#include "proto/layout.pb.h"

/// The leader's checks that a command's new fragments still protect their bytes. A command may
/// arrive long after its upload, when a depot has failed or moved.
namespace exnode::meta {

/// Returns whether a depot of `segment` is down, lost or replaced.
bool has_depot_out_of_service(const pb::Segment& segment, const ClusterView& cluster);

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
