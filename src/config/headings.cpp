#include "config/headings.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <regex>

#include "config/text.h"

namespace ranpool::config {
namespace {

using enum Column;
using Words = std::vector<std::string>;

/// A column's longer names. One has a word of each part of `needs`, and otherwise only `allows` and a unit.
struct Names {
  std::string_view needs;
  std::string_view allows;
};

constexpr ByColumn<Names> kNames = {{{
    {"site sitename gnb gnodeb", "name"},
    {"site siteid gnb gnodeb + id siteid code number no", ""},
    {"cell cellname", "name"},
    {"cell + id", ""},
    {"bandwidth bw", "nr cell carrier channel"},
    {"prbs prb rbs nrb nprb", "n no number of count cell carrier"},
    {"antennas antenna streams", "rx receive n no number of count ports"},
    {"fibre fiber + km m", "length distance fronthaul"},
    {"ul uplink pusch + util utilisation utilization usage + prb prbs rb",
     "nr cell rate ratio avg average mean busy hour bh"},
    {"dl downlink pdsch + util utilisation utilization usage + prb prbs rb",
     "nr cell rate ratio avg average mean busy hour bh"},
    {"scs spacing", "subcarrier sub carrier khz k hz"},
    {"duplex duplexing", "mode type"},
    {"ul uplink pusch + layers layer rank", "max maximum mimo n no number of count"},
    {"dl downlink pdsch + layers layer rank", "max maximum mimo n no number of count"},
    {"block + check", ""},
    {"busy busiest peak + hour", "of day h"},
}}};

struct Unit {
  Column column;
  std::string_view words;
  double per_unit;
};

constexpr std::array kUnits = {Unit{kBandwidth, "mhz", 1},
                               Unit{kBandwidth, "khz", 1e3},
                               Unit{kBandwidth, "hz", 1e6},
                               Unit{kFibre, "m metres meters metre meter", 1e3},
                               Unit{kFibre, "km kilometres kilometers", 1},
                               Unit{kFibre, "mi mile miles", 1 / 1.609344},
                               Unit{kFibre, "ft feet", 1e3 / 0.3048},
                               Unit{kFibre, "yards", 1e3 / 0.9144},
                               Unit{kUplink, "% pct percent", 100},
                               Unit{kDownlink, "% pct percent", 100}};

/// With ASCII's signs for the wide ones that East Asian keyboards give.
std::string narrowed(std::string_view heading) {
  std::string text(heading);
  for (const auto& [wide, narrow] : {std::pair{"（", "("}, {"）", ")"}, {"％", "%"}})
    boost::replace_all(text, wide, narrow);
  return text;
}

/// Letters of any script count, or a heading would be read by its few ASCII words alone.
bool is_in_word(unsigned char c) { return c > SCHAR_MAX || std::isalnum(c) != 0; }

/// `UL PRB util (%)` has ul, prb, util and %. With `at_capitals`, `prbUsedUl` has three words.
Words words_of(std::string_view heading, bool at_capitals = false) {
  Words words;
  unsigned char last = ' ';
  for (const unsigned char c : narrowed(heading)) {
    const bool goes_on = is_in_word(last) && is_in_word(c) &&
                         !(at_capitals && std::islower(last) != 0 && std::isupper(c) != 0);
    if (!goes_on && (is_in_word(c) || c == '%')) words.emplace_back();
    if (is_in_word(c) || c == '%') words.back() += static_cast<char>(std::tolower(c));
    last = c;
  }
  return words;
}

bool is_in(std::string_view list, const std::string& word) {
  return std::ranges::count(words_of(list), word) > 0;
}

bool has_each_part(const Words& words, std::string_view parts) {
  const std::size_t plus = parts.find('+');
  return std::ranges::any_of(words, [&](const auto& word) { return is_in(parts.substr(0, plus), word); }) &&
         (plus == std::string_view::npos || has_each_part(words, parts.substr(plus + 1)));
}

const Unit* unit_called(Column column, const std::string& word) {
  const auto* unit = std::ranges::find_if(
      kUnits, [&](const Unit& known) { return known.column == column && is_in(known.words, word); });
  return unit == kUnits.end() ? nullptr : unit;
}

bool is_name_of(Column column, const Words& words) {
  const Names& names = kNames[column];
  return has_each_part(words, names.needs) && std::ranges::all_of(words, [&](const std::string& word) {
           return is_in(names.needs, word) || is_in(names.allows, word) ||
                  unit_called(column, word) != nullptr;
         });
}

/// `M-hub` has no metres, and `95th pct` is a percentile.
bool may_be_no_unit(Column column, const std::string& heading, const std::string& word) {
  if (!is_in("m mi ft pct", word)) return false;
  if (is_name_of(column, words_of(heading)) || is_name_of(column, words_of(heading, true))) return false;
  const std::string key = folded(heading);
  return key.find("(" + word + ")") == std::string::npos && key.find("[" + word + "]") == std::string::npos &&
         !text::lower(heading).ends_with(" in " + word);
}

/// Counters come in `0.1%` or `100 kHz`.
bool has_scaled_unit(Column column, const std::string& heading) {
  static const std::regex kScaled(R"(\b(0[.,]\d{1,9}|10{1,9}) ?(%|[a-z]{1,12}))");
  const std::string words = text::lower(narrowed(heading));
  return std::any_of(std::sregex_iterator(words.begin(), words.end(), kScaled), std::sregex_iterator(),
                     [&](const std::smatch& match) {
                       // `0-100%` is a range.
                       return !match.prefix().str().ends_with("0-") &&
                              unit_called(column, match[2]) != nullptr;
                     });
}

std::string without_it(const ColumnFacts& facts) {
  if (!facts.key.empty()) return fmt::format("or else every row has the scenario's {}", facts.key);
  switch (facts.column) {
    case kSite:
      return "this one is needed";
    case kSiteId:
      return "or else sites of one name are one site";
    case kDuplex:
      return "or else every row is TDD if the scenario has carrier.tdd, and FDD if not";
    case kBusyHour:
      return "every row's load is played at once, with or without it";
    default:
      return "or else a carrier that is listed twice counts twice";
  }
}

}  // namespace

std::string folded(std::string_view heading) {
  std::string key = text::lower(text::one_line(narrowed(heading)));
  std::erase_if(key, [](char c) { return c == ' ' || c == '_' || c == '-'; });
  return key;
}

Headings::Headings(const Csv::Fields& fields, const SheetGuide& guide) {
  for (const std::string_view field : fields) {
    headings_.push_back(text::one_line(field));
    uses_.push_back(headings_.back().empty() ? Use::kUnnamed : Use::kUnknown);
  }
  for (const std::string& heading : guide.ignored) {
    for (const std::size_t place : places_of(heading)) uses_[place] = Use::kIgnored;
  }
  for (const auto& [column, name, key] : kColumns) {
    if (guide.headings[column].empty()) continue;
    if (const auto places = places_of(guide.headings[column]); places.size() == 1)
      take(column, places.front());
  }
  for (const auto& [column, name, key] : kColumns) {
    if (guide.headings[column].empty()) find_by_name(column);
  }
  names_sites_by_id_ = !has(kSite) && guide.headings[kSite].empty();
  if (names_sites_by_id_) std::swap(found_[kSite], found_[kSiteId]);
}

std::vector<std::size_t> Headings::places_of(std::string_view heading) const {
  const std::string key = folded(heading);
  std::vector<std::size_t> places;
  for (std::size_t place = 0; place < headings_.size(); ++place) {
    if (folded(headings_[place]) == key) places.push_back(place);
  }
  return places;
}

void Headings::take(Column column, std::size_t place) {
  uses_[place] = Use::kRead;
  found_[column].place = place;
  // First as it is written, where `kHz` is one word and not two.
  const Unit* taken = nullptr;
  for (const bool at_capitals : {false, true}) {
    for (const std::string& word : words_of(headings_[place], at_capitals)) {
      const Unit* unit = unit_called(column, word);
      if (unit == nullptr) continue;
      found_[column].has_two_units |= taken != nullptr && taken != unit;
      if (may_be_no_unit(column, headings_[place], word)) found_[column].doubtful_unit = word;
      found_[column].has_unit = true;
      found_[column].per_unit = (taken = unit)->per_unit;
    }
    if (taken != nullptr) return;
  }
}

// Of two, neither is read until the scenario says which.
void Headings::find_by_name(Column column) {
  const std::string name = folded(facts_of(column).name);
  std::vector<std::size_t> places;
  for (std::size_t place = 0; place < headings_.size(); ++place) {
    const std::string& heading = headings_[place];
    if (uses_[place] == Use::kUnknown && (folded(heading) == name || is_name_of(column, words_of(heading)) ||
                                          is_name_of(column, words_of(heading, true))))
      places.push_back(place);
  }
  if (places.size() == 1) take(column, places.front());
}

std::vector<std::string> Headings::with_use(Use use) const {
  std::vector<std::string> found;
  for (std::size_t place = 0; place < headings_.size(); ++place) {
    if (uses_[place] == use) found.push_back(headings_[place]);
  }
  return found;
}

bool Headings::is_header() const {
  if (!has(kSite)) return false;
  if (headings_.size() == 1) return headings_.front().find_first_of(Csv::kMarks) == std::string::npos;
  return with_use(Use::kRead).size() + with_use(Use::kIgnored).size() > 1;
}

std::string Headings::unit_fault() const {
  for (const auto& [column, name, key] : kColumns) {
    if (found_[column].has_two_units)
      return fmt::format("the heading {} has two units: leave one in it",
                         text::quote(headings_[place(column)]));
    if (const std::string& word = found_[column].doubtful_unit; !word.empty())
      return fmt::format(
          "{} in the heading {} may be its unit: put it in brackets if so, or else take it out",
          text::quote(word), text::quote(headings_[place(column)]));
    if (has(column) && has_scaled_unit(column, headings_[place(column)]))
      return fmt::format(
          "the heading {} may have a factor before its unit: give the values in the plain unit, and take the "
          "number out",
          text::quote(headings_[place(column)]));
  }
  return "";
}

std::string Headings::fault(const SheetGuide& guide) const {
  if (std::string cause = unit_fault(); !cause.empty()) return cause;
  for (const auto& [column, name, key] : kColumns) {
    const std::string& heading = guide.headings[column];
    if (heading.empty() || has(column)) continue;
    return fmt::format("cells_columns.{} is {}, but the header has {} of that name", name,
                       text::quote(heading), places_of(heading).empty() ? "no column" : "several columns");
  }
  const std::vector<std::string> unknown = with_use(Use::kUnknown);
  if (unknown.empty() && has(kSite)) return "";
  std::vector<std::string> quoted;
  std::ranges::transform(unknown, std::back_inserter(quoted), text::quote);
  const std::string cause = unknown.empty()
                                ? "no column gives the site"
                                : fmt::format("nothing says what to do with {}", fmt::join(quoted, ", "));
  return fmt::format(
      "{}. Put these lines in the scenario, and move each heading that is one of the columns from "
      "cells_ignore to cells_columns. Each row is played as one NR carrier, so delete any "
      "other.\n\n{}",
      cause, lines_to_paste(guide));
}

std::string Headings::lines_to_paste(const SheetGuide& guide) const {
  const auto is_covered = [this](Column column) {
    const bool is_width = column == kBandwidth || column == kPrbs;
    const bool is_cell = column == kCell || column == kCellId;
    return has(column) || column == kCellId || (is_width && (has(kBandwidth) || has(kPrbs))) ||
           (is_cell && has(kCellId));
  };
  std::string lines = "cells_columns:\n";
  for (const ColumnFacts& facts : kColumns) {
    if (const std::string& heading = guide.headings[facts.column]; !heading.empty()) {
      lines += fmt::format("  {}: {}\n", facts.name, text::yaml_string(heading));
    } else if (!is_covered(facts.column)) {
      lines += fmt::format("  # {:<24}# {}\n", fmt::format("{}: HEADING", facts.name), without_it(facts));
    }
  }
  std::vector<std::string> ignored;
  std::ranges::transform(guide.ignored, std::back_inserter(ignored), text::yaml_string);
  std::ranges::transform(with_use(Use::kUnknown), std::back_inserter(ignored), text::yaml_string);
  return lines + fmt::format("cells_ignore: [{}]", fmt::join(ignored, ", "));
}

bool Headings::take_units(const Csv& row) {
  constexpr std::array kNumbers = {kBandwidth, kPrbs,    kAntennas,     kFibre,         kUplink,
                                   kDownlink,  kSpacing, kUplinkLayers, kDownlinkLayers};
  // What a row of units has where there is none, and the units that a column cannot but have.
  constexpr std::string_view kNoUnit = "n a na none unit units count number no of share ratio fraction";
  const auto is_plain = [&](Column column, const std::string& word) {
    return is_in(kNoUnit, word) || is_in(kNames[column].needs, word) || is_in(kNames[column].allows, word);
  };
  // A row that names something needs a real unit, or a site whose values are all `none` would pass for one.
  bool has_units = headings_.size() > 1 &&
                   std::ranges::all_of(std::array{kSite, kSiteId, kCell, kCellId},
                                       [&](Column key) { return words_of(row.field(place(key))).empty(); });
  for (const Column column : kNumbers) {
    const std::string_view field = row.field(place(column));
    if (field.find_first_of("0123456789") != std::string_view::npos) return false;
    for (const std::string& word : words_of(field)) has_units |= unit_called(column, word) != nullptr;
  }
  if (!has_units) return false;
  for (const Column column : kNumbers) {
    Found& found = found_[column];
    const std::string_view field = row.field(found.place);
    for (const std::string& word : words_of(field)) {
      const Unit* unit = unit_called(column, word);
      if (unit == nullptr && is_plain(column, word)) continue;
      if (unit == nullptr || (found.has_unit && found.per_unit != unit->per_unit)) {
        row.fail(fmt::format("this row of units has {} under {}, which {}", text::quote(field),
                             text::quote(headings_[found.place]),
                             unit == nullptr ? "is no unit of that column" : "has another unit already"));
      }
      found.per_unit = unit->per_unit;
      found.has_unit = true;
    }
  }
  return true;
}

SheetReading Headings::reading() const {
  SheetReading reading;
  for (const auto& [column, name, key] : kColumns) {
    if (has(column)) reading.headings[column] = headings_[place(column)];
  }
  reading.ignored = with_use(Use::kIgnored);
  return reading;
}

}  // namespace ranpool::config
