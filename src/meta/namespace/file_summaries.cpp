#include "meta/namespace/file_summaries.h"

#include <sys/stat.h>

#include <algorithm>

namespace exnode::meta {
namespace {

pb::Inode get_shared_fields(const pb::Inode& file) {
  pb::Inode fields;
  fields.set_mode(S_IFREG);
  fields.set_uid(file.uid());
  fields.set_gid(file.gid());
  fields.set_project(file.project());
  fields.set_last_job_before_unset(file.last_job_before_unset());
  copy_summary_policy(file, fields);
  return fields;
}

bool is_well_formed(const pb::FileSummaries& summaries) {
  const int file_count = summaries.inode_deltas_size();
  return summaries.shared_field_indexes_size() == file_count &&
         summaries.sizes_size() == file_count && summaries.hole_lengths_size() == file_count &&
         std::ranges::all_of(summaries.shared_field_indexes(), [&](uint32_t index) {
           return std::cmp_less(index, summaries.shared_fields_size());
         });
}

}  // namespace

pb::Inode summarize_file(const pb::Inode& file) {
  pb::Inode summary = get_shared_fields(file);
  summary.set_id(file.id());
  summary.set_size(file.size());
  summary.set_mapped_bytes(file.mapped_bytes());
  return summary;
}

void copy_summary_policy(const pb::Inode& summary, pb::Inode& file) {
  file.set_policy(summary.policy());
  file.set_policy_epoch(summary.policy_epoch());
  file.set_is_policy_explicit(summary.is_policy_explicit());
  summary.has_policy_job_id() ? file.set_policy_job_id(summary.policy_job_id())
                              : file.clear_policy_job_id();
  file.set_last_job_before_policy(summary.last_job_before_policy());
  file.set_rule_time_ns(summary.rule_time_ns());
  file.set_is_evicted(summary.is_evicted());
}

void FileSummaryWriter::add_file(const pb::Inode& file) {
  if (!S_ISREG(file.mode())) return;
  pb::Inode fields = get_shared_fields(file);
  const auto [entry, is_new] = shared_field_indexes_.try_emplace(fields.SerializeAsString(),
                                                                 summaries_.shared_fields_size());
  if (is_new) *summaries_.add_shared_fields() = std::move(fields);
  summaries_.add_shared_field_indexes(entry->second);
  summaries_.add_inode_deltas(
      static_cast<int64_t>(file.id() - std::exchange(last_inode_, file.id())));
  summaries_.add_sizes(file.size());
  summaries_.add_hole_lengths(file.size() - file.mapped_bytes());
}

FileSummaryReader::FileSummaryReader(std::string_view bytes) {
  if (!summaries_.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !is_well_formed(summaries_)) {
    summaries_.Clear();
  }
}

std::optional<pb::Inode> FileSummaryReader::take_summary(InodeId inode) {
  std::optional<pb::Inode> summary;
  if (position_ == summaries_.inode_deltas_size() ||
      last_inode_ + static_cast<uint64_t>(summaries_.inode_deltas(position_)) != inode) {
    return summary;
  }
  summary.emplace(
      summaries_.shared_fields(static_cast<int>(summaries_.shared_field_indexes(position_))));
  summary->set_id(inode);
  summary->set_size(summaries_.sizes(position_));
  summary->set_mapped_bytes(summary->size() - summaries_.hole_lengths(position_));
  last_inode_ = inode;
  ++position_;
  return summary;
}

}  // namespace exnode::meta
