#include "cli/command.h"
#include "cli/output.h"
#include "common/text.h"
#include "mount/control/control_client.h"
#include "protocol/operations/security.h"
#include "rpc/credentials.h"

namespace exnode::cli {
namespace {

struct IssueOptions {
  std::string authority_directory;
  std::string output_directory;
  std::string name;
  std::string role;
  std::string trusted_file;
  bool can_administer = false;
};

struct CertificateOptions {
  std::string directory;
  std::string serial;
  std::string mount_path;
  bool is_undo = false;
  bool is_json = false;
};

Result<rpc::Identity> load_identity(const std::filesystem::path& directory) {
  return rpc::parse_identity(TRY(rpc::load_key_pair(directory)).certificate_pem);
}

/// Only a CA's certificate states no role.
bool is_authority(const std::filesystem::path& directory) {
  const auto key_pair = rpc::load_key_pair(directory);
  if (!key_pair) return false;
  const auto identity = rpc::parse_identity(key_pair->certificate_pem);
  return !identity && identity.error().code == ErrorCode::kPermissionDenied;
}

Status issue_credentials(const IssueOptions& options) {
  if (is_authority(options.output_directory)) {
    return make_error(ErrorCode::kInvalidArgument, "OUTPUT_DIR {} holds a CA's key",
                      options.output_directory);
  }
  const rpc::Role role = TRY(rpc::parse_role(options.role));
  if (options.can_administer && role != rpc::Role::kMount) {
    return make_error(ErrorCode::kInvalidArgument, "--administer needs --role mount");
  }
  rpc::KeyPair authority = TRY(rpc::load_key_pair(options.authority_directory));
  if (!is_authority(options.authority_directory)) {
    return make_error(ErrorCode::kInvalidArgument, "AUTHORITY_DIR {} holds no CA",
                      options.authority_directory);
  }
  const rpc::KeyPair key_pair = TRY(rpc::issue_certificate(
      authority, {.name = options.name, .role = role, .can_administer = options.can_administer}));
  const auto previous = load_identity(options.output_directory);
  if (previous && previous->can_administer && !options.can_administer) {
    fmt::print(stderr,
               "The replaced certificate had the administration right; --administer keeps it.\n");
  }
  if (!options.trusted_file.empty())
    authority.certificate_pem += TRY(read_file(options.trusted_file));
  return rpc::save_credentials(options.output_directory, authority, key_pair);
}

Status create_authority(const CertificateOptions& options) {
  const std::filesystem::path directory = options.directory;
  if (exists(directory) && !is_empty(directory)) {
    return make_error(ErrorCode::kConflict, "{} is not empty", directory.native());
  }
  const rpc::KeyPair authority = TRY(rpc::create_authority());
  return rpc::save_credentials(directory, authority, authority);
}

Status show_certificate(const CertificateOptions& options) {
  const auto identity = TRY(load_identity(options.directory));
  const std::string name = escape_text(identity.name);
  const std::string role(rpc::get_role_name(identity.role));
  const std::string serial = rpc::format_serial(identity.serial);
  options.is_json ? print_json({{"name", name},
                                {"role", role},
                                {"serial", serial},
                                {"administer", identity.can_administer}})
                  : print_table({{"name", name},
                                 {"role", role},
                                 {"serial", serial},
                                 {"administer", identity.can_administer ? "yes" : "no"}});
  return {};
}

Status revoke_certificate(const CertificateOptions& options) {
  pb::RevokeCertificateRequest request;
  request.set_serial(TRY(rpc::parse_serial(options.serial)));
  request.set_is_revoked(!options.is_undo);
  auto client = TRY(mount::ControlClient::connect(options.mount_path));
  TRY(client.call(op::kRevokeCertificate, kRootShard, request));
  return {};
}

void add_rotation_commands(CLI::App& command) {
  auto options = std::make_shared<CertificateOptions>();
  auto& show =
      *command.add_subcommand("show", "Print a certificate's name, role and serial number");
  show.add_option("DIR", options->directory, "A credentials_dir")->required();
  add_json_flag(show, options->is_json);
  set_action(show, [options] { return show_certificate(*options); });

  auto& revoke = *command.add_subcommand("revoke", "Refuse one certificate (root only)");
  revoke.add_option("SERIAL", options->serial, "From `exnode certificate show`")->required();
  revoke.add_flag("--undo", options->is_undo, "Accept the certificate again");
  add_mount_option(revoke, options->mount_path);
  set_action(revoke, [options] { return revoke_certificate(*options); });

  auto& create =
      *command.add_subcommand("create-authority", "Create a CA to replace the current one");
  create.add_option("AUTHORITY_DIR", options->directory, "A new directory")->required();
  set_action(create, [options] { return create_authority(*options); });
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
  issue.add_option("--role", options->role, "meta, depot, migrator, archiver, mount or admin")
      ->required();
  issue.add_flag("--administer", options->can_administer,
                 "Let root on this mount administer the cluster");
  issue
      .add_option("--also-trust", options->trusted_file,
                  "Another CA's ca.pem, during a change of CA")
      ->type_name("FILE");
  set_action(issue, [options] { return issue_credentials(*options); });
  add_rotation_commands(command);
}

}  // namespace exnode::cli
