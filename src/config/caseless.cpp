#include "config/caseless.h"

#include <clocale>
#include <cwctype>

#include "config/text.h"

namespace ranpool::config::text {

std::string caseless(std::string_view name) {
  static auto* const kUnicode = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  std::string result = lower(name);
  // Accented Latin, Greek and Cyrillic letters have two bytes in UTF-8.
  for (std::size_t at = 0; kUnicode != nullptr && at + 1 < result.size(); ++at) {
    if ((result[at] & 0xE0) != 0xC0 || (result[at + 1] & 0xC0) != 0x80) continue;
    const wint_t small = towlower_l((result[at] & 0x1F) << 6 | (result[at + 1] & 0x3F), kUnicode);
    if (small < 0x80 || small >= 0x800) continue;
    result[at] = static_cast<char>(0xC0 | small >> 6);
    result[at + 1] = static_cast<char>(0x80 | (small & 0x3F));
  }
  return result;
}

}  // namespace ranpool::config::text
