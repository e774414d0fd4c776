#include "meta/snapshots/snapshot_sweep.h"

#include "meta/backup/change_log.h"
#include "meta/snapshots/file_versions.h"
#include "meta/snapshots/snapshot_pause.h"
#include "protocol/operations/backup.h"
#include "protocol/operations/snapshots.h"

namespace exnode::meta {
namespace {

constexpr uint32_t kSweepPositionFormatVersion = 5;
constexpr size_t kRecordsPerSweep = 256;
/// Attribute lists can be large.
constexpr size_t kBytesPerSweep = 1 << 20;

/// The event of a snapshot that awaits its sweep.
struct SnapshotDeleted {};

Result<pb::Empty> retain_snapshots(CommandContext& context,
                                   const pb::RetainSnapshotsRequest& request) {
  pb::ShardSnapshots state = load_shard_snapshots(context.store);
  state.set_last_id(std::max(state.last_id(), request.last_id()));
  for (ShardSnapshot& snapshot : *state.mutable_snapshots()) {
    if (snapshot.id() <= request.last_id() && std::ranges::count(request.ids(), snapshot.id()) == 0)
      snapshot.set_is_deleted(true);
  }
  store_shard_snapshots(context.store, state);
  if (context.format_version >= op::kBackupMarkFormatVersion)
    merge_cut_number(context, request.backup_cut_number());
  end_snapshot_pause(context.store, request.last_id());
  context.events.emplace_back(SnapshotDeleted{});
  return pb::Empty();
}

/// Passes some old records of `snapshot` to `previous`, which may be null, unless that has its own.
/// Begins at `start_key`, and advances that. Returns false if it had none.
bool sweep_old_records(Transaction& store, uint64_t snapshot, const ShardSnapshot* previous,
                       std::string& start_key) {
  std::vector<std::pair<std::string, std::string>> records;
  size_t byte_count = 0;
  const Key prefix = make_old_record_key(snapshot, {});
  store.scan(prefix, make_old_record_key(snapshot, start_key),
             [&](std::string_view key, std::string_view value) {
               records.emplace_back(get_original_key(key), value);
               byte_count += value.size();
               return records.size() < kRecordsPerSweep && byte_count < kBytesPerSweep;
             });
  for (auto& [key, value] : records) {
    store.erase(make_old_record_key(snapshot, key));
    if (previous == nullptr || get_key_number(key, 0) >= previous->first_new_inode()) continue;
    const Key previous_key = make_old_record_key(previous->id(), key);
    if (!store.get(previous_key)) store.put(previous_key, std::move(value));
  }
  if (!records.empty()) start_key = records.back().first;
  return !records.empty();
}

/// The oldest goes first, so that the records of a later one never overtake its own.
Result<pb::Empty> sweep_snapshot(CommandContext& context, const pb::Empty& /*request*/) {
  pb::ShardSnapshots state = load_shard_snapshots(context.store);
  auto& snapshots = *state.mutable_snapshots();
  const auto deleted = std::ranges::find_if(snapshots, &ShardSnapshot::is_deleted);
  if (deleted == snapshots.end()) return pb::Empty();
  const ShardSnapshot* previous = deleted == snapshots.begin() ? nullptr : &*std::prev(deleted);
  const auto sweep_from = [&](InodeId file, std::string key) {
    const bool has_swept = sweep_file_versions(context, deleted->id(), file) ||
                           sweep_old_records(context.store, deleted->id(), previous, key);
    deleted->set_sweep_file(file);
    deleted->set_sweep_key(std::move(key));
    return has_swept;
  };
  // The last pass finds any record that was added before the position.
  const bool has_position = deleted->sweep_file() != 0 || !deleted->sweep_key().empty();
  if (!(has_position && sweep_from(deleted->sweep_file(), deleted->sweep_key())) &&
      !sweep_from(0, {})) {
    snapshots.erase(deleted);
  } else if (context.format_version < kSweepPositionFormatVersion) {
    return pb::Empty();
  }
  store_shard_snapshots(context.store, state);
  return pb::Empty();
}

class SweepService : public LeaderService {
 public:
  explicit SweepService(LeaderContext& context) : context_(context) {}

  void handle_event(const std::any& /*event*/) override { may_have_work_ = true; }

  void tick() override {
    if (!may_have_work_ || is_proposing_) return;
    const pb::ShardSnapshots state = load_shard_snapshots(*context_.get_snapshot());
    may_have_work_ = std::ranges::any_of(state.snapshots(), &ShardSnapshot::is_deleted);
    if (!may_have_work_) return;
    is_proposing_ = true;
    context_.propose(op::kSweepSnapshot, {}, pb::PRIORITY_REPAIR,
                     [this](const Result<pb::Empty>& reply) {
                       is_proposing_ = false;
                       if (reply) tick();
                     });
  }

 private:
  LeaderContext& context_;
  bool may_have_work_ = true;
  bool is_proposing_ = false;
};

}  // namespace

void register_snapshot_sweep(Registry& registry) {
  registry.add_command(op::kRetainSnapshots, retain_snapshots);
  registry.add_command(op::kSweepSnapshot, sweep_snapshot);
  registry.add_service<SweepService, SnapshotDeleted>();
}

}  // namespace exnode::meta
