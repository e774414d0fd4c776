#pragma once

#include <fmt/format.h>

#include <random>
#include <string>

#include "common/ids.h"

// The tree that `populate_cluster` writes and `metadata_load` reads:
// /population-N/DIRECTORY/FILE, with one top directory on each shard.
namespace exnode::population {

inline constexpr std::string_view kTopDirectoryPrefix = "population-";
inline constexpr uint32_t kFilesPerDirectory = 250;

inline uint32_t get_owner(InodeId directory) { return 1000 + directory % 4000; }

/// Returns a name of 12 to 35 bytes, most of which are random and so do not compress.
inline std::string get_file_name(InodeId directory, uint32_t file_index) {
  std::minstd_rand random(directory * kFilesPerDirectory + file_index);
  random.discard(2);
  std::string stem(4 + random() % 24, ' ');
  for (char& letter : stem) letter = static_cast<char>('a' + random() % 26);
  return fmt::format("{}_{:03}.dat", stem, file_index);
}

}  // namespace exnode::population
