#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <fstream>

#include "base/error.h"
#include "config/csv.h"
#include "config/text.h"
#include "rig/scenario/trace_row.h"

namespace ranpool::rig {
namespace {

using config::Csv;
namespace text = config::text;

constexpr std::array<std::string_view, 6> kColumns = {"slot", "site", "carrier", "user", "prbs", "mcs"};
constexpr std::size_t kUser = 3;
constexpr std::string_view kRnti = "rnti";
// In TS 38.214 table 5.1.3.1-2 the rest give only a retransmission's modulation.
constexpr int kLastMcsIndex = 31;

class CsvTrace {
 public:
  CsvTrace(const std::filesystem::path& file, const protocol::Settings& settings)
      : settings_(settings),
        in_(file, std::ios::binary),
        csv_(in_, file.string()),
        least_{0, 0, 0, 0, 1, 0},
        most_{UINT32_MAX, settings.sites - 1, settings.carriers_per_site - 1,
              UINT32_MAX, settings.prbs,      kLastMcsIndex} {
    if (!in_) throw InputError(fmt::format("{}: {}", file.string(), std::generic_category().message(errno)));
    csv_.find_header([this](const Csv::Fields& fields) { return place_columns(fields); },
                     fmt::format("the columns {}", fmt::join(kColumns, ",")), kColumns.size());
  }

  bool next(WrittenRow& row) {
    while (csv_.next_row()) {
      row.slot = value(0);
      row.site = value(1);
      row.carrier = value(2);
      row.written_user = value(kUser);
      row.line = csv_.line();
      row.prbs = value(4);
      row.mcs = value(5);
      if (const int prbs = settings_.prbs_of(row.site * settings_.carriers_per_site + row.carrier);
          row.prbs > prbs)
        fail(fmt::format("prbs is {}, but in cells that carrier has {}", row.prbs, prbs));
      if (row.mcs > phy::kMaxMcs) {
        ++retransmissions_;
        continue;
      }
      return true;
    }
    return false;
  }

  std::int64_t retransmissions() const { return retransmissions_; }

 private:
  [[noreturn]] void fail(std::string_view cause) const { csv_.fail(cause); }

  /// Looks for the columns among the fields, and returns those that are not there.
  std::vector<std::string_view> place_columns(const Csv::Fields& fields) {
    std::vector<std::string_view> missing;
    const auto has = [&](std::string_view name) {
      return std::ranges::any_of(fields, [&](std::string_view field) { return text::lower(field) == name; });
    };
    by_rnti_ = !has(kColumns[kUser]) && has(kRnti);
    for (std::size_t column = 0; column < kColumns.size(); ++column) {
      const std::string_view name = column == kUser && by_rnti_ ? kRnti : kColumns[column];
      const auto matches = [&](std::string_view field) { return text::lower(field) == name; };
      const auto count = std::ranges::count_if(fields, matches);
      if (count != 1) missing.push_back(kColumns[column]);
      places_[column] = std::ranges::find_if(fields, matches) - fields.begin();
    }
    return missing;
  }

  std::int64_t value(std::size_t column) const {
    const std::string_view field = csv_.field(places_[column]);
    std::int64_t number = 0;
    // Logs often leave out an RNTI's 0x. It only tells users apart, so a decimal one may be misread.
    const bool prefixed = column == kUser && (field.starts_with("0x") || field.starts_with("0X"));
    const bool hex = prefixed || (column == kUser && by_rnti_);
    const auto [end, error] =
        std::from_chars(field.begin() + (prefixed ? 2 : 0), field.end(), number, hex ? 16 : 10);
    if (error != std::errc{} || end != field.end()) number = spreadsheet_number(kColumns[column], field);
    if (number < least_[column] || number > most_[column]) {
      fail(fmt::format("{} is {}, but this scenario allows {} to {}", kColumns[column], field, least_[column],
                       most_[column]));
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
  std::array<std::int64_t, kColumns.size()> least_;
  std::array<std::int64_t, kColumns.size()> most_;
  std::array<std::size_t, kColumns.size()> places_{};
  bool by_rnti_ = false;
  std::int64_t retransmissions_ = 0;
};

}  // namespace

void read_trace_csv(const std::filesystem::path& file, const protocol::Settings& settings,
                    const std::function<void(const WrittenRow&)>& take) {
  CsvTrace trace(file, settings);
  WrittenRow row;
  if (!trace.next(row)) {
    throw InputError(fmt::format("{}: there are no rows under the header{}", file.string(),
                                 trace.retransmissions() > 0 ? " but retransmissions" : ""));
  }
  do {
    take(row);
  } while (trace.next(row));
  if (trace.retransmissions() > 0) {
    fmt::print(stderr,
               "ranpool: {}: left out {} retransmissions (MCS 28 to 31), since devices make their own\n",
               file.string(), trace.retransmissions());
  }
}

}  // namespace ranpool::rig
