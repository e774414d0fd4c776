#include "common/config.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "common/file.h"

namespace exnode {
namespace {

using testing::HasSubstr;

constexpr std::string_view kDepotKeys =
    "name = 'ssd0'\r\ncredentials_dir = 'keys'\r\nmeta_addresses = ['meta1:7000']\r\n"
    "listen_address = 'storage1:7100'\r\ndata_dir = '/srv/ssd0'\r\nroom = 'a'\r\ntier = 'ssd'\r\n";

Result<DepotConfig> load_depot_text(const std::string& text) {
  const std::string path = fmt::format("{}depot-{}.toml", testing::TempDir(), getpid());
  TRY(replace_file(path, text));
  auto config = load_depot_config(path);
  unlink(path.c_str());
  return config;
}

TEST(ConfigTest, ReadsFileWithByteOrderMarkAndCarriageReturns) {
  const auto config =
      load_depot_text(fmt::format("\xef\xbb\xbf{}capacity = '2 tb'\r\n", kDepotKeys)).value();
  EXPECT_EQ(config.capacity_bytes, 2'000'000'000'000);
  EXPECT_EQ(config.credentials_dir, testing::TempDir() + "keys");
  EXPECT_EQ(config.advertised_address, "storage1:7100");
  EXPECT_EQ(config.host, "storage1");
}

TEST(ConfigTest, RefusesDeepKeysButNotDotsInText) {
  std::string dotted = "a";
  for (int index = 0; index < 100'000; ++index) dotted += ".a";
  for (const char* pattern : {"{} = 1", "[{}]", "[[{}]]", "x = {{{} = 1}}", "'#'.{} = 1",
                              R"(x = ["""\"""""", {{{} = 1}}])"}) {
    EXPECT_THAT(load_depot_text(fmt::format(fmt::runtime(pattern), dotted)).error().message,
                HasSubstr(":1: a dotted key has over 16 parts"))
        << pattern;
  }
  EXPECT_TRUE(load_depot_text(
      fmt::format("{}host = '{}' # '{}\n", kDepotKeys, dotted.substr(0, 41), dotted)));
}

TEST(ConfigTest, FailureDomainHasOneSpelling) {
  const auto load_host = [](std::string_view host) {
    return load_depot_text(fmt::format("{}host = '{}'", kDepotKeys, host));
  };
  EXPECT_EQ(load_host("Storage1").value().host, "storage1");
  for (const char* host : {"", "storage1 ", "storage\u00a01"}) {
    EXPECT_THAT(load_host(host).error().message, HasSubstr(":8: key 'host'"));
  }
}

TEST(ConfigTest, NamesLineAndCauseOfAnError) {
  const auto get_message = [](std::string_view line) {
    return load_depot_text(fmt::format("{}{}", kDepotKeys, line)).error().message;
  };
  EXPECT_THAT(get_message("capasity = 1"), HasSubstr(":8: unknown key 'capasity'"));
  EXPECT_THAT(get_message("added_latency = 4"), HasSubstr(":8: key 'added_latency': '4' is not"));
  EXPECT_THAT(get_message("metrics_address = 'x'"), HasSubstr("HOST:PORT"));
  EXPECT_THAT(get_message("host ="), HasSubstr(":8: "));
  EXPECT_THAT(load_depot_text("").error().message, HasSubstr("key 'name': is required"));
}

}  // namespace
}  // namespace exnode
