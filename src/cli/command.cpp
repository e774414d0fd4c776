#include "cli/command.h"

#include "common/units.h"

namespace exnode::cli {
namespace {

template <typename Value>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Value& value,
                               Result<Value> (*parse)(std::string_view), const std::string& help) {
  const auto store_value = [&value, name, parse](const std::string& text) {
    const auto parsed = parse(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    value = *parsed;
  };
  return command.add_option_function<std::string>(name, store_value, help);
}

}  // namespace

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    const Status status = action();
    if (status) return;
    fmt::print(stderr, "exnode: {}\n", status.error());
    throw CLI::RuntimeError(status.error().code == ErrorCode::kInvalidArgument ? 2 : 1);
  });
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& help) {
  return add_parsed_option(command, name, value, parse_duration, help)
      ->type_name("DURATION")
      ->default_str(format_duration(value));
}

CLI::Option* add_bytes_option(CLI::App& command, const std::string& name, uint64_t& value,
                              Result<uint64_t> (*parse)(std::string_view),
                              const std::string& help) {
  return add_parsed_option(command, name, value, parse, help)
      ->type_name(parse == parse_byte_rate ? "RATE" : "SIZE");
}

void add_json_flag(CLI::App& command, bool& is_json) {
  command.add_flag("--json", is_json, "Print the result as JSON");
}

void add_mount_option(CLI::App& command, std::string& mount_path) {
  mount_path = ".";
  command
      .add_option("--mount", mount_path, "Any path on the mount; default: the current directory")
      ->type_name("PATH");
}

}  // namespace exnode::cli
