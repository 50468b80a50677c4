#include "config/tdd.h"

#include <fmt/format.h>

#include <regex>
#include <set>

#include "config/text.h"

namespace ranpool::config {

std::optional<std::string> pattern_in(std::string_view text) {
  std::string letters(text);
  for (char& c : letters) c = static_cast<char>(std::toupper(static_cast<unsigned char>(c)));
  if (letters.empty() || letters.size() > protocol::kLongestPattern ||
      letters.find_first_not_of("DSU") != std::string::npos)
    return std::nullopt;
  return letters;
}

std::optional<protocol::SpecialSlot> special_slot_in(std::string_view text) {
  if (text::lower(text) == "none") return protocol::SpecialSlot{};
  // A spreadsheet takes it for a time of day, and writes 06:04:04.
  static const std::regex form(R"((\d\d?):(\d\d?):(\d\d?))");
  std::match_results<std::string_view::const_iterator> parts;
  if (!std::regex_match(text.begin(), text.end(), parts, form)) return std::nullopt;
  const protocol::SpecialSlot special{std::stoi(parts[1]), std::stoi(parts[3])};
  const bool is_whole = special.downlink + std::stoi(parts[2]) + special.uplink == kSymbolsPerSlot;
  return is_whole ? std::optional(special) : std::nullopt;
}

std::string text_of(protocol::SpecialSlot special) {
  if (!special.is_stated()) return "none";
  return fmt::format("{}:{}:{}", special.downlink, kSymbolsPerSlot - special.downlink - special.uplink,
                     special.uplink);
}

std::string patterns_in_words(const protocol::Settings& settings) {
  std::set<std::string_view> patterns{settings.carrier(0).pattern(settings.tdd_pattern)};
  for (const protocol::Carrier& its : settings.each_carrier)
    patterns.insert(its.pattern(settings.tdd_pattern));
  patterns.erase("");
  return patterns.empty() ? settings.tdd_pattern : fmt::to_string(fmt::join(patterns, " and "));
}

}  // namespace ranpool::config
