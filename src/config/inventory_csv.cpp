#include <fmt/format.h>

#include <map>
#include <sstream>

#include "config/csv.h"
#include "config/feasible.h"
#include "config/forms.h"
#include "config/headings.h"

namespace ranpool::config {
namespace {

using enum Headings::Column;
using Column = Headings::Column;

constexpr int kMostSites = 10'000;
constexpr int kFewestPrbs = 4;

/// MHz and PRBs at 30 kHz: TS 38.104 table 5.3.2-1.
constexpr std::array<std::pair<int, int>, 15> kBandwidths = {{{5, 11},
                                                              {10, 24},
                                                              {15, 38},
                                                              {20, 51},
                                                              {25, 65},
                                                              {30, 78},
                                                              {35, 92},
                                                              {40, 106},
                                                              {45, 119},
                                                              {50, 133},
                                                              {60, 162},
                                                              {70, 189},
                                                              {80, 217},
                                                              {90, 245},
                                                              {100, 273}}};

constexpr std::array<std::string_view, 12> kTotals = {"total",     "totals",    "grand total", "subtotal",
                                                      "sub total", "sum",       "average",     "avg",
                                                      "mean",      "all sites", "summe",       "gesamt"};

/// `Total`, `Total:`, `Total (12 cells)` or `Total 12 Records`, but not `Total Garage` or `Total 12`.
bool names_a_total(std::string_view field) {
  const std::string label = text::lower(text::one_line(field));
  return std::ranges::any_of(kTotals, [&](std::string_view word) {
    if (!label.starts_with(word)) return false;
    const std::string_view rest = text::trimmed(std::string_view(label).substr(word.size()));
    return rest.empty() || rest.starts_with(':') ||
           std::ranges::any_of(std::array{" record", " row", " cell", " site", " carrier"},
                               [&](const char* unit) { return rest.find(unit) != std::string_view::npos; });
  });
}

class InventoryCsv {
 public:
  InventoryCsv(const std::string& bytes, const std::string& name, const Deployment& deployment, Loads loads)
      : deployment_(deployment), loads_(loads), in_(text::as_utf8(bytes)), csv_(in_, name) {
    csv_.find_header(
        [this](const Csv::Fields& fields) { return (headings_ = Headings(fields)).lacking(); },
        "the column site, and any of bandwidth_mhz, prbs, antennas, fibre_km, ul_prb_util, dl_prb_util", 2);
    if (!headings_.doubt().empty()) csv_.fail(headings_.doubt());
  }

  Inventory read() {
    while (csv_.next_row([this] { return hash_begins_a_name(); })) {
      is_total() ? totals_.push_back(csv_.line()) : add_row();
    }
    if (inventory_.sites.empty()) csv_.fail("there are no rows under the header");
    for (Inventory::Site& site : inventory_.sites) {
      if (site.fibre_delay < 0) site.fibre_delay = deployment_.settings.fibre_delay;
    }
    tell_namesakes_apart();
    inventory_.reading = headings_.summary();
    note_left_out("totals", totals_);
    note_left_out("comments", comments_);
    return std::move(inventory_);
  }

 private:
  struct Key {
    std::string name;
    std::string id;
    auto operator<=>(const Key&) const = default;
  };

  std::string_view field(Column column) const { return csv_.field(headings_.place(column)); }
  [[noreturn]] void fail(Column column, std::string_view cause) const {
    csv_.fail(fmt::format("{} is {}, {}", Headings::name(column), text::quote(field(column)), cause));
  }

  bool has_values() const {
    return std::ranges::any_of(std::array{kBandwidth, kPrbs, kAntennas, kFibre, kUplink, kDownlink},
                               [&](Column column) { return !field(column).empty(); });
  }

  /// `#12,100` is a site's row, and `# 12,100` and `#note` are comments.
  bool hash_begins_a_name() {
    const std::string_view first = csv_.field(0);
    const bool is_row = has_values() || (csv_.columns() == 1 && first.size() > 1);
    if (is_row && !first.starts_with("# ")) return true;
    if (is_row) comments_.push_back(csv_.line());
    return false;
  }

