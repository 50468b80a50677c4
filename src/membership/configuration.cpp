#include "membership/configuration.h"

#include <fmt/core.h>

#include "base/error.h"
#include "base/random.h"
#include "config/servers.h"
#include "config/tdd.h"
#include "config/text.h"
#include "membership/document.h"

namespace ranpool::membership {
namespace {

using config::Shape;
using protocol::Settings;

constexpr int kFormat = 3;
/// Written unless a cell needs more, so that release 0.7.1 still reads the store.
constexpr int kPlainFormat = 2;
constexpr int kMostUsers = 4096;
// Below what etcd takes by default.
constexpr std::size_t kMostBytes = 1'400'000;

int whole_in(const Json& value, std::int64_t least, std::int64_t most) {
  if (!value.is_number_integer() || value < least || value > most)
    throw InputError(fmt::format("{} must be a whole number from {} to {}", value.dump(), least, most));
  return value.get<int>();
}

/// Its id follows them from format 2 on, then perhaps its rarer members, and then its name.
constexpr std::size_t kNumbersOfACell = 7;

std::array<int, kNumbersOfACell> numbers_of(const protocol::Carrier& its) {
  return {its.prbs,
          its.numerology(),
          static_cast<int>(its.duplex),
          std::countr_zero<unsigned>(its.antennas),
          its.ul_layers,
          its.dl_layers,
          static_cast<int>(its.block_check)};
}

Shape::Cell cell_of(const Json& list) {
  auto read = [&list, at = 0](int least, int most) mutable { return whole_in(list.at(at++), least, most); };
  Shape::Cell cell{
      {read(0, phy::kMaxPrbs), 15 << read(0, 1), static_cast<protocol::Duplex>(read(0, 1)), 1 << read(0, 6),
       read(1, protocol::Carrier::kMaxUplinkLayers), read(1, protocol::Carrier::kMaxDownlinkLayers),
       static_cast<protocol::BlockCheck>(read(0, 1)),
       list.size() > kNumbersOfACell + 1 ? list.at(kNumbersOfACell).get<protocol::CellId>() : 0},
      list.back().get<std::string>()};
  if (list.size() <= kNumbersOfACell + 2) return cell;
  const Json& rarer = list.at(kNumbersOfACell + 1);
  const std::string letters = rarer.at("tdd_pattern").get<std::string>();
  const auto special = config::special_slot_in(rarer.at("special_slot").get<std::string>());
  if (!special || (!letters.empty() && config::pattern_in(letters) != letters))
    throw InputError(rarer.dump() + " is no TDD pattern with its special slot");
  cell.own_pattern = protocol::lasting_pattern(letters);
  cell.special_slot = *special;
  cell.offset_to_carrier = whole_in(rarer.at("offset_to_carrier"), 0, protocol::kMostOffsetToCarrier);
  return cell;
}

Shape shape_in(const Json& document) {
  Shape shape{whole_in(document.at("servers"), 2, Settings::kMaxServers),
              whole_in(document.at("uppers"), 1, Settings::kMaxUppers),
              {},
              whole_in(document.value("carriers_per_site", Json(0)), 0, Settings::kMaxCarriersPerSite),
              whole_in(document.value("users_per_carrier", Json(0)), 0, kMostUsers)};
  shape.equipment = document.value("equipment", Shape::Equipment{});
  shape.offices = whole_in(document.value("offices", Json(0)), 0, shape.servers);
  shape.drops_domains = document.value("drops_domains", false);
  config::form::EachServer::read(
      config::Value::parse(document.value("each_server", ""), "each_server", false), shape.each_server);
  whole_in(document.at("sites").size(), 1, Settings::kMaxSites);
  for (const Json& site : document.at("sites")) {
    shape.sites.push_back({site.at("name").get<std::string>(),
                           whole_in(site.at("shard"), 0, Settings::kMaxShards - 1),
                           whole_in(site.at("upper"), 0, shape.uppers - 1),
                           std::max(site.at("weight").get<double>(), 0.0), number(site, "fibre_ns")});
    whole_in(site.at("cells").size(), 1, Settings::kMaxCarriersPerSite);
    for (const Json& cell : site.at("cells")) shape.sites.back().cells.push_back(cell_of(cell));
    int end = shape.carriers_per_site * shape.users_per_carrier;
    for (const Json& lot : site.value("lots", Json::array())) {
      whole_in(end, 1, INT32_MAX);
      end = whole_in(lot.at(1), end + 1, std::int64_t{Settings::kMaxCarriersPerSite} * kMostUsers);
      shape.sites.back().lots.push_back({whole_in(lot.at(0), 0, std::ssize(shape.sites.back().cells) - 1),
                                         static_cast<std::uint32_t>(end)});
    }
    if (!site.contains("groups")) continue;
    whole_in(site.at("groups").size(), 1, std::ssize(shape.sites.back().cells));
    for (const Json& group : site.at("groups"))
      shape.sites.back().groups.push_back(
          static_cast<std::uint8_t>(whole_in(group, 0, Settings::kMaxCarriersPerSite - 1)));
  }
  return shape;
}

}  // namespace

Configuration Configuration::parse(const std::string& json, std::int64_t epoch) try {
  const Json document = parse_document(json, kFormat, {.epoch = epoch});
  return {document.at("epoch_ns").get<std::int64_t>(),
          number(document, "version"),
          id_of(document.at("base")),
          shape_in(document),
          document.at("pool.yaml").get<std::string>(),
          document.at("network.yaml").get<std::string>(),
          document.value("applied_ns", std::int64_t{0}),
          document.value("stops", 0U),
          document.value("changed", decltype(changed){})};
} catch (const Json::exception& error) {
  throw InputError(error.what());
}

std::string Configuration::json() const {
  Json document{{"format", kPlainFormat},   {"epoch_ns", epoch},           {"version", version},
                {"base", text_of_id(base)}, {"servers", shape.servers},    {"uppers", shape.uppers},
                {"pool.yaml", pool_yaml},   {"network.yaml", network_yaml}};
  document["carriers_per_site"] = shape.carriers_per_site;
  document["users_per_carrier"] = shape.users_per_carrier;
  document.update({{"applied_ns", applied_ns}, {"stops", stops}, {"changed", changed}});
  if (!shape.equipment.empty()) document.update({{"format", kFormat}, {"equipment", shape.equipment}});
  if (shape.offices != 0 || !shape.each_server.empty() || shape.drops_domains) {
    document.update({{"format", kFormat},
                     {"offices", shape.offices},
                     {"each_server", config::form::EachServer::write(shape.each_server)},
                     {"drops_domains", shape.drops_domains}});
  }
  for (const Shape::Site& site : shape.sites) {
    Json cells = Json::array();
    for (const Shape::Cell& cell : site.cells) {
      cells.emplace_back(numbers_of(cell)).push_back(cell.cell_id);
      if (!protocol::rarer_numbers_of(cell).empty()) {
        document["format"] = kFormat;
        cells.back().push_back({{"tdd_pattern", cell.own_pattern},
                                {"special_slot", config::text_of(cell.special_slot)},
                                {"offset_to_carrier", cell.offset_to_carrier}});
      }
      cells.back().push_back(cell.name);
    }
    document["sites"].push_back({{"name", site.name},
                                 {"shard", site.shard},
                                 {"upper", site.upper},
                                 {"weight", site.weight},
                                 {"fibre_ns", site.fibre},
                                 {"cells", cells}});
    if (!site.groups.empty()) document["sites"].back()["groups"] = site.groups;
    for (const protocol::Lot& lot : site.lots) {
      document["format"] = kFormat;
      document["sites"].back()["lots"].push_back({lot.cell, lot.end});
    }
  }
  // Only a comment of network.yaml can be other than UTF-8.
  std::string text = document.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  if (text.size() > kMostBytes)
    throw InputError(fmt::format("the configuration would take {} bytes in the store, and the limit is {}",
                                 text.size(), kMostBytes));
  return text;
}

void Configuration::lay_over(config::Deployment& deployment) const {
  if (base != base_of(deployment.settings.as_founded())) {
    throw InputError(fmt::format(
        "version {} of the configuration was applied to a pool.yaml with other nodes or carriers than this "
        "folder's. "
        "Put that file back, or give every folder the new one and run `ranpool pool apply --stopped`",
        version));
  }
  config::lay_over(deployment, shape, version);
  deployment.settings.applied_ns = applied_ns;
  deployment.settings.stops = stops;
}

void Configuration::require_descent_from(const Configuration& earlier) const try {
  // A folder may have been edited by hand before the first change, and 0.7.0 gave no cell an id.
  if (earlier.applied_ns != 0) config::require_descent(earlier.shape, shape);
} catch (const InputError& error) {
  throw InputError(fmt::format(
      "version {} of the configuration was applied while the store lacked this folder's version {}: {}. Run "
      "`ranpool pool apply` again, in this folder",
      version, earlier.version, error.what()));
}

Configuration Configuration::founded_as(const config::Deployment& founding, const std::string& network_yaml) {
  return {founding.settings.epoch,    0,
          base_of(founding.settings), shape_of(founding),
          deployment_yaml(founding),  config::text::as_utf8(network_yaml)};
}

config::Deployment Configuration::founding() const {
  return config::parse_past_deployment(pool_yaml, fmt::format("the pool.yaml of version {}", version));
}

std::uint64_t base_of(const Settings& founding) {
  std::uint64_t digest = 0;
  const auto add = [&digest](std::int64_t value) { digest = mix(digest + 1, value); };
  for (const int count : {founding.servers, founding.sites, founding.uppers, founding.shards}) add(count);
  for (int site = 0; site < founding.sites; ++site) add(founding.fibre_of(site) / micros(1));
  for (int id = 0; id < founding.carriers(); ++id) {
    std::ranges::for_each(numbers_of(founding.carrier(id)), add);
    std::ranges::for_each(protocol::rarer_numbers_of(founding.carrier(id)), add);
  }
  if (founding.offices != 0) add(founding.offices);
  std::ranges::for_each(config::form::EachServer::write(founding.each_server), add);
  return digest;
}

std::optional<Configuration> configuration_of(const MapStore& store, const MapStore::Stored& stored,
                                              std::int64_t epoch) try {
  return stored.text ? std::optional(Configuration::parse(*stored.text, epoch)) : std::nullopt;
} catch (const InputError& error) {
  throw InputError(store.name() + ": " + error.what());
}

}  // namespace ranpool::membership
