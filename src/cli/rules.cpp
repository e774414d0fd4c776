#include "exnode/rules.h"

#include <absl/strings/ascii.h>

#include <bit>
#include <future>
#include <map>
#include <set>

#include "cli/command.h"
#include "cli/mount_access.h"
#include "cli/output.h"
#include "cli/rule_report.h"
#include "cli/rules_file.h"
#include "common/text.h"
#include "common/units.h"
#include "protocol/operations/rules.h"

namespace exnode::cli {
namespace {

constexpr Duration kStatusTimeout = 3s;

struct RulesOptions {
  std::string mount_path;
  std::string file;
  bool is_dry_run = false;
  bool lists_files = false;
  bool is_json = false;
};

using FileCounts = google::protobuf::RepeatedPtrField<pb::FileCount>;

void add_counts(FileCounts& totals, const FileCounts& counts) {
  for (int index = 0; index < counts.size(); ++index) {
    add_count(edit_element(&totals, index), counts[index].files(), counts[index].bytes());
  }
}

std::string format_count(const pb::FileCount& count) {
  return fmt::format("{} files, {}", count.files(), format_byte_count(count.bytes()));
}

Json convert_count(const pb::FileCount& count) {
  return {{"files", count.files()}, {"bytes", count.bytes()}};
}

/// Prints `document` with the rules and watermarks, each with its element of every column.
void print_actions(const pb::RuleSet& rules, const ClusterView& cluster,
                   std::vector<std::pair<std::string, FileCounts>> columns,
                   std::optional<Json> document) {
  std::vector<Row> rows{{"RULE", "POLICY"}};
  for (const auto& column : columns) rows[0].push_back(absl::AsciiStrToUpper(column.first));
  Json lists{{"rules", Json::array()}, {"watermarks", Json::array()}};
  const auto add_action = [&](const char* list, const std::string& label, PolicyId policy,
                              Json entry) {
    const int action = static_cast<int>(rows.size()) - 1;
    rows.push_back({escape_text(label), policy ? get_policy_name(cluster, policy) : "(exclude)"});
    entry["policy"] = policy ? Json(rows.back()[1]) : Json();
    for (auto& [name, counts] : columns) {
      rows.back().push_back(format_count(edit_element(&counts, action)));
      entry[name] = convert_count(counts[action]);
    }
    lists[list].push_back(std::move(entry));
  };
  for (const pb::Rule& rule : rules.rules()) {
    add_action("rules", rule.name(), rule.policy(), {{"name", rule.name()}});
    if (rule.cache_for_ns() == 0) continue;
    const Duration duration(rule.cache_for_ns());
    lists["rules"].back()["cache_for_seconds"] = get_seconds(duration);
    std::string& action = rows.back()[1];
    const std::string caching = fmt::format("(cache for {})", format_duration(duration));
    action = rule.policy() != 0 ? fmt::format("{} {}", action, caching) : caching;
  }
  for (const pb::Watermark& watermark : rules.watermarks()) {
    const TierSpace space = get_tier_space(cluster, watermark.tier());
    const double fill = static_cast<double>(space.used_bytes) /
                        static_cast<double>(std::max<uint64_t>(space.total_bytes, 1));
    add_action("watermarks",
               fmt::format("tier {} at {:.0f}% (high {:g}%, low {:g}%)", watermark.tier(),
                           100 * fill, 100 * watermark.high(), 100 * watermark.low()),
               watermark.policy(),
               {{"tier", watermark.tier()},
                {"fill", fill},
                {"high", watermark.high()},
                {"low", watermark.low()}});
  }
  if (!document) return print_table(rows);
  document->update(lists);
  print_json(*document);
}

/// Merges buckets that cover nearly the same times, which bounds the memory of a long dry run.
void add_histogram(pb::TierHistogram& total, const pb::TierHistogram& part) {
  total.set_stored_bytes(total.stored_bytes() + part.stored_bytes());
  std::map<int64_t, pb::TierHistogram::Bucket*> buckets;
  const auto get_key = [](const pb::TierHistogram::Bucket& bucket) {
    const auto width = static_cast<int64_t>(
        std::bit_floor<uint64_t>(std::max<int64_t>(bucket.newest_ns() - bucket.oldest_ns(), 1)));
    return bucket.newest_ns() / width * width;
  };
  for (auto& bucket : *total.mutable_buckets()) buckets[get_key(bucket)] = &bucket;
  for (const auto& bucket : part.buckets()) {
    pb::TierHistogram::Bucket*& sum = buckets[get_key(bucket)];
    if (sum == nullptr) {
      *(sum = total.add_buckets()) = bucket;
      continue;
    }
    sum->set_stored_bytes(sum->stored_bytes() + bucket.stored_bytes());
    add_count(*sum->mutable_count(), bucket.count().files(), bucket.count().bytes());
  }
}

void add_result(pb::RulePassResult& total, const pb::RulePassResult& part) {
  total.set_file_count(total.file_count() + part.file_count());
  total.set_explicit_file_count(total.explicit_file_count() + part.explicit_file_count());
  add_counts(*total.mutable_selected(), part.selected());
  add_counts(*total.mutable_deferred(), part.deferred());
}

Result<pb::RulePassResult> preview_shard(const RulesOptions& options, const pb::RuleSet& rules,
                                         ShardId shard) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  pb::PreviewRulesRequest request;
  *request.mutable_rule_set() = rules;
  request.set_lists_files(options.lists_files);
  pb::RulePassResult total;
  do {
    const auto reply = TRY(client.call(op::kPreviewRules, shard, request));
    add_result(total, reply.result());
    for (int index = 0; index < reply.result().histograms_size(); ++index) {
      add_histogram(edit_element(total.mutable_histograms(), index),
                    reply.result().histograms(index));
    }
    for (const auto& file : reply.files()) {
      fmt::print("{}\t{}\t{}\n", escape_text(rules.rules(static_cast<int>(file.action())).name()),
                 file.bytes(), escape_text(file.path()));
    }
    request.set_cursor(reply.next_cursor());
  } while (request.cursor() != 0);
  return total;
}

Status run_dry_run(const RulesOptions& options, const pb::RuleSet& rules,
                   const ClusterView& cluster) {
  std::vector<std::future<Result<pb::RulePassResult>>> previews;
  previews.reserve(cluster.get_shard_count());
  for (ShardId shard = 0; shard < cluster.get_shard_count(); ++shard) {
    previews.push_back(
        std::async(std::launch::async, preview_shard, std::cref(options), std::cref(rules), shard));
  }
  pb::RulePassResult total;
  std::vector<std::vector<pb::TierHistogram>> histograms(rules.watermarks_size());
  for (auto& preview : previews) {
    const pb::RulePassResult result = TRY(preview.get());
    add_result(total, result);
    for (int index = 0; index < rules.watermarks_size(); ++index) {
      histograms[index].push_back(result.histograms(index));
    }
  }
  for (int index = 0; index < rules.watermarks_size(); ++index) {
    const pb::Watermark& watermark = rules.watermarks(index);
    const TierSpace space = get_tier_space(cluster, watermark.tier());
    if (!space.has_reached(watermark.high())) continue;
    edit_element(total.mutable_selected(), rules.rules_size() + index) =
        plan_eviction(histograms[index], 0, space.scale_total(watermark.low())).expected_count;
  }
  std::optional<Json> document;
  if (options.is_json) {
    document = Json{{"files", total.file_count()}, {"explicit_files", total.explicit_file_count()}};
  } else {
    fmt::print("Evaluated {} files, {} of them with an explicit policy. Nothing was changed.\n",
               total.file_count(), total.explicit_file_count());
  }
  print_actions(rules, cluster, {{"would_move", total.selected()}}, document);
  return {};
}

constexpr const char* kPatternCharacters = "*?[\\";

/// Rules match a file's real path, so a `directory` whose literal part has a link matches nothing.
Status check_symbolic_links(const pb::Rule& rule, const std::string& directory,
                            std::filesystem::path path) {
  for (const auto& name : std::filesystem::path(directory).relative_path()) {
    if (name.native().find_first_of(kPatternCharacters) != std::string::npos) break;
    std::error_code error;
    const std::filesystem::path target = std::filesystem::read_symlink(path /= name, error);
    if (error) continue;
    return make_error(
        ErrorCode::kInvalidArgument,
        "rule '{}': key 'directory': {} is a symbolic link to {}; name the real directory",
        escape_text(rule.name()), escape_text(path.native()), escape_text(target.native()));
  }
  return {};
}

/// Refuses a path through the mount point, and warns of a literal directory that does not exist
/// yet.
Status check_directories(const pb::RuleSet& rules, const std::filesystem::path& root) {
  for (const pb::Rule& rule : rules.rules()) {
    for (const std::string& directory : rule.directories()) {
      std::error_code error;
      // Such a rule would match nothing, and a later rule would move the files that it should keep.
      if ((directory + "/").starts_with(root.native() + "/") &&
          !std::filesystem::exists(root.native() + root.native(), error)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "rule '{}': key 'directory': '{}' must not start with the mount point {}",
                          escape_text(rule.name()), escape_text(directory), root.native());
      }
      TRY(check_symbolic_links(rule, directory, root));
      if (directory.find_first_of(kPatternCharacters) != std::string::npos) continue;
      if (std::filesystem::symlink_status(root.native() + directory, error).type() ==
          std::filesystem::file_type::directory) {
        continue;
      }
      fmt::print(stderr, "exnode: warning: rule '{}': {} is not a directory\n",
                 escape_text(rule.name()), escape_text(root.native() + directory));
    }
  }
  return {};
}

