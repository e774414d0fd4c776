#include "mount/fuse/request_sequencer.h"

#include <gtest/gtest.h>

#include <future>

#include "common/clock.h"

namespace exnode::mount {
namespace {

using Position = RequestSequencer::Position;

TEST(RequestSequencerTest, WaitsOnlyForEarlierRequestsOnTheSameInode) {
  RequestSequencer sequencer;
  for (const Position& position : {Position(6, 1), Position(7, 2), Position(7, 4)}) {
    sequencer.receive_request([&] { return position; });
  }
  auto waiter = std::async(std::launch::async, [&] { sequencer.wait_for_predecessors({7, 3}); });
  EXPECT_EQ(waiter.wait_for(20ms), std::future_status::timeout);
  sequencer.finish_request({7, 2});
  waiter.get();
}

}  // namespace
}  // namespace exnode::mount
