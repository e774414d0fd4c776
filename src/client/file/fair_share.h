#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <stop_token>

#include "common/clock.h"
#include "common/ids.h"

namespace exnode::client {

/// What a file's use of a shared resource is charged to. As for quotas, `owner` owns the file.
struct Account {
  PolicyId policy = 0;
  uint32_t owner = 0;

  auto operator<=>(const Account&) const = default;
};

/// Divides one resource of a mount among accounts (I12). A policy may use 7/8 of what the other
/// policies leave of `limit`, and an owner 3/4 of what the other owners leave of that, so the last
/// to arrive finds capacity even if nothing is ever released. A policy that uses nothing is always
/// admitted. Thread-safe.
class FairShare {
 public:
  /// A bulk request leaves 1/8 of its account's share to the small ones.
  enum class Demand : uint8_t { kSmall, kBulk };

  /// An amount that is in use until the object is destroyed. Not thread-safe.
  class Charge {
   public:
    explicit Charge(FairShare& share, Account account = {}, uint64_t amount = 0) : share_(share) {
      set_amount(account, amount);
    }
    ~Charge() { set_amount(account_, 0); }
    Charge(const Charge&) = delete;
    Charge& operator=(const Charge&) = delete;

    /// Replaces the earlier account and amount. Admission is the caller's duty.
    void set_amount(Account account, uint64_t amount);

   private:
    FairShare& share_;
    Account account_;
    uint64_t amount_ = 0;
  };

  explicit FairShare(uint64_t limit) : limit_(limit) {}

  /// Returns true, without a lock, only if every account has capacity: the three fractions multiply
  /// to more than 1/2.
  bool is_uncontended() const { return total_usage_ < limit_ / 2; }
  /// Returns whether `account` may make one more request.
  bool has_capacity(Account account, Demand demand = Demand::kSmall);
  /// Waits until has_capacity holds, for `timeout`, or for a stop request. A release under another
  /// policy need not end the wait.
  void wait_for_capacity(Account account, Demand demand, Duration timeout,
                         const std::stop_token& stop_token);
  /// Returns false if something is still in use after `timeout`.
  bool wait_until_unused(Duration timeout);
  uint64_t get_total_usage() const { return total_usage_; }

 private:
  struct WaitQueue {
    std::condition_variable_any released;
    size_t waiter_count = 0;
  };

  // These require `mutex_`.
  bool is_within_share(Account account, Demand demand) const;
  void wake_waiters(PolicyId policy);
  void add_usage(Account account, int64_t amount);

  const uint64_t limit_;
  std::atomic<uint64_t> total_usage_ = 0;
  std::mutex mutex_;
  /// A release wakes one waiter of each queue that has capacity, and that waiter wakes the next.
  std::map<std::pair<Account, Demand>, WaitQueue> wait_queues_;
  std::condition_variable unused_;
  absl::flat_hash_map<PolicyId, uint64_t> policy_usage_;
  absl::flat_hash_map<std::pair<PolicyId, uint32_t>, uint64_t> account_usage_;
};

}  // namespace exnode::client
