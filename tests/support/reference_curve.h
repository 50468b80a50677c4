#pragma once

#include <fstream>
#include <stdexcept>
#include <string>
#include <vector>

namespace ranpool {

/// The SNR at which OCUDU's receiver fails 10% of first tries.
struct ReferencePoint {
  int mcs = 0;
  int prbs = 0;
  double snr_db = 0;
};

inline std::vector<ReferencePoint> reference_curve() {
  std::ifstream file(RANPOOL_SOURCE_DIR "/tests/data/link_curve.csv");
  std::string header;
  if (!std::getline(file, header)) throw std::runtime_error("cannot read tests/data/link_curve.csv");
  std::vector<ReferencePoint> points;
  int mcs = 0;
  char comma = 0;
  double unused = 0;
  double narrow = 0;
  double wide = 0;
  while (file >> mcs >> comma >> unused >> comma >> unused >> comma >> narrow >> comma >> wide) {
    points.push_back({mcs, 2, narrow});
    points.push_back({mcs, 64, wide});
  }
  return points;
}

}  // namespace ranpool
