#pragma once

#include "exnode/cached_copies.h"
#include "proto/copies.pb.h"
#include "protocol/operations/operation.h"

// Every shard serves these. A migrator installs copies with kSwapClaim.
namespace exnode::op {

inline constexpr int kMaxCachedFilesPerCall = 256;
inline constexpr Duration kMinCopyDuration = 1s;
inline constexpr Duration kMaxCopyDuration = std::chrono::days(365);

/// The mount checks that the user may read the files; see pb::CopyControl.
inline constexpr Operation<pb::PrefetchRequest, pb::Empty> kPrefetch{
    {1170, "prefetch", Kind::kIdempotentCommand, kMount, kCopyFormatVersion}, kCacheNeutral};
inline constexpr Operation<pb::GetCopiesRequest, pb::GetCopiesReply> kGetCopies{
    {1171, "get_copies", Kind::kQuery, kMount}, {.latency_class = LatencyClass::kIgnored}};
inline constexpr Operation<pb::EvictRequest, pb::EvictReply> kEvict{
    {1172, "evict", Kind::kIdempotentCommand, kUser, kCopyFormatVersion}, kCacheNeutral};
inline constexpr Operation<pb::FinishPrefetchesRequest, pb::Empty> kFinishPrefetches{
    {1173, "finish_prefetches", Kind::kIdempotentCommand, kInternal, kCopyFormatVersion},
    kCacheNeutral};
inline constexpr Operation<pb::ExpireCopiesRequest, pb::Empty> kExpireCopies{
    {1174, "expire_copies", Kind::kIdempotentCommand, kInternal, kCopyFormatVersion},
    kCacheNeutral};
inline constexpr Operation<pb::DropCopySegmentsRequest, pb::Empty> kDropCopySegments{
    {1175, "drop_copy_segments", Kind::kIdempotentCommand, kInternal, kCopyFormatVersion},
    kCacheNeutral};
inline constexpr Operation<pb::Empty, pb::CopySpace> kGetCopySpace{
    {1176, "get_copy_space", Kind::kLeaderCall, kMount}};

inline Status check_copy_format(const ClusterView& cluster) {
  if (cluster.get_map().format_version() >= kCopyFormatVersion) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "cached copies need format version {}; upgrade every metadata node",
                    kCopyFormatVersion);
}

}  // namespace exnode::op
