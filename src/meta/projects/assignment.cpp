#include "meta/projects/assignment.h"

#include <sys/stat.h>

#include "meta/namespace/inode_table.h"
#include "meta/namespace/project_boundary.h"
#include "meta/namespace/project_keys.h"
#include "proto/namespace_store.pb.h"

namespace exnode::meta {
namespace {

/// Changes the inodes and tasks of one assignment within one command.
class AssignmentEditor {
 public:
  AssignmentEditor(CommandContext& context, pb::AssignmentProgress progress)
      : context_(context), progress_(std::move(progress)) {}

  /// An inode of another project, such as the root of a nested one, keeps it.
  void assign_inode(InodeId id) {
    if (get_shard(id) != context_.shard) return add_task(ProjectTable::kForwards, id);
    const pb::ProjectAssignment& assignment = progress_.assignment();
    auto inode = find_inode(context_.store, id);
    if (!inode || inode->project() == assignment.new_project() ||
        (inode->project() != assignment.old_project() &&
         !is_deleted_project(context_.store, inode->project()))) {
      return;
    }
    if (id == assignment.root() && !assignment.deletes_old_project())
      context_.store.put(make_project_key(ProjectTable::kRoots, {id}), {});
    set_inode_project(context_.store, *inode, assignment.new_project());
    store_inode_policy(context_, *inode);
    if (S_ISDIR(inode->mode()) && inode->entry_count() + inode->locked_entry_count() != 0)
      add_task(ProjectTable::kScans, id);
  }

  void advance_scan(const pb::ProjectScan& scan) {
    if (scan.is_finished()) return finish_task(ProjectTable::kScans, scan.directory());
    if (has_task(ProjectTable::kScans, scan.directory()))
      context_.store.store(make_task_key(ProjectTable::kScans, scan.directory()), scan);
  }

  bool has_task(ProjectTable table, InodeId id) const {
    return context_.store.get(make_task_key(table, id)).has_value();
  }

  void finish_task(ProjectTable table, InodeId id) {
    if (!has_task(table, id)) return;
    context_.store.erase(make_task_key(table, id));
    progress_.set_finished_task_count(progress_.finished_task_count() + 1);
  }

  void flush() {
    context_.store.store(make_project_key(ProjectTable::kProgress), progress_);
    if (has_pending_tasks(progress_)) context_.events.emplace_back(AssignmentTaskAdded{});
  }

 private:
  Key make_task_key(ProjectTable table, InodeId id) const {
    return make_project_key(table, {progress_.assignment().number(), id});
  }

  void add_task(ProjectTable table, InodeId id) {
    if (has_task(table, id)) return;
    context_.store.put(make_task_key(table, id), {});
    progress_.set_added_task_count(progress_.added_task_count() + 1);
  }

  CommandContext& context_;
  pb::AssignmentProgress progress_;
};

Result<pb::Empty> assign_inodes(CommandContext& context, const pb::AssignInodesRequest& request) {
  const int count =
      std::max({request.inodes_size(), request.scans_size(), request.forwarded_inodes_size()});
  if (count > op::kMaxAssignedInodeCount) {
    return make_error(ErrorCode::kInvalidArgument, "got {} inodes; the limit is {}", count,
                      op::kMaxAssignedInodeCount);
  }
  const pb::ProjectAssignment& assignment = request.assignment();
  pb::AssignmentProgress progress = load_assignment_progress(context.store);
  if (assignment.number() < progress.assignment().number()) return pb::Empty();
  if (assignment.number() > progress.assignment().number()) {
    progress.Clear();
    *progress.mutable_assignment() = assignment;
    if (assignment.deletes_old_project())
      context.store.put(
          make_project_key(ProjectTable::kDeletedProjects, {assignment.old_project()}), {});
  }
  if (assignment.deletes_old_project() &&
      std::ranges::count(request.inodes(), assignment.root()) != 0)
    context.store.erase(make_project_key(ProjectTable::kRoots, {assignment.root()}));
  AssignmentEditor editor(context, std::move(progress));
  for (const InodeId id : request.inodes()) editor.assign_inode(id);
  for (const pb::ProjectScan& scan : request.scans()) editor.advance_scan(scan);
  for (const InodeId id : request.forwarded_inodes())
    editor.finish_task(ProjectTable::kForwards, id);
  editor.flush();
  return pb::Empty();
}

Result<pb::AssignmentProgress> get_progress(QueryContext& context, const pb::Empty& /*request*/) {
  return load_assignment_progress(context.store);
}

/// A rename could move an inode from a part of the tree that awaits its scan to a scanned part.
void assign_renamed_inode(CommandContext& context, const EntryRemoved& entry) {
  if (context.format_version < op::kProjectFormatVersion || entry.transaction == nullptr ||
      entry.transaction->kind() != pb::NamespaceTransaction::KIND_RENAME)
    return;
  pb::AssignmentProgress progress = load_assignment_progress(context.store);
  // A rename that was resolved under the old project may lead out of the tree. If it does not, the
  // scan of its target waits for the lock on the new name.
  if (!has_pending_tasks(progress) ||
      entry.transaction->source().project() != progress.assignment().new_project())
    return;
  AssignmentEditor editor(context, std::move(progress));
  if (!editor.has_task(ProjectTable::kScans, entry.directory)) return;
  editor.assign_inode(entry.child);
  editor.flush();
}

}  // namespace

pb::AssignmentProgress load_assignment_progress(const Reader& store) {
  return store.load<pb::AssignmentProgress>(make_project_key(ProjectTable::kProgress))
      .value_or(pb::AssignmentProgress());
}

Status set_projects(CommandContext& context, const pb::RepairNamespaceRequest& request) {
  if (load_assignment_progress(context.store).assignment().number() != request.assignment_number())
    return make_error(ErrorCode::kConflict, "a project was created or deleted during the repair");
  context.store.erase(make_project_key(ProjectTable::kDeletedProjects, {request.project()}));
  for (const InodeId id : request.inodes()) {
    auto inode = find_inode(context.store, id);
    if (!inode) continue;
    const Key root_key = make_project_key(ProjectTable::kRoots, {id});
    if (id == request.project_root()) {
      context.store.put(root_key, {});
    } else if (S_ISDIR(inode->mode())) {
      context.store.erase(root_key);
    }
    set_inode_project(context.store, *inode, request.project());
    store_inode_policy(context, *inode);
  }
  return {};
}

void register_assignment(Registry& registry) {
  registry.add_command(op::kAssignInodes, assign_inodes);
  registry.add_query(op::kGetAssignmentProgress, get_progress);
  subscribe_to_mutation<EntryRemoved>(registry.hooks, assign_renamed_inode);
}

}  // namespace exnode::meta
