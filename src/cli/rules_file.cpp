#include "cli/rules_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include <climits>
#include <regex>
#include <set>

#include "cli/mount_access.h"
#include "cli/quota_subjects.h"
#include "common/text.h"
#include "common/toml_reader.h"
#include "common/units.h"
#include "exnode/file_ages.h"
#include "exnode/rules.h"
#include "protocol/operations/copies.h"

namespace exnode::cli {
namespace {

constexpr uint32_t kDefaultScanRate = 500'000;
constexpr Duration kMaxDefaultScanInterval = 10min;
constexpr Duration kMaxDefaultResidence = 24h;
constexpr Duration kMaxDefaultCopyDuration = 4h;
constexpr Duration kMinAge = 1s;
/// Passes and access time updates are this much more frequent than the shortest age.
constexpr int kAgeDivisor = 4;

/// Reads the keys of one table that need the cluster or the host's user database.
class RuleReader : public TomlReader {
 public:
  RuleReader(const toml::table& table, const ClusterView& cluster)
      : TomlReader(table), table_(table), cluster_(cluster) {}

  bool has_key(std::string_view key) const { return table_.contains(key); }

  /// Accepts a string, an integer, or a non-empty array of them.
  std::vector<std::string> read_list(std::string_view key) {
    std::vector<std::string> values;
    const toml::node* node = find_node(key);
    if (node == nullptr) return values;
    const auto add_value = [&](const toml::node& element) {
      values.push_back(element.is_integer() ? std::to_string(element.as_integer()->get())
                                            : element.value_or(std::string()));
    };
    if (!node->is_array()) {
      add_value(*node);
    } else {
      std::ranges::for_each(*node->as_array(), add_value);
    }
    if (!values.empty() && std::ranges::count(values, "") == 0) return values;
    reject_key(key, "expected a non-empty string in quotes, or a non-empty array of them");
    return {};
  }

  PolicyId find_policy(std::string_view key, const std::string& name) {
    const auto policy = resolve_policy(cluster_, name);
    if (!policy) reject_key(key, policy.error().message);
    return policy ? policy->id() : 0;
  }

  PolicyId read_policy() {
    std::string name;
    read_string("policy", name);
    return has_key("policy") ? find_policy("policy", name) : 0;
  }

  void read_ids(std::string_view key, bool is_group,
                google::protobuf::RepeatedField<uint32_t>& ids) {
    for (const std::string& name : read_list(key)) {
      const auto id = is_group ? resolve_group(name) : resolve_user(name);
      if (!id) return reject_key(key, id.error().message);
      ids.Add(*id);
    }
  }

  int64_t read_bounded_duration(std::string_view key, Duration minimum, Duration value = {}) {
    read_duration(key, value);
    if (has_key(key) && (value < minimum || value > kMaxRuleDuration)) {
      reject_key(key, fmt::format("expected {} to 100 years", format_duration(minimum)));
    }
    return value.count();
  }

  int64_t read_copy_duration(std::string_view key, Duration minimum, Duration value = {}) {
    const int64_t duration_ns = read_bounded_duration(key, minimum, value);
    const Status format = op::check_copy_format(cluster_);
    if (has_key(key) && !format) reject_key(key, format.error().message);
    if (duration_ns > op::kMaxCopyDuration.count())
      reject_key(key, fmt::format("expected at most {}", format_duration(op::kMaxCopyDuration)));
    return format ? duration_ns : 0;
  }

  /// Returns whether `rule` can move a file off the cache tier although it is being read.
  bool can_cool_read_file(const pb::Rule& rule) const {
    const auto is_cached = [&](PolicyId policy) { return is_on_cache_tier(policy, cluster_); };
    return rule.policy() != 0 && !is_cached(rule.policy()) && rule.unaccessed_for_ns() == 0 &&
           rule.timestamps_older_than_ns() == 0 &&
           (rule.from_policies().empty() || std::ranges::any_of(rule.from_policies(), is_cached));
  }

