#include "rpc/revocation_list.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>

#include "common/file.h"
#include "rpc/credentials.h"

namespace exnode::rpc {

Result<std::shared_ptr<RevocationList>> RevocationList::load(std::filesystem::path path) {
  auto list = std::make_shared<RevocationList>();
  list->path_ = std::move(path);
  if (access(list->path_.c_str(), F_OK) != 0) return list;
  const std::string contents = TRY(read_file(list->path_));
  for (const absl::string_view line : absl::StrSplit(contents, '\n', absl::SkipEmpty())) {
    const Result<uint64_t> serial = parse_serial({line.data(), line.size()});
    if (!serial) {
      return make_error(serial.error().code, "{}: {}", list->path_.native(), serial.error());
    }
    list->serials_.push_back(*serial);
  }
  std::ranges::sort(list->serials_);
  return list;
}

bool RevocationList::contains(uint64_t serial) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::binary_search(serials_, serial);
}

Status RevocationList::add_serials(std::vector<uint64_t> serials) {
  std::unique_lock lock(mutex_);
  std::erase_if(serials,
                [&](uint64_t serial) { return std::ranges::binary_search(serials_, serial); });
  if (serials.empty()) return {};
  serials.insert(serials.end(), serials_.begin(), serials_.end());
  lock.unlock();
  return replace_serials(std::move(serials));
}

Status RevocationList::replace_serials(std::vector<uint64_t> serials) {
  std::ranges::sort(serials);
  const std::lock_guard lock(mutex_);
  if (std::exchange(serials_, serials) == serials || path_.empty()) return {};
  std::string contents;
  for (const uint64_t serial : serials) contents += format_serial(serial) + '\n';
  return replace_file(path_, contents, 0644);
}

}  // namespace exnode::rpc
