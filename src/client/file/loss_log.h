#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/file.h"
#include "common/ids.h"

namespace exnode::client {

/// The local file through which a mount passes its unreported losses to its successor. It exists
/// only while there are some. Writes are not synced: a machine's crash loses unsaved bytes without
/// a report in any case. The successor can start before its predecessor exits, so several processes
/// may append to it. Not thread-safe.
class LossLog {
 public:
  enum class Event : uint16_t {
    kLoss = 1,
    kCloseReport = 2,
    kRemoval = 3,
    kSyncfsReport = 4,
    kEmptyCloseReport = 5,
    // These have no `last_inode`, so a program that does not know them ignores them.
    kFilterWord = 6,     ///< `first_inode` has the bits, and `posix_errno` their word's index.
    kFilteredRange = 7,  ///< The next record includes only the IDs in that filter.
    kUserLoss = 8,       ///< `first_inode` is the user whose next syncfs must fail.
    kUserReport = 9,     ///< That call has failed.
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

  /// Returns whether another object has opened the directory, or this is unknown.
  bool is_shared() const;
  /// Returns the records since the last call, which can include those of append_record. If another
  /// object has replaced the file, all of the new one follow. Fails if it belongs to another user.
  Result<std::vector<Record>> read_new_records();
  /// Erases what another object has appended since read_new_records.
  Status replace_records(std::span<const Record> records);
  /// After a failure, only replace_records repairs the file.
  Status append_record(const Record& record);
  /// Counts the records of the present file that this object has read or written.
  size_t get_record_count() const { return record_count_; }

 private:
  /// Leaves `file_` closed if the file is absent and `flags` lacks O_CREAT.
  Status open_log_file(int flags);
  Status read_remaining_records(std::vector<Record>& records);

  FileDescriptor directory_;
  std::string name_;
  FileDescriptor file_;
  size_t record_count_ = 0;
};

}  // namespace exnode::client
