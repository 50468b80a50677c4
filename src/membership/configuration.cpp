#include "membership/configuration.h"

#include <fmt/core.h>

#include "base/error.h"
#include "base/random.h"
#include "config/text.h"
#include "membership/document.h"

namespace ranpool::membership {
namespace {

using config::Shape;
using protocol::Settings;

constexpr int kFormat = 2;
// Below what etcd takes by default.
constexpr std::size_t kMostBytes = 1'400'000;

int whole_in(const Json& value, std::int64_t least, std::int64_t most) {
  if (!value.is_number_integer() || value < least || value > most)
    throw InputError(fmt::format("{} must be a whole number from {} to {}", value.dump(), least, most));
  return value.get<int>();
}

/// Its id follows them from format 2 on, and then its name.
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
  return {{read(0, phy::kMaxPrbs), 15 << read(0, 1), static_cast<protocol::Duplex>(read(0, 1)),
           1 << read(0, 2), read(1, 4), read(1, 4), static_cast<protocol::BlockCheck>(read(0, 1)),
           list.size() > kNumbersOfACell + 1 ? list.at(kNumbersOfACell).get<protocol::CellId>() : 0},
          list.back().get<std::string>()};
}

Shape shape_in(const Json& document) {
  Shape shape{whole_in(document.at("servers"), 2, Settings::kMaxServers),
              whole_in(document.at("uppers"), 1, Settings::kMaxUppers),
              {},
              whole_in(document.value("carriers_per_site", Json(0)), 0, Settings::kMaxCarriersPerSite)};
  whole_in(document.at("sites").size(), 1, Settings::kMaxSites);
  for (const Json& site : document.at("sites")) {
    shape.sites.push_back({site.at("name").get<std::string>(),
                           whole_in(site.at("shard"), 0, Settings::kMaxShards - 1),
                           whole_in(site.at("upper"), 0, shape.uppers - 1),
                           std::max(site.at("weight").get<double>(), 0.0), number(site, "fibre_ns")});
    whole_in(site.at("cells").size(), 1, Settings::kMaxCarriersPerSite);
    for (const Json& cell : site.at("cells")) shape.sites.back().cells.push_back(cell_of(cell));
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
  Json document{{"format", kFormat},        {"epoch_ns", epoch},           {"version", version},
                {"base", text_of_id(base)}, {"servers", shape.servers},    {"uppers", shape.uppers},
                {"pool.yaml", pool_yaml},   {"network.yaml", network_yaml}};
  document["carriers_per_site"] = shape.carriers_per_site;
  document.update({{"applied_ns", applied_ns}, {"stops", stops}, {"changed", changed}});
  for (const Shape::Site& site : shape.sites) {
    Json cells = Json::array();
    for (const Shape::Cell& cell : site.cells) {
      cells.emplace_back(numbers_of(cell)).push_back(cell.cell_id);
      cells.back().push_back(cell.name);
    }
    document["sites"].push_back({{"name", site.name},
                                 {"shard", site.shard},
                                 {"upper", site.upper},
                                 {"weight", site.weight},
                                 {"fibre_ns", site.fibre},
                                 {"cells", cells}});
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
  for (int id = 0; id < founding.carriers(); ++id)
    std::ranges::for_each(numbers_of(founding.carrier(id)), add);
  return digest;
}

std::optional<Configuration> configuration_of(const MapStore& store, const MapStore::Stored& stored,
                                              std::int64_t epoch) try {
  return stored.text ? std::optional(Configuration::parse(*stored.text, epoch)) : std::nullopt;
} catch (const InputError& error) {
  throw InputError(store.name() + ": " + error.what());
}

}  // namespace ranpool::membership
