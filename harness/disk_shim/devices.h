#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>

namespace disk_shim {

using Seconds = std::chrono::duration<double>;
using Milliseconds = std::chrono::duration<double, std::milli>;

inline constexpr uint64_t kCapacity = uint64_t{4} << 40;
inline constexpr double kBytesPerSecond = 150 << 20;

struct Request {
  uint64_t position = 0;
  uint64_t size = 0;
  bool is_write = false;
};

/// Serves one request at a time, in order of arrival and without preemption. Not thread-safe.
class Device {
 public:
  virtual ~Device() = default;
  /// Queues a request that arrives at `now`, and returns its completion time.
  virtual Seconds schedule_request(const Request& request, Seconds now) = 0;
};

/// A hard disk with its write cache off. The seek and rotation times are the typical ones in
/// section 4.5.1 of Western Digital's "Ultrastar DC HC310 Hard Disk Drive OEM Specification".
/// kBytesPerSecond, kLookAheadSize and the square-root seek curve are assumptions.
class RotatingDisk : public Device {
 public:
  Seconds schedule_request(const Request& request, Seconds now) override {
    if (!request.is_write && is_reading_ && request.position == head_position_) {
      end_time_ = std::max(end_time_, now - Seconds(kLookAheadSize / kBytesPerSecond));
    } else if (request.position != head_position_ || now > end_time_) {
      end_time_ = std::max(end_time_, now) + get_seek_duration(request);
      end_time_ += get_rotational_delay(request.position, end_time_);
    }
    end_time_ += Seconds(request.size / kBytesPerSecond);
    head_position_ = request.position + request.size;
    is_reading_ = !request.is_write;
    return end_time_;
  }

 private:
  struct SeekTimes {
    Milliseconds single_track;
    Milliseconds average;
  };

  static constexpr SeekTimes kReadSeek{Milliseconds(0.23), Milliseconds(7.4)};
  static constexpr SeekTimes kWriteSeek{Milliseconds(0.32), Milliseconds(8.2)};
  static constexpr Seconds kRotationPeriod{60.0 / 7200};
  static constexpr double kTrackSize = kBytesPerSecond * kRotationPeriod.count();
  static constexpr double kLookAheadSize = 1 << 20;
  /// The mean square root of the distance between two uniform points in [0, 1].
  static constexpr double kMeanRootDistance = 8.0 / 15;

  Seconds get_seek_duration(const Request& request) const {
    const double track_count = std::abs(std::floor(request.position / kTrackSize) -
                                        std::floor(head_position_ / kTrackSize));
    if (track_count == 0) return {};
    const SeekTimes& times = request.is_write ? kWriteSeek : kReadSeek;
    const double scale = std::sqrt((track_count - 1) * kTrackSize / kCapacity) / kMeanRootDistance;
    return times.single_track + (times.average - times.single_track) * scale;
  }

  static Seconds get_rotational_delay(uint64_t position, Seconds time) {
    const double rotations = position / kTrackSize - time / kRotationPeriod;
    return (rotations - std::floor(rotations)) * kRotationPeriod;
  }

  uint64_t head_position_ = 0;
  bool is_reading_ = false;
  Seconds end_time_{};
};

/// A cloud volume. Requests and bytes have a token bucket each, and it stalls when one is empty.
class QuotaVolume : public Device {
 public:
  Seconds schedule_request(const Request& request, Seconds now) override {
    const Seconds start_time = std::max(now, resume_time_);
    request_end_ = std::max(request_end_, start_time - kBucketDuration) +
                   Seconds(std::ceil(request.size / kMaxRequestSize) / kRequestsPerSecond);
    transfer_end_ = std::max(transfer_end_, start_time - kBucketDuration) +
                    Seconds(request.size / kBytesPerSecond);
    const Seconds refill_time = std::max(request_end_, transfer_end_);
    if (refill_time > start_time) resume_time_ = std::max(refill_time, start_time + kStallDuration);
    return resume_time_;
  }

 private:
  static constexpr double kRequestsPerSecond = 200;
  static constexpr double kMaxRequestSize = 4 << 20;
  static constexpr Seconds kBucketDuration{0.1};
  static constexpr Seconds kStallDuration{0.1};

  Seconds resume_time_{};
  Seconds request_end_{};
  Seconds transfer_end_{};
};

}  // namespace disk_shim
