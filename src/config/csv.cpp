#include "config/csv.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/error.h"
#include "config/text.h"

namespace ranpool::config {
namespace {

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

/// Whether the quotes that join these lines into one row of `fields` may be ditto marks, or one that was
/// never closed.
bool may_be_several_rows(std::string_view row, const Csv::Fields& fields, char separator,
                         std::ptrdiff_t columns) {
  const auto is_whole = [&](const auto& line) { return std::ranges::count(line, separator) + 1 >= columns; };
  const auto holds_rows = [&](std::string_view field) {
    // A quote that is not doubled is left only if text follows it.
    return field.find('\n') != std::string_view::npos &&
           boost::erase_all_copy(std::string(field), "\"\"").find('"') != std::string::npos;
  };
  std::vector<std::string> lines;
  boost::split(
      lines, row, [](char c) { return c == '\n'; }, boost::token_compress_on);
  std::vector<std::string> pieces;
  boost::split(pieces, row, [&](char c) { return c == '\n' || c == separator; });
  return std::ranges::all_of(lines, is_whole) || std::ranges::any_of(fields, holds_rows) ||
         std::ranges::count(pieces, "\"", text::trimmed) >= 2;
}

/// A spreadsheet's #N/A or #DIV/0! is a bad value, not a comment.
bool is_comment(std::string_view row) {
  row = text::trimmed(row);
  return row.starts_with('#') && (row.size() == 1 || row[1] < 'A' || row[1] > 'Z');
}

bool is_word(std::string_view field) { return !field.empty() && !text::number(field); }

}  // namespace

void Csv::fail_at(std::int64_t line, std::string_view cause) const {
  throw InputError(fmt::format("{}:{}: {}", name_, line, cause));
}

// Adds to `row_`. A line ends in LF, CRLF or CR.
bool Csv::append_line() {
  std::streambuf& bytes = *in_.rdbuf();
  int c = bytes.sbumpc();
  if (c == EOF) return false;
  ++line_;
  for (; c != EOF && c != '\n' && c != '\r'; c = bytes.sbumpc()) {
    if (row_.size() >= kLongestRow) fail(fmt::format("the row is over {} bytes long", kLongestRow));
    row_.push_back(static_cast<char>(c));
  }
  if (c == '\r' && bytes.sgetc() == '\n') bytes.sbumpc();
  return true;
}

bool Csv::read_line() {
  row_.clear();
  if (!append_line()) return false;
  if (row_.starts_with(kByteOrderMark)) row_.erase(0, kByteOrderMark.size());
  return true;
}

bool Csv::read_title_line() {
  if (line_ >= kMostTitleLines || !read_line()) return false;
  if (row_.find('\0') != std::string::npos) fail("this is not UTF-8 text; save it as CSV in UTF-8");
  if (row_.starts_with('#')) row_.erase(0, 1);
  return true;
}

void Csv::take_header(char separator) {
  separator_ = separator;
  header_.assign(fields_.begin(), fields_.end());
}

bool Csv::try_header(std::string_view separators, const std::function<bool(const Fields&)>& is_header) {
  while (read_title_line()) {
    for (const char separator : separators) {
      if (!split(row_, separator, fields_) || !is_header(fields_)) continue;
      take_header(separator);
      return true;
    }
  }
  in_.seekg(0);
  line_ = 0;
  return false;
}

void Csv::find_header(const std::function<Fields(const Fields&)>& lacks, std::string_view wanted,
                      std::size_t all, const std::function<std::string(const Fields&)>& fault) {
  std::string nearest;
  std::size_t fewest = all;
  // The first with the most words. Spaces would make one of any title.
  std::string likeliest;
  std::ptrdiff_t most_words = 1;
  while (read_title_line()) {
    for (const char separator : kSeparators) {
      if (!split(row_, separator, fields_)) continue;
      const Fields lacking = lacks(fields_);
      if (lacking.empty()) return take_header(separator);
      if (const auto words = std::ranges::count_if(fields_, is_word);
          fault && separator != ' ' && words > most_words) {
        most_words = words;
        likeliest = fmt::format("{}:{}: {}", name_, line_, fault(fields_));
      }
      if (lacking.size() >= fewest) continue;
      fewest = lacking.size();
      nearest = fmt::format("; line {} needs exactly one of: {}", line_, fmt::join(lacking, ", "));
    }
  }
  if (!likeliest.empty()) throw InputError(likeliest);
  throw InputError(fmt::format("{}: found no header with {}{}", name_, wanted, nearest));
}

bool Csv::is_only(std::size_t place) const {
  return header_.size() > 1 && !field(place).empty() &&
         std::ranges::count(fields_, std::string_view()) == std::ssize(fields_) - 1;
}

bool Csv::skips_comment(const std::function<bool()>& has_values) {
  if (!is_comment(row_)) return false;
  if (!has_values) return true;
  if (!split(row_, separator_, fields_)) {
    if (!text::trimmed(row_).starts_with("# ")) {
      fail(
          "the line begins with # and ends inside quotes, so it may be a row or a comment: put the value on "
          "one line, or a space after the #");
    }
  } else {
    if (!has_values()) return true;
    if (!field(0).starts_with("# ")) return false;
  }
  comments_.push_back(line_);
  return true;
}

void Csv::join_quoted_lines() {
  const std::int64_t first = line_;
  while (!split(row_, separator_, fields_)) {
    row_.push_back('\n');
    if (!append_line())
      fail(fmt::format("the file ends inside a quoted value, which begins in line {}", first));
    if (row_.size() > kLongestRow / 2) fail_at(first, "a quote in this line is not closed");
  }
  if (!may_be_several_rows(row_, fields_, separator_, std::ssize(header_))) return;
  fail_at(first, fmt::format("quotes make one row of lines {} to {}, which may be several: delete a stray "
                             "quote or ditto mark, or else put the value on one line",
                             first, line_));
}

bool Csv::next_row(const std::function<bool()>& has_values) {
  const auto is_empty = [](std::string_view field) { return field.empty(); };
  const auto is_heading = [](std::string_view field, const std::string& heading) {
    return field.size() == heading.size() && (field.empty() || field[0] > '9') &&
           text::lower(field) == text::lower(heading);
  };
  while (read_line()) {
    if (skips_comment(has_values)) continue;
    if (!split(row_, separator_, fields_)) join_quoted_lines();
    if (std::ranges::all_of(fields_, is_empty) || std::ranges::equal(fields_, header_, is_heading)) continue;
    if (std::ssize(fields_) > std::ssize(header_) &&
        !std::all_of(fields_.begin() + std::ssize(header_), fields_.end(), is_empty)) {
      fail(fmt::format("the row has {} values, but the header has {}", fields_.size(), header_.size()));
    }
    return true;
  }
  return false;
}

void note_left_out(std::string& words, std::string_view what, std::span<const std::int64_t> lines) {
  constexpr std::size_t kMostShown = 10;
  if (lines.empty()) return;
  words += fmt::format("{}Left out as {}: line {}{}.", words.empty() ? "" : " ", what,
                       fmt::join(lines.first(std::min(lines.size(), kMostShown)), ", "),
                       lines.size() > kMostShown ? " and more" : "");
}

}  // namespace ranpool::config
