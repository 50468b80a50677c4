#include "rig/launch/rig_prices.h"

#include <sys/socket.h>

#include <algorithm>
#include <vector>

#include "live/socket.h"
#include "protocol/composer.h"
#include "rig/air/air.h"

namespace ranpool::rig {
namespace {

// The probes find everything in their own core's cache, and a run does not. Fitted in journal/rig-threads.md.
constexpr double kColdSite = 1.5;
constexpr double kColdSending = 1.7;
constexpr double kColdReceiving = 3;
constexpr int kTries = 9;

// The least of several, since the host may be busy.
template <typename Work>
double least_micros(Work work) {
  live::WallNanos least = live::kWallSecond;
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const live::WallNanos start = live::monotonic_now();
    work();
    least = std::min(least, live::monotonic_now() - start);
  }
  return static_cast<double>(least) / micros(1);
}

class OneDevice final : public Devices {
 public:
  Transmission transmission(const phy::Pusch& pusch) override {
    return {Bytes(block_).first(pusch.bytes()), 15};
  }
  void on_aired(CarrierId /*carrier*/, Slot /*slot*/, std::uint64_t /*digest*/) override {}

 private:
  std::vector<std::uint8_t> block_ =
      std::vector<std::uint8_t>(phy::short_block_bytes(phy::kMaxPrbs, phy::kMaxMcs));
};

void measure_air(const Scenario& scenario, RigPrices& prices) {
  const protocol::Settings& settings = scenario.settings;
  constexpr std::uint8_t kMcs = 12;
  OneDevice device;
  const auto radio = make_radio(
      {settings.phy, phy::kMaxPrbs, scenario.time_samples, scenario.seed, scenario.propagation}, device);
  const auto price_of = [&](int prbs) {
    const phy::Pusch pusch = phy::make_pusch(settings.phy.carrier(), 0, 0, {0, prbs, kMcs});
    const fronthaul::Section granted = protocol::uplink_section(settings, pusch);
    std::vector<std::uint8_t> samples(granted.bytes() + phy::kReadPadding);
    const ru::UplinkSection section{pusch, granted.width, std::span(samples).first(granted.bytes())};
    return kColdSite * least_micros([&] { radio->receive({&section, 1}); });
  };
  const double wide = price_of(phy::kMaxPrbs);
  const double small = price_of(2);
  if (scenario.time_samples) {
    prices.idle_uplink = small;
    prices.full_uplink = std::max(wide - small, 0.0);
  } else {
    const double share = scenario.traffic.small_share;
    prices.full_uplink = (1 - share) * wide + share * small * phy::kMaxPrbs / 2;
  }
}

void measure_kernel(RigPrices& prices) {
  constexpr int kPackets = 8;
  constexpr double kLargeKilobytes = 8;
  const live::Socket from;
  const live::Socket to;
  const sockaddr_in address = to.address().native();
  std::vector<std::uint8_t> packet(static_cast<std::size_t>(1000 * kLargeKilobytes));
  const auto price_of = [&](std::size_t bytes) {
    const auto send = [&] {
      for (int sent = 0; sent < kPackets; ++sent) {
        sendto(from.number(), packet.data(), bytes, MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&address),
               sizeof address);
      }
    };
    live::WallNanos sending = live::kWallSecond;
    const double both = least_micros([&] {
      const live::WallNanos start = live::monotonic_now();
      send();
      sending = std::min(sending, live::monotonic_now() - start);
      while (recv(to.number(), packet.data(), packet.size(), MSG_DONTWAIT) >= 0) {
      }
    });
    const double sent = static_cast<double>(sending) / micros(1);
    return std::pair(kColdSending * sent / kPackets, kColdReceiving * (both - sent) / kPackets);
  };
  const auto [send_small, receive_small] = price_of(1);
  const auto [send_large, receive_large] = price_of(packet.size());
  // Bytes suffer twice as much: the kernel zeroes and fills pages that no cache has.
  const auto per_kilobyte = [&](double small, double large) {
    return 2 * std::max(large - small, 0.0) / kLargeKilobytes;
  };
  prices.sending = {send_small, per_kilobyte(send_small, send_large)};
  prices.receiving = {receive_small, per_kilobyte(receive_small, receive_large)};
}

}  // namespace

RigPrices RigPrices::usual(const Scenario& scenario) {
  const int antennas = scenario.settings.phy.antennas;
  return {.idle_uplink = scenario.time_samples ? antennas * 700.0 : 0,
          .full_uplink = antennas * (scenario.propagation.is_still() ? 150.0 : 190.0),
          .sending = {3.3, 0.6},
          .receiving = {1.2, 0.3}};
}

RigPrices RigPrices::measure(const Scenario& scenario) {
  RigPrices prices;
  measure_air(scenario, prices);
  measure_kernel(prices);
  return prices;
}

}  // namespace ranpool::rig
