#include "rpc/credentials.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <mutex>

#include "common/file.h"
#include "common/random.h"
#include "common/text.h"
#include "rpc/openssl_support.h"

namespace exnode::rpc {
namespace {

using Bio = OpensslPointer<BIO, BIO_free>;
using Certificate = OpensslPointer<X509, X509_free>;
using PrivateKey = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;

/// RFC 5280's "no well-defined expiration date". A cluster's certificates are issued together, so
/// an expiry would stop all of it at once. Revocation ends a certificate.
constexpr const char* kNoExpiry = "99991231235959Z";
constexpr size_t kMaxNameSize = 64;  // The X.509 limit on a common name.
constexpr std::string_view kAdministratorTitle = "administrator";
constexpr const char* kAuthorityFile = "ca.pem";
constexpr const char* kCertificateFile = "certificate.pem";
constexpr const char* kKeyFile = "key.pem";
constexpr const char* kRevocationFile = "revoked_serials";

Bio open_text(const std::string& text) {
  return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string get_text(const Bio& bio) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(bio.get(), &data);
  return {data, static_cast<size_t>(size)};
}

Result<Certificate> parse_certificate(const std::string& pem) {
  Certificate certificate(PEM_read_bio_X509(open_text(pem).get(), nullptr, nullptr, nullptr));
  if (!certificate) return make_openssl_error(ErrorCode::kInvalidArgument, "invalid certificate");
  return certificate;
}

Result<PrivateKey> parse_key(const std::string& pem) {
  char empty_passphrase[] = "";  // Prevents a prompt on the terminal.
  PrivateKey key(PEM_read_bio_PrivateKey(open_text(pem).get(), nullptr, nullptr, empty_passphrase));
  if (!key) return make_openssl_error(ErrorCode::kInvalidArgument, "invalid private key");
  return key;
}

Status add_subject_field(X509* certificate, int field, std::string_view value) {
  if (X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(value.data()),
                                 static_cast<int>(value.size()), -1, 0) != 1) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "invalid certificate name");
  }
  return {};
}

std::string get_subject_field(const X509* certificate, int field) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field, -1);
  if (index < 0) return {};
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

void add_extension(X509* certificate, int type, const char* value) {
  const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, type, value));
  CHECK(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
}

bool add_authorities(SSL_CTX* context, const std::string& pem) {
  const Bio text = open_text(pem);
  while (const Certificate authority{PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr)}) {
    if (X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) != 1) return false;
  }
  // The end of the text is reported as an error too, and so is a cut within a certificate's header.
  const bool is_at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  ERR_clear_error();
  constexpr std::string_view kEndLine = "-----END CERTIFICATE-----";
  const size_t end_index = pem.rfind(kEndLine);
  return is_at_end && end_index != std::string::npos &&
         pem.find("\n-", end_index + kEndLine.size()) == std::string::npos;
}

/// Fails if the context's certificate has expired or is not from a CA that the context trusts.
Status check_own_chain(SSL_CTX* context) {
  const OpensslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  CHECK(verifier && X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context),
                                        SSL_CTX_get0_certificate(context), nullptr) == 1);
  if (X509_verify_cert(verifier.get()) == 1) return {};
  ERR_clear_error();
  return make_error(ErrorCode::kInvalidArgument, "{} is not valid under {}: {}", kCertificateFile,
                    kAuthorityFile,
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
}

int select_protocol(SSL* /*tls*/, const unsigned char** selected, unsigned char* selected_size,
                    const unsigned char* offered, unsigned offered_size, void* /*argument*/) {
  const std::string_view list(reinterpret_cast<const char*>(offered), offered_size);
  if (list != kPacedProtocolList && list != kControlProtocolList) return SSL_TLSEXT_ERR_NOACK;
  *selected = offered + 1;
  *selected_size = offered[0];
  return SSL_TLSEXT_ERR_OK;
}

struct UnsignedCertificate {
  Certificate certificate;
  PrivateKey key;
};

