#include "raft/host/hosted_group.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

namespace exnode::raft {

void HostedGroup::open(std::shared_ptr<StateMachine> machine, SnapshotTransfer& snapshots,
                       SavedReplicas& saved_replicas) {
  machine_ = std::move(machine);
  signals_.machine = machine_;
  runner_->attach_group(id_, signals_);
  apply_thread_ = std::thread(
      [this, &snapshots, &saved_replicas] { run_apply_thread(snapshots, saved_replicas); });
  pthread_setname_np(apply_thread_.native_handle(), fmt::format("apply-{}", id_).c_str());
}

void HostedGroup::close() {
  EngineRunner::Lock lock = runner_->lock_engine();
  is_closing_ = true;
  signals_.driver->close();
  signals_.lease_expiry = TimePoint{};
  lock.unlock();
  signals_.task_ready.notify_one();
  apply_thread_.join();
  lock.lock();
  runner_->detach_group(id_);
  signals_.driver = nullptr;
  signals_.leader = 0;
  lock.unlock();
  if (!signals_.install_directory.empty()) remove_directory(signals_.install_directory);
  machine_.reset();
}

Status HostedGroup::check_open() const {
  if (signals_.driver != nullptr && !is_closing_) return {};
  return make_error(ErrorCode::kNotLeader, "the replica of group {} is closed", id_);
}

void HostedGroup::propose(Buffer command, std::unique_ptr<Proposal> proposal, Term expected_term) {
  EngineRunner::Lock lock = runner_->lock_engine();
  Status status = check_open();
  if (status) status = signals_.driver->propose(std::move(command), proposal, expected_term);
  if (status) return runner_->dispatch(lock);
  lock.unlock();
  if (proposal) proposal->fail(status.error());
}

std::optional<TimePoint> HostedGroup::get_lease_expiry() const {
  const TimePoint expiry = signals_.lease_expiry;
  return Clock::now() < expiry ? std::optional(expiry) : std::nullopt;
}

void HostedGroup::submit_request(Completion& done, const std::function<Status()>& request) {
  EngineRunner::Lock lock = runner_->lock_engine();
  Status status = check_open();
  if (status) status = request();
  runner_->dispatch(lock);
  lock.unlock();
  if (!status) done(std::move(status));
}

void HostedGroup::confirm_leadership(Completion done) {
  submit_request(done, [&] { return signals_.driver->confirm_leadership(done); });
}

void HostedGroup::confirm_entry(Index index, bool writes_to_witnesses, Completion done) {
  EngineRunner::Lock lock = runner_->lock_engine();
  Status status = check_open();
  if (status) {
    const Result<bool> is_confirmed =
        signals_.driver->confirm_entry(index, writes_to_witnesses, done);
    if (is_confirmed && !*is_confirmed) return runner_->dispatch(lock);
    if (!is_confirmed) status = std::unexpected(is_confirmed.error());
  }
  lock.unlock();
  done(std::move(status));
}

void HostedGroup::change_membership(MembershipChange change, NodeId node, Completion done) {
  submit_request(done,
                 [&] { return runner_->get_engine().change_membership(id_, change, node, done); });
}

void HostedGroup::transfer_leadership(NodeId target, Completion done) {
  submit_request(done,
                 [&] { return runner_->get_engine().transfer_leadership(id_, target, done); });
}

void HostedGroup::end_term(Term term) {
  EngineRunner::Lock lock = runner_->lock_engine();
  if (!check_open()) return;
  runner_->get_engine().end_term(id_, term);
  runner_->dispatch(lock);
}

void HostedGroup::start_prepared_transfer(uint64_t transfer_id) {
  EngineRunner::Lock lock = runner_->lock_engine();
  if (!check_open()) return;
  signals_.driver->start_prepared_transfer(transfer_id);
  runner_->dispatch(lock);
}

GroupStatus HostedGroup::get_status() const {
  const EngineRunner::Lock lock = runner_->lock_engine();
  return check_open() ? runner_->get_engine().get_status(id_) : GroupStatus{};
}

Index HostedGroup::find_term_end(Term term, Index limit) const {
  const EngineRunner::Lock lock = runner_->lock_engine();
  if (!check_open()) return limit;
  return signals_.driver->get_replica().get_log().find_possible_match(limit, term);
}

void HostedGroup::run_apply_thread(SnapshotTransfer& snapshots, SavedReplicas& saved_replicas) {
  const std::function<void(uint64_t)> start_transfer = [self = shared_from_this()](uint64_t id) {
    self->start_prepared_transfer(id);
  };
  EngineRunner::Lock lock = runner_->lock_engine();
  ReplicaDriver& driver = *signals_.driver;
  enable_polling();
  while (true) {
    const auto is_ready = [&] { return is_closing_ || driver.has_task(); };
    // No caller waits for a follower's apply thread.
    if (driver.get_replica().is_leader()) signals_.task_ready.wait_adaptively(lock, is_ready);
    signals_.task_ready.wait(lock, is_ready);
    if (!driver.has_task()) return;
    ApplyTask task = driver.take_task();
    std::filesystem::path install_directory;
    if (task.install_index) std::swap(install_directory, signals_.install_directory);
    lock.unlock();
    if (task.saved_log)
      exit_on_error(saved_replicas.save_replica(*machine_, *task.saved_log), "save a replica");
    if (task.install_index) install_snapshot(install_directory, *task.install_index);
    if (task.snapshot_send) snapshots.start_send(machine_, std::move(*task.snapshot_send));
    task.run(*machine_, start_transfer);
    lock = runner_->lock_engine();
    driver.finish_task(task);
    runner_->dispatch(lock);
  }
}

void HostedGroup::install_snapshot(const std::filesystem::path& directory, Index index) {
  exit_on_error(machine_->install_checkpoint(directory, index), "install a snapshot");
  CHECK(machine_->get_durable_index() == index);
  remove_directory(directory);
  spdlog::info("raft group {}: installed a snapshot at index {}", id_, index);
}

}  // namespace exnode::raft
