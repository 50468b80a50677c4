#pragma once

#include <array>
#include <string>

#include "config/csv.h"

namespace ranpool::config {

/// Which of an inventory's headings means which column. A heading is read only if all of its words are
/// understood. One that might mean a column that is missing is a doubt, since a default would take its place.
class Headings {
 public:
  enum Column : std::uint8_t {
    kSite,
    kSiteId,  ///< tells apart two sites of one name
    kCell,    ///< shows a carrier that is listed twice
    kBandwidth,
    kPrbs,
    kAntennas,
    kFibre,
    kUplink,
    kDownlink,
    kSpacing,
    kColumns
  };
  static constexpr std::size_t kNowhere = std::string_view::npos;

  /// As the docs have it.
  static std::string_view name(Column column);

  Headings() { places_.fill(kNowhere); }
  explicit Headings(const Csv::Fields& fields);

  /// What keeps this row from being the header.
  Csv::Fields lacking() const;
  /// Empty if there is none.
  const std::string& doubt() const { return doubt_; }
  /// The headings that are read, and those that are not.
  std::string summary() const;

  bool has(Column column) const { return places_[column] != kNowhere; }
  std::size_t place(Column column) const { return places_[column]; }
  /// How many of the heading's unit make one of the column's: 1000 for kHz, and 100 for a percentage.
  double per_unit(Column column) const { return per_unit_[column]; }

 private:
  void find(Column column);
  void look_for_doubt(Column column);
  bool is_used(std::size_t place) const;

  std::vector<std::string> headings_;
  std::array<std::size_t, kColumns> places_{};
  std::array<double, kColumns> per_unit_{};
  std::string doubt_;
};

}  // namespace ranpool::config
