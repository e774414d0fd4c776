#pragma once

#include <absl/container/flat_hash_map.h>

#include <typeindex>

#include "meta/leader_service.h"

namespace exnode::meta {

/// Maps operation IDs to the modules' handlers. Filled at start-up and shared by all shards.
struct Registry {
  /// Exactly one of `apply`, `query` and `call` is set.
  struct Handler {
    op::Descriptor descriptor;
    const google::protobuf::Message* request_prototype = nullptr;
    const google::protobuf::Message* reply_prototype = nullptr;
    std::function<Result<std::string>(CommandContext&, std::string_view)> apply;
    std::function<Result<std::string>(QueryContext&, std::string_view)> query;
    std::function<void(LeaderService&, const Caller&, std::string_view, ReplyCallback<std::string>)>
        call;
    std::type_index service_type = typeid(void);
    std::function<Status(const Reader&, const ClusterView&, std::string_view)>
        admit;                                            ///< May be empty.
    std::function<bool(std::string_view)> is_long_query;  ///< May be empty.
  };
  struct Service {
    std::type_index type;
    std::function<std::unique_ptr<LeaderService>(LeaderContext&)> create;
    std::vector<std::type_index> event_types;
    bool is_monitor = false;
  };

  template <typename Request, typename Reply>
  void add_command(const op::Operation<Request, Reply>& operation,
                   Result<Reply> (*handler)(CommandContext&, const Request&)) {
    add_handler(operation, {.apply = wrap(operation, handler)});
  }

  /// The leader runs `admit` before it proposes a client's command, to check what a handler cannot
  /// see: the cluster map. That map may lag behind the client's, so a refusal should be kBusy.
  /// `admit` takes the store if it needs it, then the map and the request.
  template <typename Request, typename Reply, typename... Arguments>
  void add_command(const op::Operation<Request, Reply>& operation,
                   Result<Reply> (*handler)(CommandContext&, const Request&),
                   Status (*admit)(Arguments...)) {
    auto parse_and_admit = [admit](const Reader& store, const ClusterView& cluster,
                                   std::string_view body) -> Status {
      const Request request = TRY(parse_request<Request>(body));
      if constexpr (sizeof...(Arguments) == 3) {
        return admit(store, cluster, request);
      } else {
        return admit(cluster, request);
      }
    };
    add_handler(operation, {.apply = wrap(operation, handler), .admit = parse_and_admit});
  }

  template <typename Request, typename Reply>
  void add_query(const op::Operation<Request, Reply>& operation,
                 Result<Reply> (*handler)(QueryContext&, const Request&)) {
    add_handler(operation, {.query = wrap(operation, handler)});
  }

  /// As add_query, for one that reads many records, and so runs on a worker thread where it delays
  /// no connection. If `is_long` is set, only the requests that it selects do.
  template <typename Request, typename Reply>
  void add_long_query(const op::Operation<Request, Reply>& operation,
                      Result<Reply> (*handler)(QueryContext&, const Request&),
                      std::type_identity_t<bool (*)(const Request&)> is_long = nullptr) {
    auto is_long_query = [is_long](std::string_view body) {
      if (is_long == nullptr) return true;
      const auto request = parse_request<Request>(body);
      return request && is_long(*request);
    };
    add_handler(operation, {.query = wrap(operation, handler), .is_long_query = is_long_query});
  }

  /// `ServiceType` is constructed from a LeaderContext& and receives events of types `Events`.
  template <typename ServiceType, typename... Events>
  void add_service() {
    services.push_back(
        {typeid(ServiceType),
         [](LeaderContext& context) { return std::make_unique<ServiceType>(context); },
         {typeid(Events)...}});
  }

  /// As add_service, for one that judges peers by their heartbeats. No other work delays it.
  template <typename ServiceType, typename... Events>
  void add_monitor() {
    add_service<ServiceType, Events...>();
    services.back().is_monitor = true;
  }

  template <typename ServiceType, typename Request, typename Reply>
  void add_leader_call(const op::Operation<Request, Reply>& operation,
                       void (ServiceType::*handler)(const Caller&, Request, ReplyCallback<Reply>)) {
    auto call = [handler](LeaderService& service, const Caller& caller, std::string_view body,
                          ReplyCallback<std::string> callback) {
      auto request = parse_request<Request>(body);
      if (!request) return callback(std::unexpected(std::move(request.error())));
      (static_cast<ServiceType&>(service).*handler)(
          caller, std::move(*request),
          [callback = std::move(callback)](Result<Reply> reply) mutable {
            if (!reply) return callback(std::unexpected(std::move(reply.error())));
            callback(reply->SerializeAsString());
          });
    };
    add_handler(operation, {.call = call, .service_type = typeid(ServiceType)});
  }

  absl::flat_hash_map<uint32_t, Handler> handlers;
  std::vector<Service> services;
  Hooks hooks;

 private:
  static Status check_owner(const Reader& store, const Caller& caller, InodeId id);

  template <typename Request, typename Reply>
  void add_handler(const op::Operation<Request, Reply>& operation, Handler handler) {
    CHECK(!handler.call || (operation.callers & op::kOwner) != op::kOwner);
    handler.descriptor = operation;
    handler.request_prototype = &Request::default_instance();
    handler.reply_prototype = &Reply::default_instance();
    CHECK(handlers.emplace(operation.id, std::move(handler)).second);
  }

  template <typename Request>
  static Result<Request> parse_request(std::string_view body) {
    Request request;
    if (!request.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
      return make_error(ErrorCode::kInvalidArgument, "cannot parse a {}", request.GetTypeName());
    }
    return request;
  }

  template <typename Context, typename Request, typename Reply>
  static auto wrap(const op::Descriptor& operation,
                   Result<Reply> (*handler)(Context&, const Request&)) {
    constexpr bool kNamesInode = requires(Request request) { InodeId{request.inode()}; };
    const bool needs_owner = (operation.callers & op::kOwner) == op::kOwner;
    CHECK(kNamesInode || !needs_owner);
    return [=](Context& context, std::string_view body) -> Result<std::string> {
      const Request request = TRY(parse_request<Request>(body));
      if constexpr (kNamesInode) {
        if (needs_owner) TRY(check_owner(context.store, context.caller, request.inode()));
      }
      return TRY(handler(context, request)).SerializeAsString();
    };
  }
};

}  // namespace exnode::meta
