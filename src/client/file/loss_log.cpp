#include "client/file/loss_log.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace exnode::client {
namespace {

static_assert(sizeof(LossLog::Record) == 24);
constexpr int kFileFlags = O_RDWR | O_APPEND | O_CLOEXEC;
constexpr mode_t kFileMode = S_IRUSR | S_IWUSR;

std::string_view get_bytes(std::span<const LossLog::Record> records) {
  return {reinterpret_cast<const char*>(records.data()), records.size_bytes()};
}

}  // namespace

Result<LossLog> LossLog::open(const std::filesystem::path& directory, uint64_t cluster_id) {
  LossLog log;
  log.directory_ = TRY(open_file(directory, O_RDONLY | O_DIRECTORY));
  log.name_ = fmt::format(".exnode-lost-writes-1-{:x}", cluster_id);
  // No process can hold a conflicting lock, since none can open a directory for writing.
  struct flock lock{.l_type = F_RDLCK};
  if (fcntl(log.directory_.get(), F_OFD_SETLK, &lock) != 0)
    return make_system_error("lock", directory.native());
  return log;
}

bool LossLog::is_shared() const {
  struct flock lock{.l_type = F_WRLCK};
  return fcntl(directory_.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
}

Status LossLog::open_log_file(int flags) {
  record_count_ = 0;
  file_ = FileDescriptor();
  FileDescriptor file(openat(directory_.get(), name_.c_str(),
                             flags | kFileFlags | O_NOFOLLOW | O_NONBLOCK, kFileMode));
  if (file.get() < 0 && errno == ENOENT && (flags & O_CREAT) == 0) return {};
  struct stat status{};
  if (file.get() < 0 || fstat(file.get(), &status) != 0) return make_system_error("open", name_);
  if (status.st_uid != geteuid()) {
    return make_error(ErrorCode::kPermissionDenied, "{} belongs to user {}", name_, status.st_uid);
  }
  file_ = std::move(file);
  return {};
}

Status LossLog::read_remaining_records(std::vector<Record>& records) {
  struct stat status{};
  if (fstat(file_.get(), &status) != 0) return make_system_error("stat", name_);
  const size_t total_count = std::max<size_t>(status.st_size / sizeof(Record), record_count_);
  records.resize(records.size() + total_count - record_count_);
  const auto added = std::span(records).last(total_count - record_count_);
  TRY(read_at(file_.get(), {reinterpret_cast<char*>(added.data()), added.size_bytes()},
              record_count_ * sizeof(Record)));
  record_count_ = total_count;
  return {};
}

Result<std::vector<LossLog::Record>> LossLog::read_new_records() {
  std::vector<Record> records;
  if (file_.get() >= 0) {
    // In this order, the read includes all records of a replaced file.
    struct stat status{};
    const bool is_replaced = fstat(file_.get(), &status) != 0 || status.st_nlink == 0;
    TRY(read_remaining_records(records));
    if (!is_replaced) return records;
  }
  TRY(open_log_file(0));
  if (file_.get() >= 0) TRY(read_remaining_records(records));
  return records;
}

Status LossLog::replace_records(std::span<const Record> records) {
  record_count_ = 0;
  file_ = FileDescriptor();
  if (records.empty()) {
    if (unlinkat(directory_.get(), name_.c_str(), 0) == 0 || errno == ENOENT) return {};
    return make_system_error("remove", name_);
  }
  const std::string temporary_name = name_ + ".tmp";
  unlinkat(directory_.get(), temporary_name.c_str(), 0);
  FileDescriptor file(
      openat(directory_.get(), temporary_name.c_str(), kFileFlags | O_CREAT | O_EXCL, kFileMode));
  if (file.get() < 0) return make_system_error("create", temporary_name);
  TRY(write_at(file.get(), get_bytes(records), 0));
  if (renameat(directory_.get(), temporary_name.c_str(), directory_.get(), name_.c_str()) != 0) {
    return make_system_error("replace", name_);
  }
  file_ = std::move(file);
  record_count_ = records.size();
  return {};
}

Status LossLog::append_record(const Record& record) {
  if (file_.get() < 0) TRY(open_log_file(O_CREAT));
  if (write(file_.get(), &record, sizeof record) < 0) return make_system_error("write", name_);
  const size_t end_offset = lseek(file_.get(), 0, SEEK_CUR);
  if (end_offset % sizeof record != 0)
    return make_error(ErrorCode::kCorrupt, "{} has a partial record", name_);
  if (end_offset == (record_count_ + 1) * sizeof record) ++record_count_;
  return {};
}

}  // namespace exnode::client
