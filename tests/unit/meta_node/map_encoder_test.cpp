#include "meta/server/map_encoder.h"

#include <gtest/gtest.h>

namespace exnode::meta {
namespace {

class MapEncoderTest : public testing::Test {
 protected:
  static constexpr int kDepotCount = 600;

  MapEncoderTest() {
    map_.add_capability_keys();
    for (DepotId id = 1; id <= kDepotCount; ++id) map_.add_depots()->set_id(id);
  }

  /// Encodes the next version of `map_`, and returns the payload.
  pb::ClusterMap fetch_map(uint64_t depot_digest, bool includes_keys = false) {
    map_.set_version(map_.version() + 1);
    pb::GetMapRequest request;
    request.set_depot_digest(depot_digest);
    const auto encoded =
        encoder_.encode_map(std::make_shared<const ClusterView>(map_), request, includes_keys);
    reply_ = encoded.reply;
    pb::ClusterMap map;
    EXPECT_TRUE(map.ParseFromString(std::string(encoded.payload.get_view())));
    EXPECT_EQ(map.version(), map_.version());
    EXPECT_EQ(map.capability_keys_size(), includes_keys ? 1 : 0);
    return map;
  }

  pb::ClusterMap map_;
  pb::GetMapReply reply_;
  MapEncoder encoder_;
};

TEST_F(MapEncoderTest, SendsTheDepotsThatDifferFromTheClientsMap) {
  EXPECT_EQ(fetch_map(0).depots_size(), kDepotCount);
  EXPECT_FALSE(reply_.has_only_changed_depots());
  const uint64_t first_digest = reply_.depot_digest();
  map_.mutable_depots(7)->set_is_draining(true);
  EXPECT_EQ(fetch_map(first_digest, /*includes_keys=*/true).depots_size(), 1);
  EXPECT_TRUE(reply_.has_only_changed_depots());
  const uint64_t second_digest = reply_.depot_digest();

  map_.mutable_depots(7)->set_is_draining(false);
  EXPECT_EQ(fetch_map(first_digest).depots_size(), 0);
  const pb::ClusterMap changes = fetch_map(second_digest);
  ASSERT_EQ(changes.depots_size(), 1);
  EXPECT_EQ(changes.depots(0).id(), 8);
}

TEST_F(MapEncoderTest, SendsAllDepotsAfterAnAdditionOrWithoutTheClientsMap) {
  fetch_map(0);
  const uint64_t first_digest = reply_.depot_digest();
  for (size_t count = 1; count < MapEncoder::kMaxBaseCount; ++count) {
    map_.mutable_depots(0)->set_free_bytes(count);
    EXPECT_EQ(fetch_map(first_digest).depots_size(), 1);
  }
  EXPECT_EQ(fetch_map(first_digest).depots_size(), kDepotCount);
  EXPECT_FALSE(reply_.has_only_changed_depots());
  map_.add_depots()->set_id(kDepotCount + 1);
  EXPECT_EQ(fetch_map(reply_.depot_digest()).depots_size(), kDepotCount + 1);
  EXPECT_FALSE(reply_.has_only_changed_depots());
}

}  // namespace
}  // namespace exnode::meta
