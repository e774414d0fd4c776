#include "cli/command_line.h"

#include <spdlog/spdlog.h>

#include <span>

#include "cli/command.h"
#include "cli/outage_watchdog.h"
#include "common/logging.h"
#include "common/text.h"
#include "mount/control/control_client.h"

namespace exnode::cli {
namespace {

/// Marks an argument as plain text for CLI11. No real argument contains this character.
constexpr char kLiteralPrefix = '\0';

/// Returns the arguments in the reverse order that CLI11 takes. It would read "[a,b]" as a list and
/// "++" as the end of a subcommand, and it ends a subcommand at "--" after its first path.
std::vector<std::string> mark_literal_arguments(std::span<char*> arguments) {
  std::vector<std::string> marked_arguments;
  bool is_after_options = false;
  for (const std::string argument : arguments) {
    if (argument == "--" && !std::exchange(is_after_options, true)) continue;
    const bool is_literal = is_after_options || argument == "++" || argument.starts_with('[');
    marked_arguments.push_back(is_literal ? kLiteralPrefix + argument : argument);
  }
  std::ranges::reverse(marked_arguments);
  return marked_arguments;
}

std::string remove_literal_prefix(std::string argument) {
  if (argument.starts_with(kLiteralPrefix)) argument.erase(0, 1);
  return argument;
}

/// Returns the parsed subcommands of `app`, such as "job list".
std::string get_command_name(const CLI::App& app) {
  const CLI::App& command = *app.get_subcommands().front();
  if (command.get_subcommands().empty()) return command.get_name();
  return command.get_name() + " " + get_command_name(command);
}

/// Removes kLiteralPrefix from each value, and the leading zeros that CLI11 would read as octal.
void normalize_option_values(CLI::App& command) {
  const auto remove_leading_zeros = [](std::string& text) -> std::string {
    if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) {
      return fmt::format("'{}' is not a whole number in decimal digits", escape_text(text));
    }
    text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
    return {};
  };
  for (CLI::Option* option : command.get_options()) {
    if (option->get_type_name().starts_with("UINT") || option->get_type_name().starts_with("INT")) {
      option->transform(CLI::Validator(remove_leading_zeros, ""));
    }
    option->transform(remove_literal_prefix);  // The last transformation that is added runs first.
  }
  for (CLI::App* subcommand : command.get_subcommands(std::function<bool(CLI::App*)>())) {
    normalize_option_values(*subcommand);
  }
}

}  // namespace

int run_command_line(int argument_count, char** arguments) {
  CHECK(configure_logging("exnode", {}));
  spdlog::set_level(spdlog::level::err);

  CLI::App app("A distributed POSIX file system whose files change coding and tier under live I/O.",
               "exnode");
  app.set_version_flag("--version", "exnode " EXNODE_VERSION);
  app.footer(
      "Example:\n"
      "  exnode cluster up /var/tmp/demo\n"
      "  cp -r /usr/include /var/tmp/demo/mnt0/\n"
      "  exnode migrate /var/tmp/demo/mnt0/include --policy capacity --recursive --wait\n"
      "  exnode cluster down /var/tmp/demo");
  app.require_subcommand(1);
  add_migrate_command(app);
  add_policy_command(app);
  add_copy_commands(app);
  add_show_command(app);
  add_job_command(app);
  add_trash_command(app);
  add_snapshot_command(app);
  add_usage_command(app);
  add_quota_command(app);
  add_project_command(app);
  add_locks_command(app);
  add_status_command(app);
  add_rules_command(app);
  add_top_command(app);
  add_limit_command(app);
  add_changes_command(app);
  add_fsck_command(app);
  add_maintenance_command(app);
  add_client_command(app);
  add_key_command(app);
  add_cluster_command(app);
  add_init_command(app);
  add_certificate_command(app);
  add_meta_command(app);
  add_depot_command(app);
  add_migrator_command(app);
  add_archiver_command(app);
  add_mount_command(app);
  add_manual_commands(app);
  normalize_option_values(app);
  mount::ControlClient::set_connect_observer([&app](const std::filesystem::path& path) {
    start_outage_watchdog(get_command_name(app), path);
  });

  try {
    app.parse(mark_literal_arguments(std::span(arguments, argument_count).subspan(1)));
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    // CLI11 reports a mistyped subcommand as a missing one.
    const auto unknown_arguments = app.remaining(/*recurse=*/true);
    if (error.get_exit_code() != 0 && !unknown_arguments.empty()) {
      fmt::print(stderr,
                 "exnode: unexpected argument '{}'\nRun with --help for more information.\n",
                 escape_text(remove_literal_prefix(unknown_arguments.front())));
      return 2;
    }
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    // fmt::print would throw again if standard error is a file on a full disk.
    std::fprintf(stderr, "exnode: %s\n", error.what());
    return 1;
  }
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return 0;
  std::perror("exnode: cannot write to standard output");
  return 1;
}

}  // namespace exnode::cli
