// Does only the arithmetic that a migration from mirror to 6+3 needs, on all cores and on cached
// bytes. Its duration is the limit that the processor sets for --mebibytes of files.
#include <openssl/evp.h>

#include <CLI/CLI.hpp>
#include <array>
#include <memory>
#include <thread>

#include "common/crc32c.h"
#include "common/error.h"
#include "common/polling.h"
#include "exnode/erasure_code.h"

namespace exnode {
namespace {

constexpr size_t kDataCount = 6;
constexpr size_t kParityCount = 3;
constexpr int kCellSize = 16384;  // One TLS record.

void encode_stripes(size_t stripe_count) {
  std::vector<char> stripe((kDataCount + kParityCount) * kCellSize, 1);
  std::vector<char*> cells;
  for (size_t offset = 0; offset < stripe.size(); offset += kCellSize) {
    cells.push_back(&stripe[offset]);
  }
  const auto data_cells = std::span(cells).first(kDataCount);
  const auto coder = ErasureCoder::create_encoder(kDataCount, kParityCount);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  const std::array<unsigned char, 16> key{};
  CHECK(EVP_CipherInit_ex(cipher.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr, 1) == 1);
  const auto apply_cipher = [&](char* cell, int is_encrypting) {
    auto* bytes = reinterpret_cast<unsigned char*>(cell);
    int length = 0;
    CHECK(EVP_CipherInit_ex(cipher.get(), nullptr, nullptr, nullptr, key.data(), is_encrypting) ==
          1);
    CHECK(EVP_CipherUpdate(cipher.get(), bytes, &length, bytes, kCellSize) == 1);
  };
  for (size_t index = 0; index < stripe_count; ++index) {
    for (const char* cell : data_cells) compute_crc32c({cell, kCellSize});
    coder.compute_targets(data_cells, std::span(cells).last(kParityCount), kCellSize);
    for (char* cell : cells) {
      const uint32_t checksum = compute_crc32c({cell, kCellSize});
      if (cell != cells.front()) {  // One fragment can stay on the encoder's host.
        apply_cipher(cell, 1);
        apply_cipher(cell, 0);
      }
      CHECK(compute_crc32c({cell, kCellSize}) == checksum);
    }
  }
}

}  // namespace
}  // namespace exnode

int main(int argc, char** argv) {
  using namespace exnode;
  CLI::App app("Does the checksums, coding and encryption of a migration from mirror to 6+3");
  size_t mebibytes = 1024;
  app.add_option("--mebibytes", mebibytes, "Of files, over all cores")
      ->check(CLI::Range(1, 1 << 30));
  CLI11_PARSE(app, argc, argv);
  std::vector<std::jthread> threads(get_core_count());
  for (std::jthread& thread : threads) {
    thread =
        std::jthread(encode_stripes, (mebibytes << 20) / (kDataCount * kCellSize) / threads.size());
  }
}
