#include "meta/recovery/namespace_repairer.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <climits>
#include <ranges>
#include <set>

#include "client/fsck/namespace_check.h"
#include "client/fsck/namespace_scanner.h"
#include "common/random.h"
#include "common/sleep.h"
#include "exnode/link_names.h"
#include "meta/layout/lineage.h"
#include "meta/namespace/directory_table.h"
#include "meta/namespace/link_moves.h"
#include "meta/namespace/names.h"
#include "meta/namespace/repair_steps.h"
#include "meta/projects/assignment.h"
#include "meta/recovery/project_repair.h"
#include "meta/recovery/snapshot_repair.h"
#include "meta/snapshots/snapshot_catalog.h"
#include "protocol/operations/namespace_repair.h"
#include "protocol/operations/quota.h"
#include "protocol/operations/trash.h"

namespace exnode::meta {
namespace {

using Request = pb::RepairNamespaceRequest;

constexpr Duration kPollInterval = 1s;
constexpr Duration kCallTimeout = 30s;
constexpr Duration kOutagePollInterval = 250ms;
/// Longer than a failover.
constexpr Duration kOutageTimeout = 2s;
/// Transactions that the lost changes did not affect finish within this time.
constexpr Duration kTransactionTimeout = 3s;
/// The number of files with several or moved links whose names one scan collects.
constexpr size_t kMaxLinkedFileCount = 1 << 18;

struct Link {
  InodeId directory = 0;
  std::string name;
  uint32_t type = 0;
  pb::LinkIdentity identity;
};

struct KnownMove {
  pb::LinkMove record;
  bool is_unapplied = false;  ///< The inode's shard lacks it.
  bool has_record_on_inode_shard = false;
};
using LinkMoves = std::map<uint64_t, KnownMove>;  ///< By link ID.

/// Returns whether the shard of `inode` lacks `move`, which another shard's ring holds. `applied`
/// is its record of that link, or null.
bool is_unapplied_move(const pb::LinkMove& move, const pb::Inode& inode,
                       const pb::LinkMove* applied) {
  if (applied != nullptr && (is_ordered_move(move) || is_ordered_move(*applied)))
    return move.link().rename_count() > applied->link().rename_count();
  if (move.link().has_move_record() && records_all_removed_links(inode))
    return inode.link_count() > 0;
  return follows_applied_moves(move, inode);
}

bool is_in_lost_and_found(InodeId id, const Link& link) {
  return link.name.starts_with(fmt::format("{}.", id));
}

bool is_recorded_name(const pb::Inode& inode, const Link& link) {
  return link.directory == inode.link_directory() && link.name == inode.link_name();
}

/// Returns whether `link` is an inode's first name, or from before format version 3.
bool lacks_identity(const Link& link) {
  return link.identity.rename_count() == 0 &&
         link.identity.id() == EntryBucket::hash_name(link.directory, link.name);
}

using RepairStates = std::vector<pb::NamespaceRepairState>;  ///< Indexed by shard.

Result<RepairStates> fetch_repair_states(client::MetaClient& client,
                                         const client::CallOptions& options) {
  RepairStates states;
  for (ShardId shard = 0; shard < client.get_cluster()->get_shard_count(); ++shard)
    states.push_back(TRY(client.call(op::kGetRepairState, shard, {}, options)));
  return states;
}

/// Returns whether another shard records a later repair in which `shard` took part.
bool has_missed_repair(const RepairStates& states, ShardId shard) {
  const auto get_first_id = [&](ShardId holder, ShardId coordinator) {
    const auto& ids = states[holder].first_transaction_ids();
    return std::cmp_less(coordinator, ids.size()) ? ids[static_cast<int>(coordinator)] : 0;
  };
  return std::ranges::any_of(std::views::iota(size_t{0}, states.size()), [&](ShardId other) {
    return states[other].run_id() != states[shard].run_id() && get_first_id(other, shard) != 0 &&
           get_first_id(other, other) > get_first_id(shard, other);
  });
}

class RepairRun {
 public:
  RepairRun(client::MetaClient& client, const std::stop_token& stop_token, RepairStates states)
      : client_(client),
        options_{.timeout = kCallTimeout, .stop_token = stop_token},
        scanner_(client, options_),
        shard_count_(states.size()),
        initial_states_(std::move(states)) {}

