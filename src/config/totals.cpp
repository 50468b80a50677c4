#include "config/totals.h"

#include <algorithm>
#include <array>

#include "config/caseless.h"
#include "config/text.h"

namespace ranpool::config {
namespace {

constexpr std::array<std::string_view, 12> kTotals = {"total",     "totals",    "grand total", "subtotal",
                                                      "sub total", "sum",       "average",     "avg",
                                                      "mean",      "all sites", "summe",       "gesamt"};

/// `12 records`, `(12 cells)` or `all sites`.
bool is_a_count(std::string_view words) {
  if (words.starts_with('(') && words.ends_with(')')) words = words.substr(1, words.size() - 2);
  const std::size_t space = words.find(' ');
  if (space == std::string_view::npos) return false;
  const std::string_view number = words.substr(0, space);
  std::string_view unit = words.substr(space + 1);
  if (unit.ends_with('s')) unit.remove_suffix(1);
  return (number == "all" || number.find_first_not_of("0123456789,.") == std::string_view::npos) &&
         std::ranges::count(std::array{"record", "row", "cell", "site", "carrier"}, unit) > 0;
}

bool is_a_totals_word(std::string_view word) {
  constexpr std::string_view kSigns = "():*";
  word.remove_prefix(std::min(word.find_first_not_of(kSigns), word.size()));
  word = word.substr(0, word.find_first_of(kSigns));
  return std::ranges::count(kTotals, word) > 0 ||
         std::ranges::count(
             std::array{"subtotals", "sub-total", "zwischensumme", "ergebnis", "gesamtergebnis",
                        "gesamtsumme", "grand_total", "grand-total", "grandtotal", "totale", "totali",
                        "totales", "totaal", "totalt", "totaux"},
             word) > 0;
}

}  // namespace

bool names_a_total(std::string_view field) {
  const std::string label = text::lower(text::one_line(field));
  return std::ranges::any_of(kTotals, [&](std::string_view word) {
    if (!label.starts_with(word)) return false;
    const std::string_view rest = text::trimmed(std::string_view(label).substr(word.size()));
    return rest.empty() || rest.starts_with(':') || is_a_count(rest);
  });
}

bool may_name_a_total(std::string_view field) {
  const std::string label = text::lower(text::one_line(field));
  const std::string first = label.substr(0, label.find(' '));
  // Streets are called Mean.
  return (first != "mean" && is_a_totals_word(first)) || is_a_totals_word(label.substr(label.rfind(' ') + 1));
}

bool may_name_a_statistic(std::string_view field) {
  constexpr std::string_view kLabels =
      ", all, all cells, overall, summary, max, maximum, min, minimum, median, std dev, stdev, mittelwert, "
      "durchschnitt, insgesamt, alle, moyenne, médiane, somme, promedio, média, media, mediana, suma, soma, "
      "somma, gemiddelde, medel, średnia, razem, toplam, ortalama, итого, итог, общий итог, всего, сумма, "
      "среднее, 平均, 平均值, 合计, 总计, 小计, 汇总, 合計, 総計, 總計, 小計, 最大, 最小, 最大值, 最小值, "
      "합계, 총합계, 평균,";
  const std::string label =
      text::caseless(text::one_line(field.substr(0, field.find_last_not_of(":.*") + 1)));
  return kLabels.find(", " + label + ",") != std::string_view::npos;
}

}  // namespace ranpool::config
