#include "meta/copies/module.h"

#include "meta/copies/cached_files.h"
#include "meta/copies/copy_evictor.h"
#include "meta/layout/segment_table.h"

namespace exnode::meta {

void register_copies(Registry& registry) {
  registry.add_command(op::kPrefetch, prefetch_files);
  registry.add_command(op::kFinishPrefetches, finish_prefetches);
  registry.add_command(op::kEvict, evict_files);
  registry.add_command(op::kExpireCopies, expire_copies);
  registry.add_command(op::kDropCopySegments, drop_copy_segments);
  registry.add_long_query(op::kGetCopies, get_copies);
  registry.add_service<CopyEvictor, CopyExpirySet, SegmentDamaged>();
  registry.add_leader_call(op::kGetCopySpace, &CopyEvictor::get_space);
  subscribe_to_mutation<RangeReplaced>(registry.hooks, drop_replaced_copies);
  subscribe_to_mutation<InodeDeleted>(registry.hooks, drop_deleted_copies);
}

}  // namespace exnode::meta
