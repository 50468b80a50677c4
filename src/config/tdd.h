#pragma once

#include <optional>
#include <string>

#include "protocol/settings.h"

/// A TDD pattern and its special slot, as a key or a sheet's column has them.
namespace ranpool::config {

inline constexpr std::string_view kAPattern = "1 to 80 of the letters D, S and U, as in DDDSU";
inline constexpr std::string_view kASpecialSlot =
    "its downlink, guard and uplink symbols, which add up to 14, as in 6:4:4";

/// In capitals. Nothing unless `text` is kAPattern.
std::optional<std::string> pattern_in(std::string_view text);
/// Nothing unless `text` is kASpecialSlot, or `none`.
std::optional<protocol::SpecialSlot> special_slot_in(std::string_view text);
std::string text_of(protocol::SpecialSlot special);
/// Those that its carriers have, as in `DDDSU and DDSUU`.
std::string patterns_in_words(const protocol::Settings& settings);

}  // namespace ranpool::config
