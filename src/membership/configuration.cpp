#include "membership/configuration.h"

#include <fmt/core.h>

#include "base/error.h"
#include "base/random.h"
#include "membership/document.h"

namespace ranpool::membership {
namespace {

using config::Shape;
using protocol::Settings;

constexpr int kFormat = 1;
// Below what etcd takes by default.
constexpr std::size_t kMostBytes = 1'400'000;

int whole_in(const Json& value, std::int64_t least, std::int64_t most) {
  if (!value.is_number_integer() || value < least || value > most)
    throw InputError(fmt::format("{} must be a whole number from {} to {}", value.dump(), least, most));
  return value.get<int>();
}

std::array<int, 7> numbers_of(const protocol::Carrier& its) {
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
           1 << read(0, 2), read(1, 4), read(1, 4), static_cast<protocol::BlockCheck>(read(0, 1))},
          list.back().get<std::string>()};
}

Shape shape_in(const Json& document) {
  Shape shape{whole_in(document.at("servers"), 2, Settings::kMaxServers),
              whole_in(document.at("uppers"), 1, Settings::kMaxUppers),
              {}};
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
          document.at("network.yaml").get<std::string>()};
} catch (const Json::exception& error) {
  throw InputError(error.what());
}

std::string Configuration::json() const {
  Json document{{"format", kFormat},        {"epoch_ns", epoch},           {"version", version},
                {"base", text_of_id(base)}, {"servers", shape.servers},    {"uppers", shape.uppers},
                {"pool.yaml", pool_yaml},   {"network.yaml", network_yaml}};
  for (const Shape::Site& site : shape.sites) {
    Json cells = Json::array();
    for (const Shape::Cell& cell : site.cells) cells.emplace_back(numbers_of(cell)).push_back(cell.name);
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
