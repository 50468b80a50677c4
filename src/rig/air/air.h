#pragma once

#include <memory>

#include "phy/phy.h"
#include "rig/air/propagation.h"
#include "ru/radio.h"

/// The air between one site's devices and its antenna: device transmitters, the channel, and a listener for
/// the downlink.
namespace ranpool::rig {

/// What a device sends in one attempt.
struct Transmission {
  /// `Pusch::bytes` long, and valid until the next call. Empty if the device stays silent.
  Bytes block;
  /// Of this attempt: signal to noise on a data subcarrier of one antenna, in the mean over fades.
  double snr_db = 0;
};

/// The devices of one site, as the air sees them.
class Devices {
 public:
  virtual ~Devices() = default;

  /// Called for each admitted section, perhaps twice, and for some that are then refused.
  virtual Transmission transmission(const phy::Pusch& pusch) = 0;
  /// The carrier sent a slot that was not blank. `digest` is history::add_to_slot_digest over its sections.
  virtual void on_aired(CarrierId carrier, Slot slot, std::uint64_t digest) = 0;
};

struct AirConfig {
  phy::Config phy;
  int prbs = phy::kMaxPrbs;
  /// Devices send a waveform, and the radio unit runs the real transforms. Has no effect where
  /// `phy.samples_carry_payload()`.
  bool time_samples = false;
  /// The scenario's. Noise and each user's gain and phase follow from it and from the allocation.
  std::uint64_t seed = 1;
  Propagation propagation = {};
};

/// Allocates the calling thread's working memory, which takes milliseconds. `make_radio` does so too.
void prepare_thread_for_air(const phy::Config& phy);

/// A radio for one site. `devices` must outlive it. Working memory belongs to the calling thread, so a radio
/// per site is cheap.
std::unique_ptr<ru::Radio> make_radio(const AirConfig& config, Devices& devices);

}  // namespace ranpool::rig
