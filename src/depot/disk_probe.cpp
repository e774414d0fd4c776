#include "depot/disk_probe.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>

#include "common/random.h"
#include "depot/identity.h"

namespace exnode::depot {
namespace {

constexpr Duration kProbeInterval = 4s;
/// The interval while the disk is faulty, or its requests fail.
constexpr Duration kMinProbeInterval = 1s;
constexpr int kMaxSampleCount = 4096;
/// Like the scrub, the probe leaves the disk of a starting depot to its clients.
constexpr Duration kFirstBlockReadDelay = 15s;

/// Opens a file whose I/O bypasses the page cache.
Result<FileDescriptor> open_uncached_file(const std::filesystem::path& path, int flags) {
  FileDescriptor file = TRY(open_file(path, flags));
  // tmpfs before Linux 6.6 refuses the flag, and has no device behind its cache.
  fcntl(file.get(), F_SETFL, O_DIRECT);
  return file;
}

}  // namespace

/// Reads the identity file, which exists even on a disk that was full at the start.
Status check_disk_reading(const std::filesystem::path& directory, DiskStore& store) {
  const FileDescriptor file = TRY(open_uncached_file(directory / kIdentityFileName, O_RDONLY));
  const Buffer block = Buffer::allocate(kBlockSize);
  TRY(store.get_device().run_small_operation([&]() -> Status {
    if (pread(file.get(), block.data(), block.size(), 0) >= 0) return {};
    return make_system_error("read from", directory.native());
  }));
  return store.check_paths();
}

DiskProbe::DiskProbe(std::filesystem::path directory, DiskStore& store)
    : directory_(std::move(directory)),
      store_(store),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void DiskProbe::record_faults(HealthState& state, TimePoint now) {
  if (const uint64_t count = store_.get_device_write_count();
      std::exchange(write_count_, count) != count) {
    write_time_ = now;
  }
  const std::lock_guard lock(mutex_);
  state.record_fault(fault_, now);
  if (step_) {
    state.record_delay(step_->subject, now - step_->start_time,
                       now - std::max(step_->start_time, write_time_), step_->hang_condition, now);
  }
  if (const auto start_time = store_.get_commit_start_time()) {
    state.record_delay("a journal commit", now - *start_time,
                       now - std::max(*start_time, write_time_),
                       pb::DepotHealth::CONDITION_UNWRITABLE, now);
  }
  if (const std::optional<Error> error = store_.take_disk_error()) {
    state.record_fault({pb::DepotHealth::CONDITION_IMPAIRED, "requests fail: " + error->message},
                       now);
  }
  if (state.get_health(now).condition() != pb::DepotHealth::CONDITION_OK) {
    is_probe_requested_ = true;
    wake_up_.notify_one();
  }
}

void DiskProbe::run(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "disk-probe");
  // A random phase spreads the probes of depots that share a device and start together.
  Duration interval(generate_random_id() % kProbeInterval.count());
  while (!stop_token.stop_requested()) {
    Fault fault = probe_disk();
    std::unique_lock lock(mutex_);
    step_ = {"the disk probe", pb::DepotHealth::CONDITION_IMPAIRED, Clock::now() + kProbeInterval};
    fault_ = std::move(fault);
    is_probe_requested_ = false;
    const TimePoint earliest_time = Clock::now() + kMinProbeInterval;
    wake_up_.wait_for(lock, stop_token, std::exchange(interval, kProbeInterval),
                      [&] { return is_probe_requested_ && Clock::now() >= earliest_time; });
  }
}

Fault DiskProbe::probe_disk() {
  begin_step("a read from the disk", pb::DepotHealth::CONDITION_FAILED);
  if (const Status status = check_disk_reading(directory_, store_); !status) {
    return {pb::DepotHealth::CONDITION_FAILED, status.error().message};
  }
  sample_allocations();
  begin_step("the journal's replay", pb::DepotHealth::CONDITION_IMPAIRED);
  Status status = store_.finish_recovery();
  begin_step("a write to the disk", pb::DepotHealth::CONDITION_UNWRITABLE);
  if (status) status = check_writing();
  if (status) return {};
  const bool is_full = status.error().code == ErrorCode::kNoSpace;
  return {is_full ? pb::DepotHealth::CONDITION_FULL : pb::DepotHealth::CONDITION_UNWRITABLE,
          status.error().message};
}

void DiskProbe::begin_step(std::string_view subject, Condition hang_condition) {
  const std::lock_guard lock(mutex_);
  step_ = {subject, hang_condition, Clock::now()};
}

/// Overwrites one block in place, like the journal, which commits no file system metadata.
Status DiskProbe::check_writing() {
  std::ranges::fill(block_.get_span(), 0);
  const FileDescriptor file =
      TRY(open_uncached_file(directory_ / "probe", O_WRONLY | O_CREAT | O_DSYNC));
  TRY(store_.get_device().run_small_operation(
      [&] { return write_at(file.get(), block_.get_view(), 0); }));
  return check_file_creation();
}

/// Needs what a new allocation needs: permission, an inode, space and quota. The file has no name,
/// so it never reaches the device and a crash leaves nothing.
Status DiskProbe::check_file_creation() {
  const std::filesystem::path& path = store_.get_allocations_path();
  const FileDescriptor file(open(path.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (file.get() >= 0) return write_at(file.get(), block_.get_view(), 0);
  // Without O_TMPFILE, the first failed append shows the same faults.
  return errno == EOPNOTSUPP ? Status() : make_system_error("create a file in", path.native());
}

void DiskProbe::sample_allocations() {
  for (int count = 0; count < kMaxSampleCount; ++count) {
    auto allocation = store_.find_next_allocation(next_sampled_id_);
    if (!allocation) allocation = store_.find_next_allocation(0);
    if (!allocation) break;
    next_sampled_id_ = allocation->id + 1;
    begin_step("a read from the disk", pb::DepotHealth::CONDITION_FAILED);
    if (!detect_damage(*allocation)) break;
  }
}

bool DiskProbe::detect_damage(const AllocationInfo& allocation) {
  if (store_.detect_damage(allocation)) return true;
  if (Clock::now() - start_time_ < kFirstBlockReadDelay) return false;
  const auto read_block = [&]() -> Status {
    TRY(store_.read(allocation.id, 0, 1));
    return {};
  };
  if (allocation.length == 0 || store_.get_device().run_small_operation(read_block)) return false;
  // The read also fails after a release, and for lack of descriptors.
  const auto current = store_.find_allocation(allocation.id);
  return current && current->is_damaged;
}

}  // namespace exnode::depot
