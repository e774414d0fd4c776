#include "client/file/loss_log.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace exnode::client {
namespace {

static_assert(sizeof(LossLog::Record) == 24);

std::string_view get_bytes(std::span<const LossLog::Record> records) {
  return {reinterpret_cast<const char*>(records.data()), records.size_bytes()};
}

}  // namespace

Result<LossLog> LossLog::open(const std::filesystem::path& directory, uint64_t cluster_id) {
  LossLog log;
  log.directory_ = TRY(open_file(directory, O_PATH | O_DIRECTORY));
  log.name_ = fmt::format(".exnode-lost-writes-1-{:x}", cluster_id);
  return log;
}

Result<std::vector<LossLog::Record>> LossLog::read_records() const {
  const FileDescriptor file(
      openat(directory_.get(), name_.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (file.get() < 0 && errno == ENOENT) return {};
  struct stat status{};
  if (file.get() < 0 || fstat(file.get(), &status) != 0) return make_system_error("open", name_);
  if (status.st_uid != geteuid()) {
    return make_error(ErrorCode::kPermissionDenied, "{} belongs to user {}", name_, status.st_uid);
  }
  std::vector<Record> records(status.st_size / sizeof(Record));
  TRY(read_at(file.get(), {reinterpret_cast<char*>(records.data()), get_bytes(records).size()}, 0));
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
  file_ = FileDescriptor(openat(directory_.get(), temporary_name.c_str(),
                                O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (file_.get() < 0) return make_system_error("create", temporary_name);
  TRY(write_at(file_.get(), get_bytes(records), 0));
  if (renameat(directory_.get(), temporary_name.c_str(), directory_.get(), name_.c_str()) != 0) {
    return make_system_error("replace", name_);
  }
  record_count_ = records.size();
  return {};
}

Status LossLog::append_record(const Record& record) {
  const size_t index = std::exchange(record_count_, 0);
  TRY(write_at(file_.get(), get_bytes({&record, 1}), index * sizeof record));
  record_count_ = index + 1;
  return {};
}

}  // namespace exnode::client
