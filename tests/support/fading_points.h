#pragma once

#include <algorithm>
#include <array>
#include <fstream>
#include <optional>
#include <sstream>
#include <stdexcept>
#include <string>
#include <vector>

#include "support/phy_link.h"

/// What a receiver must reach on fading channels.
namespace ranpool {

/// How OCUDU's receiver does with one antenna.
struct FadingPoint {
  /// The first six columns of its row.
  std::string name;
  rig::Propagation propagation;
  int prbs = 0;
  int mcs = 0;
  /// For 10% first-try errors, if it gets there.
  std::optional<double> snr_db;
  double errors_at_50_db = 0;
};

inline std::vector<FadingPoint> fading_points() {
  std::ifstream file(RANPOOL_SOURCE_DIR "/tests/data/fading_peer.csv");
  std::string line;
  if (!std::getline(file, line)) throw std::runtime_error("cannot read tests/data/fading_peer.csv");
  std::vector<FadingPoint> points;
  while (std::getline(file, line)) {
    std::istringstream row(line);
    std::array<std::string, 8> cells;
    for (std::string& cell : cells) std::getline(row, cell, ',');
    const auto model =
        std::ranges::find(rig::Propagation::kModelNames, cells[0]) - rig::Propagation::kModelNames.begin();
    points.push_back({line.substr(0, line.size() - cells[6].size() - cells[7].size() - 2),
                      {static_cast<rig::Propagation::Model>(model), std::stod(cells[1]), std::stod(cells[2]),
                       std::stod(cells[3])},
                      std::stoi(cells[4]),
                      std::stoi(cells[5]),
                      cells[6].empty() ? std::nullopt : std::optional(std::stod(cells[6])),
                      std::stod(cells[7])});
  }
  return points;
}

/// A row of TS 38.104 table 8.2.1.2-7, which asks for 70% of the greatest throughput on 273 PRBs.
struct ConformanceRow {
  int mcs;
  rig::Propagation propagation;
  int antennas;
  /// Of all layers together.
  double snr_db;
  /// What OCUDU reaches there, without compression, if that was measured.
  double peer_throughput = 0;
};

inline constexpr std::array<ConformanceRow, 6> kConformanceRows = {{
    {1, {rig::Propagation::Model::kTdlB100, 400, 200}, 2, -2.8, 0.90},
    {1, {rig::Propagation::Model::kTdlB100, 400, 200}, 4, -5.8, 0.97},
    {10, {rig::Propagation::Model::kTdlC300, 100, 200}, 2, 10.2, 0.91},
    {10, {rig::Propagation::Model::kTdlC300, 100, 200}, 4, 6.5, 0.98},
    {13, {rig::Propagation::Model::kTdlA30, 10, 200}, 2, 13.0, 0.86},
    {13, {rig::Propagation::Model::kTdlA30, 10, 200}, 4, 9.0, 0.88},
}};

/// G-FR1-A3-28 and G-FR1-A4-28, for a link with two layers.
inline constexpr std::array<ConformanceRow, 4> kTwoLayerRows = {{
    {1, {rig::Propagation::Model::kTdlB100, 400, 200}, 2, 1.4},
    {10, {rig::Propagation::Model::kTdlC300, 100, 200}, 2, 19.2},
    {1, {rig::Propagation::Model::kTdlB100, 400, 200}, 4, -2.2},
    {10, {rig::Propagation::Model::kTdlC300, 100, 200}, 4, 11.6},
}};

/// Blocks delivered over transmissions sent, with up to four a block, 5 ms apart.
inline double throughput(PhyLink& link, const ConformanceRow& row, int blocks, int width = 0) {
  int delivered = 0;
  int sent = 0;
  for (int block = 0; block < blocks; ++block) {
    link.start(phy::kMaxPrbs, row.mcs);
    bool passed = false;
    for (int attempt = 0; attempt < phy::kMaxTransmissions && !passed; ++attempt, ++sent) {
      link.send(row.snr_db, width, 10);
      passed = link.delivers();
      link.decoding().resume = true;
    }
    delivered += passed ? 1 : 0;
  }
  return static_cast<double>(delivered) / sent;
}

}  // namespace ranpool