Status apply_rules(const RulesOptions& options) {
  pb::RulesDocument document;
  document.set_text(TRY(read_file(options.file)));
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto cluster = TRY(client.fetch_cluster());
  *document.mutable_rule_set() = TRY(parse_rules(document.text(), options.file, *cluster));
  TRY(check_directories(document.rule_set(), client.get_mount_point()));
  if (options.is_dry_run) return run_dry_run(options, document.rule_set(), *cluster);
  const pb::RuleSet rules = TRY(client.call(op::kSetRules, kRootShard, document));
  if (options.is_json) {
    print_json({{"version", rules.version()}});
    return {};
  }
  fmt::print("Applied {} rules and {} watermarks. scan_interval is {}, and min_residence {}.\n",
             rules.rules_size(), rules.watermarks_size(),
             format_duration(Duration(rules.scan_interval_ns())),
             format_duration(Duration(rules.min_residence_ns())));
  return {};
}

Status clear_rules(const RulesOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const pb::RuleSet rules = TRY(client.call(op::kSetRules, kRootShard, {}));
  if (options.is_json) print_json({{"version", rules.version()}});
  return {};
}

Status show_rules(const RulesOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const pb::RulesDocument document = TRY(client.call(op::kGetRules, kRootShard, {}));
  if (options.is_json) {
    print_json({{"version", document.rule_set().version()}, {"text", document.text()}});
  } else {
    fmt::print("{}", document.text().empty() ? "# No rules are applied.\n" : document.text());
  }
  return {};
}

