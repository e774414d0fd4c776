#include <gtest/gtest.h>

#include "client/namespace/metadata_cache.h"
#include "protocol/reserved_lease_keys.h"
#include "support/fake_lease_receipt.h"

namespace exnode::client {
namespace {

using enum ListingCache::NameState;

class ListingCacheTest : public testing::Test {
 protected:
  void store_listing(bool is_granted) {
    pb::LookupReply reply;
    reply.add_names("present");
    listings_.store_listing(1, reply, FakeLeaseReceipt(is_granted));
  }

  Duration remaining_ = 1s;
  MetadataCache cache_{[this](const Lease&) { return remaining_; }};
  ListingCache& listings_ = cache_.get_listings();
};

TEST_F(ListingCacheTest, RequestsOneListingForEachAddition) {
  EXPECT_EQ(listings_.check_name({1, "new"}), kUnknown);
  listings_.record_addition(1);
  EXPECT_EQ(listings_.check_name({1, "new"}), kNeedsListing);
  store_listing(false);
  EXPECT_EQ(listings_.check_name({1, "new"}), kUnknown);
}

TEST_F(ListingCacheTest, DeniesOnlyNamesThatWereNeverListedOrChanged) {
  store_listing(true);
  cache_.erase({1, "created"});
  EXPECT_EQ(listings_.check_name({1, "present"}), kUnknown);
  EXPECT_EQ(listings_.check_name({1, "created"}), kUnknown);
  EXPECT_EQ(listings_.check_name({1, "new"}), kAbsent);
  EXPECT_EQ(listings_.check_name({2, "new"}), kUnknown);
}

TEST_F(ListingCacheTest, EndsWithRevocationOrLease) {
  store_listing(true);
  cache_.erase(make_listing_key(1));
  EXPECT_EQ(listings_.check_name({1, "new"}), kUnknown);
  store_listing(true);
  remaining_ = 0s;
  EXPECT_EQ(listings_.check_name({1, "new"}), kUnknown);
}

}  // namespace
}  // namespace exnode::client