  Status run() {
    TRY(end_transactions());
    TRY(find_outdated_shards());
    // A restored name can close a cycle, which the next pass finds.
    for (uint64_t earlier_count = UINT64_MAX;
         std::exchange(earlier_count, change_count_) != change_count_;) {
      TRY(run_pass());
    }
    TRY(verify_freeze());
    if (client_.get_cluster()->get_map().format_version() >= kProjectRepairFormatVersion) {
      TRY(repair_projects(client_, options_, has_assigned_inodes_,
                          [&](ShardId shard, const Request& request) -> Status {
                            TRY(run_step(shard, Request::STEP_SET_PROJECT, request));
                            return {};
                          }));
    }
    if (client_.get_cluster()->get_map().format_version() >= kSnapshotRepairFormatVersion) {
      const Request request = TRY(compare_snapshots(client_, options_, may_shards_return_));
      TRY(run_step(kRootShard, Request::STEP_CHECK_SNAPSHOTS, request));
    }
    TRY(restart_trash());
    // This comes last, so that the locks still hide half-applied transactions after a cancellation.
    for (const InodeId directory : locked_directories_)
      TRY(change_link(Request::STEP_UNLOCK_DIRECTORY, 0, {directory}));
    TRY(add_quota_records());
    Request finish;
    finish.set_referenced_shard_count(referenced_shard_count_);
    finish.set_has_pending_shards(has_pending_shards_);
    TRY(run_step_on_all_shards(Request::STEP_FINISH, finish));
    spdlog::info("repaired the namespace with {} changes", change_count_);
    return {};
  }

 private:
  Result<uint64_t> run_step(ShardId shard, Request::Step step, Request request) {
    request.set_run_id(run_id_);
    request.set_step(step);
    return TRY(client_.call(op::kRepairNamespace, shard, request, options_)).id();
  }

  Status run_step_on_all_shards(Request::Step step, const Request& request) {
    for (ShardId shard = 0; shard < shard_count_; ++shard) TRY(run_step(shard, step, request));
    return {};
  }

  /// A shard that has lost `start_trash` would accept removals without their period.
  Status restart_trash() {
    if (client_.get_cluster()->get_map().format_version() < op::kTrashRepairFormatVersion)
      return {};
    std::vector<ShardId> unstarted_shards;
    for (ShardId shard = 0; shard < shard_count_; ++shard) {
      if (TRY(client_.call(op::kGetTrashState, shard, {}, options_)).time_ns() == 0)
        unstarted_shards.push_back(shard);
    }
    if (unstarted_shards.size() == shard_count_) return {};
    for (const ShardId shard : unstarted_shards)
      TRY(client_.call(op::kStartTrash, shard, {}, options_));
    return {};
  }

  /// Fails if a shard has left the freeze, as the preceding reads may then contradict each other.
  Status verify_freeze() {
    const RepairStates states = TRY(fetch_repair_states(client_, options_));
    for (ShardId shard = 0; shard < states.size(); ++shard) {
      if (!states[shard].is_frozen() || states[shard].run_id() != run_id_)
        return make_error(ErrorCode::kConflict, "shard {} is not frozen for this repair", shard);
    }
    return {};
  }

  Status change_link(Request::Step step, InodeId inode, const Link& link, size_t name_count = 0) {
    Request request;
    request.set_inode(inode);
    request.set_directory(link.directory);
    request.set_name(link.name);
    request.set_type(link.type);
    request.set_name_count(name_count);
    if (step == Request::STEP_ADD_ENTRY) *request.mutable_link() = link.identity;
    TRY(run_step(get_shard(step == Request::STEP_SET_LINKS ? inode : link.directory), step,
                 request));
    spdlog::warn("namespace repair: {} {}", Request::Step_Name(step), request.ShortDebugString());
    ++change_count_;
    return {};
  }

  /// Returns false if the name is taken or its directory is gone.
  Result<bool> try_add_link(InodeId inode, const Link& link) {
    if (get_shard(link.directory) >= shard_count_) return false;
    const Status status = change_link(Request::STEP_ADD_ENTRY, inode, link);
    if (!status && status.error().code != ErrorCode::kPosix) return std::unexpected(status.error());
    return status.has_value();
  }

