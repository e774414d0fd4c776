#pragma once

#include "client/meta/cache_leases.h"

namespace exnode {

/// Grants every key or none.
class FakeLeaseReceipt final : public client::LeaseReceipt {
 public:
  explicit FakeLeaseReceipt(bool is_granted, uint64_t epoch = 1)
      : is_granted_(is_granted), epoch_(epoch) {}

  std::optional<client::Lease> accept(const client::LeaseKey& /*key*/) const override {
    return is_granted_ ? std::optional(client::Lease{.epoch = epoch_}) : std::nullopt;
  }

 private:
  bool is_granted_;
  uint64_t epoch_;
};

}  // namespace exnode
