#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <fstream>

#include "base/error.h"
#include "rig/scenario/text.h"
#include "rig/scenario/trace_row.h"
#include "rig/scenario/trace_users.h"

namespace ranpool::rig {
namespace {

constexpr std::array<std::string_view, 6> kColumns = {"slot", "site", "carrier", "user", "prbs", "mcs"};
constexpr std::size_t kUser = 3;
constexpr std::string_view kRnti = "rnti";
// In TS 38.214 table 5.1.3.1-2 the rest give only a retransmission's modulation.
constexpr int kLastMcsIndex = 31;
constexpr std::string_view kSeparators = ",;\t| ";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::size_t kLongestRow = 1 << 16;
constexpr int kMostTitleLines = 100;

/// Splits a row, taking off spaces and quotes. False if it ends inside quotes.
bool split(std::string_view row, char separator, std::vector<std::string_view>& fields) {
  fields.clear();
  if (separator == ' ') row = text::trimmed(row);
  for (std::size_t at = 0;; ++at) {
    while (at < row.size() && row[at] == ' ') ++at;
    const std::size_t start = at;
    for (; at < row.size() && row[at] == '"'; ++at) {
      at = row.find('"', at + 1);
      if (at == std::string_view::npos) return false;
    }
    while (at < row.size() && row[at] != separator) ++at;
    std::string_view field = text::trimmed(row.substr(start, at - start));
    if (field.starts_with('"') && field.ends_with('"'))
      field = text::trimmed(field.substr(1, field.size() - 2));
    fields.push_back(field);
    if (at == row.size()) return true;
  }
}

/// A spreadsheet's #N/A or #DIV/0! is a bad value, not a comment.
bool is_comment(std::string_view row) {
  row = text::trimmed(row);
  return row.starts_with('#') && (row.size() == 1 || row[1] < 'A' || row[1] > 'Z');
}

class CsvTrace {
 public:
  CsvTrace(const std::filesystem::path& file, const protocol::Settings& settings)
      : name_(file.string()),
        in_(file, std::ios::binary),
        least_{0, 0, 0, 0, 1, 0},
        most_{UINT32_MAX, settings.sites - 1, settings.carriers_per_site - 1,
              UINT32_MAX, settings.prbs,      kLastMcsIndex},
        users_(settings) {
    if (!in_) throw InputError(fmt::format("{}: {}", name_, std::generic_category().message(errno)));
    find_header();
  }

  bool next(TraceRow& row) {
    while (read_row()) {
      if (std::ranges::all_of(fields_, &std::string_view::empty)) continue;
      if (names_column(0)) continue;  // the header again, as when files are joined
      if (fields_.size() > width_ && !std::all_of(fields_.begin() + width_, fields_.end(),
                                                  [](std::string_view field) { return field.empty(); })) {
        fail(fmt::format("the row has {} values, but the header has {}", fields_.size(), width_));
      }
      row.slot = value(0);
      row.site = value(1);
      row.carrier = value(2);
      const auto user = static_cast<std::uint32_t>(value(kUser));
      row.prbs = value(4);
      row.mcs = value(5);
      if (row.mcs > phy::kMaxMcs) {
        ++retransmissions_;
        continue;
      }
      const std::optional<int> place = users_.place_of(row, user);
      if (!place) fail("more users send in this carrier's slot than carrier.users allows");
      row.user = *place;
      return true;
    }
    return false;
  }

  std::int64_t retransmissions() const { return retransmissions_; }

 private:
  [[noreturn]] void fail(std::string_view cause) const {
    throw InputError(fmt::format("{}:{}: {}", name_, line_number_, cause));
  }

  /// Adds to `row_`. A line ends in LF, CRLF or CR.
  bool append_line() {
    std::streambuf& bytes = *in_.rdbuf();
    int c = bytes.sbumpc();
    if (c == EOF) return false;
    ++line_number_;
    for (; c != EOF && c != '\n' && c != '\r'; c = bytes.sbumpc()) {
      if (row_.size() == kLongestRow) fail(fmt::format("the row is over {} bytes long", kLongestRow));
      row_.push_back(static_cast<char>(c));
    }
    if (c == '\r' && bytes.sgetc() == '\n') bytes.sbumpc();
    return true;
  }

  bool read_line() {
    row_.clear();
    if (!append_line()) return false;
    if (row_.starts_with(kByteOrderMark)) row_.erase(0, kByteOrderMark.size());
    return true;
  }

  bool read_row() {
    if (!read_line()) return false;
    if (is_comment(row_)) row_.clear();
    while (!split(row_, separator_, fields_)) {
      row_.push_back('\n');
      if (!append_line()) fail("the file ends inside a quoted value");
    }
    return true;
  }

  bool names_column(std::size_t column) const {
    const std::size_t place = places_[column];
    return place < fields_.size() && fields_[place].size() == kColumns[column].size() &&
           fields_[place][0] > '9' && text::lower(fields_[place]) == kColumns[column];
  }

  /// Looks for the columns among `fields_`, and returns those that are not there.
  std::vector<std::string_view> place_columns() {
    std::vector<std::string_view> missing;
    const auto has = [&](std::string_view name) {
      return std::ranges::any_of(fields_, [&](std::string_view field) { return text::lower(field) == name; });
    };
    by_rnti_ = !has(kColumns[kUser]) && has(kRnti);
    for (std::size_t column = 0; column < kColumns.size(); ++column) {
      const std::string_view name = column == kUser && by_rnti_ ? kRnti : kColumns[column];
      const auto matches = [&](std::string_view field) { return text::lower(field) == name; };
      const auto count = std::ranges::count_if(fields_, matches);
      if (count != 1) missing.push_back(kColumns[column]);
      places_[column] = std::ranges::find_if(fields_, matches) - fields_.begin();
    }
    return missing;
  }

  void find_header() {
    std::string nearest;
    std::size_t fewest_missing = kColumns.size();
    while (line_number_ < kMostTitleLines && read_line()) {
      if (row_.find('\0') != std::string::npos)
        fail("this is not UTF-8 text; save the trace as CSV in UTF-8");
      if (row_.starts_with('#')) row_.erase(0, 1);
      for (const char separator : kSeparators) {
        if (!split(row_, separator, fields_)) continue;
        const std::vector<std::string_view> missing = place_columns();
        if (missing.empty()) {
          separator_ = separator;
          width_ = fields_.size();
          return;
        }
        if (missing.size() >= fewest_missing) continue;
        fewest_missing = missing.size();
        nearest = fmt::format("; line {} needs exactly one of: {}", line_number_, fmt::join(missing, ", "));
      }
    }
    throw InputError(
        fmt::format("{}: found no header with the columns {}{}", name_, fmt::join(kColumns, ","), nearest));
  }

  std::int64_t value(std::size_t column) const {
    const std::string_view field = places_[column] < fields_.size() ? fields_[places_[column]] : "";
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

  std::string name_;
  std::ifstream in_;
  std::array<std::int64_t, kColumns.size()> least_;
  std::array<std::int64_t, kColumns.size()> most_;
  TraceUsers users_;
  std::array<std::size_t, kColumns.size()> places_{};
  bool by_rnti_ = false;
  std::int64_t retransmissions_ = 0;
  char separator_ = ',';
  std::size_t width_ = 0;
  std::int64_t line_number_ = 0;
  std::string row_;
  std::vector<std::string_view> fields_;
};

}  // namespace

void read_trace_csv(const std::filesystem::path& file, const protocol::Settings& settings,
                    const std::function<void(const TraceRow&)>& take) {
  CsvTrace trace(file, settings);
  TraceRow row;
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
