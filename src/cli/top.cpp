#include <unistd.h>

#include <thread>

#include "cli/quota_subjects.h"
#include "common/text.h"
#include "common/units.h"
#include "protocol/operations/load.h"

namespace exnode::cli {
namespace {

struct TopOptions {
  std::string mount_path;
  uint32_t row_count = 10;
  std::string order = "operations";
  bool is_once = false;
  bool is_json = false;
};

constexpr Duration kRefreshInterval = 2s;

std::string format_byte_rate(double rate) {
  return format_byte_count(static_cast<uint64_t>(rate)) + "/s";
}

/// Returns `document` with the figures of `load`, and adds them to `rows` under `label`.
Json describe_load(const pb::LoadRow& load, Json document, const std::string& label,
                   std::vector<Row>& rows) {
  document.update({{"operations_per_second", load.operations_per_second()},
                   {"read_bytes_per_second", load.read_bytes_per_second()},
                   {"written_bytes_per_second", load.written_bytes_per_second()},
                   {"p99_seconds", load.p99_seconds()},
                   {"throttled", load.is_throttled()}});
  rows.push_back({label, fmt::format("{:.0f}", load.operations_per_second()),
                  format_byte_rate(load.read_bytes_per_second()),
                  format_byte_rate(load.written_bytes_per_second()),
                  fmt::format("{:.2f} ms", 1000 * load.p99_seconds()),
                  load.is_throttled() ? "throttled" : ""});
  return document;
}

void print_load(const pb::GetLoadReply& load, bool is_json) {
  Json document{{"users", Json::array()}, {"clients", Json::array()}, {"jobs", Json::array()}};
  std::vector<Row> rows;
  const auto add_header = [&](const char* title) {
    if (!rows.empty()) rows.emplace_back();
    rows.push_back({title, "OPERATIONS/S", "READ", "WRITTEN", "P99"});
  };
  add_header("CLUSTER");
  document["total"] = describe_load(load.total(), Json::object(), "(all)", rows);
  add_header("USER");
  for (const pb::LoadRow& row : load.users()) {
    const std::string name = get_user_name(row.uid());
    document["users"].push_back(
        describe_load(row, {{"uid", row.uid()}, {"name", name}}, name, rows));
  }
  add_header("CLIENT");
  for (const pb::LoadRow& row : load.clients()) {
    const std::string name = escape_text(row.name());
    document["clients"].push_back(describe_load(row, {{"name", name}}, name, rows));
  }
  if (!load.jobs().empty()) add_header("JOB");
  for (const pb::LoadRow& row : load.jobs()) {
    const std::string job = escape_text(row.name());
    document["jobs"].push_back(describe_load(row, {{"job", job}, {"uid", row.uid()}},
                                             fmt::format("{} ({})", job, get_user_name(row.uid())),
                                             rows));
  }
  is_json ? print_json(document) : print_table(rows);
}

Status run_top(const TopOptions& options) {
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  pb::GetLoadRequest request;
  request.set_row_count(options.row_count);
  if (options.order == "bytes") request.set_order(pb::GetLoadRequest::ORDER_BYTES);
  const bool clears_screen = !options.is_once && !options.is_json && isatty(STDOUT_FILENO) != 0;
  for (;; std::this_thread::sleep_for(kRefreshInterval)) {
    const auto load = TRY(client.call(op::kGetLoad, kRootShard, request));
    if (clears_screen) fmt::print("\x1b[H\x1b[2J");
    print_load(load, options.is_json);
    if (options.is_once) return {};
    if (!options.is_json) fmt::print("\n");
    if (std::fflush(stdout) != 0) return make_system_error("write", "standard output");
  }
}

}  // namespace

void add_top_command(CLI::App& app) {
  auto options = std::make_shared<TopOptions>();
  auto& command =
      *app.add_subcommand("top", "Show the load by user, client and batch job (root only)");
  command.group("Operations")
      ->footer("The figures cover the last 3 seconds.\nExample:\n  exnode top --once --sort bytes");
  command.add_flag("--once", options->is_once, "Print one report instead of one every 2 seconds");
  command.add_option("--rows", options->row_count, "The rows of each table")
      ->check(CLI::Range(1U, op::kMaxLoadRowCount))
      ->capture_default_str();
  command.add_option("--sort", options->order, "What makes a row busy")
      ->transform(CLI::IsMember({"operations", "bytes"}, CLI::ignore_case))
      ->capture_default_str();
  add_mount_option(command, options->mount_path);
  add_json_flag(command, options->is_json);
  set_action(command, [options] { return run_top(*options); });
}

}  // namespace exnode::cli
