#include "cli/rule_report.h"

#include <sys/stat.h>

#include "cli/metadata_health.h"
#include "cli/mount_access.h"
#include "common/text.h"
#include "common/units.h"
#include "exnode/rule_choice.h"
#include "protocol/operations/rule_report.h"
#include "protocol/operations/work.h"

namespace exnode::cli {
namespace {

constexpr Duration kBacklogTimeout = 1s;

struct ExplainOptions {
  std::string path;
  bool is_json = false;
};

/// Returns the `reason` of the JSON output, and its sentence.
std::pair<std::string, std::string> describe_reason(const pb::RuleInput& input) {
  const pb::Inode& file = input.inode();
  const std::string age =
      format_duration(Duration(std::max<int64_t>(input.time_ns() - file.rule_time_ns(), 0)));
  if (file.is_policy_explicit()) {
    return {"explicit",
            "`policy set` or `migrate` chose it, for the file or its directory; `policy unset` "
            "hands it to the rules"};
  }
  if (file.rule_time_ns() == 0 && file.policy_epoch() != 0)
    return {"unset", "it was chosen explicitly, and then handed to the rules"};
  if (file.rule_time_ns() == 0) return {"inherited", "the file inherited it from its directory"};
  if (file.is_evicted())
    return {"watermark", fmt::format("a watermark evicted the file from a full tier {} ago", age)};
  return {"rule", fmt::format("a rule moved the file {} ago", age)};
}

std::string describe_work(const pb::FileWork& work) {
  if (work.state() == pb::FileWork::STATE_NONE) return "none";
  return work.state() == pb::FileWork::STATE_PAUSED ? "paused" : "queued";
}

Status explain_file(const ExplainOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.path));
  pb::GetRuleInputRequest request;
  request.set_inode(TRY(client.resolve_inode(options.path)));
  const pb::RuleInput input =
      TRY(client.call(op::kGetRuleInput, get_shard(request.inode()), request));
  const pb::Inode& file = input.inode();
  if (!S_ISREG(file.mode())) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} is not a regular file, so rules never move it; `exnode usage` summarizes a directory",
        escape_text(options.path));
  }
  pb::GetFileWorkRequest work_request;
  work_request.set_inode(file.id());
  const pb::FileWork work = TRY(client.call(op::kGetFileWork, get_shard(file.id()), work_request));
  const auto cluster = TRY(client.fetch_cluster());
  const pb::RuleSet& rules = input.rule_set();
  const pb::Policy* policy = cluster->find_policy(file.policy());
  const auto [reason, reason_text] = describe_reason(input);
  const auto get_rule_name = [&](const RuleChoice& choice) {
    return escape_text(rules.rules(choice.rule_index).name());
  };
  Json document{{"inode", file.id()},
                {"policy", get_policy_name(*cluster, file.policy())},
                {"tier", policy != nullptr ? policy->tier() : "unknown"},
                {"reason", reason},
                {"migration", describe_work(work)},
                {"matching_rule", nullptr},
                {"next_move", nullptr},
                {"watermark", nullptr}};
  std::vector<Row> rows{
      {"policy", fmt::format("{}, on tier {}", document["policy"].get<std::string>(),
                             document["tier"].get<std::string>())},
      {"because", reason_text},
      {"migration", describe_work(work)}};

  const RuleChoice choice =
      choose_rule(rules, file, input.time_ns(), [&] { return input.directory_mask(); }).value();
  const bool is_managed = !file.is_policy_explicit();
  if (is_managed && choice.rule_index < rules.rules_size()) {
    document["matching_rule"] = get_rule_name(choice);
    rows.push_back(
        {"matches now", fmt::format("rule '{}'{}", get_rule_name(choice),
                                    choice.policy == 0 ? ", which leaves the file alone" : "")});
  }
  if (const auto move =
          predict_rule_move(rules, file, input.directory_mask(), input.time_ns(), *cluster)) {
    const Duration delay(move->time_ns - input.time_ns());
    const std::string target = get_policy_name(*cluster, move->choice.policy);
    document["next_move"] = {{"rule", get_rule_name(move->choice)},
                             {"policy", target},
                             {"due_in_seconds", get_seconds(delay)}};
    rows.push_back(
        {"next move", fmt::format("to {} by rule '{}', {}", target, get_rule_name(move->choice),
                                  delay == Duration::zero()
                                      ? "due now; `exnode rules status` shows any delay"
                                      : fmt::format("due in {} unless the file is used or renamed",
                                                    format_duration(delay)))});
  } else {
    rows.push_back({"next move", has_rules(rules) ? "no rule moves the file while it stays as it is"
                                                  : "none; no rules are applied"});
  }
  if (const int index = policy != nullptr ? find_watermark(rules, *policy) : -1;
      index >= 0 && is_managed && choice.policy != 0) {
    const pb::Watermark& watermark = rules.watermarks(index);
    const std::string target = get_policy_name(*cluster, watermark.policy());
    document["watermark"] = {{"high", watermark.high()}, {"policy", target}};
    rows.push_back(
        {"watermark", fmt::format("once tier {} is {:g}% full, its coldest files move to {}",
                                  watermark.tier(), 100 * watermark.high(), target)});
  }
  options.is_json ? print_json(document) : print_table(rows);
  return {};
}

