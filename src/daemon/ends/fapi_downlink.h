#pragma once

#include <optional>
#include <vector>

#include "phy/pdsch_mapper.h"
#include "ru/fapi.h"
#include "ru/radio.h"

namespace ranpool::daemon {

/// A carrier's downlink slot as fapi::Site::transmit gets it. Only the constructor allocates.
class FapiDownlink {
 public:
  /// As fapi::Site::maps_downlink.
  explicit FapiDownlink(bool radio_maps);

  /// As ru::Radio::prepare.
  bool prepare(std::span<const ru::DownlinkSection> sections);
  /// They last as long as the sections do.
  std::span<const fapi::PdschPdu> pdus() const { return pdus_; }

 private:
  std::optional<phy::PdschMapper> mapper_;
  std::vector<std::uint8_t> symbols_;
  std::vector<fapi::PdschPdu> pdus_;
};

}  // namespace ranpool::daemon
