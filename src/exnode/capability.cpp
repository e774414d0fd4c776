#include "exnode/capability.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace exnode {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kSecretSize = 32;
constexpr size_t kSipHashKeySize = 16;

using Tag = std::array<unsigned char, 16>;
using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

struct [[gnu::packed]] Claims {
  uint8_t version;
  CapabilityRight right;
  uint32_t key_id;
  int64_t expiry_ns;
};

/// The wire format of a capability.
struct [[gnu::packed]] Token {
  Claims claims;
  Tag tag;
};

struct [[gnu::packed]] SignedBytes {
  Claims claims;
  uint64_t cluster_id;
  AllocationId allocation;
};

Result<Token> parse_token(std::string_view capability) {
  Token token{};
  if (capability.size() == sizeof token) std::memcpy(&token, capability.data(), sizeof token);
  if (token.claims.version > kFormatVersion) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the capability has format version {}; this program supports {}",
                      uint32_t{token.claims.version}, kFormatVersion);
  }
  if (token.claims.version != kFormatVersion) {
    return make_error(ErrorCode::kPermissionDenied, "malformed capability");
  }
  return token;
}

MacContext create_mac_context() {
  EVP_MAC* algorithm = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_SIPHASH, nullptr);
  CHECK(algorithm != nullptr);
  MacContext context(EVP_MAC_CTX_new(algorithm), EVP_MAC_CTX_free);
  EVP_MAC_free(algorithm);
  CHECK(context != nullptr);
  return context;
}

}  // namespace

struct CapabilityKeyring::Key {
  explicit Key(const pb::CapabilityKey& key) : id(key.id()) {
    SHA256(reinterpret_cast<const unsigned char*>(key.secret().data()), key.secret().size(),
           secret_digest.data());
  }

  /// Computes SipHash-2-4 with a 128-bit tag.
  Tag compute_tag(const SignedBytes& bytes) const {
    thread_local const MacContext context = create_mac_context();
    Tag tag;
    size_t size = 0;
    CHECK(EVP_MAC_init(context.get(), secret_digest.data(), kSipHashKeySize, nullptr) == 1);
    CHECK(EVP_MAC_update(context.get(), reinterpret_cast<const unsigned char*>(&bytes),
                         sizeof bytes) == 1);
    CHECK(EVP_MAC_final(context.get(), tag.data(), &size, tag.size()) == 1 && size == tag.size());
    return tag;
  }

  uint32_t id;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> secret_digest{};
};

pb::CapabilityKey generate_capability_key(uint32_t key_id) {
  std::string secret(kSecretSize, '\0');
  CHECK(RAND_priv_bytes(reinterpret_cast<unsigned char*>(secret.data()), kSecretSize) == 1);
  pb::CapabilityKey key;
  key.set_id(key_id);
  key.set_secret(std::move(secret));
  return key;
}

CapabilityKeyring::CapabilityKeyring(const pb::ClusterMap& map) : cluster_id_(map.cluster_id()) {
  for (const auto& key : map.capability_keys()) keys_.push_back(std::make_shared<Key>(key));
}

std::string CapabilityKeyring::issue_capability(AllocationId allocation, CapabilityRight right,
                                                int64_t expiry_ns) const {
  CHECK(!keys_.empty());
  const Key& key = *keys_.front();
  const Claims claims{kFormatVersion, right, key.id, expiry_ns};
  const Token token{claims, key.compute_tag({claims, cluster_id_, allocation})};
  return {reinterpret_cast<const char*>(&token), sizeof token};
}

Status CapabilityKeyring::check_capability(std::string_view capability, AllocationId allocation,
                                           CapabilityRight right, int64_t now_ns) const {
  const Token token = TRY(parse_token(capability));
  const uint32_t key_id = token.claims.key_id;
  const auto key = std::ranges::find(keys_, key_id, [](const auto& entry) { return entry->id; });
  if (key == keys_.end()) {
    return make_error(ErrorCode::kCapabilityExpired, "capability key {} is unknown or retired",
                      key_id);
  }
  const Tag expected_tag = (*key)->compute_tag({token.claims, cluster_id_, allocation});
  if (CRYPTO_memcmp(expected_tag.data(), token.tag.data(), expected_tag.size()) != 0 ||
      token.claims.right < right) {
    return make_error(ErrorCode::kPermissionDenied,
                      "capability does not permit {} allocation {:#x}",
                      right == CapabilityRight::kRead ? "reading" : "writing", allocation);
  }
  if (token.claims.expiry_ns < now_ns) {
    return make_error(ErrorCode::kCapabilityExpired, "capability for allocation {:#x} has expired",
                      allocation);
  }
  return {};
}

}  // namespace exnode
