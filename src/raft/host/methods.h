#pragma once

#include "proto/raft.pb.h"
#include "rpc/method.h"

namespace exnode::raft {

/// One-way: responses travel in envelopes of their own.
inline constexpr rpc::Method<pb::RaftEnvelope, pb::RaftEmpty> kEnvelopeMethod{
    100, "raft_envelope", {rpc::Role::kMeta}};
inline constexpr rpc::Method<pb::RaftSnapshotChunk, pb::RaftEmpty> kSnapshotChunkMethod{
    101, "raft_snapshot_chunk", {rpc::Role::kMeta}};

}  // namespace exnode::raft
