#pragma once

#include <map>
#include <optional>
#include <random>
#include <string>

#include "raft/log/log_device.h"

namespace exnode::raft {

/// A LogDevice in memory that recycles files and can tear a write. A copy is a backup.
class MemoryLogDevice final : public LogDevice {
 public:
  static constexpr size_t kSectorSize = 512;

  std::vector<uint64_t> list_files() const override {
    std::vector<uint64_t> numbers;
    numbers.reserve(files.size());
    for (const auto& [file, contents] : files) numbers.push_back(file);
    return numbers;
  }

  Result<uint64_t> get_file_size(uint64_t file) const override { return files.at(file).size(); }

  Result<size_t> read_file(uint64_t file, uint64_t offset, std::span<char> output) const override {
    const std::string& contents = files.at(file);
    return contents.copy(output.data(), output.size(), std::min(offset, contents.size()));
  }

  Status add_file(uint64_t file) override {
    CHECK(files.emplace(file, std::exchange(spare_, {})).second);
    return {};
  }

  Status write_file(uint64_t file, uint64_t offset, std::string_view bytes) override {
    std::string& contents = files.at(file);
    contents.resize(std::max(contents.size(), offset + bytes.size()));
    if (!tear_seed_) {
      contents.replace(offset, bytes.size(), bytes);
      return {};
    }
    std::mt19937_64 random(*std::exchange(tear_seed_, std::nullopt));
    const uint64_t written_quarters = random() % 5;
    for (size_t start = 0; start < bytes.size(); start += kSectorSize) {
      if (random() % 4 < written_quarters)
        bytes.copy(&contents[offset + start], kSectorSize, start);
    }
    return make_error(ErrorCode::kIo, "simulated power loss");
  }

  Status release_file(uint64_t file) override {
    spare_ = std::move(files.at(file));
    files.erase(file);
    return {};
  }

  /// Makes the next write fail after it has stored none, some or all of its sectors.
  void tear_next_write(uint64_t seed) { tear_seed_ = seed; }

  std::map<uint64_t, std::string> files;

 private:
  std::string spare_;
  std::optional<uint64_t> tear_seed_;
};

}  // namespace exnode::raft
