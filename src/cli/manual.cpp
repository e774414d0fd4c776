// Derives the man page and shell completion from the command tree, so that neither can drift.

#include <absl/strings/str_replace.h>

#include "cli/command.h"

namespace exnode::cli {
namespace {

std::vector<const CLI::App*> list_subcommands(const CLI::App& command) {
  return command.get_subcommands([](const CLI::App* child) {
    return !child->get_name().empty() && !child->get_group().empty();
  });
}

std::vector<const CLI::Option*> list_options(const CLI::App& command) {
  auto options = command.get_options();
  // An option group is a subcommand without a name.
  for (const CLI::App* group :
       command.get_subcommands([](const CLI::App* child) { return child->get_name().empty(); })) {
    std::ranges::copy(group->get_options(), std::back_inserter(options));
  }
  return options;
}

std::string escape_roff(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"\n", "\n\\&"}});
}

void print_manual_section(const CLI::App& command, const std::string& path) {
  fmt::print(".SS {}\n{}.\n", path, escape_roff(command.get_description()));
  for (const CLI::Option* option : list_options(command)) {
    if (option->check_lname("help")) continue;
    const std::string& default_value = option->get_default_str();
    fmt::print(".TP\n.B {}\n{}{}\n", escape_roff(option->get_name(false, true)),
               escape_roff(option->get_description()),
               default_value.empty() ? "" : " (default: " + default_value + ")");
  }
  if (!command.get_footer().empty() && command.get_footer() != command.get_parent()->get_footer()) {
    fmt::print(".PP\n.nf\n{}\n.fi\n", escape_roff(command.get_footer()));
  }
  for (const CLI::App* child : list_subcommands(command)) {
    print_manual_section(*child, path + " " + child->get_name());
  }
}

Status print_manual(const CLI::App& app) {
  fmt::print(
      ".TH EXNODE 1 \"\" \"exnode {}\"\n.SH NAME\nexnode \\- distributed POSIX file system with "
      "live tiering\n.SH SYNOPSIS\n.B exnode\n.I COMMAND\n[\\fIOPTIONS\\fR]\n.SH DESCRIPTION\n{}\n"
      ".PP\n.nf\n{}\n.fi\n.SH COMMANDS\n",
      EXNODE_VERSION, escape_roff(app.get_description()), escape_roff(app.get_footer()));
  for (const CLI::App* child : list_subcommands(app)) {
    print_manual_section(*child, "exnode " + child->get_name());
  }
  fmt::print(
      ".SH EXIT STATUS\n0 on success, 1 on failure, 2 on invalid usage.\n"
      ".SH SEE ALSO\n/usr/share/doc/exnode/README.md\n");
  return {};
}

/// The last of `words` is the one being typed.
Status print_completions(const CLI::App& app, const std::vector<std::string>& words) {
  const CLI::App* command = &app;
  for (size_t index = 0; index + 1 < words.size(); ++index) {
    for (const CLI::App* child : list_subcommands(*command)) {
      if (child->get_name() == words[index]) command = child;
    }
  }
  const std::string prefix = words.empty() ? "" : words.back();
  for (const CLI::App* child : list_subcommands(*command)) {
    if (child->get_name().starts_with(prefix)) fmt::print("{}\n", child->get_name());
  }
  if (!prefix.starts_with('-')) return {};
  for (const CLI::Option* option : list_options(*command)) {
    for (const std::string& name : option->get_lnames()) {
      if (("--" + name).starts_with(prefix)) fmt::print("--{}\n", name);
    }
  }
  return {};
}

}  // namespace

void add_manual_commands(CLI::App& app) {
  set_action(*app.add_subcommand("manual", "Print the man page")->group(""),
             [&app] { return print_manual(app); });
  auto words = std::make_shared<std::vector<std::string>>();
  auto& complete = *app.add_subcommand("complete", "Print shell completions")->group("");
  complete.add_option("WORD", *words);
  set_action(complete, [&app, words] { return print_completions(app, *words); });
}

}  // namespace exnode::cli
