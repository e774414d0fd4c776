#include "depot/witness_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "common/crc32c.h"
#include "protocol/meta_protocol.h"
#include "raft/witness_record.h"

namespace exnode::depot {
namespace {

constexpr uint32_t kFormatVersion = 1;

}  // namespace

std::string_view WitnessFile::Record::get_bytes() const {
  static_assert(sizeof(Record) == 64);
  return {reinterpret_cast<const char*>(this), sizeof(Record)};
}

uint32_t WitnessFile::Record::compute_checksum() const {
  return compute_crc32c(get_bytes().substr(offsetof(Record, shard)));
}

Status WitnessFile::load_file() {
  TRY(sync_directory(path_.parent_path()));
  const std::string contents = TRY(read_file(path_));
  slots_.resize(contents.size() / sizeof(Record));
  for (size_t index = 0; index < slots_.size(); ++index) {
    Record record;
    contents.copy(reinterpret_cast<char*>(&record), sizeof record, index * sizeof record);
    if (record.version == kFormatVersion && record.checksum == record.compute_checksum()) {
      slots_[index].record = record;
      last_use_ = std::max(last_use_, record.last_use);
    } else {
      spdlog::error("ignoring the corrupt record {} of {}", index, path_.native());
    }
  }
  return {};
}

Result<size_t> WitnessFile::find_slot(const pb::WitnessRequest& request) {
  std::vector<size_t> shard_slots;
  size_t free_index = slots_.size();
  for (size_t index = 0; index < slots_.size(); ++index) {
    const Record& record = slots_[index].record;
    if (record.version == 0) {
      free_index = index;
    } else if (record.shard == request.group()) {
      if (record.set_id == request.set_id()) return index;
      shard_slots.push_back(index);
    }
  }
  if (!request.creates_record()) {
    return make_error(ErrorCode::kNotFound, "{} has no record of set {:016x} of shard {}",
                      path_.native(), request.set_id(), request.group());
  }
  if (shard_slots.size() >= kMaxSetCount) {
    free_index = std::ranges::min(shard_slots, {},
                                  [&](size_t index) { return slots_[index].record.last_use; });
  }
  if (free_index == slots_.size()) slots_.emplace_back();
  slots_[free_index] = {
      .record = {.version = kFormatVersion, .shard = request.group(), .set_id = request.set_id()}};
  return free_index;
}

Result<pb::WitnessRecord> WitnessFile::update_record(const pb::WitnessRequest& request) {
  if (request.group() >= meta_protocol::kMaxShardCount)
    return make_error(ErrorCode::kInvalidArgument, "no shard has ID {}", request.group());
  // Linux reports a failed write-back once to each descriptor, so concurrent syncs need their own.
  const FileDescriptor file =
      TRY(open_file(path_, O_WRONLY | (request.creates_record() ? O_CREAT : 0)));
  std::unique_lock lock(mutex_);
  if (slots_.empty()) TRY(load_file());
  const size_t index = TRY(find_slot(request));
  Record& record = slots_[index].record;
  record.last_use = ++last_use_;
  const raft::EntryId stored_entry{record.entry_term, record.entry_index};
  pb::WitnessRecord merged =
      raft::merge_records(raft::make_witness_record(record.term, stored_entry), request.record());
  if (slots_[index].is_durable && merged.term() == record.term &&
      raft::get_entry(merged) == stored_entry) {
    return merged;
  }
  record.term = merged.term();
  record.entry_term = merged.entry_term();
  record.entry_index = merged.entry_index();
  record.checksum = record.compute_checksum();
  slots_[index].is_durable = false;
  TRY(write_at(file.get(), record.get_bytes(), index * sizeof record));
  const uint64_t use = record.last_use;
  lock.unlock();
  if (fdatasync(file.get()) != 0) return make_system_error("sync", path_.native());
  lock.lock();
  if (slots_[index].record.last_use == use) slots_[index].is_durable = true;
  return merged;
}

}  // namespace exnode::depot
