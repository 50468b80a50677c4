#pragma once

#include <filesystem>

#include "rig/capture/buffer.h"

namespace ranpool::rig {

inline constexpr const char* kPcapFile = "fronthaul.pcap";
/// What Wireshark 4.0 needs for a widened capture. It takes the sample format from these alone.
inline constexpr const char* kWiresharkOptions =
    "-o oran_fh_cus.oran.iq_bitwidth_up:16 -o oran_fh_cus.oran.ud_comp_hdr_up:TRUE";

/// Writes kPcapFile in the folder, and returns text that says what it holds. Each eCPRI message is an
/// Ethernet frame of its own, since Wireshark reads only the first of a chain.
std::string write_pcap(const std::filesystem::path& folder, const CaptureBuffer& buffer);

}  // namespace ranpool::rig
