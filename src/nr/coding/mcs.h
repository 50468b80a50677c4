#pragma once

#include <array>

/// Modulation and coding schemes, and transport block sizes (TS 38.214 5.1.3).
namespace ranpool::nr {

struct Mcs {
  int qm = 2;           ///< bits a symbol
  double rate = 120.0;  ///< the target code rate times 1024
};

/// Table 5.1.3.1-2.
inline constexpr std::array<Mcs, 28> kMcsTable = {{
    {2, 120},   {2, 193}, {2, 308}, {2, 449}, {2, 602}, {4, 378}, {4, 434},   {4, 490}, {4, 553}, {4, 616},
    {4, 658},   {6, 466}, {6, 517}, {6, 567}, {6, 616}, {6, 666}, {6, 719},   {6, 772}, {6, 822}, {6, 873},
    {8, 682.5}, {8, 711}, {8, 754}, {8, 797}, {8, 841}, {8, 885}, {8, 916.5}, {8, 948},
}};

/// Data resource elements in a PRB of 14 symbols, two of which hold pilots and no data.
inline constexpr int kDataElementsPerPrb = 144;

/// The size in bits, without CRCs, by 5.1.3.2. With several layers, `prbs` counts those of each.
int transport_block_size(Mcs mcs, int prbs, int elements_per_prb = kDataElementsPerPrb);

}  // namespace ranpool::nr