/// Changes of under 5% are noise. Bytes decide, and files only if those are steady.
std::string classify_trend(const pb::RuleBacklog& backlog) {
  if (backlog.is_queue_full()) return "full";
  if (backlog.current().files() == 0) return "empty";
  for (const auto get_count : {&pb::FileCount::bytes, &pb::FileCount::files}) {
    const auto current = static_cast<double>((backlog.current().*get_count)());
    const auto earlier = static_cast<double>((backlog.earlier().*get_count)());
    if (current > 1.05 * earlier) return "growing";
    if (current < 0.95 * earlier) return "shrinking";
  }
  return "steady";
}

}  // namespace

void add_explain_command(CLI::App& rules_command) {
  auto options = std::make_shared<ExplainOptions>();
  auto& command = *rules_command.add_subcommand(
      "explain", "Say why a file has its policy, and when it will move");
  command.add_option("PATH", options->path, "A file that you own")->required();
  add_json_flag(command, options->is_json);
  set_action(command, [options] { return explain_file(*options); });
}

RuleBacklogReport fetch_rule_backlog(mount::ControlClient& client, const ClusterView& cluster) {
  if (!has_rules(cluster.get_map().rule_set())) return {};
  pb::RuleBacklog total;
  const std::vector<ShardId> shards = list_available_shards(cluster.get_shard_count(), {});
  const auto backlogs = client.call_shards(op::kGetRuleBacklog, shards, {}, kBacklogTimeout);
  for (const ShardId shard : shards) {
    const auto& backlog = backlogs[shard];
    if (!backlog) return {fmt::format("unknown: shard {} does not answer", shard)};
    add_count(*total.mutable_current(), backlog->current().files(), backlog->current().bytes());
    add_count(*total.mutable_earlier(), backlog->earlier().files(), backlog->earlier().bytes());
    total.set_period_ms(std::max(total.period_ms(), backlog->period_ms()));
    total.set_is_queue_full(total.is_queue_full() || backlog->is_queue_full());
  }
  const std::string trend = classify_trend(total);
  const Duration period = total.period_ms() * 1ms;
  std::string text = fmt::format("{} files ({}) to move", total.current().files(),
                                 format_byte_count(total.current().bytes()));
  if (trend == "full") {
    text += "; the queue is full, so the rules select files faster than migrators move them";
  } else if (trend != "empty") {
    text += fmt::format(", {}: {} files ({}) {} ago", trend, total.earlier().files(),
                        format_byte_count(total.earlier().bytes()), format_duration(period));
  }
  return {text,
          {{"trend", trend},
           {"files", total.current().files()},
           {"bytes", total.current().bytes()},
           {"earlier_files", total.earlier().files()},
           {"earlier_bytes", total.earlier().bytes()},
           {"period_seconds", get_seconds(period)}}};
}

}  // namespace exnode::cli
