// The oracle's check that a succeeded job leaves no file behind.

#include <sys/stat.h>

#include "meta/layout/exnode_table.h"
#include "meta/layout/segment_table.h"
#include "meta/namespace/directory_table.h"
#include "meta/namespace/inode_table.h"
#include "meta/work/operations.h"
#include "unit/meta_simulation/oracle.h"

namespace exnode::simulation {

using meta::parse_record;

/// `entry` has been applied to the reference store.
void Oracle::check_jobs(const pb::LogEntry& entry, const meta::CommandOutcome& outcome) {
  if (!outcome.reply.body) return;
  if (entry.operation() == op::kStartJob.id && !outcome.events.empty()) {
    const auto job = parse_record<pb::Job>(*outcome.reply.body);
    const InodeId root = parse_record<pb::StartJobRequest>(entry.body()).roots(0);
    active_jobs_[job.id()] = {root, job.policy(), list_tree_files(root)};
  }
  for (auto& [id, job] : active_jobs_) {
    if (job.pending_files.empty()) continue;
    const std::set<InodeId> tree_files = list_tree_files(job.root);
    std::erase_if(job.pending_files, [&, policy = job.policy](InodeId file) {
      return !tree_files.contains(file) || is_file_migrated(file, policy);
    });
  }
  if (entry.operation() != op::kEndJob.id) return;
  const auto result = parse_record<pb::Job>(entry.body());
  const auto job = active_jobs_.extract(result.id());
  if (job.empty() || result.state() != pb::Job::STATE_SUCCEEDED) return;
  if (result.found_files() > 0) count_event("succeeded jobs with files");
  for (const InodeId file : job.mapped().pending_files) {
    expect(false, "P4: job {} succeeded, but inode {:x} never reached policy {}", result.id(), file,
           job.mapped().policy);
  }
}

std::set<InodeId> Oracle::list_tree_files(InodeId root) const {
  if (std::ranges::count(files, root) != 0) return {root};
  std::set<InodeId> tree_files;
  std::set<InodeId> visited_directories{root};
  for (std::vector<InodeId> pending{root}; !pending.empty();) {
    const InodeId directory = pending.back();
    pending.pop_back();
    meta::scan_entries(get_store(get_shard(directory)), directory, 0,
                       [&](const pb::DirectoryEntry& entry) {
                         if (S_ISREG(entry.type())) {
                           tree_files.insert(entry.inode());
                         } else if (visited_directories.insert(entry.inode()).second) {
                           pending.push_back(entry.inode());
                         }
                         return true;
                       });
  }
  return tree_files;
}

/// A deleted file counts as migrated.
bool Oracle::is_file_migrated(InodeId id, PolicyId policy) const {
  const meta::Reader& store = get_store(get_shard(id));
  const auto inode = meta::find_inode(store, id);
  if (!inode) return true;
  bool is_migrated = inode->policy() == policy;
  meta::scan_extents(store, id, 0, kEndOfOffsets, [&](const Extent& extent) {
    is_migrated &= meta::find_segment(store, extent.segment)->segment().policy() == policy;
    return is_migrated;
  });
  return is_migrated;
}

}  // namespace exnode::simulation
