#pragma once

#include <map>
#include <mutex>

#include "client/meta/map_cache.h"
#include "proto/cluster.pb.h"
#include "proto/relay.pb.h"
#include "rpc/channel.h"
#include "rpc/server.h"

namespace exnode::meta {

/// Forwards requests to peers that their callers cannot reach, and serves those that peers forward.
/// Thread-safe once the server listens.
class RelayService {
 public:
  RelayService(const client::MapCache& maps, rpc::Server& server, rpc::Runtime& runtime,
               rpc::Credentials credentials);

  /// Like rpc::Server::add_handler, for direct and relayed requests.
  template <typename Request, typename Reply, typename Handler>
  void add_handler(const rpc::Method<Request, Reply>& method, const Handler& handler) {
    server_.add_handler(method, handler);
    handlers_.try_emplace(method.id, method.allowed_roles,
                          rpc::Server::make_raw_handler(method, handler));
  }

 private:
  struct Handler {
    rpc::RoleSet allowed_roles;
    rpc::Server::RawHandler serve;
  };

  void forward_request(const rpc::Identity& caller, pb::RelayRequest request,
                       rpc::Responder<pb::Empty> responder);
  void serve_request(std::string_view message, rpc::RawResponder responder);
  /// Returns null unless a metadata node of the cluster map has `address`.
  std::shared_ptr<rpc::Channel> find_channel(const std::string& address);

  const client::MapCache& maps_;
  rpc::Server& server_;
  rpc::Runtime& runtime_;
  const rpc::Credentials credentials_;
  std::map<uint32_t, Handler> handlers_;  // By method.
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<rpc::Channel>> channels_;  // By address.
};

}  // namespace exnode::meta
