#include "rpc/host_resolver.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <map>
#include <mutex>

#include "common/task_pool.h"
#include "rpc/address.h"

namespace exnode::rpc {
namespace {

constexpr size_t kMaxThreadCount = 256;

struct Host {
  HostAddresses last_addresses;
  std::vector<ResolveCallback> callbacks;  ///< A lookup is in progress unless this is empty.
};

struct Resolver {
  std::mutex mutex;
  std::map<std::string, Host> hosts;
};

/// Never destroyed, like the threads, so that an exit does not wait for a name server.
Resolver& get_resolver() {
  static auto* const resolver = new Resolver();
  return *resolver;
}

void run_lookup(const std::string& name) {
  asio::io_context context;
  std::error_code error;
  HostAddresses addresses;
  for (const auto& entry : asio::ip::tcp::resolver(context).resolve(name, "0", error))
    addresses.push_back(entry.endpoint().address());
  std::unique_lock lock(get_resolver().mutex);
  Host& host = get_resolver().hosts.at(name);
  if (error != asio::error::host_not_found_try_again) host.last_addresses = std::move(addresses);
  Result<HostAddresses> result = host.last_addresses;
  std::vector<ResolveCallback> callbacks = std::exchange(host.callbacks, {});
  lock.unlock();
  if (result->empty())
    result = make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", name, error.message());
  for (ResolveCallback& callback : callbacks) callback(result);
}

}  // namespace

void resolve_host(const std::string& host, ResolveCallback callback) {
  static auto* const threads = new TaskPool(kMaxThreadCount, "resolver");
  const std::lock_guard lock(get_resolver().mutex);
  std::vector<ResolveCallback>& callbacks = get_resolver().hosts[host].callbacks;
  callbacks.push_back(std::move(callback));
  if (callbacks.size() == 1) threads->post([host] { run_lookup(host); });
}

HostAddresses get_last_addresses(const std::string& host) {
  const std::lock_guard lock(get_resolver().mutex);
  return get_resolver().hosts[host].last_addresses;
}

bool is_first_lookup_pending(const std::string& address) {
  const Result<Address> parsed = parse_address(address);
  if (!parsed) return false;
  const std::lock_guard lock(get_resolver().mutex);
  const Host& host = get_resolver().hosts[parsed->host];
  return !host.callbacks.empty() && host.last_addresses.empty();
}

}  // namespace exnode::rpc