  Status end_transactions() {
    Request abort;
    for (ShardId shard = 0; shard < shard_count_; ++shard) {
      abort.set_generation(std::max(abort.generation(), initial_states_[shard].generation() + 1));
      Request freeze;
      freeze.set_has_missed_repair(has_missed_repair(initial_states_, shard));
      abort.add_first_transaction_ids(TRY(run_step(shard, Request::STEP_FREEZE, freeze)));
    }
    client::NamespaceScanner scanner(
        client_, {.timeout = kTransactionTimeout, .stop_token = options_.stop_token});
    if (const Status status = scanner.wait_for_transactions(); !status) {
      TRY(verify_freeze());  // They may only be waiting for a shard that is down.
      spdlog::warn("namespace repair: aborting transactions: {}", status.error());
    }
    return run_step_on_all_shards(Request::STEP_ABORT_TRANSACTIONS, abort);
  }

  /// Must follow the freeze, after which a new request ends this run.
  Status find_outdated_shards() {
    const RepairStates states = TRY(fetch_repair_states(client_, options_));
    for (ShardId shard = 0; shard < states.size(); ++shard) {
      const bool is_rolled_back =
          TRY(client_.call(op::kGetRollbackState, shard, {}, options_)).is_rolled_back();
      may_shards_return_ |= is_rolled_back;
      if (is_rolled_back || states[shard].is_outdated()) outdated_shards_.insert(shard);
    }
    const auto cluster = TRY(client_.refresh_cluster(kOutageTimeout));
    has_pending_shards_ = cluster->get_map().target_shard_count() > shard_count_;
    may_shards_return_ |= has_pending_shards_;
    return {};
  }

  Status run_pass() {
    const uint64_t earlier_count = change_count_;
    std::vector<InodeId> cycle_members;
    // A lost link and a stale name cancel out in the count, so these need not be suspects.
    std::vector<InodeId> linked_files;
    const auto add_linked_file = [&](InodeId id) {
      linked_files.push_back(id);
      return linked_files.size() < kMaxLinkedFileCount
                 ? Status()
                 : repair_inodes(std::exchange(linked_files, {}));
    };
    TRY(client::visit_namespace_suspects(
        client_, options_,
        {.handle_inode = [&](const pb::Inode& inode) -> Status {
           if (!S_ISDIR(inode.mode()) && inode.link_count() > 1) TRY(add_linked_file(inode.id()));
           has_assigned_inodes_ |= inode.project() != 0;
           if (inode.locked_entry_count() != 0) locked_directories_.insert(inode.id());
           return {};
         },
         .handle_suspects = [&](const std::vector<InodeId>& ids) { return repair_inodes(ids); },
         .handle_cycle = [&](InodeId id) { cycle_members.push_back(id); }}));
    TRY(visit_link_moves([&](ShardId, const pb::LinkMove& move) {
      const bool may_be_lost =
          is_outdated(move.target_directory() != 0 ? move.target_directory() : move.inode());
      return may_be_lost ? add_linked_file(move.inode()) : Status();
    }));
    if (!linked_files.empty()) TRY(repair_inodes(linked_files));
    if (change_count_ != earlier_count || cycle_members.empty()) return {};
    for (const auto& [id, links] : TRY(find_links(cycle_members))) {
      TRY(remove_links(id, links));
      const Link link =
          TRY(link_in_lost_and_found(id, links.empty() ? Link{.type = S_IFDIR} : links.front()));
      TRY(change_link(Request::STEP_SET_LINKS, id, link, 1));
    }
    return {};
  }

  Result<std::map<InodeId, std::vector<Link>>> find_links(const std::vector<InodeId>& ids) {
    std::map<InodeId, std::vector<Link>> links;
    for (const InodeId id : ids) links[id] = {};
    TRY(scanner_.scan_entries([&](InodeId directory, const pb::DirectoryEntry& entry) {
      const auto found = links.find(entry.inode());
      if (found != links.end())
        found->second.push_back({directory, entry.name(), entry.type(), entry.link()});
    }));
    TRY(verify_freeze());
    return links;
  }

  Status visit_link_moves(absl::FunctionRef<Status(ShardId, const pb::LinkMove&)> visitor) {
    for (ShardId shard = 0; shard < shard_count_; ++shard) {
      pb::ScanLinkMovesRequest request;
      do {
        const auto page = TRY(client_.call(op::kScanLinkMoves, shard, request, options_));
        for (const pb::LinkMove& move : page.moves()) TRY(visitor(shard, move));
        request.set_start(page.next_start());
      } while (!request.start().empty());
    }
    return {};
  }

