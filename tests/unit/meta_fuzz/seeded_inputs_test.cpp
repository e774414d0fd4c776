#include <google/protobuf/stubs/logging.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

#include "fuzz/targets.h"

namespace exnode::fuzz {
namespace {

constexpr uint32_t kSeedCount = 500;
constexpr size_t kInputSize = 1024;

class FuzzTargetTest : public testing::TestWithParam<Target> {};

void run_seeded_inputs(const Target& target) {
  spdlog::set_level(spdlog::level::critical);
  google::protobuf::SetLogHandler(nullptr);
  for (uint32_t seed = 0; seed < kSeedCount; ++seed) {
    spdlog::set_pattern(fmt::format("seed {}: %v", seed));
    std::string bytes(kInputSize, '\0');
    std::ranges::generate(bytes, std::mt19937(seed));
    Input input(bytes);
    target.run(input);
  }
  std::exit(0);
}

TEST_P(FuzzTargetTest, SurvivesSeededInputs) {
  EXPECT_EXIT(run_seeded_inputs(GetParam()), testing::ExitedWithCode(0), "");
}

INSTANTIATE_TEST_SUITE_P(AllTargets, FuzzTargetTest, testing::ValuesIn(kTargets),
                         [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace exnode::fuzz
