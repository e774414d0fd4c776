#include "mount/deferred_request.h"

namespace exnode::mount {
namespace {

constexpr Duration kRetryDelay = 500ms;

}  // namespace

void serve_deferrable(std::unique_ptr<Request> request, DeferrableHandler handler) {
  const Status status = handler(*request);
  if (status || status.error().posix_errno != EAGAIN) return request->finish(status);
  MountState& mount = request->mount;
  TaskPool::Task retry = [request = std::move(request), handler = std::move(handler)]() mutable {
    serve_deferrable(std::move(request), std::move(handler));
  };
  mount.timers.post_after(kRetryDelay, [&mount, retry = std::move(retry)]() mutable {
    mount.deferred_requests.post(std::move(retry));
  });
}

}  // namespace exnode::mount
