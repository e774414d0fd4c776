// Replaces RocksDB with a multi-version map. A store that is opened again has lost everything after
// its last flush.

#include "unit/meta_simulation/simulated_store.h"

#include <ranges>

#include "common/hash.h"
#include "meta/store/rocks_store.h"
#include "support/command_size.h"
#include "unit/meta_simulation/world.h"

namespace exnode::meta {

class Database {
 public:
  /// Log indexes in ascending order, each with the value that it wrote.
  using Versions = std::vector<std::pair<uint64_t, std::optional<std::string>>>;
  std::array<std::map<std::string, Versions, std::less<>>, kFamilyCount> families;
};

namespace {

struct VersionedSnapshot final : StoreSnapshot {
  uint64_t get_index() const override { return index; }

  std::shared_ptr<const StoreSnapshot> create_batch_reader() const override {
    return std::make_shared<VersionedSnapshot>(*this);
  }

  std::optional<std::string> get(const Key& key) const override {
    const auto& records = database->families[static_cast<size_t>(key.get_family())];
    const auto record = records.find(key.get_bytes());
    const std::string* value = record == records.end() ? nullptr : find_value(record->second);
    return value ? std::optional(*value) : std::nullopt;
  }

  void scan(const Key& prefix, const Key& start, Visitor visitor) const override {
    const auto& records = database->families[static_cast<size_t>(prefix.get_family())];
    for (auto record = records.lower_bound(std::max(prefix.get_bytes(), start.get_bytes()));
         record != records.end() && record->first.starts_with(prefix.get_bytes()); ++record) {
      const std::string* value = find_value(record->second);
      if (value && !visitor(record->first, *value)) return;
    }
  }

  bool is_unchanged_since(const Key& key, uint64_t read_index) const override {
    const auto& records = database->families[static_cast<size_t>(key.get_family())];
    const auto record = records.find(key.get_bytes());
    // A checkpoint does not keep the erasures before it.
    return record != records.end() && record->second.back().first <= read_index;
  }

  const std::string* find_value(const Database::Versions& versions) const {
    for (const auto& [written_index, value] : versions | std::views::reverse) {
      if (written_index <= index) return value ? &*value : nullptr;
    }
    return nullptr;
  }

  /// Returns a copy whose database has no other version.
  VersionedSnapshot clone_database() const {
    VersionedSnapshot copy = *this;
    copy.database = std::make_shared<Database>();
    for (size_t family = 0; family < kFamilyCount; ++family) {
      for (const auto& [key, versions] : database->families[family]) {
        if (const std::string* value = find_value(versions)) {
          copy.database->families[family][key].emplace_back(index, *value);
        }
      }
    }
    return copy;
  }

  std::shared_ptr<Database> database = std::make_shared<Database>();
  uint64_t index = 0;
  uint64_t digest = 0;
};

struct StoreDirectory {
  VersionedSnapshot durable;
  VersionedSnapshot current;
};

std::map<std::string, StoreDirectory> directories;

}  // namespace

std::shared_ptr<StoreMemory> create_store_memory(size_t /*total_bytes*/) { return nullptr; }

Result<std::unique_ptr<RocksStore>> RocksStore::open(std::filesystem::path directory,
                                                     std::shared_ptr<StoreMemory> memory) {
  std::unique_ptr<RocksStore> store(new RocksStore(directory, std::move(memory)));
  TRY(store->install_checkpoint(directory));
  return store;
}

RocksStore::RocksStore(std::filesystem::path directory, std::shared_ptr<StoreMemory> memory)
    : directory_(std::move(directory)), memory_(std::move(memory)) {}

RocksStore::~RocksStore() = default;

std::shared_ptr<const StoreSnapshot> RocksStore::get_snapshot() const { return snapshot_; }

void RocksStore::write_changes(const Overlay& overlay, uint64_t index) {
  VersionedSnapshot& current = directories.at(directory_).current;
  CHECK(count_written_bytes(overlay) <= kMaxCommandBytes);  // Of a whole batch.
  current.digest += simulation::compute_digest_change(current, overlay);
  current.index = index;
  for (size_t family = 0; family < kFamilyCount; ++family) {
    for (const auto& [key, value] : overlay.get_changes(static_cast<Family>(family))) {
      current.database->families[family][key].emplace_back(index, value);
    }
  }
  snapshot_ = std::make_shared<VersionedSnapshot>(current);
  if (simulation::World::get_instance()->draw_percent(2)) request_flush();
}

uint64_t RocksStore::get_durable_index() const { return directories.at(directory_).durable.index; }

void RocksStore::request_flush() {
  StoreDirectory& directory = directories.at(directory_);
  directory.durable = directory.current;
}

Status RocksStore::create_checkpoint(const std::filesystem::path& directory) {
  directories[directory].durable = directories.at(directory_).current;
  return {};
}

Status RocksStore::verify_checkpoint(const std::filesystem::path& /*directory*/) const {
  return {};
}

Result<std::shared_ptr<const StoreSnapshot>> RocksStore::open_checkpoint(
    const std::filesystem::path& directory) const {
  return std::make_shared<VersionedSnapshot>(directories.at(directory).durable);
}

std::vector<std::filesystem::path> RocksStore::list_table_files() const { return {}; }

Status RocksStore::install_checkpoint(const std::filesystem::path& directory) {
  const VersionedSnapshot state = directories[directory].durable.clone_database();
  directories[directory_] = {state, state};
  snapshot_ = std::make_shared<VersionedSnapshot>(state);
  return {};
}

std::weak_ptr<const void> RocksStore::get_database_lifetime() const { return {}; }

}  // namespace exnode::meta

namespace exnode::simulation {

meta::Key make_raw_key(meta::Family family, std::string_view bytes) {
  return meta::Key(family, bytes.front()).add_bytes(bytes.substr(1));
}

uint64_t compute_digest_change(const meta::Reader& base, const meta::Overlay& overlay) {
  uint64_t change = 0;
  for (size_t index = 0; index < meta::kFamilyCount; ++index) {
    const auto family = static_cast<meta::Family>(index);
    for (const auto& [key, value] : overlay.get_changes(family)) {
      const auto hash_record = [&](const std::optional<std::string>& bytes) {
        const std::hash<std::string> hash;
        return bytes ? mix_bits(mix_bits(hash(key) + index) + hash(*bytes)) : 0;
      };
      change += hash_record(value) - hash_record(base.get(make_raw_key(family, key)));
    }
  }
  return change;
}

uint64_t get_store_digest(const std::filesystem::path& directory) {
  return meta::directories.at(directory).current.digest;
}

void copy_store(const std::filesystem::path& source, const std::filesystem::path& target) {
  meta::directories[target].durable = meta::directories[source].durable.clone_database();
}

void erase_store(const std::filesystem::path& directory) { meta::directories[directory] = {}; }

void erase_stores() { meta::directories.clear(); }

}  // namespace exnode::simulation
