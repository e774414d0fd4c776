#include "cli/command.h"
#include "rpc/credentials.h"

namespace exnode::cli {
namespace {

struct IssueOptions {
  std::string authority_directory;
  std::string output_directory;
  std::string name;
  std::string role;
};

Status issue_credentials(const IssueOptions& options) {
  std::error_code error;
  if (std::filesystem::equivalent(options.authority_directory, options.output_directory, error)) {
    return make_error(ErrorCode::kInvalidArgument, "OUTPUT_DIR would overwrite the CA's key");
  }
  const rpc::Role role = TRY(rpc::parse_role(options.role));
  const rpc::KeyPair authority = TRY(rpc::load_key_pair(options.authority_directory));
  const rpc::KeyPair key_pair = TRY(rpc::issue_certificate(authority, options.name, role));
  return rpc::save_credentials(options.output_directory, authority, key_pair);
}

}  // namespace

void add_certificate_command(CLI::App& app) {
  auto& command = *app.add_subcommand("certificate", "Manage the certificates of daemons");
  command.group("Set-up")->require_subcommand(1);

  auto options = std::make_shared<IssueOptions>();
  auto& issue = *command.add_subcommand("issue", "Write the credentials_dir of one daemon");
  issue.footer(
      "Example:\n  exnode certificate issue /root/exnode-ca keys --name ssd7 --role depot");
  issue.add_option("AUTHORITY_DIR", options->authority_directory, "From `exnode init`")->required();
  issue.add_option("OUTPUT_DIR", options->output_directory, "Receives three PEM files")->required();
  issue.add_option("--name", options->name, "The daemon's name")->required();
  issue.add_option("--role", options->role, "meta, depot, migrator, mount or admin")->required();
  set_action(issue, [options] { return issue_credentials(*options); });
}

}  // namespace exnode::cli
