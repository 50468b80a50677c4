#include "config/headings.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/join.hpp>

#include "config/text.h"

namespace ranpool::config {
namespace {

using Words = std::vector<std::string>;

/// Each member is a list of words. Parts of `needs` and `hints` are separated by `+`, and a heading must have
/// a word of each part.
struct Meaning {
  std::string_view name;
  std::string_view needs;
  std::string_view allows;
  std::string_view hints = {};
  std::string_view unless = {};  ///< words that show a heading with the hints to be about something else
};

constexpr std::array<Meaning, Headings::kColumns> kMeanings = {{
    {"site", "site sitename gnb gnodeb", "name"},
    {"site_id", "site siteid gnb gnodeb + id siteid code number no", ""},
    {"cell", "cell cellname", "name"},
    {"bandwidth_mhz", "bandwidth bw", "nr cell carrier channel", "bandwidth bw width mhz",
     "frequency freq arfcn band beam fronthaul backhaul"},
    {"prbs", "prbs prb rbs nrb nprb", "n no number of count cell carrier", "prbs prb rbs rb nrb nprb",
     "util utilisation utilization usage used load %"},
    {"antennas", "antennas antenna streams", "rx receive n no number of count ports",
     "antennas antenna ant streams mimo rx txrx trx",
     "height azimuth tilt downtilt gain model type name id vendor level power bytes"},
    {"fibre_km", "fibre fiber + km m", "length distance fronthaul", "fibre fiber distance km length",
     "type id"},
    {"ul_prb_util", "ul uplink pusch + util utilisation utilization usage + prb prbs rb",
     "nr cell rate ratio avg average mean busy hour bh",
     "util utilisation utilization usage load occupancy prb prbs", "dl downlink pdsch pdcch cpu"},
    {"dl_prb_util", "dl downlink pdsch + util utilisation utilization usage + prb prbs rb",
     "nr cell rate ratio avg average mean busy hour bh",
     "util utilisation utilization usage load occupancy prb prbs", "ul uplink pusch pucch cpu"},
    {"scs_khz", "scs spacing", "subcarrier sub carrier khz k hz", "scs spacing subcarrier numerology", "ssb"},
}};

struct Unit {
  Headings::Column column;
  std::string_view words;
  double per_unit;
};

constexpr std::array kUnits = {
    Unit{Headings::kBandwidth, "mhz", 1},          Unit{Headings::kBandwidth, "khz", 1e3},
    Unit{Headings::kBandwidth, "hz", 1e6},         Unit{Headings::kFibre, "m", 1e3},
    Unit{Headings::kUplink, "% pct percent", 100}, Unit{Headings::kDownlink, "% pct percent", 100}};

/// `UL PRB util (%)` has ul, prb, util and %. With `at_capitals`, `prbUsedUl` has three words.
Words words_of(std::string_view heading, bool at_capitals = false) {
  Words words;
  unsigned char last = ' ';
  for (const unsigned char c : heading) {
    const bool goes_on = std::isalnum(last) != 0 && std::isalnum(c) != 0 &&
                         !(at_capitals && std::islower(last) != 0 && std::isupper(c) != 0);
    if (!goes_on && (std::isalnum(c) != 0 || c == '%')) words.emplace_back();
    if (std::isalnum(c) != 0 || c == '%') words.back() += static_cast<char>(std::tolower(c));
    last = c;
  }
  return words;
}

bool is_in(std::string_view list, const std::string& word) {
  return std::ranges::count(words_of(list), word) > 0;
}

bool has_any(const Words& words, std::string_view list) {
  return std::ranges::any_of(words, [&](const std::string& word) { return is_in(list, word); });
}

bool has_each_part(const Words& words, std::string_view parts) {
  const std::size_t plus = parts.find('+');
  return has_any(words, parts.substr(0, plus)) &&
         (plus == std::string_view::npos || has_each_part(words, parts.substr(plus + 1)));
}

/// The heading's unit, if it means the column.
std::optional<double> read_as(Headings::Column column, const Words& words) {
  const Meaning& meaning = kMeanings[column];
  if (!has_each_part(words, meaning.needs)) return std::nullopt;
  double per_unit = 1;
  for (const std::string& word : words) {
    const auto* unit = std::ranges::find_if(
        kUnits, [&](const Unit& known) { return known.column == column && is_in(known.words, word); });
    if (unit != kUnits.end()) {
      per_unit = unit->per_unit;
    } else if (!is_in(meaning.needs, word) && !is_in(meaning.allows, word)) {
      return std::nullopt;
    }
  }
  return per_unit;
}

bool may_mean(const Meaning& meaning, std::string_view heading) {
  constexpr std::size_t kLongEnoughToMisspell = 6;
  Words words = words_of(heading);
  const auto is_misspelt = [](std::string_view typed, std::string_view right) {
    return right.size() >= kLongEnoughToMisspell && text::edit_distance(typed, right) <= right.size() / 4;
  };
  bool misspelt = is_misspelt(boost::join(words, "_"), meaning.name);
  std::ranges::copy(words_of(heading, true), std::back_inserter(words));
  for (const std::string& hint : words_of(meaning.hints))
    misspelt |= std::ranges::any_of(words, [&](const std::string& word) { return is_misspelt(word, hint); });
  return !has_any(words, meaning.unless) && (misspelt || has_any(words, meaning.hints));
}

}  // namespace

std::string_view Headings::name(Column column) { return kMeanings[column].name; }

Headings::Headings(const Csv::Fields& fields) : Headings() {
  for (const std::string_view field : fields) headings_.push_back(text::one_line(field));
  for (int column = 0; column < kColumns; ++column) find(static_cast<Column>(column));
  if (!has(kSite)) std::swap(places_[kSite], places_[kSiteId]);
  for (int column = kBandwidth; column < kColumns; ++column) look_for_doubt(static_cast<Column>(column));
}

// The documented name wins over any other.
void Headings::find(Column column) {
  std::array<std::vector<std::pair<std::size_t, double>>, 2> found;
  for (std::size_t place = 0; place < headings_.size(); ++place) {
    Words words = words_of(headings_[place]);
    std::optional<double> per_unit = read_as(column, words);
    if (!per_unit) per_unit = read_as(column, words_of(headings_[place], true));
    std::erase(words, "%");
    if (per_unit) found[words == words_of(name(column)) ? 0 : 1].emplace_back(place, *per_unit);
  }
  const auto& best = found[found[0].empty() ? 1 : 0];
  if (best.empty()) return;
  std::tie(places_[column], per_unit_[column]) = best.front();
  if (best.size() > 1 && column != kSiteId && column != kCell) {
    doubt_ = fmt::format("both {} and {} may be meant for {}: keep one, or give it alone that name",
                         text::quote(headings_[best[0].first]), text::quote(headings_[best[1].first]),
                         name(column));
  }
}

void Headings::look_for_doubt(Column column) {
  const bool is_width = column == kBandwidth || column == kPrbs;
  if (has(column) || (is_width && (has(kBandwidth) || has(kPrbs)))) return;
  for (std::size_t place = 0; place < headings_.size() && doubt_.empty(); ++place) {
    if (is_used(place) || !may_mean(kMeanings[column], headings_[place])) continue;
    doubt_ = fmt::format(
        "the heading {0} may be meant for {1}: rename it so, or add an empty column {1} to play the "
        "scenario's value",
        text::quote(headings_[place]), name(column));
  }
}

bool Headings::is_used(std::size_t place) const { return std::ranges::count(places_, place) > 0; }

Csv::Fields Headings::lacking() const {
  Csv::Fields lacking;
  if (!has(kSite)) lacking.push_back(name(kSite));
  // Or a title such as "Site list" would pass for a header.
  if (headings_.size() > 1 && doubt_.empty() &&
      std::all_of(places_.begin() + kBandwidth, places_.end(), [](auto place) { return place == kNowhere; }))
    lacking.emplace_back("the other columns");
  return lacking;
}

std::string Headings::summary() const {
  std::vector<std::string> read;
  std::vector<std::string_view> missing;
  for (int index = 0; index < kColumns; ++index) {
    const auto column = static_cast<Column>(index);
    if (has(column)) {
      const std::string& heading = headings_[place(column)];
      read.push_back(heading == name(column) ? heading
                                             : fmt::format("{} as {}", text::quote(heading), name(column)));
    } else if (column > kPrbs ? column != kSpacing : column == kPrbs && !has(kBandwidth)) {
      missing.push_back(name(column));
    }
  }
  std::vector<std::string> ignored;
  for (std::size_t place = 0; place < headings_.size(); ++place) {
    if (!is_used(place) && !headings_[place].empty()) ignored.push_back(text::quote(headings_[place]));
  }
  std::string summary = fmt::format("Read: {}.", fmt::join(read, ", "));
  if (!missing.empty()) summary += fmt::format(" From the scenario: {}.", fmt::join(missing, ", "));
  if (!ignored.empty()) summary += fmt::format(" Ignored: {}.", fmt::join(ignored, ", "));
  return summary;
}

}  // namespace ranpool::config