  /// Returns the latest known move of each link of `inodes`.
  Result<std::map<InodeId, LinkMoves>> find_link_moves(const client::InodeMap& inodes) {
    std::map<InodeId, LinkMoves> moves;
    std::map<std::pair<InodeId, uint64_t>, pb::LinkMove> ring_moves;  // By inode and link ID.
    TRY(visit_link_moves([&](ShardId shard, const pb::LinkMove& move) -> Status {
      const auto inode = inodes.find(move.inode());
      if (inode == inodes.end()) return {};
      if (shard == get_shard(move.inode())) {
        moves[move.inode()][move.link().id()] = {.record = move, .has_record_on_inode_shard = true};
      } else if (is_ordered_move(move) || is_unapplied_move(move, inode->second, nullptr)) {
        pb::LinkMove& latest = ring_moves[{move.inode(), move.link().id()}];
        if (move.link().rename_count() > latest.link().rename_count()) latest = move;
      }
      return {};
    }));
    for (const pb::LinkMove& move : ring_moves | std::views::values) {
      LinkMoves& known_moves = moves[move.inode()];
      const uint64_t link_id = move.link().id();
      const auto* applied = known_moves.contains(link_id) ? &known_moves[link_id].record : nullptr;
      if (is_unapplied_move(move, inodes.at(move.inode()), applied)) {
        known_moves[link_id] = {
            .record = move, .is_unapplied = true, .has_record_on_inode_shard = applied != nullptr};
      }
    }
    return moves;
  }

  Status repair_inodes(const std::vector<InodeId>& ids) {
    const client::InodeMap inodes = TRY(scanner_.get_inodes(ids));
    auto moves = TRY(find_link_moves(inodes));
    auto links_by_inode = TRY(complete_renames(ids));
    std::erase_if(links_by_inode, [&](const auto& entry) {
      return entry.first == kRootInode || record_missing_shard(entry.first);
    });
    // These go first, as they may occupy a name that another inode gets back.
    for (const auto& [id, links] : links_by_inode) {
      if (inodes.contains(id)) continue;
      for (const Link& link : links) {
        // A shard that returns with the inode would not bring back a name on another shard.
        if (!may_shards_return_ || (!is_outdated(id) && is_outdated(link.directory)))
          TRY(change_link(Request::STEP_REMOVE_ENTRY, id, link));
      }
    }
    for (auto& [id, links] : links_by_inode) {
      if (inodes.contains(id)) TRY(repair_inode(inodes.at(id), std::move(links), moves[id]));
    }
    return {};
  }

  /// Returns whether the cluster map lacks the shard of `id`.
  bool record_missing_shard(InodeId id) {
    referenced_shard_count_ = std::max(referenced_shard_count_, get_shard(id) + 1);
    return get_shard(id) >= shard_count_;
  }

  /// Returns whether the names that `inode` lacks may return with a shard.
  bool may_names_return(const pb::Inode& inode) {
    bool may_return = may_shards_return_;
    if (!inode.is_link_name_removed()) may_return |= record_missing_shard(inode.link_directory());
    for (const pb::Inode::LinkName& name : inode.other_link_names())
      may_return |= record_missing_shard(name.directory());
    return may_return;
  }

  Status remove_links(InodeId id, std::span<const Link> links) {
    for (const Link& link : links) TRY(change_link(Request::STEP_REMOVE_ENTRY, id, link));
    return {};
  }

  bool is_outdated(InodeId id) const { return outdated_shards_.contains(get_shard(id)); }

  /// Removes all but the latest name of each link of `ids`, and returns the remaining names. As a
  /// hard link, an old name would let a write to it change the renamed file.
  Result<std::map<InodeId, std::vector<Link>>> complete_renames(const std::vector<InodeId>& ids) {
    auto links_by_inode = TRY(find_links(ids));
    for (auto& [id, links] : links_by_inode) {
      std::ranges::stable_sort(links, std::greater{}, [&](const Link& link) {
        return std::pair(link.identity.rename_count(), !may_be_stale(link));
      });
      std::set<uint64_t> link_ids;
      for (Link& link : std::exchange(links, {})) {
        if (link_ids.insert(link.identity.id()).second) {
          links.push_back(std::move(link));
        } else {
          TRY(change_link(Request::STEP_REMOVE_ENTRY, id, link));
        }
      }
    }
    return links_by_inode;
  }

  bool may_be_stale(const Link& link) const {
    return link.identity.is_restored() || is_outdated(link.directory);
  }

