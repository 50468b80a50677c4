#include "rig/air/crew.h"

#include <gtest/gtest.h>

#include "history/digest.h"
#include "protocol/composer.h"

namespace ranpool::rig {
namespace {

struct Phones final : Devices {
  Transmission transmission(const phy::Pusch& pusch) override {
    ++asked;
    block.resize(pusch.bytes());
    history::fill_payload(pusch.slot, block);
    return {block, 20};
  }
  void on_aired(CarrierId /*carrier*/, Slot /*slot*/, std::uint64_t /*digest*/) override {}

  std::vector<std::uint8_t> block;
  int asked = 0;
};

TEST(AirCrew, MakesTheSamplesThatTheSitesThreadWould) {
  protocol::Settings settings{.prbs = 64};
  settings.phy.antennas = 2;
  const AirConfig config{settings.phy, settings.prbs};
  Phones phones;
  AirCrew crew(config, settings, 1, [](int /*thread*/) {});
  const auto helped = crew.make_radio(phones);
  const auto alone = make_radio(config, phones);
  // More than it has tasks.
  for (Slot slot = 0; slot < 70; ++slot) {
    const phy::Pusch pusch = phy::make_pusch(settings.phy.carrier(), slot, 0, {0, 64, 10});
    const fronthaul::Section granted = protocol::uplink_section(settings, pusch);
    const auto samples_of = [&](site::Radio& radio) {
      std::vector<std::uint8_t> samples(granted.bytes() + phy::kReadPadding);
      const site::UplinkSection section{pusch, granted.width, std::span(samples).first(granted.bytes())};
      radio.receive({&section, 1});
      samples.resize(granted.bytes());
      return samples;
    };
    while (!helped->has_samples(pusch, kSymbolsPerSlot)) std::this_thread::yield();
    ASSERT_EQ(std::exchange(phones.asked, 0), 1);
    const auto made = samples_of(*helped);
    ASSERT_EQ(phones.asked, 0);
    ASSERT_EQ(made, samples_of(*alone));
    phones.asked = 0;
  }
}

}  // namespace
}  // namespace ranpool::rig
