#pragma once

#include <array>
#include <string_view>

#include "fuzz/input.h"

// Each target aborts if an input causes a wrong result.
namespace exnode::fuzz {

void fuzz_rpc_frames(Input& input);
void fuzz_paced_stream(Input& input);
void fuzz_raft_log(Input& input);
void fuzz_depot_files(Input& input);
void fuzz_state_files(Input& input);
void fuzz_configuration(Input& input);
void fuzz_shard_operations(Input& input);

struct Target {
  std::string_view name;
  void (*run)(Input&);
};

inline constexpr std::array kTargets{
    Target{"rpc_frames", fuzz_rpc_frames},
    Target{"paced_stream", fuzz_paced_stream},
    Target{"raft_log", fuzz_raft_log},
    Target{"depot_files", fuzz_depot_files},
    Target{"state_files", fuzz_state_files},
    Target{"configuration", fuzz_configuration},
    Target{"shard_operations", fuzz_shard_operations},
};

}  // namespace exnode::fuzz