  /// Accepts 85, 85.5 or "85%". A number up to 1 could be a fraction, and is refused.
  double read_percentage(std::string_view key) {
    const toml::node* node = find_node(key);
    if (node == nullptr) return 0;
    double percentage = node->value_or(0.0);
    const std::string text = node->value_or(std::string());
    absl::string_view digits = absl::StripAsciiWhitespace(text);
    const bool has_sign = absl::ConsumeSuffix(&digits, "%");
    if ((node->is_string() && !absl::SimpleAtod(digits, &percentage)) ||
        !(percentage > (has_sign ? 0 : 1) && percentage <= 100)) {
      reject_key(key, "expected a percentage above 0 and up to 100, such as \"85%\"");
    }
    return percentage / 100;
  }

 private:
  const toml::table& table_;
  const ClusterView& cluster_;
};

/// Refuses the syntax of other tools, which would silently match other files than intended.
void check_pattern(RuleReader& reader, std::string_view key, const std::string& pattern) {
  if (key == "directory" && pattern.contains("**")) {
    reader.reject_key(key, "'**' is not supported; a directory includes everything below it");
  }
  if (pattern.size() > PATH_MAX)
    return reader.reject_key(key, fmt::format("is longer than {} bytes", PATH_MAX));
  // A character in brackets or after a backslash is literal in every syntax.
  const std::string operators =
      std::regex_replace(pattern, std::regex(R"(\\[^.]|\[[!^]?\]?[^\]]*\])"), "_");
  const auto contains = [&](const char* expression) {
    return std::regex_search(operators, std::regex(expression));
  };
  // Matches `a* b*`, `*a *b`, `a.x b.y`, `*.x b` and a tab, but not the phrase `*a b*`.
  const bool has_word_list = contains(R"([^ /]\* +[^ /]*\*|\*[^ /]+ +\*|\t)") ||
                             contains(R"(\.[A-Za-z]\w* +[^ /*]*\.[A-Za-z]|\*\.\w+ +\w)");
  if (has_word_list || contains(R"(\{[^{}]*(,|\.\.)[^{}]*\}|\||[,;] *[*/]|\.\w+[ :]+\*|[ :]/)")) {
    reader.reject_key(key,
                      "write alternatives as an array, such as [\"*.h5\", \"*.nc\"], or a literal "
                      "separator in brackets, such as [,]");
  } else if (contains(R"(^[!^]|\$$|\.\*\\\.|[!@]\()")) {
    reader.reject_key(key,
                      "expected a shell pattern with *, ? and [...], not a regular expression or a "
                      "negation; put a backslash before a literal !, ^, $ or (");
  } else if (absl::StripAsciiWhitespace(operators) != operators) {
    reader.reject_key(key, "starts or ends with a space; remove it, or write it as [ ]");
  }
}

void read_names(RuleReader& reader, pb::Rule& rule) {
  for (const std::string& directory : reader.read_list("directory")) {
    const std::filesystem::path path(directory);
    if (!path.is_absolute() || std::ranges::count(path, "..") > 0) {
      reader.reject_key("directory",
                        "expected a path from the file system's root, without '..', "
                        "such as \"/projects/a\"");
    }
    check_pattern(reader, "directory", directory);
    std::string pattern = path.lexically_normal();
    while (pattern.ends_with('/')) pattern.pop_back();
    rule.add_directories(pattern);
  }
  for (const std::string& pattern : reader.read_list("pattern")) {
    if (pattern.contains('/')) reader.reject_key("pattern", "a name has no '/'; use `directory`");
    check_pattern(reader, "pattern", pattern);
    rule.add_patterns(pattern);
  }
}

void read_ranges(RuleReader& reader, pb::Rule& rule) {
  uint64_t min_size = 0;
  uint64_t max_size = UINT64_MAX;
  reader.read_byte_count("min_size", min_size);
  reader.read_byte_count("max_size", max_size);
  if (min_size > max_size) reader.reject_key("max_size", "is below min_size, so no file matches");
  rule.set_min_size(min_size);
  if (reader.has_key("max_size")) rule.set_max_size(max_size);

  rule.set_unmodified_for_ns(reader.read_bounded_duration("unmodified_for", kMinAge));
  rule.set_modified_within_ns(reader.read_bounded_duration("modified_within", kMinAge));
  rule.set_unaccessed_for_ns(reader.read_bounded_duration("unaccessed_for", kMinAge));
  rule.set_accessed_within_ns(reader.read_bounded_duration("accessed_within", kMinAge));
  rule.set_timestamps_older_than_ns(reader.read_bounded_duration("timestamps_older_than", kMinAge));
  if (rule.modified_within_ns() != 0 &&
      rule.modified_within_ns() <= std::max(rule.unmodified_for_ns(), rule.unaccessed_for_ns())) {
    reader.reject_key("modified_within",
                      "must exceed unmodified_for and unaccessed_for, or no file matches");
  }
  if (rule.accessed_within_ns() != 0 && rule.accessed_within_ns() <= rule.unaccessed_for_ns()) {
    reader.reject_key("accessed_within", "must exceed unaccessed_for, or no file matches");
  }
}

Status add_rule(const toml::table& table, const ClusterView& cluster, pb::RuleSet& rules) {
  RuleReader reader(table, cluster);
  pb::Rule rule;
  reader.require_keys({"name"});
  reader.read_string("name", *rule.mutable_name());
  if (rule.name().empty() || std::ranges::count(rules.rules(), rule.name(), &pb::Rule::name) > 0) {
    reader.reject_key("name", "must be non-empty and differ from the other rules' names");
  }
  if (rules.rules_size() == kMaxRuleCount) {
    reader.reject_key("name", fmt::format("a file has at most {} rules", kMaxRuleCount));
  }
  bool is_exclusion = false;
  reader.read_bool("exclude", is_exclusion);
  rule.set_policy(reader.read_policy());
  rule.set_cache_for_ns(reader.read_copy_duration("cache_for", kMinAge));
  if (is_exclusion == (reader.has_key("policy") || reader.has_key("cache_for"))) {
    reader.reject_key("policy",
                      "a rule needs either `policy` or `exclude = true`; `cache_for` may replace "
                      "or accompany `policy`");
  }
  if (rule.cache_for_ns() != 0 && is_on_cache_tier(rule.policy(), cluster)) {
    reader.reject_key(
        "cache_for",
        fmt::format("a file whose policy is on tier '{}' needs no cached copy", kCacheTier));
  }
  for (const std::string& name : reader.read_list("from_policy")) {
    rule.add_from_policies(reader.find_policy("from_policy", name));
  }
  reader.read_ids("owner", /*is_group=*/false, *rule.mutable_owners());
  reader.read_ids("group", /*is_group=*/true, *rule.mutable_groups());
  read_names(reader, rule);
  read_ranges(reader, rule);
  // An older metadata node would ignore the condition, and move every file.
  if (rule.timestamps_older_than_ns() != 0 &&
      cluster.get_map().format_version() < kLastAccessFormatVersion) {
    reader.reject_key("timestamps_older_than",
                      "needs metadata version 4; upgrade all metadata nodes first");
  }
  *rules.add_rules() = std::move(rule);
  return reader.finish();
}

std::string read_tier(RuleReader& reader, const ClusterView& cluster) {
  std::string name;
  reader.read_string("tier", name);
  std::set<std::string> tiers;
  for (const pb::Policy& policy : cluster.get_map().policies()) tiers.insert(policy.tier());
  if (tiers.contains(name)) return name;
  for (const std::string& tier : tiers) {
    if (absl::EqualsIgnoreCase(tier, name)) return tier;
  }
  reader.reject_key("tier", fmt::format("no tier is named '{}'; the tiers are {}",
                                        escape_text(name), fmt::join(tiers, ", ")));
  return name;
}

Status add_watermark(const toml::table& table, const ClusterView& cluster, pb::RuleSet& rules) {
  RuleReader reader(table, cluster);
  reader.require_keys({"tier", "high", "low", "policy"});
  pb::Watermark& watermark = *rules.add_watermarks();
  watermark.set_tier(read_tier(reader, cluster));
  if (std::ranges::count(rules.watermarks(), watermark.tier(), &pb::Watermark::tier) > 1) {
    reader.reject_key("tier", "this tier already has a watermark");
  }
  watermark.set_high(reader.read_percentage("high"));
  watermark.set_low(reader.read_percentage("low"));
  if (watermark.low() >= watermark.high()) reader.reject_key("low", "must be below `high`");
  watermark.set_policy(reader.read_policy());
  TRY(reader.finish());
  if (const Status status = validate_rule_set(rules, cluster); !status) {
    reader.reject_key("policy", status.error().message);
  }
  return reader.finish();
}

/// Derives the intervals from the rules' ages, unless the file sets them.
void read_settings(RuleReader& reader, pb::RuleSet& rules) {
  Duration shortest_age = Duration::max();
  Duration shortest_access_age = Duration::max();
  const auto lower = [](Duration& minimum, int64_t age_ns) {
    if (age_ns != 0) minimum = std::min(minimum, Duration(age_ns));
  };
  for (const pb::Rule& rule : rules.rules()) {
    lower(shortest_age, rule.unmodified_for_ns());
    lower(shortest_age, rule.modified_within_ns());
    lower(shortest_access_age, rule.unaccessed_for_ns());
    lower(shortest_access_age, rule.accessed_within_ns());
    lower(shortest_access_age, rule.timestamps_older_than_ns());
    lower(shortest_access_age, rule.cache_for_ns());
  }
  shortest_age = std::min(shortest_age, shortest_access_age);
  rules.set_scan_interval_ns(
      reader.read_bounded_duration("scan_interval", kMinScanInterval,
                                   std::min(shortest_age / kAgeDivisor, kMaxDefaultScanInterval)));
  rules.set_min_residence_ns(reader.read_bounded_duration(
      "min_residence", {}, std::min(shortest_age, kMaxDefaultResidence)));
  const bool cools_read_files = std::ranges::any_of(
      rules.rules(), [&](const pb::Rule& rule) { return reader.can_cool_read_file(rule); });
  rules.set_keep_copy_for_ns(reader.read_copy_duration(
      "keep_copy_for", {},
      cools_read_files ? std::min(shortest_age, kMaxDefaultCopyDuration) : Duration()));
  if (rules.keep_copy_for_ns() != 0 && rules.keep_copy_for_ns() < kMinAge.count())
    reader.reject_key("keep_copy_for", "expected 0, or at least 1s");
  lower(shortest_access_age, rules.keep_copy_for_ns());
  // Watermarks rank files by access time, so they need it finer than relatime's day.
  if (!rules.watermarks().empty()) lower(shortest_access_age, Duration(kAgeDivisor * 1h).count());
  if (shortest_access_age != Duration::max()) {
    rules.set_atime_interval_ns(shortest_access_age.count() / kAgeDivisor);
  }
  uint32_t scan_rate = kDefaultScanRate;
  reader.read_count("scan_rate", scan_rate, kMinScanRate, kMaxScanRate);
  rules.set_scan_rate(scan_rate);
  rules.set_max_fill(reader.read_percentage("max_fill"));
}

}  // namespace

Result<pb::RuleSet> parse_rules(std::string_view text, const std::string& source_name,
                                const ClusterView& cluster) {
  if (text.size() > kMaxRulesTextBytes) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} bytes; the limit is {}", source_name,
                      text.size(), kMaxRulesTextBytes);
  }
  const toml::table table = TRY(parse_toml(text, source_name));
  RuleReader reader(table, cluster);
  pb::RuleSet rules;
  const auto watermarks = reader.read_tables("watermark");
  for (const toml::table* rule : reader.read_tables("rule")) TRY(add_rule(*rule, cluster, rules));
  read_settings(reader, rules);
  TRY(reader.finish());
  for (const toml::table* watermark : watermarks) TRY(add_watermark(*watermark, cluster, rules));
  read_settings(reader, rules);  // The watermarks needed valid settings, and now change one.
  if (!has_rules(rules)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}:1: expected a [[rule]] or [[watermark]]; `exnode rules clear` removes "
                      "the current rules",
                      source_name);
  }
  TRY(validate_rule_set(rules, cluster));
  return rules;
}

}  // namespace exnode::cli
