#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "exnode/checksums.h"
#include "exnode/erasure_code.h"
#include "exnode/segment_geometry.h"

namespace exnode {
namespace {

std::string generate_bytes(size_t length, std::mt19937& random) {
  std::string bytes(length, 0);
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

std::vector<char*> get_pointers(std::span<std::string> fragments) {
  std::vector<char*> pointers;
  for (std::string& fragment : fragments) pointers.push_back(fragment.data());
  return pointers;
}

void encode_parity(uint32_t data_count, std::span<std::string> fragments) {
  ErasureCoder::create_encoder(data_count, fragments.size() - data_count)
      .compute_targets(get_pointers(fragments.first(data_count)),
                       get_pointers(fragments.subspan(data_count)), fragments[0].size());
}

TEST(ErasureCoderTest, RecoversEveryErasurePatternOfTheDefaultPolicies) {
  std::mt19937 random(1);
  for (const auto& [data_count, parity_count] : {std::pair(6U, 3U), std::pair(10U, 4U)}) {
    std::vector<std::string> fragments(data_count + parity_count);
    for (uint32_t pattern = 0; pattern < 1U << fragments.size(); ++pattern) {
      if (std::popcount(pattern) != static_cast<int>(parity_count)) continue;
      const size_t length = 1 + random() % 200;  // Below and above the vector widths.
      for (std::string& fragment : fragments) fragment = generate_bytes(length, random);
      encode_parity(data_count, fragments);
      std::vector<uint32_t> sources, targets;
      std::vector<std::string> survivors, expected;
      for (uint32_t index = 0; index < fragments.size(); ++index) {
        const bool is_erased = (pattern >> index & 1) != 0;
        (is_erased ? targets : sources).push_back(index);
        (is_erased ? expected : survivors).push_back(fragments[index]);
      }
      std::vector<std::string> decoded(parity_count, std::string(length, 0));
      ErasureCoder(data_count, parity_count, sources, targets)
          .compute_targets(get_pointers(survivors), get_pointers(decoded), length);
      ASSERT_EQ(decoded, expected) << "pattern " << pattern;
    }
  }
}

// Coefficient (row, column) is 1 / (row ^ column) modulo 0x11d: 1/2 = 0x8e and 1/3 = 0xf4.
TEST(ErasureCoderTest, KeepsTheStoredMatrix) {
  std::vector<std::string> fragments{{1, 0}, {0, 1}, {0, 0}, {0, 0}};
  encode_parity(2, fragments);
  EXPECT_EQ(fragments[2], "\x8e\xf4");
  EXPECT_EQ(fragments[3], "\xf4\x8e");
}

TEST(SegmentGeometryTest, MatchesByteByByteAssignment) {
  const SegmentGeometry geometry{3, 2, 4};
  std::vector<uint64_t> expected(3);
  for (uint64_t length = 0; length < 40; ++expected[length++ / 4 % 3]) {
    for (uint32_t index = 0; index < 5; ++index) {
      EXPECT_EQ(geometry.get_fragment_length(index, length), expected[index < 3 ? index : 0]);
    }
    EXPECT_EQ(geometry.get_stored_bytes(length), length + 2 * expected[0]);
  }
}

TEST(ChecksumsTest, IncrementalChecksumsMatchThoseOfTheWholeFragment) {
  std::mt19937 random(1);
  FragmentChecksummer checksummer;
  std::string bytes;
  std::vector<uint32_t> checksums;
  for (const size_t length : {1, 4095, 4096, 100, 9000, 3188, 5}) {
    checksums.resize(bytes.size() / kChecksumBlockSize);
    const std::string added = generate_bytes(length, random);
    bytes += added;
    checksummer.add_bytes(added);
    const uint32_t fragment_checksum = checksummer.get_fragment_checksum();
    std::ranges::copy(checksummer.take_block_checksums(), std::back_inserter(checksums));
    ASSERT_EQ(checksums.size(), get_block_count(bytes.size()));
    EXPECT_EQ(find_corrupt_block(bytes, checksums), std::nullopt);
    EXPECT_EQ(fragment_checksum, compute_fragment_checksum(checksums));
    EXPECT_EQ(checksummer.get_fragment_checksum(), fragment_checksum);
    EXPECT_TRUE(checksummer.take_block_checksums().empty());
  }
  bytes[3 * kChecksumBlockSize] ^= 1;
  EXPECT_EQ(find_corrupt_block(bytes, checksums), 3);
  EXPECT_EQ(find_corrupt_block(bytes, std::span(checksums).first(2)), 2);
}

}  // namespace
}  // namespace exnode
