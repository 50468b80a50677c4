#include "config/shape.h"

#include <fmt/core.h>

#include <set>

#include "base/error.h"
#include "base/random.h"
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
  one.cell_id = other.cell_id;
  return one == other;
}

bool is_same_name(const std::string& one, const std::string& other) {
  return !one.empty() && !other.empty() && !are_other_names(one, other);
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

/// The timing and the decoders' memory come from the folder's settings.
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
    if (site.shard >= founding.shards) refuse("a higher shard");
    if (site.fibre > founding.fibre_delay) refuse("a longer fibre");
    for (const Carrier& cell : site.cells) {
      if (cell.prbs == 0) continue;
      if (cell.antennas > founding.phy.antennas) refuse("a carrier with more antennas");
      if (!rhythms.contains({cell.scs_khz, cell.duplex})) refuse("a carrier with another spacing or duplex");
    }
  }
}

void require_numbers(const Shape& shape) {
  for (std::size_t index = 0; index < shape.sites.size(); ++index) {
    const std::vector<Shape::Cell>& cells = shape.sites[index].cells;
    if (std::ssize(cells) <= shape.carriers_per_site) continue;
    const bool has_room =
        std::ssize(cells) - std::ranges::count(cells, 0, &Carrier::prbs) <= shape.carriers_per_site;
    throw InputError(fmt::format(
        "{} would need numbers for {} carriers, and this pool numbers its users for {} a site. {}",
        words_for(shape, index), cells.size(), shape.carriers_per_site,
        has_room ? fmt::format("A removed cell's number would go to one of another kind. {}", kWhileStopped)
                 : "More take a new pool"));
  }
}

enum class Nodes : std::uint8_t { kRunning, kStopped };

// A count would be given twice by a store that was restored.
void give_number_to(Shape::Cell cell, Shape::Cell& number) {
  cell.cell_id = static_cast<protocol::CellId>(mix(text::digest(cell.name), number.cell_id)) | 1;
  number = std::move(cell);
}

/// Which row is each of the cells so far, if any: that of its name, or where either has none, that of its
/// number.
std::vector<std::optional<std::size_t>> rows_of(const std::vector<Shape::Cell>& cells,
                                                const std::vector<Shape::Cell>& wanted) {
  std::vector<std::optional<std::size_t>> rows(cells.size());
  for (std::size_t number = 0; number < cells.size(); ++number) {
    for (std::size_t row = 0; row < wanted.size(); ++row) {
      if (cells[number].prbs > 0 && is_same_name(cells[number].name, wanted[row].name)) rows[number] = row;
    }
  }
  for (std::size_t row = 0; row < std::min(cells.size(), wanted.size()); ++row) {
    if (cells[row].prbs > 0 && !rows[row] && std::ranges::count(rows, row) == 0 &&
        !are_other_names(cells[row].name, wanted[row].name))
      rows[row] = row;
  }
  return rows;
}

/// A cell keeps its number wherever its row is. A new one takes that of a removed one, or else the next.
/// Running servers go on decoding a number as they did, so it then keeps its kind.
std::vector<Shape::Cell> numbered_cells(const Shape::Site& last, const Shape::Site& next, Nodes nodes) {
  std::vector<Shape::Cell> cells = last.cells;
  const std::vector<Shape::Cell>& wanted = next.cells;
  const auto rows =
      rows_of(cells, are_other_names(last.name, next.name) ? std::vector<Shape::Cell>{} : wanted);
  for (std::size_t number = 0; number < rows.size(); ++number) {
    Shape::Cell& before = cells[number];
    const std::optional<std::size_t> row = rows[number];
    Shape::Cell after = row ? wanted[*row] : before;
    after.cell_id = before.cell_id;
    if (after.name.empty()) after.name = before.name;
    if (!row) std::tie(after.prbs, after.name) = std::pair(0, "-");
    if (before.prbs == 0) continue;
    if (row && is_same_kind(before, after)) {
      before = after;
    } else {
      give_number_to(after, before);
    }
  }
  for (std::size_t row = 0; row < wanted.size(); ++row) {
    if (std::ranges::count(rows, row) > 0) continue;
    const auto free = std::ranges::find_if(cells, [&](const Shape::Cell& old) {
      // The next sheet finds a cell without a name only by its row.
      return old.prbs == 0 && (nodes == Nodes::kStopped || is_same_kind(old, wanted[row])) &&
             (!wanted[row].name.empty() || &old == cells.data() + row);
    });
    give_number_to(wanted[row], free != cells.end() ? *free : cells.emplace_back());
  }
  return cells;
}