  /// A label in another column counts only where the row names no site.
  bool is_total() const {
    const std::string name = text::lower(text::one_line(field(kSite)));
    if (name.empty()) return std::ranges::any_of(csv_.fields(), names_a_total);
    return names_a_total(name) || names_a_total(field(kCell)) ||
           (!keys_.empty() && name == text::lower(keys_[last_].name) + " total");
  }

  void note_left_out(std::string_view what, std::span<const std::int64_t> lines) {
    constexpr std::size_t kMostShown = 10;
    if (lines.empty()) return;
    inventory_.reading += fmt::format(" Left out as {}: line {}{}.", what,
                                      fmt::join(lines.first(std::min(lines.size(), kMostShown)), ", "),
                                      lines.size() > kMostShown ? " and more" : "");
  }

  void tell_namesakes_apart() {
    std::map<std::string_view, int> bearers;
    for (const Key& key : keys_) ++bearers[key.name];
    for (std::size_t site = 0; site < keys_.size(); ++site) {
      if (bearers[keys_[site].name] > 1) inventory_.sites[site].name += " (" + keys_[site].id + ")";
    }
  }

  /// Nothing for an empty cell. `unit` may follow the number.
  std::optional<double> number(Column column, std::string_view unit = "") const {
    std::string digits = text::lower(field(column));
    if (digits.empty()) return std::nullopt;
    const bool has_unit = !unit.empty() && digits.ends_with(unit);
    if (has_unit) digits.resize(digits.size() - unit.size());
    // In kHz or metres, 2,500 and 2.500 are as likely to have a thousands separator as three decimals.
    if (const std::size_t mark = digits.find_last_of(",."); !has_unit && headings_.per_unit(column) >= 1000 &&
                                                            mark != std::string::npos &&
                                                            digits.size() - mark == 4)
      fail(column, "which is ambiguous: write it with no thousands separator");
    std::ranges::replace(digits, ',', '.');
    const std::optional<double> value = text::number(text::trimmed(digits));
    if (!value || *value < 0) fail(column, "which is not a number of zero or more");
    return *value / (has_unit ? (unit == "%" ? 100 : 1) : headings_.per_unit(column));
  }

  int prbs() const {
    if (number(kSpacing, "khz").value_or(30) != 30)
      fail(kSpacing, "but the pool serves only 30 kHz carriers");
    const std::optional<double> stated = number(kPrbs);
    if (stated && (*stated < kFewestPrbs || *stated > phy::kMaxPrbs || *stated != std::floor(*stated)))
      fail(kPrbs, fmt::format("but a carrier has a whole number from {} to {}", kFewestPrbs, phy::kMaxPrbs));
    const std::optional<double> mhz = number(kBandwidth, "mhz");
    if (!mhz) return static_cast<int>(stated.value_or(deployment_.settings.prbs));
    const auto* known = std::ranges::find(kBandwidths, *mhz, &std::pair<int, int>::first);
    if (known == kBandwidths.end())
      fail(kBandwidth, "but a 30 kHz carrier has 5 to 50 MHz in steps of 5, or up to 100 in steps of 10");
    if (stated > known->second) {
      fail(kPrbs, fmt::format("but {} MHz has {} at 30 kHz, and the pool serves no 15 kHz carrier", *mhz,
                              known->second));
    }
    return static_cast<int>(stated.value_or(known->second));
  }

  int antennas() const {
    const double count = number(kAntennas).value_or(deployment_.settings.phy.antennas);
    if (count != 1 && count != 2 && count != 4)
      fail(kAntennas,
           "but 1, 2 or 4 receive streams can cross the fronthaul: give the streams, not the elements");
    return static_cast<int>(count);
  }

