#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "common/error.h"
#include "rpc/revocation_list.h"
#include "rpc/role.h"

struct ssl_ctx_st;

namespace exnode::rpc {

/// What a certificate of the cluster CA states about its holder.
struct Identity {
  std::string name;
  Role role = Role::kMount;
  uint64_t serial = 0;          ///< Random and unique; identifies the certificate for revocation.
  bool can_administer = false;  ///< Root on this mount may change the cluster.
};

/// Returns 16 hexadecimal digits.
std::string format_serial(uint64_t serial);
Result<uint64_t> parse_serial(std::string_view text);

/// A certificate and its private key in PEM format.
struct KeyPair {
  std::string certificate_pem;
  std::string key_pem;
};

/// Creates the self-signed CA of a new cluster.
Result<KeyPair> create_authority();

/// Issues a certificate signed by `authority`. The name has 1 to 64 bytes; serial 0 selects a new
/// one.
Result<KeyPair> issue_certificate(const KeyPair& authority, const Identity& identity);

/// Returns what the first certificate of `certificate_pem` states.
Result<Identity> parse_identity(const std::string& certificate_pem);

/// Writes ca.pem, certificate.pem and key.pem (mode 0600) into `directory`, which it creates. To
/// store the CA itself, pass it as both `authority` and `key_pair`.
Status save_credentials(const std::filesystem::path& directory, const KeyPair& authority,
                        const KeyPair& key_pair);

/// Reads certificate.pem and key.pem from `directory`.
Result<KeyPair> load_key_pair(const std::filesystem::path& directory);

/// A process's certificate, its key, the CAs that it trusts and the servers that it refuses. Cheap
/// to copy; thread-safe.
class Credentials {
 public:
  /// Reads ca.pem, certificate.pem and key.pem from `directory`, now and for each new connection,
  /// and revoked_serials once.
  static Result<Credentials> load(const std::filesystem::path& directory);
  /// `authority_pem` holds one or more certificates.
  static Result<Credentials> create(const std::string& authority_pem, const KeyPair& key_pair);
  /// Issues a certificate and uses it without storing it.
  static Result<Credentials> issue(const KeyPair& authority, const std::string& name, Role role);

  /// Returns that of the first certificate. A later one has the same name and role.
  const Identity& get_identity() const { return identity_; }
  // These use the directory's current files, or the last usable ones.
  Identity get_current_identity() const;
  std::shared_ptr<ssl_ctx_st> get_tls_context() const;
  /// Returns the list that all copies share. Every Channel refuses the servers on it.
  RevocationList& get_revocations() const { return *revocations_; }

 private:
  struct Source;

  Credentials(std::shared_ptr<ssl_ctx_st> tls_context, Identity identity)
      : tls_context_(std::move(tls_context)), identity_(std::move(identity)) {}

  std::shared_ptr<ssl_ctx_st> tls_context_;
  Identity identity_;
  std::shared_ptr<Source> source_;  ///< Null unless loaded from a directory.
  std::shared_ptr<RevocationList> revocations_ = std::make_shared<RevocationList>();
};

}  // namespace exnode::rpc
