#include "meta/work/jobs/job_history.h"

#include <absl/container/flat_hash_map.h>

namespace exnode::meta {
namespace {

/// Holds the jobs that ended under format version 1.
constexpr uint64_t kUnknownAccount = UINT64_MAX;

uint64_t get_account(const pb::StoredJob& stored) {
  return uint64_t{stored.job().user()} * 2 + (stored.is_awaited() ? 1 : 0);
}

/// Returns the account that must lose a record now that `account` has grown, if any.
std::optional<uint64_t> find_full_account(const pb::JobHistory& history, uint64_t account) {
  if (std::ranges::count(history.accounts(), account) > kMaxEndedJobs) return account;
  if (history.jobs_size() <= kMaxHistoryLength) return std::nullopt;
  absl::flat_hash_map<uint64_t, int> record_counts;
  for (const uint64_t other : history.accounts()) ++record_counts[other];
  return std::ranges::max(history.accounts(), {},
                          [&](uint64_t other) { return record_counts.at(other); });
}

JobId evict_job(Transaction& store, pb::JobHistory& history, ptrdiff_t index) {
  const JobId job = history.jobs(static_cast<int>(index));
  store.erase(make_job_key(job));
  history.mutable_jobs()->erase(history.jobs().begin() + index);
  return job;
}

pb::JobHistory load_job_history(const Reader& store) {
  return store.load<pb::JobHistory>(make_work_key(WorkTable::kJobHistory))
      .value_or(pb::JobHistory());
}

/// Returns the history with an account for every job.
pb::JobHistory load_accounts(const Reader& store) {
  pb::JobHistory history = load_job_history(store);
  auto& accounts = *history.mutable_accounts();
  const int known_count = accounts.size();
  accounts.Resize(history.jobs_size(), kUnknownAccount);
  std::rotate(accounts.begin(), accounts.begin() + known_count, accounts.end());
  return history;
}

void append_job(Transaction& store, pb::JobHistory history, const pb::StoredJob& stored) {
  history.add_jobs(static_cast<JobId>(stored.job().id()));
  history.add_accounts(get_account(stored));
  if (const auto full_account = find_full_account(history, get_account(stored))) {
    const auto oldest = std::ranges::find(history.accounts(), *full_account);
    evict_job(store, history, oldest - history.accounts().begin());
    history.mutable_accounts()->erase(oldest);
  }
  store.store(make_work_key(WorkTable::kJobHistory), history);
}

}  // namespace

std::vector<JobId> list_ended_jobs(const Reader& store, const Caller& caller) {
  const pb::JobHistory history = load_accounts(store);
  std::vector<JobId> jobs;
  for (int index = history.jobs_size() - 1; index >= 0; --index) {
    const uint64_t account = history.accounts(index);
    const auto user = static_cast<uint32_t>(account / 2);
    if (account == kUnknownAccount || caller.user == user ||
        (caller.can_access(user) && jobs.size() < kMaxEndedJobs)) {
      jobs.push_back(history.jobs(index));
    }
  }
  return jobs;
}

void add_to_history(CommandContext& context, pb::JobTable& table, const pb::StoredJob& stored) {
  if (context.format_version >= 2) {
    return append_job(context.store, load_accounts(context.store), stored);
  }
  pb::JobHistory history = load_job_history(context.store);
  const auto id = static_cast<JobId>(stored.job().id());
  auto& cancelled_jobs = *table.mutable_cancelled_jobs();
  if (stored.job().state() == pb::Job::STATE_CANCELLED) cancelled_jobs.Add(id);
  history.add_jobs(id);
  if (history.jobs_size() > kMaxEndedJobs) {
    const JobId oldest = evict_job(context.store, history, 0);
    if (!cancelled_jobs.empty() && cancelled_jobs[0] == oldest) {
      cancelled_jobs.erase(cancelled_jobs.begin());
    }
  }
  context.store.store(make_work_key(WorkTable::kJobHistory), history);
}

void update_history_account(CommandContext& context, const pb::StoredJob& stored) {
  pb::JobHistory history = load_accounts(context.store);
  const auto position = std::ranges::find(history.jobs(), stored.job().id());
  if (position == history.jobs().end()) return;
  history.mutable_accounts()->erase(history.accounts().begin() +
                                    (position - history.jobs().begin()));
  history.mutable_jobs()->erase(position);
  append_job(context.store, std::move(history), stored);
}

}  // namespace exnode::meta
