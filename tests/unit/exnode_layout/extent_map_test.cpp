#include "exnode/extent_map.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace exnode {
namespace {

/// (segment, segment offset) of one byte; segment 0 is a hole.
using Location = std::pair<SegmentId, uint64_t>;

std::vector<Extent> list_maximal_extents(const std::vector<Location>& locations, uint64_t begin,
                                         uint64_t end) {
  std::vector<Extent> extents;
  for (uint64_t offset = begin; offset < end; ++offset) {
    const auto [segment, segment_offset] = locations[offset];
    if (segment == 0) continue;
    if (offset > begin && locations[offset - 1] == Location(segment, segment_offset - 1)) {
      ++extents.back().length;
    } else {
      extents.push_back({offset, 1, segment, segment_offset});
    }
  }
  return extents;
}

TEST(ExtentMapTest, MatchesAnArrayOfLocations) {
  EXPECT_TRUE(rc::check([] {
    ExtentMap map;
    std::vector<Location> locations(128);
    const auto draw = [](uint64_t bound) {
      return *rc::gen::resize(100, rc::gen::inRange(0UL, bound));
    };
    for (int step = 0; step < 100; ++step) {
      const uint64_t begin = draw(100);
      const uint64_t end = begin + 1 + draw(20);
      const std::vector<Extent> expected = list_maximal_extents(locations, begin, end);
      RC_ASSERT(map.query(begin, end) == expected);
      const SegmentId segment = draw(3);
      const uint64_t shift = draw(2);
      if (segment == 0) {
        std::vector<Extent> removed;
        map.erase(begin, end, [&](const Extent& extent) { removed.push_back(extent); });
        RC_ASSERT(removed == expected);
      } else {
        map.insert({begin, end - begin, segment, begin + shift});
      }
      for (uint64_t offset = begin; offset < end; ++offset)
        locations[offset] = {segment, offset + shift};
      RC_ASSERT(map.query() == list_maximal_extents(locations, 0, locations.size()));
    }
  }));
}

}  // namespace
}  // namespace exnode