Result<UnsignedCertificate> prepare_certificate(std::string_view name) {
  UnsignedCertificate result{Certificate(X509_new()), PrivateKey(EVP_EC_gen("P-256"))};
  X509* certificate = result.certificate.get();
  CHECK(certificate != nullptr && result.key);
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_random_id());
  // Valid since the epoch, so that a host whose clock has jumped back still accepts its peers.
  ASN1_TIME_set(X509_getm_notBefore(certificate), 0);
  CHECK(ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), kNoExpiry) == 1);
  X509_set_pubkey(certificate, result.key.get());
  TRY(add_subject_field(certificate, NID_commonName, name));
  return result;
}

Result<KeyPair> sign_certificate(const UnsignedCertificate& subject, const X509* issuer,
                                 EVP_PKEY* issuer_key) {
  X509* certificate = subject.certificate.get();
  const Bio certificate_text(BIO_new(BIO_s_mem()));
  const Bio key_text(BIO_new(BIO_s_mem()));
  if (X509_check_private_key(issuer, issuer_key) != 1 ||
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) != 1 ||
      X509_sign(certificate, issuer_key, EVP_sha256()) <= 0 ||
      PEM_write_bio_X509(certificate_text.get(), certificate) != 1 ||
      PEM_write_bio_PrivateKey(key_text.get(), subject.key.get(), nullptr, nullptr, 0, nullptr,
                               nullptr) != 1) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "cannot sign the certificate");
  }
  return KeyPair{get_text(certificate_text), get_text(key_text)};
}

}  // namespace

Result<Identity> parse_identity(const X509* certificate) {
  Identity identity{.name = get_subject_field(certificate, NID_commonName)};
  const auto role = parse_role(get_subject_field(certificate, NID_organizationalUnitName));
  if (!role ||
      ASN1_INTEGER_get_uint64(&identity.serial, X509_get0_serialNumber(certificate)) != 1) {
    return make_error(ErrorCode::kPermissionDenied,
                      "certificate '{}' has no valid role or serial number", identity.name);
  }
  identity.role = *role;
  identity.can_administer = get_subject_field(certificate, NID_title) == kAdministratorTitle;
  return identity;
}

std::string format_serial(uint64_t serial) { return fmt::format("{:016x}", serial); }

Result<uint64_t> parse_serial(std::string_view text) {
  uint64_t serial = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), serial, 16);
  if (error == std::errc() && end == text.end()) return serial;
  return make_error(ErrorCode::kInvalidArgument,
                    "serial number '{}' is not up to 16 hexadecimal digits", escape_text(text));
}

Result<KeyPair> create_authority() {
  const auto authority =
      TRY(prepare_certificate(fmt::format("exnode CA {:016x}", generate_random_id())));
  add_extension(authority.certificate.get(), NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(authority.certificate.get(), NID_key_usage, "critical,keyCertSign");
  return sign_certificate(authority, authority.certificate.get(), authority.key.get());
}

Result<KeyPair> issue_certificate(const KeyPair& authority, const Identity& identity) {
  const std::string& name = identity.name;
  if (name.empty() || name.size() > kMaxNameSize) {
    return make_error(ErrorCode::kInvalidArgument, "certificate name '{}' must have 1 to {} bytes",
                      name, kMaxNameSize);
  }
  const Certificate issuer = TRY(parse_certificate(authority.certificate_pem));
  const PrivateKey issuer_key = TRY(parse_key(authority.key_pem));
  const auto subject = TRY(prepare_certificate(name));
  X509* certificate = subject.certificate.get();
  TRY(add_subject_field(certificate, NID_organizationalUnitName, get_role_name(identity.role)));
  if (identity.can_administer) TRY(add_subject_field(certificate, NID_title, kAdministratorTitle));
  if (identity.serial != 0) {
    ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), identity.serial);
  }
  add_extension(certificate, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(certificate, NID_key_usage, "critical,digitalSignature");
  return sign_certificate(subject, issuer.get(), issuer_key.get());
}

Status save_credentials(const std::filesystem::path& directory, const KeyPair& authority,
                        const KeyPair& key_pair) {
  TRY(exnode::create_directories(directory));
  TRY(replace_file(directory / kAuthorityFile, authority.certificate_pem, 0644));
  TRY(replace_file(directory / kCertificateFile, key_pair.certificate_pem, 0644));
  return replace_file(directory / kKeyFile, key_pair.key_pem, 0600);
}

