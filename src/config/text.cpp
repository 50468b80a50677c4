#include "config/text.h"

#include <fmt/format.h>
#include <iconv.h>
#include <yaml-cpp/emitter.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <cmath>
#include <memory>
#include <numeric>
#include <system_error>
#include <vector>

#include "base/error.h"
#include "base/random.h"

namespace ranpool::config::text {
namespace {

constexpr std::size_t kLongestQuote = 60;

std::string_view last_part(std::string_view path) { return path.substr(path.rfind('.') + 1); }

std::size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<std::size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    std::size_t diagonal = row[0]++;
    for (std::size_t j = 1; j < row.size(); ++j) {
      const std::size_t replaced = diagonal + (letter == b[j - 1] ? 0 : 1);
      diagonal = row[j];
      row[j] = std::min({replaced, row[j] + 1, row[j - 1] + 1});
    }
  }
  return row.back();
}

/// Small for a misspelling, for a name without its unit, and for a right key in the wrong section.
std::size_t unlikeness(std::string_view typed, std::string_view name) {
  if (typed.size() >= 3 && name.starts_with(typed)) return 1;
  return std::min(edit_distance(typed, name), edit_distance(last_part(typed), last_part(name)) + 2);
}

/// Calls `on_bad_byte` with the text before each byte that it replaces.
std::string convert(std::string bytes, const auto& on_bad_byte) {
  const bool wide = bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF");
  iconv_t converter = iconv_open("UTF-8", wide ? "UTF-16" : "UTF-8");
  if (reinterpret_cast<std::intptr_t>(converter) == -1)
    throw std::system_error(errno, std::generic_category(), "iconv_open");
  const std::unique_ptr<void, int (*)(iconv_t)> owner(converter, iconv_close);
  std::string out(2 * bytes.size(), 0);
  char* from = bytes.data();
  char* to = out.data();
  std::size_t left = bytes.size();
  std::size_t room = out.size();
  for (; iconv(converter, &from, &left, &to, &room) == SIZE_MAX; ++from, --left, --room) {
    on_bad_byte(std::string_view(out.data(), to));
    *to++ = '?';
  }
  out.resize(out.size() - room);
  return out;
}

}  // namespace

std::string_view trimmed(std::string_view text) {
  const auto blank = [](char c) { return c == ' ' || c == '\t' || c == '\r' || c == '\n'; };
  while (!text.empty() && blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && blank(text.back())) text.remove_suffix(1);
  return text;
}

std::string lower(std::string_view text) {
  std::string result(text);
  for (char& c : result) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  return result;
}

std::optional<double> number(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end() || !std::isfinite(value)) return std::nullopt;
  return value;
}

std::string decoded(const std::string& bytes, std::string_view name) {
  return convert(bytes, [&](std::string_view before) {
    throw InputError(fmt::format(
        "{}:{}: this is not UTF-8 text, and nothing tells which code page it has; save it as CSV in UTF-8",
        name, 1 + std::max(std::ranges::count(before, '\n'), std::ranges::count(before, '\r'))));
  });
}

std::string as_utf8(const std::string& bytes) {
  return convert(bytes, [](std::string_view /*before*/) {});
}

std::string one_line(std::string_view field) {
  std::string spaced = boost::replace_all_copy(std::string(field), "\"\"", "\"");
  // The no-break space, the narrow one that French puts before %, and the thin space.
  for (const char* space : {"\xC2\xA0", "\xE2\x80\xAF", "\xE2\x80\x89"})
    boost::replace_all(spaced, space, " ");
  std::string line;
  for (const char c : spaced) {
    const bool is_space = static_cast<unsigned char>(c) <= ' ' || c == '\x7F';
    if (!is_space || !line.ends_with(' ')) line += is_space ? ' ' : c;
  }
  return std::string(trimmed(line));
}

std::string quote(std::string_view text) {
  std::size_t length = std::min(text.size(), kLongestQuote);
  // Half of a character would not be UTF-8.
  while (length > 0 && length < text.size() && (text[length] & 0xC0) == 0x80) --length;
  std::string shown(text.substr(0, length));
  std::ranges::replace_if(
      shown, [](unsigned char c) { return c < ' '; }, '?');
  return fmt::format("'{}{}'", shown, text.size() > kLongestQuote ? "..." : "");
}

std::string yaml_string(const std::string& text) {
  YAML::Emitter out;
  out << YAML::DoubleQuoted << text;
  return out.c_str();
}

std::string suggestion(std::string_view name, std::span<const std::string> names) {
  name = name.substr(0, kLongestQuote);
  const auto distance = [&](const std::string& other) { return unlikeness(name, other); };
  const auto best = std::ranges::min_element(names, {}, distance);
  if (best != names.end() && distance(*best) <= 2 + last_part(name).size() / 6) {
    return fmt::format("did you mean {}?", *best);
  }
  // Of dotted names, only the neighbours in the same section are of any help.
  const std::string_view section = name.substr(0, name.rfind('.') + 1);
  std::vector<std::string_view> neighbours;
  for (const std::string_view other : names) {
    if (!other.starts_with(section)) continue;
    const std::string_view rest = other.substr(section.size());
    const std::string_view part = rest.substr(0, rest.find('.'));
    if (std::ranges::find(neighbours, part) == neighbours.end()) neighbours.push_back(part);
  }
  if (neighbours.empty()) return suggestion(name.substr(0, name.find('.')), names);
  return fmt::format("expected one of: {}", fmt::join(neighbours, ", "));
}

std::uint64_t digest(std::string_view text) {
  std::uint64_t sum = 0;
  for (const char letter : text) sum = mix(sum, static_cast<unsigned char>(letter));
  return sum;
}

}  // namespace ranpool::config::text