  /// Returns whether the `links` that cannot be stale reach the link count of `inode`.
  bool accounts_for_all_links(const pb::Inode& inode, const std::vector<Link>& links) const {
    return std::ranges::count_if(links, [&](const Link& link) { return !may_be_stale(link); }) >=
           inode.link_count();
  }

  /// Removes the names that an earlier repair added, and those whose unlink was lost, if the file's
  /// other names account for its link count.
  Status remove_stale_links(const pb::Inode& inode, std::vector<Link>& links) {
    if (inode.link_count() == 0) return {};
    if (is_outdated(inode.id())) return undo_old_rename(inode, links);
    if (!accounts_for_all_links(inode, links)) return {};
    const auto is_stale = std::bind_front(&RepairRun::may_be_stale, this);
    for (const Link& link : links) {
      if (is_stale(link)) TRY(change_link(Request::STEP_REMOVE_ENTRY, inode.id(), link));
    }
    std::erase_if(links, is_stale);
    return {};
  }

  /// A rename from before format version 3 carries no link ID, so a file with one link keeps only
  /// its recorded name, if that is on the inode's shard.
  Status undo_old_rename(const pb::Inode& inode, std::vector<Link>& links) {
    const auto recorded = std::ranges::find_if(links, std::bind_front(is_recorded_name, inode));
    if (inode.link_count() != 1 || recorded == links.end() ||
        get_shard(recorded->directory) != get_shard(inode.id()) ||
        is_in_lost_and_found(inode.id(), *recorded) || !std::ranges::all_of(links, lacks_identity))
      return {};
    std::iter_swap(links.begin(), recorded);
    TRY(remove_links(inode.id(), std::span(links).subspan(1)));
    links.resize(1);
    return {};
  }

  /// Makes `move` the record of its link on the inode's shard.
  Status store_link_move(pb::LinkMove move) {
    Request request;
    request.set_inode(move.inode());
    move.mutable_link()->set_has_move_record(true);
    *request.mutable_move() = std::move(move);
    TRY(run_step(get_shard(request.inode()), Request::STEP_STORE_LINK_MOVE, request));
    return {};
  }

  /// Keeps a later repair from restoring a link that was removed.
  Status record_link_removal(const KnownMove& known_move) {
    pb::LinkMove move = known_move.record;
    if (is_ordered_move(move)) {
      if (move.target_directory() == 0 && !known_move.is_unapplied) return {};
      move.clear_target_directory();
      move.clear_target_name();
      return store_link_move(std::move(move));
    }
    if (!known_move.has_record_on_inode_shard) return {};
    Request request;
    request.set_inode(move.inode());
    *request.mutable_link() = move.link();
    TRY(run_step(get_shard(move.inode()), Request::STEP_ERASE_LINK_MOVE, request));
    return {};
  }

  /// Adds each link that has no name because the shard of its rename's target lost changes. It gets
  /// the new name, or else the old one, or else one in lost+found, at the front of `links`.
  Status restore_moved_links(const pb::Inode& inode, std::vector<Link>& links,
                             const LinkMoves& moves) {
    for (const KnownMove& known_move : moves | std::views::values) {
      const pb::LinkMove& move = known_move.record;
      const uint32_t type = inode.mode() & S_IFMT;
      const Link source{move.source_directory(), move.source_name(), type, move.link()};
      Link link{move.target_directory(), move.target_name(), type, move.link()};
      const bool is_present = std::ranges::any_of(links, [&](const Link& other) {
        return other.identity.id() == link.identity.id() ||
               (other.directory == link.directory && other.name == link.name);
      });
      const bool is_count_outdated = known_move.is_unapplied && is_outdated(inode.id());
      if (is_present) {
        // The entry may predate `move`, so only this record makes the shard keep a later removal.
        if (known_move.is_unapplied && is_ordered_move(move)) TRY(store_link_move(move));
        continue;
      }
      if (link.directory == 0 || !is_outdated(link.directory) ||
          (!is_count_outdated && accounts_for_all_links(inode, links))) {
        // An outdated shard that returns to its newer metadata gets its records back.
        if (!may_shards_return_ || is_outdated(inode.id())) TRY(record_link_removal(known_move));
        continue;
      }
      if (!TRY(try_add_link(inode.id(), link))) {
        const bool has_source_name = TRY(try_add_link(inode.id(), source));
        link = has_source_name ? source : TRY(link_in_lost_and_found(inode.id(), link));
      }
      links.insert(links.begin(), std::move(link));
    }
    return {};
  }