Status print_rule_status(const RulesOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  const auto cluster = TRY(client.fetch_cluster());
  const pb::RuleSet& rules = cluster->get_map().rule_set();
  pb::RulePassResult total;
  FileCounts moved;
  pb::FileCount backlog;
  Duration pass_duration{};
  uint32_t evaluated_shard_count = 0;
  std::set<std::string> delays;
  for (ShardId shard = 0; shard < cluster->get_shard_count(); ++shard) {
    const auto status = client.call(op::kGetRuleStatus, shard, {}, kStatusTimeout);
    if (!status) delays.insert(fmt::format("shard {} does not answer", shard));
    if (status) add_count(backlog, status->backlog().files(), status->backlog().bytes());
    if (!status || status->rules_version() != rules.version()) continue;
    const pb::RulePassResult& pass = status->last_pass();
    evaluated_shard_count += status->pass_count() > 0 ? 1 : 0;
    add_result(total, pass);
    add_counts(moved, status->moved());
    pass_duration = std::max(pass_duration, Duration(pass.end_time_ns() - pass.start_time_ns()));
    if (!pass.delay_reason().empty()) delays.insert(escape_text(pass.delay_reason()));
  }
  std::optional<Json> document;
  if (options.is_json) {
    document = Json{{"version", rules.version()},
                    {"shards", cluster->get_shard_count()},
                    {"evaluated_shards", evaluated_shard_count},
                    {"files", total.file_count()},
                    {"explicit_files", total.explicit_file_count()},
                    {"pass_seconds", get_seconds(pass_duration)},
                    {"backlog", convert_count(backlog)},
                    {"delays", delays}};
  } else if (!has_rules(rules)) {
    fmt::print("No rules are applied. Backlog: {}.\n", format_count(backlog));
    return {};
  } else {
    fmt::print("Last pass: {} files ({} explicit) in {}, on {} of {} shards. Backlog: {}.\n",
               total.file_count(), total.explicit_file_count(), format_duration(pass_duration),
               evaluated_shard_count, cluster->get_shard_count(), format_count(backlog));
    for (const std::string& delay : delays) fmt::print("Delayed: {}.\n", delay);
  }
  print_actions(rules, *cluster, {{"moved", moved}, {"deferred", total.deferred()}}, document);
  return {};
}

}  // namespace

void add_rules_command(CLI::App& app) {
  auto options = std::make_shared<RulesOptions>();
  auto& command = *app.add_subcommand("rules", "Move files between tiers by rules");
  command.group("Operations")->require_subcommand(1);
  command.footer("Examples:\n  exnode rules apply rules.toml --dry-run\n  exnode rules status");
  const auto add_subcommand = [&](const char* name, const char* help, auto action) -> CLI::App& {
    auto& subcommand = *command.add_subcommand(name, help);
    add_mount_option(subcommand, options->mount_path);
    add_json_flag(subcommand, options->is_json);
    set_action(subcommand, [options, action] { return action(*options); });
    return subcommand;
  };
  auto& apply = add_subcommand("apply", "Replace the rules with a file's (root only)", apply_rules);
  apply.add_option("FILE", options->file, "A TOML file; see docs/rules.md")->required();
  auto* dry_run = apply.add_flag("--dry-run", options->is_dry_run,
                                 "Only count the files and bytes that each rule would move");
  apply
      .add_flag("--list", options->lists_files, "Also print the rule, bytes and path of each file")
      ->needs(dry_run)
      ->excludes("--json");
  add_subcommand("show", "Print the applied file", show_rules);
  add_subcommand("status", "Show what each rule has moved, and any delay", print_rule_status);
  add_explain_command(command);
  add_subcommand("clear", "Remove all rules; files keep their policies (root only)", clear_rules);
}

}  // namespace exnode::cli
