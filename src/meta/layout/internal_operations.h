#pragma once

#include "proto/layout_records.pb.h"
#include "protocol/operations/layout.h"

/// The commands that a shard's layout services propose.
namespace exnode::op {

inline constexpr Operation<pb::OpenSegmentsRequest, pb::ReserveReply> kOpenSegments{
    {250, "open_segments", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::OpenReplacementRequest, pb::ReserveFragmentReply> kOpenReplacement{
    {251, "open_replacement", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::CloseReservationsRequest, pb::Empty> kCloseReservations{
    {252, "close_reservations", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::CollectGarbageRequest, pb::CollectGarbageReply> kDropSegments{
    {253, "drop_segments", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::CollectGarbageRequest, pb::CollectGarbageReply> kPurgeExnodes{
    {254, "purge_exnodes", Kind::kIdempotentCommand, kInternal}};
inline constexpr Operation<pb::CollectGarbageRequest, pb::CollectGarbageReply> kTrimExnodes{
    {1147, "trim_exnodes", Kind::kIdempotentCommand, kInternal, 5}};
inline constexpr Operation<pb::CollectGarbageRequest, pb::CollectGarbageReply> kReleaseHeld{
    {1309, "release_held", Kind::kIdempotentCommand, kInternal, 4}};

}  // namespace exnode::op
