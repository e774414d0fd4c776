#include "meta/projects/assignment_scanner.h"

#include "meta/namespace/directory_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/namespace/project_keys.h"
#include "meta/projects/assignment.h"

namespace exnode::meta {
namespace {

/// Works through a shard's scans and, independently, its forwards, one command at a time. After a
/// failure or at a locked name, it continues at the next tick.
class AssignmentScanner final : public LeaderService {
 public:
  explicit AssignmentScanner(LeaderContext& context) : context_(context) {}

  void tick() override {
    scans_.is_delayed = forwards_.is_delayed = false;
    if (may_have_tasks_) run_tasks();
  }

  void handle_event(const std::any& /*event*/) override { run_tasks(); }

 private:
  struct TaskCursor {
    InodeId next_inode = 0;
    bool is_busy = false;
    bool is_delayed = false;
  };
  using Task = std::pair<InodeId, std::string>;

  /// Returns the next tasks, and starts again at the lowest inode after the last one.
  static std::vector<Task> list_tasks(const Reader& store, ProjectTable table, uint64_t assignment,
                                      TaskCursor& cursor) {
    std::vector<Task> tasks;
    if (cursor.is_busy || cursor.is_delayed) return tasks;
    store.scan(make_project_key(table, {assignment}),
               make_project_key(table, {assignment, cursor.next_inode}),
               [&](std::string_view key, std::string_view value) {
                 tasks.emplace_back(get_key_number(key, 1), value);
                 return tasks.size() < op::kMaxAssignedInodeCount;
               });
    if (tasks.empty() && std::exchange(cursor.next_inode, 0) != 0)
      return list_tasks(store, table, assignment, cursor);
    return tasks;
  }

  void run_tasks() {
    const auto snapshot = context_.get_snapshot();
    const pb::AssignmentProgress progress = load_assignment_progress(*snapshot);
    may_have_tasks_ = has_pending_tasks(progress);
    if (!may_have_tasks_) return;
    pb::AssignInodesRequest request;
    *request.mutable_assignment() = progress.assignment();
    scan_directories(*snapshot, request);
    forward_inodes(*snapshot, request);
  }

  /// Adds the next entries of a directory to `request`. Returns false if it has stopped at a name
  /// that a transaction has locked, which may have been resolved under the old project.
  bool scan_directory(const Reader& store, pb::ProjectScan& scan,
                      pb::AssignInodesRequest& request) const {
    bool is_locked = false;
    scan.set_is_finished(true);
    scan_stored_entries(store, scan.directory(), scan.cookie(),
                        [&](const pb::StoredEntry& entry, uint64_t cookie) {
                          is_locked = entry.has_lock();
                          if (is_locked || request.inodes_size() == op::kMaxAssignedInodeCount) {
                            scan.set_is_finished(false);
                            return false;
                          }
                          request.add_inodes(entry.inode());
                          scan.set_cookie(cookie);
                          return true;
                        });
    return !is_locked;
  }

  void scan_directories(const Reader& store, pb::AssignInodesRequest request) {
    const auto tasks =
        list_tasks(store, ProjectTable::kScans, request.assignment().number(), scans_);
    for (const auto& [directory, value] : tasks) {
      auto scan = parse_record<pb::ProjectScan>(value);
      scan.set_directory(directory);
      const uint64_t old_cookie = scan.cookie();
      const bool is_unlocked = scan_directory(store, scan, request);
      if (scan.is_finished() || scan.cookie() != old_cookie) *request.add_scans() = scan;
      const bool is_request_full = is_unlocked && !scan.is_finished();
      scans_.next_inode = is_request_full ? directory : directory + 1;
      if (is_request_full) break;
    }
    scans_.is_delayed |= !tasks.empty() && request.scans().empty();
    if (request.scans().empty()) return;
    // Reading the records here keeps the disk's latency out of the command, which delays others.
    for (const InodeId id : request.inodes()) {
      if (get_shard(id) == context_.get_shard_id()) std::ignore = find_inode(store, id);
    }
    propose_request(request, scans_);
  }

  void forward_inodes(const Reader& store, pb::AssignInodesRequest request) {
    const auto tasks =
        list_tasks(store, ProjectTable::kForwards, request.assignment().number(), forwards_);
    if (tasks.empty()) return;
    const ShardId shard = get_shard(tasks.front().first);
    for (const auto& [id, value] : tasks) {
      if (get_shard(id) == shard) request.add_inodes(id);
    }
    forwards_.next_inode = *request.inodes().rbegin() + 1;
    forwards_.is_busy = true;
    context_.call_shard(op::kAssignInodes, shard, request,
                        [this, request](const Result<pb::Empty>& reply) mutable {
                          if (!reply) return finish_request(forwards_, false);
                          request.mutable_forwarded_inodes()->Swap(request.mutable_inodes());
                          propose_request(request, forwards_);
                        });
  }

  void propose_request(const pb::AssignInodesRequest& request, TaskCursor& cursor) {
    cursor.is_busy = true;
    context_.propose(op::kAssignInodes, request, pb::PRIORITY_MIGRATION,
                     [this, &cursor](const Result<pb::Empty>& reply) {
                       finish_request(cursor, reply.has_value());
                     });
  }

  void finish_request(TaskCursor& cursor, bool has_succeeded) {
    cursor.is_busy = false;
    cursor.is_delayed = !has_succeeded;
    run_tasks();
  }

  LeaderContext& context_;
  bool may_have_tasks_ = true;
  TaskCursor scans_;
  TaskCursor forwards_;
};

}  // namespace

void register_assignment_scanner(Registry& registry) {
  registry.add_service<AssignmentScanner, AssignmentTaskAdded>();
}

}  // namespace exnode::meta
