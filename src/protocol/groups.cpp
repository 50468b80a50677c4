#include "protocol/groups.h"

namespace ranpool::protocol {

// A slot of 15 kHz counts whole, since its work comes within one tick.
double size_of(const Carrier& carrier) {
  return static_cast<double>(carrier.prbs) * std::max(carrier.ul_layers, carrier.dl_layers) / phy::kMaxPrbs;
}

double share_of(const Settings& settings, int site, int group) {
  const int groups = settings.groups_of(site);
  if (groups == 1) return 1;
  // A group whose cells have all been removed still has messages, and may get a cell again.
  constexpr double kLeastSize = 0.01;
  double own = kLeastSize;
  double all = groups * kLeastSize;
  for (int cell = 0; cell < settings.cells_of(site); ++cell) {
    const CarrierId id = settings.carrier_id(site, cell);
    const double size = size_of(settings.carrier(id)) / settings.carrier(id).ticks_per_slot();
    all += size;
    if (settings.group_of(id) == group) own += size;
  }
  return own / all;
}

int count_groups(const Settings& settings) {
  int count = 0;
  for (int site = 0; site < settings.sites; ++site) count += settings.groups_of(site);
  return count;
}

std::optional<std::uint32_t> end_of_page(const Settings& settings, int shard, int site, std::uint32_t first) {
  const int group = settings.group_at(site, shard);
  std::uint32_t end = first;
  while (end < settings.places_of(site).size()) {
    const Lot lot = settings.numbering().lot_at(site, end);
    if (settings.group_of(site, lot.cell) != group) break;
    end = lot.end;
  }
  return end > first ? std::optional(end) : std::nullopt;
}

void deal_to_groups(std::span<const Carrier> carriers, double largest, int most,
                    std::vector<std::uint8_t>& groups) {
  std::vector<double> sizes(1);
  for (std::size_t index = 0; index < groups.size(); ++index) {
    sizes.resize(std::max<std::size_t>(sizes.size(), groups[index] + 1));
    sizes[groups[index]] += size_of(carriers[index]);
  }
  std::vector<std::size_t> order(carriers.size() - groups.size());
  std::iota(order.begin(), order.end(), groups.size());
  std::ranges::stable_sort(order, std::greater(),
                           [&](std::size_t index) { return size_of(carriers[index]); });
  groups.resize(carriers.size());
  for (const std::size_t index : order) {
    const double size = size_of(carriers[index]);
    auto group = std::ranges::find_if(
        sizes, [&](double taken) { return taken == 0 || size == 0 || taken + size <= largest; });
    if (group == sizes.end())
      group = std::ssize(sizes) < most ? sizes.insert(group, 0) : std::ranges::min_element(sizes);
    *group += size;
    groups[index] = static_cast<std::uint8_t>(group - sizes.begin());
  }
}

}  // namespace ranpool::protocol
