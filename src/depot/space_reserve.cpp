#include "depot/space_reserve.h"

#include <absl/cleanup/cleanup.h>

#include "exnode/space.h"

namespace exnode::depot {
namespace {

SpaceClass get_space_class(const pb::AppendRequest& request) {
  if (request.reserve_access() == pb::RESERVE_ACCESS_COMPACTION || ignores_capacity(request)) {
    return SpaceClass::kCompaction;
  }
  if (request.reserve_access() == pb::RESERVE_ACCESS_MIGRATION) return SpaceClass::kMigration;
  if (request.reserve_access() == pb::RESERVE_ACCESS_RECOVERY ||
      request.priority() == pb::PRIORITY_REPAIR) {
    return SpaceClass::kRecovery;
  }
  return request.priority() == pb::PRIORITY_MIGRATION ? SpaceClass::kMigration : SpaceClass::kUser;
}

}  // namespace

Status SpaceReserve::admit_append(const pb::AppendRequest& request, uint64_t size,
                                  absl::FunctionRef<Status()> append) {
  const uint64_t added_bytes =
      get_stored_size(request.offset() + size) - get_stored_size(request.offset());
  if (added_bytes == 0) return append();
  const uint64_t required_bytes = pending_bytes_ += added_bytes;
  const absl::Cleanup release = [&] { pending_bytes_ -= added_bytes; };
  const StoreUsage usage = TRY(store_.get_usage());
  const uint64_t reserved_bytes =
      get_min_free_bytes(usage.capacity_bytes, get_space_class(request));
  const uint64_t free_bytes =
      ignores_capacity(request) ? usage.file_system.free_bytes() : usage.free_bytes;
  if (free_bytes < reserved_bytes + required_bytes) {
    return make_error(ErrorCode::kNoSpace,
                      "the depot is full: appends require {} bytes, {} are free and {} reserved",
                      required_bytes, free_bytes, reserved_bytes);
  }
  return append();
}

}  // namespace exnode::depot
