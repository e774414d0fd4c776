#include "archiver/shard_checkpoint.h"

#include <unistd.h>

#include "archiver/shard_files.h"
#include "common/buffer.h"
#include "common/file.h"
#include "common/sleep.h"
#include "meta/backup/change_encoding.h"

namespace exnode::archiver {
namespace {

constexpr size_t kStoreMemoryBytes = 256 * kMiB;
constexpr int kChangesPerBatch = 4096;

/// RocksDB never modifies such a file.
bool is_table_file(std::string_view name) { return name.ends_with(".sst"); }

Status replay_change_file(const std::filesystem::path& directory, const pb::ArchiveFile& file,
                          meta::RocksStore& store) {
  std::string contents;
  TRY(read_archive_file(directory, file, [&](std::string_view bytes) {
    contents.append(bytes);
    return Status();
  }));
  for (std::string_view changes = contents; !changes.empty();) {
    const auto snapshot = store.get_snapshot();
    meta::Overlay overlay(*snapshot);
    for (int count = 0; count < kChangesPerBatch && !changes.empty(); ++count)
      TRY(meta::apply_next_change(changes, overlay));
    store.write_changes(overlay, /*index=*/0);
  }
  return {};
}

Result<std::unique_ptr<meta::RocksStore>> build_store(const std::filesystem::path& directory,
                                                      const pb::ArchivedShard& shard,
                                                      const std::filesystem::path& store_directory,
                                                      bool links_tables,
                                                      const std::stop_token& stop_token) {
  const std::filesystem::path source = directory / shard.checkpoint_name();
  const std::filesystem::path target = store_directory / "1";  // The store's first generation.
  TRY(exnode::create_directories(target));
  for (const pb::ArchiveFile& file : shard.checkpoint_files()) {
    const bool is_linked =
        links_tables && is_table_file(file.name()) &&
        link((source / file.name()).c_str(), (target / file.name()).c_str()) == 0;
    if (!is_linked) TRY(copy_archive_file(source, file, target));
  }
  TRY(sync_directory(target));
  auto store =
      TRY(meta::RocksStore::open(store_directory, meta::create_store_memory(kStoreMemoryBytes)));
  for (const pb::ArchiveFile& file : shard.change_files()) {
    TRY(check_not_stopped(stop_token));
    TRY(replay_change_file(directory, file, *store));
  }
  return store;
}

}  // namespace

Result<std::unique_ptr<meta::RocksStore>> restore_store(
    const std::filesystem::path& directory, const pb::ArchivedShard& shard,
    const std::filesystem::path& store_directory) {
  return build_store(directory, shard, store_directory, /*links_tables=*/false, {});
}

Result<pb::ArchivedShard> merge_change_files(const std::filesystem::path& directory,
                                             const pb::ArchivedShard& shard,
                                             const std::stop_token& stop_token) {
  pb::ArchivedShard merged = shard;
  merged.set_checkpoint_name(generate_file_name("checkpoint"));
  merged.clear_checkpoint_files();
  merged.clear_change_files();
  const std::filesystem::path store_directory = directory / generate_file_name("merging");
  auto store = TRY(build_store(directory, shard, store_directory, true, stop_token));
  store->flush();
  // Closing the store would cancel the compactions, which bound the size of its tables.
  while (store->is_compacting() && sleep_unless_stopped(20ms, stop_token)) continue;
  TRY(store->create_checkpoint(directory / merged.checkpoint_name()));
  store.reset();
  TRY(remove_tree(store_directory));
  TRY(sync_directory(directory));

  // A table keeps its first checksum, so that a merge never hides its corruption.
  std::map<std::string, pb::ArchiveFile> tables;
  for (const pb::ArchiveFile& file : shard.checkpoint_files()) {
    if (is_table_file(file.name())) tables[file.name()] = file;
  }
  for (const auto& path : TRY(list_directory(directory / merged.checkpoint_name()))) {
    TRY(check_not_stopped(stop_token));
    const auto table = tables.find(path.filename());
    *merged.add_checkpoint_files() =
        table != tables.end() ? table->second : TRY(describe_file(path));
  }
  return merged;
}

}  // namespace exnode::archiver
