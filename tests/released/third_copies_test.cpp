#include <fcntl.h>
#include <fmt/core.h>

#include "daemon/state/node_memory.h"
#include "released/released.h"
#include "rig/check/run_facts.h"
#include "ru/kept_samples.h"
#include "ru/radio_unit.h"
#include "support/stage.h"

namespace ranpool::rig {
namespace {

constexpr NodeId kSite = NodeId::site(0);
constexpr NodeId kServer = NodeId::server(0);

/// By `radio.combining`, whose `radio` then sent one combined stream.
class ReleasedThirdCopies : public Released, public testing::WithParamInterface<std::string> {
 protected:
  ReleasedThirdCopies() : Released("0.7.1") {}

  static void supply(fake::Stage& stage, const ru::KeptSamples& kept, const ru::KeptSamples::Block& block) {
    using protocol::RecordPart;
    fake::Block record(kept.record_bytes(block));
    kept.write_record(block, record.data());
    stage.play({kSite}, kServer, [&](protocol::Outbox& outbox) {
      for (std::uint32_t index = 0; index * RecordPart::kBytes < record.size(); ++index) {
        const Bytes rest = Bytes(record).subspan(index * RecordPart::kBytes);
        outbox.add_with(
            RecordPart{block.copy(), static_cast<std::uint32_t>(record.size()), index, 0, block.origin},
            rest.first(std::min(rest.size(), RecordPart::kBytes)));
      }
    });
    stage.run_for(millis(5));
  }
};
INSTANTIATE_TEST_SUITE_P(Combining, ReleasedThirdCopies, testing::Values("pool", "radio"));

TEST_P(ReleasedThirdCopies, EachBlockThatWasNotDeliveredIsDecodedAgain) {
  ASSERT_EQ(run({"tar", "-xf", path("third-copies-" + GetParam() + ".tar.xz"), "-C", path("")}), 0) << text();
  Blocks owed = blocks("by-hand.jsonl", "end", "acked");
  for (const auto& block : blocks("by-hand.jsonl", "ev", "deliver")) owed.erase(block);
  ASSERT_GE(owed.size(), 17);

  const protocol::Settings settings = read_scenario(path("by-hand")).settings;
  const live::Descriptor file(open(path("by-hand/node-state").c_str(), O_RDWR | O_CLOEXEC));
  const daemon::NodeMemory state(file);
  const MutableBytes left = state.surviving(kSite).last(ru::kept_memory_bytes(settings));
  ASSERT_TRUE(ru::KeptMemory::describes_itself(settings, left));
  ru::KeptMemory memory(settings, left);
  fake::Host host;
  protocol::Context context(settings, kSite, host, 1 << 20, 0);
  ru::KeptSamples kept(context, memory);

  fake::Stage stage(settings);
  stage.start(kServer);
  for (const auto& [user, seq, digest] : owed) {
    const ru::KeptSamples::Block* block = kept.find({user, seq});
    ASSERT_NE(block, nullptr) << "block " << seq << " of UE " << user;
    supply(stage, kept, *block);
  }
  Blocks held;
  for (const history::Hold& hold : stage.host(kServer).holds)
    held.emplace(hold.user, hold.seq, fmt::format("{:016x}", hold.digest));
  EXPECT_EQ(held, owed);
}

}  // namespace
}  // namespace ranpool::rig
