#pragma once

#include "config/csv.h"
#include "config/sheet.h"

namespace ranpool::config {

/// The same for any letter case and spacing.
std::string folded(std::string_view heading);

/// Which of a sheet's headings is which column. A heading is read if the scenario maps it, or if it is one of
/// the column's names. Any other must be ignored by name: nothing is guessed.
class Headings {
 public:
  static constexpr std::size_t kNowhere = std::string_view::npos;

  Headings() = default;
  Headings(const Csv::Fields& fields, const SheetGuide& guide);

  /// A title such as "Site list" has the site's name too, but no second heading that is known.
  bool is_header() const;
  /// Why the sheet cannot be read under this header, and what to add to the scenario. Empty if it can.
  std::string fault(const SheetGuide& guide) const;
  /// The part of `fault` that is about the headings' units.
  std::string unit_fault() const;
  SheetReading reading() const;
  /// If the row has units and no numbers, it applies them and returns true. Throws InputError for a unit that
  /// it does not know, or that is not the heading's.
  bool take_units(const Csv& row);

  bool has(Column column) const { return found_[column].place != kNowhere; }
  std::size_t place(Column column) const { return found_[column].place; }
  /// Whether the only column for the site is its id, which then serves as its name.
  bool names_sites_by_id() const { return names_sites_by_id_; }
  /// How many of the heading's unit make one of the column's: 1000 for kHz, and 100 for a percentage.
  double per_unit(Column column) const { return found_[column].per_unit; }
  /// Whether a value there would be passed over without the scenario's word.
  bool is_unnamed(std::size_t place) const { return place < uses_.size() && uses_[place] == Use::kUnnamed; }

 private:
  enum class Use : std::uint8_t { kUnknown, kUnnamed, kIgnored, kRead };
  struct Found {
    std::size_t place = kNowhere;
    double per_unit = 1;
    bool has_unit = false;
    bool has_two_units = false;
    std::string doubtful_unit;
  };

  std::vector<std::size_t> places_of(std::string_view heading) const;
  void take(Column column, std::size_t place);
  void find_by_name(Column column);
  std::vector<std::string> with_use(Use use) const;
  std::string lines_to_paste(const SheetGuide& guide) const;

  std::vector<std::string> headings_;
  std::vector<Use> uses_;
  ByColumn<Found> found_;
  bool names_sites_by_id_ = false;
};

}  // namespace ranpool::config
