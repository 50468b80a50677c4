#include "daemon/ends/recorded_application.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "support/fake_ends.h"
#include "support/fake_host.h"

namespace ranpool::daemon {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class SavedState : public testing::Test {
 protected:
  using Memory = std::vector<std::uint8_t>;

  static config::Deployment small() {
    config::Deployment deployment;
    deployment.settings.sites = deployment.settings.uppers = 1;
    deployment.settings.epoch = 1;
    return deployment;
  }
  /// Returns whether the node has got to propose its turn.
  bool start(Memory& state) {
    fake::Host host;
    host.turns().set_stored({{0, {.admitted = node::Turn::kAnyMark}}});
    RecordedApplication life(deployment, 0, host.history(), state, application);
    const auto node = upper::make_endpoint(deployment.settings, 0, host, life);
    for (Slot slot = 0; slot < 8; ++slot) node->on_time(slot_start(slot));
    return !host.turns().wishes().swaps.empty();
  }

  config::Deployment deployment = small();
  Memory here = Memory(RecordedApplication::surviving_bytes(deployment.settings, 0));
  Memory elsewhere = here;
  fake::Application application;
};

TEST_F(SavedState, OfAnotherEpochIsRefusedOnAnyHost) {
  ASSERT_TRUE(start(here));
  ++deployment.settings.epoch;
  EXPECT_THAT([&] { start(elsewhere); }, ThrowsMessage<InputError>(HasSubstr("epoch_ns")));
}

TEST_F(SavedState, MayMoveBetweenHosts) {
  for (Memory* state : {&here, &elsewhere, &here}) EXPECT_TRUE(start(*state));
}

}  // namespace
}  // namespace ranpool::daemon
