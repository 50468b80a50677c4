#pragma once

#include <string_view>

/// The labels that spreadsheets give their rows of totals.
namespace ranpool::config {

/// `Total`, `Total:`, `Total (12 cells)` or `Total 12 Records`, but not `Total Garage` or `Summer Row`.
bool names_a_total(std::string_view field);
/// Such a word begins or ends it, as in `Subtotal A`, `North Average` and `Total Garage`.
bool may_name_a_total(std::string_view field);
/// `Max` or `Mittelwert:`, but not `Max Planck` or `All Saints`.
bool may_name_a_statistic(std::string_view field);

}  // namespace ranpool::config
