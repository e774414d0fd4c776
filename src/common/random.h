#pragma once

#include <openssl/rand.h>

#include <cstdint>

#include "common/error.h"

namespace exnode {

/// Returns an unpredictable nonzero ID.
inline uint64_t generate_random_id() {
  uint64_t id = 0;
  while (id == 0) CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&id), sizeof id) == 1);
  return id;
}

}  // namespace exnode
