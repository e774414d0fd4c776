#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/file.h"
#include "common/ids.h"

namespace exnode::client {

/// The local file through which a mount passes its unreported losses to its successor. It exists
/// only while there are some. Writes are not synced: a machine's crash loses unsaved bytes without
/// a report in any case. Not thread-safe.
class LossLog {
 public:
  enum class Event : uint16_t {
    kLoss = 1,
    kCloseReport = 2,
    kRemoval = 3,
    kSyncfsReport = 4,
    kEmptyCloseReport = 5
  };
  /// The stored format, in the host's byte order.
  struct Record {
    Event event = Event::kLoss;
    uint16_t error_code = 0;
    int32_t posix_errno = 0;
    InodeId first_inode = 0;
    InodeId last_inode = 0;
  };

  /// Keeps `directory` open, so that a mount may cover it afterwards.
  static Result<LossLog> open(const std::filesystem::path& directory, uint64_t cluster_id);

  /// Omits a partial last record. Fails if the file belongs to another user.
  Result<std::vector<Record>> read_records() const;
  Status replace_records(std::span<const Record> records);
  /// Requires that get_record_count is not 0.
  Status append_record(const Record& record);
  /// Counts the records that this object has written to the present file; 0 after a failure.
  size_t get_record_count() const { return record_count_; }

 private:
  FileDescriptor directory_;
  std::string name_;
  FileDescriptor file_;
  size_t record_count_ = 0;
};

}  // namespace exnode::client
