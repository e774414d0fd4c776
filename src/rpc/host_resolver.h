#pragma once

#include <asio/ip/address.hpp>
#include <functional>
#include <string>
#include <vector>

#include "common/error.h"

// Resolves host names for the whole process. Thread-safe.
namespace exnode::rpc {

using HostAddresses = std::vector<asio::ip::address>;
using ResolveCallback = std::move_only_function<void(const Result<HostAddresses>&)>;

/// Runs `callback` on a resolver thread. Concurrent calls for one `host` share a lookup, and no
/// lookup delays that of another host. If no name server answers, the result is that of
/// get_last_addresses, unless that is empty.
void resolve_host(const std::string& host, ResolveCallback callback);
/// Returns the result of the last lookup of `host` that a name server has answered.
HostAddresses get_last_addresses(const std::string& host);
/// Returns whether a connection to `address` ("HOST:PORT") would wait for a lookup in progress.
bool is_first_lookup_pending(const std::string& address);

}  // namespace exnode::rpc
