#pragma once

#include <filesystem>

#include "meta/store/overlay.h"

namespace exnode::simulation {

meta::Key make_raw_key(meta::Family family, std::string_view bytes);

/// Returns what writing `overlay` to `base` adds to the digest, which is the sum of the hashes of
/// all records.
uint64_t compute_digest_change(const meta::Reader& base, const meta::Overlay& overlay);

/// Returns the digest of the RocksStore that is open in `directory`.
uint64_t get_store_digest(const std::filesystem::path& directory);

/// Replaces what is durable of the store in `target` with what is durable in `source`.
void copy_store(const std::filesystem::path& source, const std::filesystem::path& target);

/// Deletes all stores and checkpoints.
void erase_stores();
/// Makes the store in `directory` empty.
void erase_store(const std::filesystem::path& directory);

}  // namespace exnode::simulation