  /// Adds the recorded name of a file that lacks a link, if only the name's shard lost changes.
  Status restore_lost_link(const pb::Inode& inode, std::vector<Link>& links) {
    const Link link{inode.link_directory(), inode.link_name(), inode.mode() & S_IFMT};
    if (links.size() >= inode.link_count() || inode.is_link_name_removed() ||
        is_outdated(inode.id()) || !is_outdated(link.directory) ||
        std::ranges::any_of(links, std::bind_front(is_recorded_name, inode)))
      return {};
    // The next pass would take it for the old name of the link with that ID.
    const uint64_t link_id = EntryBucket::hash_name(link.directory, link.name);
    if (std::ranges::any_of(links,
                            [&](const Link& other) { return other.identity.id() == link_id; }))
      return {};
    if (TRY(try_add_link(inode.id(), link))) links.push_back(link);
    return {};
  }

  Status repair_inode(const pb::Inode& inode, std::vector<Link> links, const LinkMoves& moves) {
    const size_t name_count = links.size();
    TRY(restore_moved_links(inode, links, moves));
    if (links.size() != name_count) {
      return change_link(Request::STEP_SET_LINKS, inode.id(), links.front(),
                         std::max<size_t>(links.size(), inode.link_count()));
    }
    if (links.empty()) return inode.link_count() == 0 ? Status() : restore_name(inode);
    if (!S_ISDIR(inode.mode())) {
      TRY(remove_stale_links(inode, links));
      TRY(restore_lost_link(inode, links));
      if (links.size() == inode.link_count() ||
          (links.size() < inode.link_count() && may_names_return(inode)))
        return {};
      return change_link(Request::STEP_SET_LINKS, inode.id(), links.front(), links.size());
    }
    if (inode.link_count() == 0) return remove_links(inode.id(), links);  // It is empty.
    std::ranges::stable_sort(links, std::greater{}, [&](const Link& link) {
      return std::tuple(!is_in_lost_and_found(inode.id(), link), link.directory == inode.parent(),
                        link.name == inode.link_name());
    });
    TRY(remove_links(inode.id(), std::span(links).subspan(1)));
    if (links.front().directory == inode.parent()) return {};
    return change_link(Request::STEP_SET_LINKS, inode.id(), links.front(), 1);
  }

  /// Links `inode` under its newest name that was not removed, or else in lost+found.
  Status restore_name(pb::Inode inode) {
    select_existing_name(inode);
    Link link{inode.link_directory(), inode.link_name(), inode.mode() & S_IFMT};
    if (record_missing_shard(link.directory)) return {};
    if (inode.is_link_name_removed() || !TRY(try_add_link(inode.id(), link)))
      link = TRY(link_in_lost_and_found(inode.id(), link));
    return change_link(Request::STEP_SET_LINKS, inode.id(), link,
                       may_names_return(inode) ? inode.link_count() : 1);
  }

  Result<Link> link_in_lost_and_found(InodeId id, const Link& old_link) {
    Link link{TRY(run_step(kRootShard, Request::STEP_CREATE_LOST_AND_FOUND, {})),
              {},
              old_link.type,
              old_link.identity};
    for (int attempt = 0;; ++attempt) {
      link.name = fmt::format("{}.{}.{}", id, attempt, old_link.name).substr(0, NAME_MAX);
      const Status status = change_link(Request::STEP_ADD_ENTRY, id, link);
      if (status) return link;
      if (status.error().posix_errno != EEXIST) return std::unexpected(status.error());
    }
  }

  /// Shard 0 withdraws only the shard limits of subjects that it has a record of.
  Status add_quota_records() {
    std::set<QuotaSubject> subjects;
    for (ShardId shard = 0; shard < shard_count_; ++shard) {
      pb::GetUsageReply page;
      do {
        pb::GetUsageRequest request;
        request.set_start(page.next_start());
        page = TRY(client_.call(op::kGetUsage, shard, request, options_));
        for (const pb::Usage& usage : page.usages()) {
          if (usage.shard_limit().ByteSizeLong() != 0) subjects.insert(usage.subject());
        }
      } while (page.has_next_start());
    }
    for (const QuotaSubject subject : subjects) {
      Request request;
      request.set_subject(subject);
      TRY(run_step(kRootShard, Request::STEP_ADD_QUOTA_RECORD, request));
    }
    return {};
  }