/// All that binds a change, whether or not the nodes run: hosts, keys, ledgers and users go by these numbers.
Shape numbered_as_so_far(const Shape& last, const Deployment& wanted, Nodes nodes) {
  Shape next = shape_of(wanted);
  require_no_fewer(last, next);
  next.carriers_per_site = last.carriers_per_site;
  // A site that was dealt to another DU's upper node could never leave it.
  if (wanted.settings.block_check == protocol::BlockCheck::kCrc && last.uppers == std::ssize(last.sites) &&
      next.uppers != std::ssize(next.sites))
    throw InputError(
        "this may be a pool of DUs, in which each site has an upper node of its own: keep pool.uppers equal "
        "to sites");
  std::set<std::string> names;
  for (const Shape::Site& site : last.sites) names.insert(text::lower(site.name));
  for (std::size_t index = 0; index < next.sites.size(); ++index) {
    Shape::Site& site = next.sites[index];
    const Shape::Site* before = index < last.sites.size() ? &last.sites[index] : nullptr;
    if (!site.name.empty() && (before == nullptr || !is_same_name(before->name, site.name)) &&
        names.contains(text::lower(site.name)))
      throw InputError(
          fmt::format("{} has had another number so far. Sites are numbered by their first rows, so keep all "
                      "of those in their order, and put new sites last",
                      words_for(next, index)));
    if (before == nullptr) continue;
    site.upper = before->upper;
    site.cells = numbered_cells(*before, site, nodes);
    if (site.name.empty()) site.name = before->name;
  }
  require_numbers(next);
  return next;
}

Deployment feasible(Deployment deployment, const Shape& shape) {
  lay_over(deployment, shape, 1);
  check_sizes(deployment, {});
  check_timing(deployment.settings, {});
  return deployment;
}

void lay_over_sites(Deployment& deployment, const Shape& shape) {
  Settings& settings = deployment.settings;
  settings.sites = static_cast<int>(shape.sites.size());
  settings.carriers_per_site = shape.carriers_per_site;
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
    deployment.inventory.sites.push_back(
        {site.name.empty() ? NodeId::site(static_cast<int>(deployment.inventory.sites.size())).name()
                           : site.name,
         site.fibre,
         {}});
    for (const Shape::Cell& cell : site.cells)
      deployment.inventory.sites.back().carriers.push_back({cell, {}, {}, cell.name});
  }
  settings.prbs = std::ranges::max(settings.each_carrier, {}, &Carrier::prbs).prbs;
}

}  // namespace

bool are_other_names(const std::string& one, const std::string& other) {
  return !one.empty() && !other.empty() && text::lower(one) != text::lower(other);
}

Shape shape_of(const Deployment& deployment) {
  const Settings& settings = deployment.settings;
  const std::vector<Inventory::Site>& named = deployment.inventory.sites;
  Shape shape{settings.servers, settings.uppers, {}, settings.carriers_per_site};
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
  return one.uppers == other.uppers && one.carriers_per_site == other.carriers_per_site &&
         std::ranges::equal(one.sites, other.sites, [](const auto& a, const auto& b) {
           return std::tie(a.name, a.upper, a.fibre, a.cells) == std::tie(b.name, b.upper, b.fibre, b.cells);
         });
}

Shape next_shape(const Shape& last, const Deployment& founding, const Deployment& wanted) {
  // First, so that nobody stops a pool for a change that a stop would not allow either.
  Shape next = numbered_as_so_far(last, wanted, Nodes::kRunning);
  require_same_keys(founding, wanted);
  double mean_weight = 0;
  for (const Shape::Site& site : last.sites)
    mean_weight += site.weight / static_cast<double>(last.sites.size());
  for (std::size_t index = 0; index < next.sites.size(); ++index) {
    Shape::Site& site = next.sites[index];
    const Shape::Site* before = index < last.sites.size() ? &last.sites[index] : nullptr;
    if (wanted.settings.site_weights.empty()) site.weight = before != nullptr ? before->weight : mean_weight;
    site.shard = before != nullptr ? before->shard : 0;
  }
  require_successor(last, next);

  Deployment applied = feasible(founding, next);
  applied.settings.site_shards.resize(last.sites.size());
  const protocol::Placement placement(applied.settings);
  for (std::size_t index = 0; index < next.sites.size(); ++index)
    next.sites[index].shard = placement.shards()[index];
  return next;
}

Shape refounded_shape(const Shape& last, const Deployment& founding) {
  Shape next = numbered_as_so_far(last, founding, Nodes::kStopped);
  feasible(founding, next);
  return next;
}

void require_descent(const Shape& earlier, const Shape& later) {
  require_no_fewer(earlier, later);
  for (std::size_t site = 0; site < earlier.sites.size(); ++site) {
    const Shape::Site& before = earlier.sites[site];
    const Shape::Site& after = later.sites[site];
    if (before.upper != after.upper)
      throw InputError(words_for(later, site) + " is dealt to another upper node than so far");
    for (std::size_t cell = 0; cell < std::min(before.cells.size(), after.cells.size()); ++cell) {
      if (before.cells[cell].cell_id == after.cells[cell].cell_id &&
          are_other_names(before.cells[cell].name, after.cells[cell].name))
        throw InputError(fmt::format("carrier {} of {} is taken for another cell than so far", cell,
                                     words_for(later, site)));
    }
  }
}

void lay_over(Deployment& deployment, Shape shape, std::uint32_t version) {
  Settings& settings = deployment.settings;
  const Shape last = shape_of(deployment);
  if (shape.carriers_per_site == 0) shape.carriers_per_site = settings.carriers_per_site;
  require_numbers(shape);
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