  double utilisation(Column column, Direction direction) const {
    const double slots = deployment_.tdd.share(direction);
    const std::optional<double> value = number(column, "%");
    if (!value) return slots > 0 ? std::min(loads_.at(static_cast<std::size_t>(direction)) / slots, 1.0) : 0;
    if (*value > 1) fail(column, "but it is a share up to 1, or a percentage with its sign up to 100%");
    return *value;
  }

  /// A spreadsheet leaves a merged cell empty in all but its first row.
  bool continues_last_site(const Key& key) {
    if (keys_.empty()) return false;
    const Key& last = keys_[last_];
    if ((!key.id.empty() && key.id != last.id) || (!key.name.empty() && key.name != last.name)) return false;
    if (!key.name.empty() || !key.id.empty()) return repeats_names_ = true;
    if (repeats_names_ || !has_values()) {
      csv_.fail(
          "the row has no site, and does not look like more of the one above: name its site, or delete it if "
          "it is a total or a note");
    }
    return true;
  }

  Inventory::Site& site() {
    Key key{text::one_line(field(kSite)), text::one_line(field(kSiteId))};
    if (continues_last_site(key)) return inventory_.sites[last_];
    if (key.name.empty()) key.name = key.id;
    if (key.name.empty()) csv_.fail("the row has no site");
    const auto [entry, is_new] = numbers_.try_emplace(key, inventory_.sites.size());
    if (is_new && numbers_.size() > kMostSites) csv_.fail(fmt::format("there are over {} sites", kMostSites));
    if (is_new) {
      inventory_.sites.push_back({key.name, -1, {}});
      keys_.push_back(std::move(key));
    }
    return inventory_.sites[last_ = entry->second];
  }

  /// An export with a row for each hour would otherwise multiply the carriers. A sector's name may stand for
  /// carriers of several widths.
  void refuse_repeated_cell() {
    if (field(kCell).empty()) return;
    const auto [first, is_new] = cells_.try_emplace({last_, std::string(field(kCell)), prbs()}, csv_.line());
    if (!is_new) {
      fail(kCell, fmt::format("as in line {}: give each carrier one row and a name of its own, and two sites "
                              "of one name a site_id",
                              first->second));
    }
  }

  void add_row() {
    for (const Column column : {kSite, kSiteId}) {
      if (csv_.is_only(headings_.place(column)))
        fail(column, "and the row has nothing else: if it is a note, start it with '# '");
    }
    Inventory::Site& of = site();
    refuse_repeated_cell();
    if (of.carriers.size() == protocol::Settings::kMaxCarriersPerSite) {
      csv_.fail(fmt::format("a radio unit has at most {} carriers: give the rest of {} another name",
                            of.carriers.size(), text::quote(of.name)));
    }
    of.carriers.push_back(
        {prbs(),
         antennas(),
         {utilisation(kUplink, Direction::kUplink), utilisation(kDownlink, Direction::kDownlink)}});
    const std::optional<double> km = number(kFibre, "km");
    if (!km) return;
    const Nanos delay = std::llround(std::min(*km, 1e6) * form::kKilometres);
    if (const std::string cause = why_too_far(deployment_.settings, delay); !cause.empty())
      fail(kFibre, "and " + cause);
    of.fibre_delay = std::max(of.fibre_delay, delay);
  }

  const Deployment& deployment_;
  Loads loads_;
  std::istringstream in_;
  Csv csv_;
  Headings headings_;
  Inventory inventory_;
  std::vector<Key> keys_;  ///< by site
  std::map<Key, std::size_t> numbers_;
  std::map<std::tuple<std::size_t, std::string, int>, std::int64_t> cells_;
  std::vector<std::int64_t> totals_;
  std::vector<std::int64_t> comments_;
  bool repeats_names_ = false;  ///< so the file has no merged cells
  std::size_t last_ = 0;
};

}  // namespace

Inventory read_inventory(const std::string& bytes, const std::string& name, const Deployment& deployment,
                         Loads loads) {
  return InventoryCsv(bytes, name, deployment, loads).read();
}

}  // namespace ranpool::config