  client::MetaClient& client_;
  const client::CallOptions options_;
  client::NamespaceScanner scanner_;
  const uint32_t shard_count_;
  const RepairStates initial_states_;
  bool has_pending_shards_ = false;  ///< The map's `target_shard_count` exceeds `shard_count_`.
  /// A rollback is not accepted yet or shards are pending, so lost names and inodes may return.
  bool may_shards_return_ = false;
  std::set<ShardId> outdated_shards_;  ///< Those that are known to have lost changes.
  const uint64_t run_id_ = generate_random_id();
  uint64_t change_count_ = 0;
  bool has_assigned_inodes_ = false;  ///< Some inode has a project.
  std::set<InodeId> locked_directories_;
  uint32_t referenced_shard_count_ = 0;
};

/// A shard that lacks a repair which it took part in has returned to other metadata. No depot
/// reports that if the metadata is newer.
bool needs_repair(std::span<const pb::NamespaceRepairState> states, const pb::ClusterMap& map) {
  return std::ranges::any_of(states, [&](const pb::NamespaceRepairState& state) {
    const auto participants =
        states.first(std::min<size_t>(state.first_transaction_ids_size(), states.size()));
    return is_repair_due(state, map) || std::ranges::any_of(participants, [&](const auto& other) {
             return other.run_id() != state.run_id();
           });
  });
}

}  // namespace

NamespaceRepairer::NamespaceRepairer(client::MetaClient& client, const ReplicaSet& replicas)
    : client_(client),
      replicas_(replicas),
      thread_([this](const std::stop_token& stop_token) {
        while (sleep_unless_stopped(kPollInterval, stop_token)) {
          if (const Status status = repair_if_requested(stop_token); !status) {
            spdlog::warn("the namespace repair will start again: {}", status.error());
          }
        }
      }),
      cancellation_thread_([this](const std::stop_token& stop_token) {
        while (sleep_unless_stopped(kOutagePollInterval, stop_token)) {
          if (const Status status = cancel_if_blocked(stop_token); !status) {
            spdlog::warn("cannot cancel the namespace repair: {}", status.error());
          }
        }
      }) {}

/// Each leader decides for its own shard, since the one that is down may be shard 0.
Status NamespaceRepairer::cancel_if_blocked(const std::stop_token& stop_token) {
  std::map<ShardId, uint64_t> run_ids;
  const auto cluster = client_.get_cluster();
  if (!cluster) return {};  // The node has started on an empty data_dir.
  for (ShardId shard = 0; shard < cluster->get_shard_count(); ++shard) {
    const auto snapshot = replicas_.find_leader(shard) ? replicas_.find_snapshot(shard) : nullptr;
    if (!snapshot) continue;
    const pb::NamespaceRepairState state = load_repair_state(*snapshot);
    if (can_cancel_freeze(state)) run_ids[shard] = state.run_id();
  }
  if (run_ids.empty()) return {};
  const client::CallOptions options{.timeout = kOutageTimeout, .stop_token = stop_token};
  const auto states = fetch_repair_states(client_, options);
  if (states || stop_token.stop_requested()) return {};
  for (const auto& [shard, run_id] : run_ids) {
    if (!replicas_.find_leader(shard)) continue;
    Request request;
    request.set_run_id(run_id);
    request.set_step(Request::STEP_CANCEL);
    TRY(client_.call(op::kRepairNamespace, shard, request, options));
    spdlog::warn("shard {} has cancelled the namespace repair: {}", shard, states.error());
  }
  return {};
}

Status NamespaceRepairer::repair_if_requested(const std::stop_token& stop_token) {
  if (!replicas_.find_leader(kRootShard)) return {};
  const auto cluster = client_.get_cluster();
  if (cluster->get_map().format_version() < op::kRepairNamespace.format_version) return {};
  const client::CallOptions options{.timeout = kPollInterval, .stop_token = stop_token};
  // No other shard is frozen for a repair that cannot finish.
  const RepairStates states = fetch_repair_states(client_, options).value_or(RepairStates());
  if (!needs_repair(states, cluster->get_map())) return {};
  spdlog::warn("repairing the namespace, because a shard may have lost changes");
  return RepairRun(client_, stop_token, states).run();
}

}  // namespace exnode::meta
