#pragma once

#include "common/metrics.h"

namespace exnode::client {

inline prometheus::Counter& get_loss_counter() {
  return get_counter("exnode_client_failed_write_bytes_total", "Dirty bytes that were not saved.");
}

}  // namespace exnode::client
