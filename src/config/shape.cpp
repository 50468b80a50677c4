#include "config/shape.h"

#include <fmt/core.h>

#include <set>

#include "base/error.h"
#include "base/random.h"
#include "config/feasible.h"
#include "config/keys.h"
#include "config/text.h"
#include "protocol/groups.h"
#include "protocol/placement.h"

namespace ranpool::config {
namespace {

using protocol::Carrier;
using protocol::Settings;

/// Beside `cells` and its guide. A shape's own rules judge these.
constexpr auto kKeysOfAShape = std::to_array<std::string_view>(
    {"sites", "carriers_per_site", "carrier.users", "carrier.prbs", "carrier.antennas", "carrier.scs_khz",
     "carrier.ul_layers", "carrier.dl_layers", "carrier.block_check", "carrier.offset_to_carrier",
     "fronthaul.distance_km", "pool.servers", "pool.shards", "pool.uppers", "pool.site_weights",
     "pool.offices", "pool.each_server"});

/// The other keys that change under load. None gives a message its meaning: each node only admits by them.
template <typename S, typename Key>
void equipment_keys(S& settings, const Key& key) {
  key("pool.cores_per_server", settings.cores_per_server, form::Whole{1, 512});
  key("pool.port_gbps", settings.port_gbps, form::kGbps);
  key("fronthaul.gbps", settings.link_gbps, form::kGbps);
  key("fronthaul.site_gbps", settings.site_gbps, form::kGbps);
  key("fronthaul.buffer_kb", settings.switch_buffer_bytes, form::Number{1, 1024 * 1024, 1024});
}

Shape::Equipment equipment_of(const Settings& settings, Shape::Equipment changed = {}) {
  form::Entries entries;
  equipment_keys(settings, form::writer(entries));
  changed.insert(entries.begin(), entries.end());
  return changed;
}

Shape::Equipment changed_equipment(const Settings& founding, const Settings& settings) {
  Shape::Equipment changed = equipment_of(settings);
  for (const auto& [key, value] : equipment_of(founding)) {
    if (changed[key] == value) changed.erase(key);
  }
  return changed;
}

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
  std::erase_if(values, [&](const auto& entry) {
    return entry.first.starts_with("cells") || equipment_of(wanted.settings).contains(entry.first) ||
           std::ranges::count(kKeysOfAShape, entry.first) > 0;
  });
  if (wanted.settings.domains == 0) values.erase("pool.domains");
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

void require_same_places(const Shape& last, const Shape& next, std::size_t site) {
  const protocol::Lots& before = last.sites[site].lots;
  if (std::ranges::mismatch(before, next.sites[site].lots).in1 != before.end())
    throw InputError(words_for(next, site) + " has other numbers for its users than so far");
}

/// Whether a node that has `last` understands one that has `next`.
void require_successor(const Shape& last, const Shape& next) {
  require_no_fewer(last, next);
  for (std::size_t site = 0; site < last.sites.size(); ++site) {
    const Shape::Site& before = last.sites[site];
    const Shape::Site& after = next.sites[site];
    if (before.shard != after.shard || before.upper != after.upper)
      throw InputError(words_for(next, site) + " is dealt to another shard or upper node than so far");
    require_same_places(last, next, site);
    for (std::size_t cell = 0; cell < std::min(before.cells.size(), after.cells.size()); ++cell) {
      if (before.cells[cell].prbs == 0 || is_same_kind(before.cells[cell], after.cells[cell])) continue;
      throw InputError(
          fmt::format("carrier {} of {} can change only its width under load, and not its spacing, duplex, "
                      "TDD pattern, offset, antennas, layers or block check. Give it a new name, which ends "
                      "its users and makes it a new cell, or keep the name. {}",
                      cell, words_for(next, site), kWhileStopped));
    }
  }
}

void require_shards(const Shape& shape, int shards) {
  for (std::size_t index = 0; index < shape.sites.size(); ++index) {
    const Shape::Site& site = shape.sites[index];
    if (site.shard >= shards || (!site.groups.empty() && std::ranges::max(site.groups) >= shards))
      throw InputError(fmt::format("{} has a higher shard than any had at the pool's start. {}",
                                   words_for(shape, index), kWhileStopped));
  }
}

void require_numbers(const Shape& shape) {
  for (std::size_t index = 0; index < shape.sites.size(); ++index) {
    const std::vector<Shape::Cell>& cells = shape.sites[index].cells;
    constexpr int kMost = Settings::kMaxCarriersPerSite;
    if (std::ssize(cells) <= kMost) continue;
    throw InputError(
        fmt::format("{} would need numbers for {} carriers, and a site has at most {}. A removed "
                    "cell's number would go to one of another kind. {}",
                    words_for(shape, index), cells.size(), kMost, kWhileStopped));
  }
}

/// Gives each cell as many places as it lacks.
void give_places(Shape& shape, std::size_t index, int users) {
  Shape::Site& site = shape.sites[index];
  std::uint32_t end =
      site.lots.empty() ? shape.carriers_per_site * shape.users_per_carrier : site.lots.back().end;
  for (int cell = 0; cell < std::ssize(site.cells); ++cell) {
    if (const int more = users - count_users(shape, index, cell); more > 0)
      site.lots.push_back({cell, end += more});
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
  next.users_per_carrier = last.users_per_carrier;
  const int users = wanted.settings.users_per_carrier;
  if (const int before = count_users(last, 0, 0); users < before) {
    throw InputError(
        fmt::format("carrier.users cannot go down from {} to {}, since ledgers and stored blocks go by the "
                    "users' numbers. "
                    "A place that no MAC uses carries no traffic. If the ledgers are of {} already, give "
                    "--stopped and --renumber",
                    before, users, users));
  }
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
    site.lots = before->lots;
    if (site.name.empty()) site.name = before->name;
  }
  require_numbers(next);
  for (std::size_t index = 0; index < next.sites.size(); ++index) give_places(next, index, users);
  return next;
}

/// Running servers have a number's blocks in its group's shard, so only a new number is dealt. A cell that
/// fits no group becomes one more.
void regroup(Shape::Site& site, const Shape::Site* running, const Deployment& founding) {
  site.groups = running != nullptr ? running->groups : std::vector<std::uint8_t>{};
  site.groups.resize(running != nullptr ? running->cells.size() : 0);
  const std::vector<Carrier> carriers(site.cells.begin(), site.cells.end());
  protocol::deal_to_groups(carriers, founding.most_of_a_group(), founding.settings.shards, site.groups);
  if (std::ranges::max(site.groups) == 0) site.groups.clear();
}

void lay_over_servers(Settings& settings, const Shape& shape) {
  settings.servers = shape.servers;
  settings.offices = shape.offices;
  settings.each_server = shape.each_server;
  settings.domains = shape.drops_domains ? 0 : settings.as_founded().domains;
}

Settings servers_of(const Shape& shape, Settings founding) {
  lay_over_servers(founding, shape);
  return founding;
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
  settings.users_per_carrier = shape.users_per_carrier;
  settings.lots.clear();
  settings.later_cells = 0;
  for (const Shape::Site& site : shape.sites) {
    settings.lots.push_back(site.lots);
    settings.later_cells =
        std::max(settings.later_cells, static_cast<int>(site.cells.size()) - shape.carriers_per_site);
  }
  settings.each_carrier.assign(settings.carrier_rows(), {});
  settings.site_fibre.clear();
  settings.site_uppers.clear();
  deployment.inventory.sites.clear();
  for (const Shape::Site& site : shape.sites) {
    const auto index = static_cast<int>(settings.site_fibre.size());
    for (int cell = 0; cell < std::ssize(site.cells); ++cell)
      settings.each_carrier[settings.row_of(settings.carrier_id(index, cell))] = site.cells[cell];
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
  take_extremes(settings);
}

}  // namespace

bool are_other_names(const std::string& one, const std::string& other) {
  return !one.empty() && !other.empty() && text::lower(one) != text::lower(other);
}

void take_extremes(Settings& settings) {
  const std::vector<Carrier>& each = settings.each_carrier;
  settings.fibre_delay = std::ranges::max(settings.site_fibre);
  const auto most = [&](auto field) { return std::ranges::max(each, {}, field).*field; };
  settings.prbs = most(&Carrier::prbs);
  settings.phy.antennas = most(&Carrier::antennas);
  settings.ul_layers = most(&Carrier::ul_layers);
  settings.dl_layers = most(&Carrier::dl_layers);
  settings.block_check = most(&Carrier::block_check);
  settings.scs_khz = std::ranges::min(each, {}, &Carrier::scs_khz).scs_khz;
}

int count_users(const Shape& shape, std::size_t site, int cell) {
  const protocol::Numbering its{
      shape.carriers_per_site, shape.users_per_carrier, {&shape.sites[site].lots, 1}};
  return static_cast<int>(its.users_of(its.carrier(0, cell)).size());
}

Shape shape_of(const Deployment& deployment) {
  const Settings& settings = deployment.settings;
  const std::vector<Inventory::Site>& named = deployment.inventory.sites;
  Shape shape{settings.servers, settings.uppers, {}, settings.carriers_per_site, settings.users_per_carrier};
  shape.equipment = changed_equipment(settings.as_founded(), settings);
  shape.offices = settings.offices;
  shape.each_server = settings.each_server;
  shape.drops_domains = settings.domains != settings.as_founded().domains;
  for (int index = 0; index < settings.sites; ++index) {
    Shape::Site site{
        named.empty() ? "" : named[index].name, settings.shard_of_site(index), settings.upper_of_site(index),
        settings.site_weights.empty() ? 1 : settings.site_weights[index], settings.fibre_of(index)};
    const auto cells = named.empty() ? settings.cells_of(index) : std::ssize(named[index].carriers);
    for (int cell = 0; cell < cells; ++cell)
      site.cells.push_back(
          {settings.carrier(index, cell), named.empty() ? "" : named[index].carriers[cell].name});
    for (int cell = 0; cell < cells && settings.groups_of(index) > 1; ++cell)
      site.groups.push_back(static_cast<std::uint8_t>(settings.group_of(index, cell)));
    site.lots.assign(settings.numbering().lots_of(index).begin(), settings.numbering().lots_of(index).end());
    shape.sites.push_back(std::move(site));
  }
  return shape;
}

bool have_same_ends(const Shape& one, const Shape& other) {
  return one.uppers == other.uppers && one.carriers_per_site == other.carriers_per_site &&
         one.users_per_carrier == other.users_per_carrier &&
         std::ranges::equal(one.sites, other.sites, [](const auto& a, const auto& b) {
           return std::tie(a.name, a.upper, a.fibre, a.cells, a.lots) ==
                  std::tie(b.name, b.upper, b.fibre, b.cells, b.lots);
         });
}

std::vector<std::string> equipment_changes(const Shape& last, const Shape& next, const Settings& founding) {
  std::vector<std::string> words;
  const Shape::Equipment before = equipment_of(founding, last.equipment);
  for (const auto& [key, value] : equipment_of(founding, next.equipment)) {
    if (value != before.at(key))
      words.push_back(fmt::format("{}: from {} to {}", key, before.at(key), value));
  }
  for (std::size_t site = 0; site < last.sites.size(); ++site) {
    if (const Nanos from = last.sites[site].fibre, to = next.sites[site].fibre; from != to)
      words.push_back(fmt::format("The fibre of site-{}: from {:g} to {:g} km", site,
                                  static_cast<double>(from) / form::kKilometres,
                                  static_cast<double>(to) / form::kKilometres));
  }
  return words;
}

Shape next_shape(const Shape& last, const Deployment& founding, const Deployment& wanted) {
  // First, so that nobody stops a pool for a change that a stop would not allow either.
  Shape next = numbered_as_so_far(last, wanted, Nodes::kRunning);
  require_same_keys(founding, wanted);
  next.equipment = changed_equipment(founding.settings, wanted.settings);
  next.drops_domains = wanted.settings.domains != founding.settings.domains;
  require_same_domains(servers_of(last, founding.settings), servers_of(next, founding.settings));
  double mean_weight = 0;
  for (const Shape::Site& site : last.sites)
    mean_weight += site.weight / static_cast<double>(last.sites.size());
  for (std::size_t index = 0; index < next.sites.size(); ++index) {
    Shape::Site& site = next.sites[index];
    const Shape::Site* before = index < last.sites.size() ? &last.sites[index] : nullptr;
    if (wanted.settings.site_weights.empty()) site.weight = before != nullptr ? before->weight : mean_weight;
    site.shard = before != nullptr ? before->shard : 0;
    regroup(site, before, founding);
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
  for (Shape::Site& site : next.sites) regroup(site, nullptr, founding);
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
    require_same_places(earlier, later, site);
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
  if (shape.users_per_carrier == 0) shape.users_per_carrier = settings.users_per_carrier;
  for (std::size_t site = 0; site < shape.sites.size(); ++site) {
    const protocol::Numbering its{
        shape.carriers_per_site, shape.users_per_carrier, {&shape.sites[site].lots, 1}};
    if (its.cells(0) !=
        std::max<int>(shape.carriers_per_site, static_cast<int>(shape.sites[site].cells.size())))
      throw InputError(words_for(shape, site) + " has other carriers than its users are numbered for");
  }
  require_no_fewer(last, shape);
  if (settings.may_grow) require_successor(last, shape);
  require_shards(shape, settings.shards);
  if (!settings.founding) settings.founding = std::make_shared<const Settings>(settings);
  // The rig's nodes need the rest of their inventory, and follow nothing but servers.
  if (!have_same_ends(last, shape)) lay_over_sites(deployment, shape);
  settings.version = version;
  lay_over_servers(settings, shape);
  Values values;
  for (const auto& [key, yaml] : equipment_of(settings.as_founded(), shape.equipment))
    add_once(values, Value::parse(yaml, "the configuration", false).with_key(key));
  equipment_keys(settings, form::reader(values));
  settings.uppers = shape.uppers;
  settings.site_shards.clear();
  settings.site_weights.clear();
  settings.carrier_groups.clear();
  for (const Shape::Site& site : shape.sites) {
    const auto index = static_cast<int>(settings.site_shards.size());
    for (int cell = 0; cell < std::ssize(site.groups); ++cell) {
      const std::size_t row = settings.row_of(settings.carrier_id(index, cell));
      settings.carrier_groups.resize(std::max(settings.carrier_groups.size(), row + 1));
      settings.carrier_groups[row] = site.groups[cell];
    }
    settings.site_shards.push_back(static_cast<std::uint8_t>(site.shard));
    settings.site_weights.push_back(site.weight);
  }
}

}  // namespace ranpool::config
