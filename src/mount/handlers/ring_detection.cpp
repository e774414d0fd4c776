#include "mount/handlers/ring_detection.h"

namespace exnode::mount {

bool may_be_opened_by_ring(const Request& request) {
  const auto& call = request.inspector.get_current_call();
  return !call || call->is_kernel_worker || !request.inspector.find_open_flags(*call);
}

void detect_ring_registration(const Request& request, OpenFile& file, const Transfer& write) {
  if (!file.has_closed_descriptor || file.may_close_without_flush) return;
  if (!request.inspector.find_transfer(write) || !is_awaited_write(request, write))
    file.may_close_without_flush = true;
}

}  // namespace exnode::mount
