#include "meta/layout/module.h"

#include "meta/layout/data_changes.h"
#include "meta/layout/file_operations.h"
#include "meta/layout/fsck_queries.h"
#include "meta/layout/garbage_collection.h"
#include "meta/layout/lineage.h"
#include "meta/layout/renewal_service.h"
#include "meta/layout/repair.h"
#include "meta/layout/reservation_service.h"
#include "meta/layout/segment_editor.h"
#include "meta/layout/swap.h"
#include "meta/layout/target_checks.h"
#include "meta/mutation.h"

namespace exnode::meta {

void register_layout(Registry& registry) {
  registry.add_command(op::kCommitWrite, commit_write, check_commit_targets);
  registry.add_command(op::kResize, resize_file);
  registry.add_query(op::kGetLayout, get_layout);
  registry.add_command(op::kSwap, apply_swap, check_swap_targets);
  registry.add_command(op::kOpenReplacement, open_replacement);
  registry.add_command(op::kReplaceFragment, replace_fragment, check_replacement_target);
  registry.add_command(op::kReportDamage, report_damage);

  registry.add_service<ReservationService, ReservationOpened, ReservationClosed, ReservationDamaged,
                       WriterSessionClosed>();
  registry.add_leader_call(op::kReserve, &ReservationService::reserve_segments);
  registry.add_leader_call(op::kReserveFragment, &ReservationService::reserve_fragment);
  registry.add_leader_call(op::kKeepReservations, &ReservationService::keep_reservations);
  registry.add_command(op::kOpenSegments, open_segments);
  registry.add_command(op::kCloseReservations, close_reservations);
  registry.hooks.on_session_closed.emplace_back([](CommandContext& context, SessionId session) {
    context.events.emplace_back(WriterSessionClosed{session});
  });

  registry.add_service<GarbageService, GarbageQueued>();
  registry.add_command(op::kPurgeExnodes, purge_exnodes);
  registry.add_command(op::kTrimExnodes, trim_exnodes);
  registry.add_command(op::kDropSegments, drop_segments);
  registry.add_command(op::kReleaseHeld, release_held_allocations);
  subscribe_to_mutation<InodeDeleted>(registry.hooks,
                                      [](CommandContext& context, const InodeDeleted& deleted) {
                                        delete_exnode(context, deleted.inode);
                                      });

  registry.add_service<RenewalService, AllocationsReleased>();
  registry.add_leader_call(op::kRenewLeases, &RenewalService::renew_leases);

  register_data_changes(registry);
  register_lineage(registry);
  register_fsck_queries(registry);
}

}  // namespace exnode::meta
