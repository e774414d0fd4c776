#include "client/file/fair_share.h"

#include <algorithm>

namespace exnode::client {
namespace {

template <typename Map>
uint64_t get_entry(const Map& usage, const typename Map::key_type& key) {
  const auto entry = usage.find(key);
  return entry == usage.end() ? 0 : entry->second;
}

template <typename Map>
void add_to_entry(Map& usage, const typename Map::key_type& key, int64_t amount) {
  uint64_t& total = usage[key];
  total += amount;
  if (total == 0) usage.erase(key);
}

uint64_t get_remainder(uint64_t limit, uint64_t usage) { return limit - std::min(limit, usage); }

}  // namespace

void FairShare::Charge::set_amount(Account account, uint64_t amount) {
  if (amount == amount_ && (amount == 0 || account == account_)) return;
  const std::lock_guard lock(share_.mutex_);
  share_.add_usage(account, static_cast<int64_t>(amount));
  share_.add_usage(account_, -static_cast<int64_t>(amount_));
  if (amount < amount_ || (amount_ > 0 && account != account_)) {
    share_.wake_waiters(account_.policy);
  }
  if (share_.total_usage_ == 0) share_.unused_.notify_all();
  account_ = account;
  amount_ = amount;
}

void FairShare::wake_waiters(PolicyId policy) {
  for (auto entry = wait_queues_.lower_bound({{policy, 0}, Demand::kSmall});
       entry != wait_queues_.end() && entry->first.first.policy == policy; ++entry) {
    const auto& [account, demand] = entry->first;
    if (is_within_share(account, demand)) entry->second.released.notify_one();
  }
}

void FairShare::add_usage(Account account, int64_t amount) {
  if (amount == 0) return;
  total_usage_ += amount;
  add_to_entry(policy_usage_, account.policy, amount);
  add_to_entry(account_usage_, {account.policy, account.owner}, amount);
}

bool FairShare::is_within_share(Account account, Demand demand) const {
  const uint64_t policy_usage = get_entry(policy_usage_, account.policy);
  if (policy_usage == 0) return true;
  const uint64_t account_usage = get_entry(account_usage_, {account.policy, account.owner});
  const uint64_t policy_share = get_remainder(limit_, total_usage_ - policy_usage) * 7 / 8;
  // Rounded up, so that an owner who uses nothing gets the policy's last unit.
  const uint64_t remainder = get_remainder(policy_share, policy_usage - account_usage);
  const uint64_t account_share = remainder - remainder / 4;
  return account_usage < account_share - (demand == Demand::kBulk ? account_share / 8 : 0);
}

bool FairShare::has_capacity(Account account, Demand demand) {
  if (is_uncontended()) return true;
  const std::lock_guard lock(mutex_);
  return is_within_share(account, demand);
}

void FairShare::wait_for_capacity(Account account, Demand demand, Duration timeout,
                                  const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  WaitQueue& queue = wait_queues_[{account, demand}];
  ++queue.waiter_count;
  if (queue.released.wait_for(lock, stop_token, timeout,
                              [&] { return is_within_share(account, demand); })) {
    queue.released.notify_one();
  }
  if (--queue.waiter_count == 0) wait_queues_.erase({account, demand});
}

bool FairShare::wait_until_unused(Duration timeout) {
  std::unique_lock lock(mutex_);
  return unused_.wait_for(lock, timeout, [&] { return total_usage_ == 0; });
}

}  // namespace exnode::client
