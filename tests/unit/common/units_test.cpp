#include "common/units.h"

#include <gtest/gtest.h>

#include "common/text.h"

namespace exnode {
namespace {

TEST(UnitsTest, ParsesByteCountsAsPeopleSpellThem) {
  EXPECT_EQ(parse_byte_count("4096").value(), 4096);
  EXPECT_EQ(parse_byte_count(" 10 MB ").value(), 10'000'000);
  EXPECT_EQ(parse_byte_count("1.5gib").value(), 3 << 29);
  EXPECT_EQ(parse_byte_count("2T").value(), uint64_t{2} << 40);
  EXPECT_EQ(parse_byte_rate("250 MB/s").value(), 250'000'000);
}

TEST(UnitsTest, RejectsAmbiguousOrOversizedByteCounts) {
  for (const char* text : {"", "-1", "1,5GB", "10 Mbit", "MB", "9EiB", "1GB 2", "nan"}) {
    EXPECT_FALSE(parse_byte_count(text)) << text;
  }
}

TEST(UnitsTest, ParsesDurationsAsPeopleSpellThem) {
  EXPECT_EQ(parse_duration("250ms").value(), 250ms);
  EXPECT_EQ(parse_duration("30 Days").value(), 720h);
  EXPECT_EQ(parse_duration("1h 30m").value(), 90min);
  EXPECT_EQ(parse_duration("0").value(), 0s);
  for (const char* text : {"90m", " 90 MIN", "1H30M"})
    EXPECT_EQ(parse_duration(text).value(), 90min) << text;
  for (const char* text : {"6M", " 6 M ", "1y6m", "6M 2d"})
    EXPECT_TRUE(parse_duration(text).error().message.contains("ambiguous")) << text;
  for (const char* text : {"", "20", "-5s", "3 months", "1000y"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(UnitsTest, FormatsForPeople) {
  EXPECT_EQ(format_byte_count(999), "999 B");
  EXPECT_EQ(format_byte_count(999'999), "1.0 MB");
  EXPECT_EQ(format_byte_count(UINT64_MAX), "18.4 EB");
  EXPECT_EQ(format_duration(200min), "3h 20m");
}

TEST(TextTest, EscapesControlCharactersAndInvalidUtf8) {
  EXPECT_EQ(escape_text("a\n\x1b\xff\\ \xc3\xa9\xc3"), "a\\x0a\\x1b\\xff\\\\ \xc3\xa9\\xc3");
}

}  // namespace
}  // namespace exnode
