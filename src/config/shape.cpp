#include "config/shape.h"

#include <fmt/core.h>

#include <set>

#include "base/error.h"
#include "config/feasible.h"
#include "config/keys.h"
#include "config/text.h"
#include "protocol/placement.h"

namespace ranpool::config {
namespace {

using protocol::Carrier;
using protocol::Settings;

/// Beside `cells` and its guide. A shape's own rules judge these.
constexpr auto kKeysOfAShape = std::to_array<std::string_view>(
    {"sites", "carriers_per_site", "carrier.prbs", "carrier.antennas", "carrier.scs_khz", "carrier.ul_layers",
     "carrier.dl_layers", "carrier.block_check", "fronthaul.distance_km", "pool.servers", "pool.shards",
     "pool.uppers", "pool.site_weights"});

std::string words_for(const Shape& shape, std::size_t site) {
  const std::string& name = shape.sites[site].name;
  return fmt::format("site-{}{}", site, name.empty() ? "" : " (" + text::quote(name) + ")");
}

bool is_same_kind(Carrier one, Carrier other) {
  one.prbs = other.prbs;
  return one == other;
}

void require_same_keys(const Deployment& founding, const Deployment& wanted) {
  std::map<std::string, std::array<std::string, 2>> values;
  for (const Deployment* deployment : {&founding, &wanted}) {
    form::Entries entries;
    deployment_keys(*deployment, form::writer(entries));
    for (const auto& [key, value] : entries) values[key][deployment == &wanted ? 1 : 0] = value;
  }
  std::erase_if(values, [](const auto& entry) {
    return entry.first.starts_with("cells") || std::ranges::count(kKeysOfAShape, entry.first) > 0;
  });
  if (wanted.shards != 0)
    values["pool.shards"] = {std::to_string(founding.settings.shards), std::to_string(wanted.shards)};
  for (const auto& [key, both] : values) {
    if (both[0] != both[1])
      throw InputError(
          fmt::format("{} cannot change from {} to {} under load. {}", key, both[0], both[1], kWhileStopped));
  }
}

void require_no_fewer(const Shape& last, const Shape& next) {
  for (const auto& [kind, before, after] :
       {std::tuple{"servers", last.servers, next.servers},
        {"sites", static_cast<int>(last.sites.size()), static_cast<int>(next.sites.size())},
        {"upper nodes", last.uppers, next.uppers}}) {
    if (after < before)
      throw InputError(
          fmt::format("the pool has numbers for {} {}, and cannot go down to {}. Take a node out of service "
                      "with `ranpool pool remove`",
                      before, kind, after));
  }
}

/// Whether a node that has `last` understands one that has `next`.
void require_successor(const Shape& last, const Shape& next) {
  require_no_fewer(last, next);
  for (std::size_t site = 0; site < last.sites.size(); ++site) {
    const Shape::Site& before = last.sites[site];
    const Shape::Site& after = next.sites[site];
    if (before.shard != after.shard || before.upper != after.upper)
      throw InputError(words_for(next, site) + " is dealt to another shard or upper node than so far");
    for (std::size_t cell = 0; cell < std::min(before.cells.size(), after.cells.size()); ++cell) {
      if (before.cells[cell].prbs == 0 || is_same_kind(before.cells[cell], after.cells[cell])) continue;
      throw InputError(
          fmt::format("carrier {} of {} can change only its width under load, and not its spacing, duplex, "
                      "antennas, layers or block check. {}",
                      cell, words_for(next, site), kWhileStopped));
    }
  }
}

/// The users' numbers, the timing and the decoders' memory all come from the folder's settings.
void require_fit(const Shape& shape, const Settings& founding) {
  std::set<std::pair<int, protocol::Duplex>> rhythms;
  for (int id = 0; id < founding.carriers(); ++id) {
    if (const Carrier its = founding.carrier(id); its.prbs > 0) rhythms.emplace(its.scs_khz, its.duplex);
  }
  for (std::size_t index = 0; index < shape.sites.size(); ++index) {
    const Shape::Site& site = shape.sites[index];
    const auto refuse = [&](std::string_view what) {
      throw InputError(fmt::format("{} has {} than any had at the pool's start. {}", words_for(shape, index),
                                   what, kWhileStopped));
    };
    if (std::ssize(site.cells) > founding.carriers_per_site)
      throw InputError(
          fmt::format("{} would need numbers for {} carriers, and this pool numbers its users for {} a site. "
                      "More take a new pool",
                      words_for(shape, index), site.cells.size(), founding.carriers_per_site));
    if (site.shard >= founding.shards) refuse("a higher shard");
    if (site.fibre > founding.fibre_delay) refuse("a longer fibre");
    for (const Carrier& cell : site.cells) {
      if (cell.antennas > founding.phy.antennas) refuse("a carrier with more antennas");
      if (!rhythms.contains({cell.scs_khz, cell.duplex})) refuse("a carrier with another spacing or duplex");
    }
  }
}

/// A cell with a name keeps its number wherever its row is. A new one takes that of a removed one of its
/// kind, or else the next.
std::vector<Shape::Cell> numbered_cells(std::vector<Shape::Cell> cells,
                                        const std::vector<Shape::Cell>& wanted) {
  const bool by_name = !cells.front().name.empty() && !wanted.front().name.empty();
  const std::vector<Shape::Cell> before = cells;
  for (Shape::Cell& cell : cells) cell.prbs = 0;
  std::vector<Shape::Cell> added;
  for (std::size_t row = 0; row < wanted.size(); ++row) {
    const std::size_t number =
        by_name ? std::ranges::find(before, wanted[row].name, &Shape::Cell::name) - before.begin() : row;
    (number < before.size() && before[number].prbs > 0 ? cells[number] : added.emplace_back()) = wanted[row];
  }
  for (const Shape::Cell& cell : added) {
    const auto free = std::ranges::find_if(
        cells, [&](const Carrier& old) { return old.prbs == 0 && is_same_kind(old, cell); });
    (free != cells.end() ? *free : cells.emplace_back()) = cell;
  }
  // So that a name is found once.
  for (Shape::Cell& cell : cells)
    cell.name = cell.prbs == 0 && !wanted.front().name.empty() ? "-" : cell.name;
  return cells;
}

void lay_over_sites(Deployment& deployment, const Shape& shape) {
  Settings& settings = deployment.settings;
  settings.sites = static_cast<int>(shape.sites.size());
  settings.each_carrier.assign(settings.carriers(), {});
  settings.site_fibre.clear();
  settings.site_uppers.clear();
  deployment.inventory.sites.clear();
  for (const Shape::Site& site : shape.sites) {
    std::ranges::copy(site.cells,
                      &settings.each_carrier[settings.site_fibre.size() * settings.carriers_per_site]);
    settings.site_fibre.push_back(site.fibre);
    settings.site_uppers.push_back(static_cast<std::uint16_t>(site.upper));
    if (shape.sites.front().name.empty()) continue;
    deployment.inventory.sites.push_back({site.name, site.fibre, {}});
    for (const Shape::Cell& cell : site.cells)
      deployment.inventory.sites.back().carriers.push_back({cell, {}, {}, cell.name});
  }
  settings.prbs = std::ranges::max(settings.each_carrier, {}, &Carrier::prbs).prbs;
}

}  // namespace

Shape shape_of(const Deployment& deployment) {
  const Settings& settings = deployment.settings;
  const std::vector<Inventory::Site>& named = deployment.inventory.sites;
  Shape shape{settings.servers, settings.uppers, {}};
  for (int index = 0; index < settings.sites; ++index) {
    Shape::Site site{
        named.empty() ? "" : named[index].name, settings.shard_of_site(index), settings.upper_of_site(index),
        settings.site_weights.empty() ? 1 : settings.site_weights[index], settings.fibre_of(index)};
    const auto cells = named.empty() ? settings.carriers_per_site : std::ssize(named[index].carriers);
    for (int cell = 0; cell < cells; ++cell)
      site.cells.push_back(
          {settings.carrier(index, cell), named.empty() ? "" : named[index].carriers[cell].name});
    shape.sites.push_back(std::move(site));
  }
  return shape;
}

bool have_same_ends(const Shape& one, const Shape& other) {
  return one.uppers == other.uppers &&
         std::ranges::equal(one.sites, other.sites, [](const auto& a, const auto& b) {
           return std::tie(a.name, a.upper, a.fibre, a.cells) == std::tie(b.name, b.upper, b.fibre, b.cells);
         });
}

Shape next_shape(const Shape& last, const Deployment& founding, const Deployment& wanted) {
  require_same_keys(founding, wanted);
  Shape next = shape_of(wanted);
  require_no_fewer(last, next);
  // A site that was dealt to another DU's upper node could never leave it.
  if (founding.settings.block_check == protocol::BlockCheck::kCrc && last.uppers == std::ssize(last.sites) &&
      next.uppers != std::ssize(next.sites))
    throw InputError(
        "this may be a pool of DUs, in which each site has an upper node of its own: keep pool.uppers equal "
        "to sites");
  double mean_weight = 0;
  for (const Shape::Site& site : last.sites)
    mean_weight += site.weight / static_cast<double>(last.sites.size());
  for (std::size_t index = 0; index < next.sites.size(); ++index) {
    Shape::Site& site = next.sites[index];
    const Shape::Site* before = index < last.sites.size() ? &last.sites[index] : nullptr;
    if (wanted.settings.site_weights.empty()) site.weight = before != nullptr ? before->weight : mean_weight;
    site.shard = before != nullptr ? before->shard : 0;
    if (!site.name.empty() && (before == nullptr || before->name != site.name) &&
        std::ranges::count(last.sites, site.name, &Shape::Site::name) > 0)
      throw InputError(
          fmt::format("{} has had another number so far. Sites are numbered by their first rows, so keep all "
                      "of those in their order, and put new sites last",
                      words_for(next, index)));
    if (before == nullptr) continue;
    site.upper = before->upper;
    site.cells = numbered_cells(before->cells, site.cells);
  }
  require_successor(last, next);

  Deployment applied = founding;
  lay_over(applied, next, 1);
  check_sizes(applied, {});
  check_timing(applied.settings, {});
  applied.settings.site_shards.resize(last.sites.size());
  const protocol::Placement placement(applied.settings);
  for (std::size_t index = 0; index < next.sites.size(); ++index)
    next.sites[index].shard = placement.shards()[index];
  return next;
}

// Only the applications' ledgers bind it.
Shape refounded_shape(const Shape& last, const Deployment& founding) {
  Shape next = shape_of(founding);
  require_no_fewer(last, next);
  for (std::size_t index = 0; index < last.sites.size(); ++index)
    next.sites[index].upper = last.sites[index].upper;
  return next;
}

void lay_over(Deployment& deployment, const Shape& shape, std::uint32_t version) {
  Settings& settings = deployment.settings;
  const Shape last = shape_of(deployment);
  require_no_fewer(last, shape);
  if (settings.may_grow) require_successor(last, shape);
  require_fit(shape, settings.as_founded());
  if (!settings.founding) settings.founding = std::make_shared<const Settings>(settings);
  // The rig's nodes need the rest of their inventory, and follow nothing but servers.
  if (!have_same_ends(last, shape)) lay_over_sites(deployment, shape);
  settings.version = version;
  settings.servers = shape.servers;
  settings.uppers = shape.uppers;
  settings.site_shards.clear();
  settings.site_weights.clear();
  for (const Shape::Site& site : shape.sites) {
    settings.site_shards.push_back(static_cast<std::uint8_t>(site.shard));
    settings.site_weights.push_back(site.weight);
  }
}

}  // namespace ranpool::config
