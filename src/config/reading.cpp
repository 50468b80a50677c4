#include "config/reading.h"

#include <fmt/format.h>

#include <fstream>
#include <functional>

#include "base/error.h"
#include "base/shortage.h"
#include "config/text.h"

namespace ranpool::config {
namespace {

namespace fs = std::filesystem;

constexpr int kSitesPerUpper = 60;

SheetGuide guide_in(const Values& values) {
  const auto given = [&](std::string_view key) {
    const auto found = values.find(key);
    return found == values.end() || found->second.is_empty() ? nullptr : &found->second;
  };
  SheetGuide guide;
  if (const Value* ignored = given("cells_ignore")) {
    for (const Value& heading : ignored->items()) guide.ignored.push_back(heading.text());
  }
  for (const ColumnFacts& facts : kColumns) {
    if (const Value* heading = given(heading_key(facts))) guide.headings[facts.column] = heading->text();
    guide.stated[facts.column] = given(facts.key) != nullptr;
  }
  return guide;
}

/// A key stands in for a column that the sheet lacks, or for its empty values. `read` throws at such a value
/// if the key is not stated.
void refuse_idle_overrides(const Values& values, const SheetGuide& guide, const SheetReading& reading,
                           const std::function<Inventory(const SheetGuide&)>& read) {
  for (const ColumnFacts& facts : kColumns) {
    const auto set = values.find(facts.key);
    if (set == values.end() || set->second.from_file() || reading.headings[facts.column].empty()) continue;
    SheetGuide without = guide;
    for (const ColumnFacts& other : kColumns) without.stated[other.column] &= other.key != facts.key;
    try {
      read(without);
    } catch (const InputError&) {
      continue;
    }
    set->second.fail(
        fmt::format("every row of cells gives this: change the rows, or leave out their column {}",
                    text::quote(reading.headings[facts.column])));
  }
}

void keep_first_sites(Inventory& inventory, std::size_t count) {
  if (count >= inventory.sites.size()) return;
  std::string& left_out = inventory.reading.left_out;
  left_out += fmt::format("{}Left out by --set sites: all but the first {} of {} sites.",
                          left_out.empty() ? "" : " ", count, inventory.sites.size());
  inventory.sites.resize(count);
}

void give_all_the_most_antennas(Deployment& deployment) {
  for (Inventory::Site& site : deployment.inventory.sites) {
    for (Inventory::Carrier& carrier : site.carriers) carrier.antennas = deployment.settings.phy.antennas;
  }
  size_by_inventory(deployment);
}

void read_cells(const Values& values, const fs::path& folder, Deployment& deployment, Loads loads) {
  const auto written = values.find("cells");
  if (written == values.end() || written->second.is_empty() || written->second.word() == "none") return;
  const std::string text = written->second.text();
  const bool is_table = text.find('\n') != std::string::npos;
  fs::path file = text;
  if (!is_table) find_file(written->second, folder, file);
  const protocol::Settings before = deployment.settings;
  const SheetGuide guide = guide_in(values);
  Inventory& inventory = deployment.inventory;
  const std::string bytes = is_table ? text : read_file(file, "table of cells");
  const std::string name = is_table ? written->second.place() + ": cells" : file.string();
  const auto read = [&](const SheetGuide& by) { return read_inventory(bytes, name, deployment, loads, by); };
  const SheetReading saved = inventory.reading;
  inventory = read(guide);
  refuse_idle_overrides(values, guide, inventory.reading, read);
  if (!is_table) {
    inventory.reading.file = text::as_utf8(file.filename());
  } else if (!saved.headings[Column::kSite].empty() && written->second.from_file()) {
    inventory.reading = saved;
  }
  if (const auto set = values.find("sites"); set != values.end() && !set->second.from_file())
    keep_first_sites(inventory, before.sites);
  size_by_inventory(deployment);
  if (is_table && is_saved_with_one_antenna_count(text)) give_all_the_most_antennas(deployment);
  const protocol::Settings& settings = deployment.settings;
  for (const auto& [key, differs] :
       {std::pair{"sites", before.sites != settings.sites},
        {"carriers_per_site", before.carriers_per_site != settings.carriers_per_site}}) {
    if (const auto set = values.find(key); differs && set != values.end() && !set->second.from_file())
      set->second.fail("cells decides this: change its rows, or set cells=none");
  }
  if (!is_table) {
    fmt::print(stderr, "ranpool: {}: {} carriers at {} sites. {}\n", file.string(), settings.real_carriers(),
               settings.sites, inventory.reading_text());
  }
  if (const auto set = values.find("carrier.tdd");
      set != values.end() && !set->second.from_file() && !settings.tdd_pattern.empty() &&
      std::ranges::count(settings.each_carrier, protocol::Duplex::kTdd, &protocol::Carrier::duplex) == 0)
    set->second.fail("no row of cells is a TDD carrier");
}

// A server has the packets of the sites that it stands by for too, and a site has one shard on both. This
// many are enough to give each its own.
int usual_shards(const protocol::Settings& settings) {
  const int sites_each = (settings.sites + settings.servers - 1) / settings.servers;
  return std::min(
      {settings.cores_per_server, 2 * sites_each + 1, settings.sites, protocol::Settings::kMaxShards});
}

}  // namespace

std::string read_file(const fs::path& file, std::string_view what, std::size_t most_mb) {
  std::ifstream in(file, std::ios::binary);
  std::string bytes;
  for (std::string piece(std::size_t{1} << 16, '\0'); !in.eof();) {
    if (!in || in.read(piece.data(), std::ssize(piece)).bad()) {
      throw_if_shortage(file.native());
      throw InputError(fmt::format("{}: cannot read the {}: {}", file.string(), what,
                                   std::generic_category().message(errno)));
    }
    bytes.append(piece, 0, in.gcount());
    if (bytes.size() > most_mb << 20)
      throw InputError(fmt::format("{}: a {} is at most {} MB", file.string(), what, most_mb));
  }
  return bytes;
}

void find_file(const Value& written, const fs::path& folder, fs::path& file) {
  std::error_code error;
  // A path on the command line is relative to where the command was typed, if the file is there.
  if (written.from_file() || !fs::exists(file, error)) file = folder / file;
  file = fs::absolute(file).lexically_normal();
  if (!fs::is_regular_file(file, error)) written.fail(fmt::format("there is no file {}", file.string()));
}

void add_known(const Value& value, std::span<const std::string> names, Values& into,
               bool (*is_known_too)(std::string_view)) {
  if (std::ranges::find(names, value.key()) != names.end() ||
      (is_known_too != nullptr && is_known_too(value.key())))
    return add_once(into, value);
  const std::string prefix = value.key().empty() ? "" : value.key() + ".";
  if (std::ranges::none_of(names, [&](const std::string& name) { return name.starts_with(prefix); })) {
    value.with_key("").fail(
        fmt::format("unknown key {}; {}", text::quote(value.key()), text::suggestion(value.key(), names)));
  }
  Values members;
  for (const Value& member : value.members()) {
    if (member.key().empty()) member.fail("a key is empty");
    const Value named = member.with_key(prefix + member.key());
    add_once(members, named);
    add_known(named, names, into, is_known_too);
  }
}

void complete(const Values& values, const fs::path& folder, Deployment& deployment, Loads loads) {
  read_cells(values, folder, deployment, loads);
  protocol::Settings& settings = deployment.settings;
  if (settings.uppers == 0) settings.uppers = (settings.sites + kSitesPerUpper - 1) / kSitesPerUpper;
  settings.shards = deployment.shards > 0 ? deployment.shards : usual_shards(settings);
}

}  // namespace ranpool::config
