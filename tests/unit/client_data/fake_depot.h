#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <mutex>

#include "common/crc32c.h"
#include "common/ids.h"
#include "exnode/checksums.h"
#include "protocol/depot_protocol.h"
#include "rpc/server.h"

namespace exnode::client {

/// A depot in memory, behind a real RPC server, that checks the append protocol.
class FakeDepot {
 public:
  struct Allocation {
    std::string bytes;
    std::vector<uint32_t> checksums;
    uint64_t synced_length = 0;
    std::vector<uint64_t> append_offsets;
  };
  struct State {
    std::map<AllocationId, Allocation> allocations;
    size_t append_count = 0;
    size_t read_count = 0;
    size_t failing_append_number = 0;  ///< The append with this 1-based number fails with kIo.
    bool is_unavailable = false;
    bool is_busy = false;  ///< Appends fail with kBusy.
  };

  FakeDepot(rpc::Runtime& runtime, const rpc::Credentials& credentials)
      : server_(runtime, credentials, {.is_data_channel = true}) {
    server_.add_handler(kDepotAppend, [this](const rpc::Identity&, pb::AppendRequest request,
                                             Buffer payload, auto responder) {
      run_request([=, this, responder = std::move(responder)]() mutable {
        responder.respond(append(request, payload));
      });
    });
    server_.add_handler(
        kDepotRead, [this](const rpc::Identity&, pb::ReadRequest request, Buffer, auto responder) {
          run_request([=, this, responder = std::move(responder)]() mutable {
            Buffer payload;
            const auto reply = read(request, payload);
            responder.respond(reply, {payload});
          });
        });
    server_.add_handler(kDepotSyncPosition, [](const rpc::Identity&, auto, Buffer, auto responder) {
      responder.respond(pb::Empty());
    });
    CHECK(server_.listen("127.0.0.1:0"));
  }
  ~FakeDepot() { server_.stop(); }

  const std::string& get_address() const { return server_.get_address(); }
  void kill() { server_.stop(); }

  /// A paused depot queues its requests.
  void set_paused(bool is_paused) {
    const std::lock_guard lock(mutex_);
    is_paused_ = is_paused;
    if (is_paused) return;
    for (auto& request : std::exchange(queued_requests_, {})) request();
  }

  /// Serves the oldest request of a paused depot, if it has one.
  void run_queued_request() {
    const std::lock_guard lock(mutex_);
    if (queued_requests_.empty()) return;
    queued_requests_.front()();
    queued_requests_.erase(queued_requests_.begin());
  }

  template <typename Function>
  auto access_state(Function function) {
    const std::lock_guard lock(mutex_);
    return function(state_);
  }

 private:
  void run_request(rpc::Task request) {
    const std::lock_guard lock(mutex_);
    is_paused_ ? queued_requests_.push_back(std::move(request)) : request();
  }

  Result<pb::AppendReply> append(const pb::AppendRequest& request, const Buffer& payload) {
    if (state_.is_unavailable) return make_error(ErrorCode::kUnavailable, "injected outage");
    if (state_.is_busy) return make_error(ErrorCode::kBusy, "injected overload");
    if (++state_.append_count == state_.failing_append_number) {
      return make_error(ErrorCode::kIo, "injected disk error");
    }
    Allocation& allocation = state_.allocations[request.allocation()];
    if (request.offset() != allocation.bytes.size()) {
      return make_error(ErrorCode::kConflict, "wrong offset");
    }
    allocation.append_offsets.push_back(request.offset());
    allocation.bytes += payload.get_view();
    if (!payload.empty()) allocation.checksums.resize(request.offset() / kChecksumBlockSize);
    for (const uint32_t checksum : request.checksums()) {
      const size_t offset = allocation.checksums.size() * kChecksumBlockSize;
      EXPECT_EQ(checksum, compute_crc32c(allocation.bytes.substr(offset, kChecksumBlockSize)));
      allocation.checksums.push_back(checksum);
    }
    EXPECT_EQ(allocation.checksums.size(), get_block_count(allocation.bytes.size()));
    EXPECT_FALSE(allocation.bytes.empty());
    if (request.sync()) allocation.synced_length = allocation.bytes.size();
    return pb::AppendReply();
  }

  Result<pb::ReadReply> read(const pb::ReadRequest& request, Buffer& payload) {
    if (state_.is_unavailable) return make_error(ErrorCode::kUnavailable, "injected outage");
    state_.read_count += request.length() > 0 ? 1 : 0;
    const auto entry = state_.allocations.find(request.allocation());
    const uint64_t end = request.offset() + request.length();
    if (entry == state_.allocations.end() || entry->second.bytes.size() < end) {
      return make_error(ErrorCode::kNotFound, "no such range");
    }
    const uint64_t first_block = request.offset() / kChecksumBlockSize;
    pb::ReadReply reply;
    for (uint64_t block = first_block; block < get_block_count(end); ++block) {
      reply.add_checksums(entry->second.checksums[block]);
    }
    payload = Buffer::copy_from(
        std::string_view(entry->second.bytes)
            .substr(first_block * kChecksumBlockSize, reply.checksums_size() * kChecksumBlockSize));
    return reply;
  }

  std::mutex mutex_;
  State state_;
  bool is_paused_ = false;
  std::vector<rpc::Task> queued_requests_;
  rpc::Server server_;
};

}  // namespace exnode::client
