#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <fstream>
#include <utility>

#include "base/error.h"
#include "base/random.h"
#include "config/headings.h"
#include "config/text.h"
#include "rig/scenario/trace_headings.h"
#include "rig/scenario/trace_mcs.h"
#include "rig/scenario/trace_row.h"

namespace ranpool::rig {
namespace {

using config::Csv;
using Column = TraceHeadings::Column;
using enum TraceHeadings::Column;
namespace text = config::text;

constexpr int kLastMcsIndex = 31;

/// For each meaning of a column, its words as `config::folded` has them, between spaces. Messages give the
/// first.
constexpr std::array<std::string_view, 3> kTables = {" qam64 64qam 1 table1 ", " qam256 256qam 2 table2 ",
                                                     " qam64lowse 64qamlowse 3 table3 "};
constexpr std::array<std::string_view, 2> kDirections = {" ul uplink up u pusch ",
                                                         " dl downlink down d pdsch "};
constexpr std::array<std::string_view, 2> kNewOrNot = {" 1 true yes y new newtx ", " 0 false no n retx "};
constexpr std::string_view kUnitsOfSlots = " slot slots index idx number no count n/a # unit units ";

bool is_among(std::string_view words, const std::string& word) {
  return words.find(' ' + word + ' ') != std::string_view::npos;
}

class CsvTrace {
 public:
  CsvTrace(const std::filesystem::path& file, const protocol::Settings& settings, const TraceGuide& guide)
      : settings_(settings), in_(file, std::ios::binary), csv_(in_, file.string()) {
    if (!in_) throw InputError(fmt::format("{}: {}", file.string(), std::generic_category().message(errno)));
    csv_.find_header(
        [&](const Csv::Fields& fields) { return (headings_ = TraceHeadings(fields, guide)).lacking(); },
        fmt::format("the columns {}", fmt::join(std::span(kTraceColumns).first(TraceHeadings::kNeeded), ",")),
        TraceHeadings::kNeeded, [&](const Csv::Fields& /*fields*/) { return headings_.fault(guide); });
    if (const std::string fault = headings_.fault(guide); !fault.empty()) fail(fault);
    by_rnti_ = headings_.names_users_by_rnti();
  }

  bool next(WrittenRow& row) {
    while (csv_.next_row()) {
      if (std::exchange(is_first_row_, false) && has_units()) continue;
      refuse_unnamed_values();
      if (meaning(kDirection, kDirections, 0) != 0) {
        ++downlink_rows_;
        continue;
      }
      read_place(row);
      if (read_new_mcs(row)) return true;
      ++retransmissions_;
    }
    return false;
  }

  std::string reading() const { return headings_.reading() + departures(); }

  /// What is not played as it is written.
  std::string departures() const {
    std::string words;
    const auto add = [&](std::int64_t count, std::string_view sentence) {
      if (count > 0) words += fmt::format(fmt::runtime(sentence), count);
    };
    add(units_line_, " Left out as units: line {}.");
    add(downlink_rows_, " Left out {} downlink rows, since the downlink is modelled.");
    add(retransmissions_, headings_.has(kTable) || headings_.has(kNewData)
                              ? " Left out {} retransmissions, since devices make their own."
                              : " Left out {} retransmissions (MCS 28 to 31), since devices make their own; "
                                "if the MCS is of a 64QAM table, add the column mcs_table.");
    add(converted_,
        " {} rows of a 64QAM table are played by the 256QAM table, with the same bits in the mean.");
    add(raised_, " {} rows are below the lowest MCS of the 256QAM table, and are played at that.");
    return words;
  }

 private:
  [[noreturn]] void fail(std::string_view cause) const { csv_.fail(cause); }
  std::string_view field(Column column) const { return csv_.field(headings_.place(column)); }

  bool has_units() {
    for (const Column column : {kSlot, kSite, kCarrier, kUser, kPrbs, kMcs}) {
      if (field(column).find_first_of("0123456789") != std::string_view::npos) return false;
    }
    std::string unit = config::folded(field(kSlot));
    std::erase_if(unit, [](char c) { return std::string_view("()[]").find(c) != std::string_view::npos; });
    if (!unit.empty() && !is_among(kUnitsOfSlots, unit)) {
      fail(fmt::format(
          "slot is {}: if that is its unit, give slots instead, which count from 0, 2000 a second at 30 kHz",
          text::quote(field(kSlot))));
    }
    units_line_ = csv_.line();
    return true;
  }

  void refuse_unnamed_values() const {
    for (const std::size_t place : headings_.unnamed()) {
      if (csv_.field(place).empty()) continue;
      fail(fmt::format(R"(column {} has {} under no heading: give it one, or put "" in trace_ignore)",
                       place + 1, text::quote(csv_.field(place))));
    }
  }

  void read_place(WrittenRow& row) const {
    row.site = value(kSite, 0, settings_.sites - 1);
    row.carrier = value(kCarrier, 0, settings_.carriers_per_site - 1);
    row.written_user = value(kUser, 0, UINT32_MAX);
    row.line = csv_.line();
    row.prbs = value(kPrbs, 1, settings_.prbs);
    const protocol::Carrier carrier = settings_.carrier(row.site, row.carrier);
    if (row.prbs > carrier.prbs)
      fail(fmt::format("prbs is {}, but in cells that carrier has {}", row.prbs, carrier.prbs));
    row.slot = carrier.tick_of(Direction::kUplink, value(kSlot, 0, carrier.air_slot(UINT32_MAX)));
    row.more_layers = layers(carrier) - 1;
  }

