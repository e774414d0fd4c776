// The libFuzzer entry point. EXNODE_FUZZ_TARGET selects the target.

#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/error.h"
#include "fuzz/targets.h"

namespace exnode::fuzz {
namespace {

const Target& select_target() {
  spdlog::set_level(spdlog::level::critical);
  google::protobuf::SetLogHandler(nullptr);
  const char* name = std::getenv("EXNODE_FUZZ_TARGET");
  const auto* target = std::ranges::find(kTargets, name ? name : "", &Target::name);
  CHECK(target != kTargets.end() && "EXNODE_FUZZ_TARGET must name one of kTargets");
  return *target;
}

}  // namespace
}  // namespace exnode::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  static const exnode::fuzz::Target& target = exnode::fuzz::select_target();
  exnode::fuzz::Input input({reinterpret_cast<const char*>(bytes), size});
  target.run(input);
  return 0;
}
