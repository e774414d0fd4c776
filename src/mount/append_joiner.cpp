#include "mount/append_joiner.h"

#include <fstream>
#include <utility>

#include "mount/caller_memory.h"

namespace exnode::mount {
namespace {

/// A request that another follows has 256 pages, of at least one byte each.
constexpr size_t kMinSplitSize = 256;
constexpr uint64_t kMaxRecordSize = uint64_t{4} << 20;

/// The kernel shortens a write that would pass RLIMIT_FSIZE.
bool allows_file_size(pid_t thread, uint64_t size) {
  constexpr std::string_view kLabel = "Max file size";
  std::ifstream file(fmt::format("/proc/{}/limits", thread));
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with(kLabel)) continue;
    const std::string value = line.substr(line.find_first_not_of(' ', kLabel.size()));
    return value.starts_with("unlimited") || size <= std::stoull(value);
  }
  return false;
}

bool is_in_call(pid_t thread, const SystemCall& expected) {
  const auto call = find_system_call(thread);
  return call && call->number == expected.number && call->arguments == expected.arguments;
}

}  // namespace

Status AppendJoiner::append_part(const AppendDetector::Write& write, std::string_view bytes,
                                 absl::FunctionRef<Status(std::string_view)> append) {
  const std::lock_guard lock(mutex_);
  const bool may_continue =
      std::exchange(next_thread_, 0) == write.thread && next_offset_ == write.offset;
  next_offset_ = write.offset + bytes.size();
  std::optional<std::string> record = std::exchange(remainder_, {});
  // Another thread can change the buffers between two requests of one call.
  const bool is_appended = may_continue && bytes.size() <= record->size() &&
                           (record->starts_with(bytes) || is_in_call(write.thread, joined_call_));
  if (!is_appended) {
    if (bytes.size() < kMinSplitSize) return append(bytes);
    const SystemCall call = find_system_call(write.thread).value_or(SystemCall());
    const std::vector<iovec> buffers = list_buffers(write.thread, call);
    const uint64_t length = get_total_length(buffers);
    if (length == bytes.size()) return append(bytes);
    const bool can_join =
        !may_continue && length > bytes.size() && length <= kMaxRecordSize &&
        is_descriptor_of(write.thread, static_cast<int>(call.arguments[0]), write.inode) &&
        allows_file_size(write.thread, write.offset + length);
    record = can_join ? read_buffers(write.thread, buffers) : std::nullopt;
    if (!record || !record->starts_with(bytes)) {
      // The next request must not be taken for the first of this call. A longer call is never
      // joined.
      if (length <= kMaxRecordSize) next_thread_ = write.thread;
      Status status = append(bytes);
      // Nor must the repetition of this one.
      if (!status && status.error().posix_errno == EAGAIN) next_offset_ = write.offset;
      return status;
    }
    TRY(append(*record));
    joined_call_ = call;
  }
  remainder_ = record->substr(bytes.size());
  if (!remainder_.empty()) next_thread_ = write.thread;
  return {};
}

}  // namespace exnode::mount
