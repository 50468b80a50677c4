#include "rig/scenario/trace_mcs.h"

#include <algorithm>

namespace ranpool::rig {
namespace {

constexpr std::array<nr::Mcs, 29> kQam64 = {{
    {2, 120}, {2, 157}, {2, 193}, {2, 251}, {2, 308}, {2, 379}, {2, 449}, {2, 526}, {2, 602}, {2, 679},
    {4, 340}, {4, 378}, {4, 434}, {4, 490}, {4, 553}, {4, 616}, {4, 658}, {6, 438}, {6, 466}, {6, 517},
    {6, 567}, {6, 616}, {6, 666}, {6, 719}, {6, 772}, {6, 822}, {6, 873}, {6, 910}, {6, 948},
}};
constexpr std::array<nr::Mcs, 29> kQam64LowSe = {{
    {2, 30},  {2, 40},  {2, 50},  {2, 64},  {2, 78},  {2, 99},  {2, 120}, {2, 157}, {2, 193}, {2, 251},
    {2, 308}, {2, 379}, {2, 449}, {2, 526}, {2, 602}, {4, 340}, {4, 378}, {4, 434}, {4, 490}, {4, 553},
    {4, 616}, {6, 438}, {6, 466}, {6, 517}, {6, 567}, {6, 616}, {6, 666}, {6, 719}, {6, 772},
}};

double bits_of(const nr::Mcs& mcs) { return mcs.qm * mcs.rate; }

}  // namespace

std::span<const nr::Mcs> entries_of(McsTable table) {
  if (table == McsTable::kQam256) return nr::kMcsTable;
  return table == McsTable::kQam64 ? kQam64 : kQam64LowSe;
}

std::optional<int> pool_mcs_for(nr::Mcs mcs, double draw) {
  const double bits = bits_of(mcs);
  const auto* above = std::ranges::lower_bound(nr::kMcsTable, bits, {}, bits_of);
  const auto index = static_cast<int>(above - nr::kMcsTable.begin());
  if (bits_of(*above) == bits) return index;
  if (index == 0) return std::nullopt;
  const double below = bits_of(above[-1]);
  return draw * (bits_of(*above) - below) < bits - below ? index : index - 1;
}

}  // namespace ranpool::rig
