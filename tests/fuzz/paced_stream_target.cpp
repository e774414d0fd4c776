#include <algorithm>
#include <cmath>
#include <random>

#include "common/error.h"
#include "fuzz/targets.h"
#include "rpc/paced_stream.h"

namespace exnode::fuzz {
namespace {

using rpc::PieceHeader;

constexpr size_t kMaxStreamSize = kMiB;

/// Each end sends a prefix of these bytes.
std::string_view get_stream_bytes() {
  static const std::string bytes = [] {
    std::string random_bytes(kMaxStreamSize, '\0');
    std::ranges::generate(random_bytes, std::minstd_rand(1));
    return random_bytes;
  }();
  return bytes;
}

/// Calls its PacedStream only on the events at which rpc::Connection does.
struct Endpoint {
  rpc::Link link;
  rpc::PacedStream stream{link, 1};
  size_t queued_size = 0;
  size_t sent_size = 0;
  size_t received_size = 0;
  std::string bytes_in_flight;  ///< To the peer.

  void write_piece(const PieceHeader& header) {
    CHECK(header.size <= queued_size - sent_size);
    bytes_in_flight.append(reinterpret_cast<const char*>(&header), sizeof header);
    bytes_in_flight += get_stream_bytes().substr(sent_size, header.size);
    sent_size += header.size;
  }

  void send_pieces(TimePoint now) {
    while (const auto header = stream.start_piece(queued_size - sent_size, now)) {
      write_piece(*header);
    }
  }

  void check_received_bytes(std::string_view bytes) {
    CHECK(bytes == get_stream_bytes().substr(received_size, bytes.size()));
    received_size += bytes.size();
  }

  void receive_bytes(Endpoint& peer, size_t max_size, size_t max_direct_size, TimePoint now) {
    std::string bytes = peer.bytes_in_flight.substr(0, max_size);
    peer.bytes_in_flight.erase(0, bytes.size());
    const size_t direct_size =
        std::min({bytes.size(), max_direct_size, stream.get_expected_size()});
    const auto rest = stream.receive_bytes(direct_size, std::span(bytes).subspan(direct_size), now);
    check_received_bytes({bytes.data(), direct_size});
    check_received_bytes({rest.data(), rest.size()});
    if (direct_size + rest.size() < bytes.size()) send_pieces(now);
  }
};

class PacedStreamFuzzer {
 public:
  explicit PacedStreamFuzzer(Input& input)
      : input_(input), forges_headers_(input.draw_number(2) == 1) {}

  void run_step() {
    const size_t index = input_.draw_number(2);
    Endpoint& end = ends_[index];
    const size_t size = input_.draw_edge_number() % (256 * kKiB);
    switch (input_.draw_number(6)) {
      case 0:
        end.queued_size = std::min(end.queued_size + size, kMaxStreamSize);
        return end.send_pieces(now_);
      case 1:
        return end.receive_bytes(ends_[1 - index], size, input_.draw_edge_number(), now_);
      case 2:
        return advance_time(1us * (1 << input_.draw_number(22)));
      case 3:
        end.link.foreground_end_time = now_ + rpc::Link::kContentionTimeout;
        end.link.outgoing.record_foreground(size, now_);
        return end.link.incoming.record_foreground(size, now_);
      case 4:
        end.stream.set_reading_paused(true);
        end.send_pieces(now_);
        return end.stream.set_reading_paused(false);
      default:
        if (forges_headers_) write_forged_piece(end, size);
    }
  }

  /// Checks that both streams arrive completely, unless a forged header may have withheld credit.
  void check_progress() {
    for (const Endpoint& end : ends_) {
      CHECK(std::isfinite(end.link.outgoing.get_rate() + end.link.incoming.get_rate()));
    }
    const TimePoint deadline = now_ + 5s;
    while (!forges_headers_ && (ends_[0].received_size < ends_[1].queued_size ||
                                ends_[1].received_size < ends_[0].queued_size)) {
      CHECK(now_ < deadline);
      ends_[0].receive_bytes(ends_[1], SIZE_MAX, 0, now_);
      ends_[1].receive_bytes(ends_[0], SIZE_MAX, 0, now_);
      advance_time(5ms);
    }
  }

 private:
  void advance_time(Duration duration) {
    now_ += duration;
    for (Endpoint& end : ends_) {
      if (end.stream.get_wake_time() <= now_) end.send_pieces(now_);
    }
  }

  /// Every field but the size is arbitrary.
  void write_forged_piece(Endpoint& end, size_t max_size) {
    std::array<char, sizeof(PieceHeader)> bytes{};
    std::ranges::copy(input_.draw_bytes(bytes.size()), bytes.begin());
    auto header = std::bit_cast<PieceHeader>(bytes);
    header.size = std::min(max_size, kMaxStreamSize - end.queued_size);
    end.queued_size += header.size;
    end.write_piece(header);
  }

  Input& input_;
  const bool forges_headers_;
  TimePoint now_{1us * UINT32_MAX - 100ms};  // The headers' timestamps are about to wrap around.
  std::array<Endpoint, 2> ends_;
};

/// Returns `bytes` without their headers, as they arrive `chunk_size` at a time.
std::string remove_headers(std::string bytes, size_t chunk_size) {
  Endpoint end;
  std::string output;
  for (std::span<char> rest = bytes; !rest.empty();) {
    const std::span<char> chunk = rest.first(std::min(chunk_size, rest.size()));
    rest = rest.subspan(chunk.size());
    std::ranges::copy(end.stream.receive_bytes(0, chunk, TimePoint(1h)),
                      std::back_inserter(output));
    end.send_pieces(TimePoint(1h));
  }
  return output;
}

}  // namespace

void fuzz_paced_stream(Input& input) {
  const std::string bytes(input.draw_bytes(100));
  CHECK(remove_headers(bytes, 1 + input.draw_number(40)) == remove_headers(bytes, SIZE_MAX));
  PacedStreamFuzzer fuzzer(input);
  while (!input.is_empty()) fuzzer.run_step();
  fuzzer.check_progress();
}

}  // namespace exnode::fuzz
