#include "daemon/ends/recorded_application.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "history/buffer_recorder.h"
#include "support/fake_ends.h"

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
  void deliver_one(Memory& state) {
    history::BufferRecorder history(NodeId::upper(0));
    RecordedApplication life(deployment, 0, history, state, application, false);
    life.deliver(0, life.cursor(0), fake::Block(16), 0);
  }

  config::Deployment deployment = small();
  Memory here = Memory(RecordedApplication::surviving_bytes(deployment.settings, 0));
  Memory elsewhere = here;
  fake::Application application;
};

TEST_F(SavedState, OfAnotherEpochIsRefusedOnAnyHost) {
  deliver_one(here);
  ++deployment.settings.epoch;
  EXPECT_THAT([&] { deliver_one(elsewhere); }, ThrowsMessage<InputError>(HasSubstr("epoch_ns")));
}

TEST_F(SavedState, MayBeAheadOfTheNodeOnlyWithARecordOrAfterAReboot) {
  deliver_one(here);
  deliver_one(elsewhere);
  deliver_one(here);
  application.cursors[0] += 5;
  application.save_map({});
  EXPECT_THAT([&] { deliver_one(here); }, ThrowsMessage<InputError>(HasSubstr("another run")));
  RecordedApplication::after_reboot(deployment.settings, 0, here);
  EXPECT_NO_THROW(deliver_one(here));
}

}  // namespace
}  // namespace ranpool::daemon