  int layers(const protocol::Carrier& carrier) const {
    if (!headings_.has(kLayers)) return 1;
    const auto count = static_cast<int>(value(kLayers, 0, INT32_MAX));
    if (count != 1 && count != 2 && count != 4)
      fail(fmt::format("layers is {}, but an uplink block has 1, 2 or 4", count));
    if (count > carrier.ul_layers) {
      fail(fmt::format("layers is {}, but that carrier has {}: raise {}", count, carrier.ul_layers,
                       settings_.each_carrier.empty() ? "carrier.ul_layers" : "its ul_layers in cells"));
    }
    return count;
  }

  /// False for a retransmission.
  bool read_new_mcs(WrittenRow& row) {
    const auto table = static_cast<McsTable>(meaning(kTable, kTables, static_cast<int>(McsTable::kQam256)));
    const std::span<const nr::Mcs> entries = entries_of(table);
    const std::int64_t index = value(kMcs, 0, kLastMcsIndex);
    if (meaning(kNewData, kNewOrNot, 0) != 0) return false;
    if (index >= std::ssize(entries)) {
      if (!headings_.has(kNewData)) return false;
      fail(fmt::format(
          "new_data says that the block is new, but mcs {} is only for retransmissions{}", index,
          headings_.has(kTable) ? "" : " in the 256QAM table: name its table in a column mcs_table"));
    }
    // By the row and not its line, so that the file's order changes nothing.
    Random random(mix(mix(mix(row.slot, row.site), row.carrier), row.written_user));
    const std::optional<int> mcs = pool_mcs_for(entries[index], random.uniform());
    row.mcs = mcs.value_or(0);
    if (table != McsTable::kQam256) ++(mcs ? converted_ : raised_);
    return true;
  }

  /// Which of `meanings` the row has, or `usual` if the trace lacks the column.
  int meaning(Column column, std::span<const std::string_view> meanings, int usual) const {
    if (!headings_.has(column)) return usual;
    if (field(column).empty()) fail(fmt::format("the row has no {}", kTraceColumns[column]));
    std::string word = config::folded(field(column));
    if (is_number(field(column))) word = std::to_string(value(column, INT32_MIN, INT32_MAX));
    const auto found =
        std::ranges::find_if(meanings, [&](std::string_view words) { return is_among(words, word); });
    if (found != meanings.end()) return static_cast<int>(found - meanings.begin());
    std::vector<std::string_view> expected;
    for (const std::string_view words : meanings) expected.push_back(words.substr(1, words.find(' ', 1) - 1));
    fail(fmt::format("{} is {}; expected one of {}", kTraceColumns[column], text::quote(field(column)),
                     fmt::join(expected, ", ")));
  }

  static bool is_number(std::string_view written) {
    return written.find_first_not_of("0123456789.,+-") == std::string_view::npos;
  }

  std::int64_t value(Column column, std::int64_t least, std::int64_t most) const {
    const std::string_view written = field(column);
    std::int64_t number = 0;
    // Logs often leave out an RNTI's 0x. It only tells users apart, so a decimal one may be misread.
    const bool prefixed = column == kUser && (written.starts_with("0x") || written.starts_with("0X"));
    const bool hex = prefixed || (column == kUser && by_rnti_);
    const auto [end, error] =
        std::from_chars(written.begin() + (prefixed ? 2 : 0), written.end(), number, hex ? 16 : 10);
    if (error != std::errc{} || end != written.end())
      number = spreadsheet_number(kTraceColumns[column], written);
    if (number < least || number > most) {
      fail(fmt::format("{} is {}, but this scenario allows {} to {}", kTraceColumns[column], written, least,
                       most));
    }
    return number;
  }

  /// A whole number written as 12.0, 12,00 or 1.2e1.
  std::int64_t spreadsheet_number(std::string_view column, std::string_view field) const {
    if (field.empty()) fail(fmt::format("the row has no {}", column));
    std::string digits(field);
    std::ranges::replace(digits, ',', '.');
    const std::size_t point = digits.find('.');
    if (point != std::string::npos && digits.size() - point == 4 && digits[0] != '0' && column == "slot") {
      fail(fmt::format("slot {} may have a thousands separator or decimals; write digits only",
                       text::quote(field)));
    }
    const std::optional<double> number = text::number(digits);
    if (!number || *number != std::floor(*number)) {
      fail(fmt::format("{} is {}, which is not a whole number", column, text::quote(field)));
    }
    return static_cast<std::int64_t>(std::clamp(*number, -1e18, 1e18));
  }

  const protocol::Settings& settings_;
  std::ifstream in_;
  Csv csv_;
  TraceHeadings headings_;
  bool by_rnti_ = false;
  bool is_first_row_ = true;
  std::int64_t units_line_ = 0;
  std::int64_t downlink_rows_ = 0;
  std::int64_t retransmissions_ = 0;
  std::int64_t converted_ = 0;
  std::int64_t raised_ = 0;
};

}  // namespace

std::string read_trace_csv(const std::filesystem::path& file, const protocol::Settings& settings,
                           const TraceGuide& guide, const std::function<void(const WrittenRow&)>& take) {
  CsvTrace trace(file, settings, guide);
  WrittenRow row;
  if (!trace.next(row)) {
    throw InputError(
        fmt::format("{}: there are no rows to play under the header.{}", file.string(), trace.departures()));
  }
  do {
    take(row);
  } while (trace.next(row));
  return trace.reading();
}

}  // namespace ranpool::rig