Result<KeyPair> load_key_pair(const std::filesystem::path& directory) {
  std::string certificate_pem = TRY(read_file(directory / kCertificateFile));
  std::string key_pem = TRY(read_file(directory / kKeyFile));
  return KeyPair{std::move(certificate_pem), std::move(key_pem)};
}

Result<Identity> parse_identity(const std::string& certificate_pem) {
  return parse_identity(TRY(parse_certificate(certificate_pem)).get());
}

struct Credentials::Source {
  /// Replaces `tls_context` if the files have changed. `identity`, if known, must stay the same.
  Status reload_files() {
    const std::string authority_pem = TRY(read_file(directory / kAuthorityFile));
    const KeyPair key_pair = TRY(load_key_pair(directory));
    std::string contents = authority_pem + key_pair.certificate_pem + key_pair.key_pem;
    if (tls_context && contents == loaded_contents) return {};
    const auto loaded = create(authority_pem, key_pair);
    if (!loaded) {
      return make_error(loaded.error().code, "credentials in {}: {}", directory.native(),
                        loaded.error());
    }
    const Identity& stated = loaded->identity_;
    if (tls_context) {
      if (stated.name != identity.name || stated.role != identity.role) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the certificate in {} is for {} '{}', not {} '{}'", directory.native(),
                          get_role_name(stated.role), stated.name, get_role_name(identity.role),
                          identity.name);
      }
      TRY(check_own_chain(loaded->tls_context_.get()));
      spdlog::info("reloaded the credentials, serial={}", format_serial(stated.serial));
    }
    tls_context = loaded->tls_context_;
    identity = stated;
    loaded_contents = std::move(contents);
    return {};
  }

  std::filesystem::path directory;
  std::mutex mutex;
  std::shared_ptr<SSL_CTX> tls_context;
  Identity identity;
  std::string loaded_contents;
  std::string last_error;
};

Result<Credentials> Credentials::load(const std::filesystem::path& directory) {
  auto source = std::make_shared<Source>();
  source->directory = std::filesystem::absolute(directory);
  TRY(source->reload_files());
  Credentials credentials(nullptr, source->identity);
  credentials.revocations_ = TRY(RevocationList::load(source->directory / kRevocationFile));
  credentials.source_ = std::move(source);
  return credentials;
}

std::shared_ptr<SSL_CTX> Credentials::get_tls_context() const {
  if (!source_) return tls_context_;
  const std::lock_guard lock(source_->mutex);
  const Status status = source_->reload_files();
  const std::string error = status ? "" : status.error().message;
  if (std::exchange(source_->last_error, error) != error && !status) {
    spdlog::warn("keeping the previous credentials: {}", error);
  }
  return source_->tls_context;
}

Identity Credentials::get_current_identity() const {
  if (!source_) return identity_;
  get_tls_context();
  const std::lock_guard lock(source_->mutex);
  return source_->identity;
}

Result<Credentials> Credentials::create(const std::string& authority_pem, const KeyPair& key_pair) {
  TRY(parse_certificate(authority_pem));
  const Certificate certificate = TRY(parse_certificate(key_pair.certificate_pem));
  const PrivateKey key = TRY(parse_key(key_pair.key_pem));
  Identity identity = TRY(parse_identity(certificate.get()));

  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      // As strong as the certificates. A host's default of P-384 makes a handshake 4 times slower.
      SSL_CTX_set1_groups_list(context, "P-256") != 1 ||
      SSL_CTX_use_certificate(context, certificate.get()) != 1 ||
      SSL_CTX_use_PrivateKey(context, key.get()) != 1 || SSL_CTX_check_private_key(context) != 1 ||
      !add_authorities(context, authority_pem)) {
    return make_openssl_error(ErrorCode::kInvalidArgument, "unusable certificate or key");
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Without tickets no TLS record follows the hello, so a connection can continue in plaintext.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  // Frames carry their size, so truncation is detected without close_notify.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  return Credentials(std::move(owner), std::move(identity));
}

Result<Credentials> Credentials::issue(const KeyPair& authority, const std::string& name,
                                       Role role) {
  const KeyPair key_pair = TRY(issue_certificate(authority, {name, role}));
  return create(authority.certificate_pem, key_pair);
}

}  // namespace exnode::rpc
