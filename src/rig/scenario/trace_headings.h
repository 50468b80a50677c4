#pragma once

#include "config/csv.h"
#include "rig/scenario/trace_guide.h"

namespace ranpool::rig {

/// Which of a trace's headings is which column. As in a sheet of cells, each is read by its name, mapped or
/// ignored by the scenario, and nothing is guessed.
class TraceHeadings {
 public:
  /// In the order of kTraceColumns.
  enum Column : std::uint8_t {
    kSlot,
    kSite,
    kCarrier,
    kUser,
    kPrbs,
    kMcs,
    kTable,
    kDirection,
    kNewData,
    kLayers
  };
  static constexpr std::size_t kNeeded = kMcs + 1;

  TraceHeadings() = default;
  TraceHeadings(const config::Csv::Fields& fields, const TraceGuide& guide);

  /// The columns that are needed or mapped, and that are not there exactly once.
  const config::Csv::Fields& lacking() const { return lacking_; }
  /// Why the trace cannot be read under this header, and what to add to the scenario. Empty if it can.
  std::string fault(const TraceGuide& guide) const;
  /// What was read and ignored, in words.
  std::string reading() const;

  bool has(Column column) const { return places_[column] != kNowhere; }
  std::size_t place(Column column) const { return places_[column]; }
  bool names_users_by_rnti() const;
  /// Places whose values would be passed over without the scenario's word.
  const std::vector<std::size_t>& unnamed() const { return unnamed_; }

 private:
  static constexpr std::size_t kNowhere = std::string_view::npos;

  std::vector<std::string> headings_;
  std::array<std::size_t, kTraceColumns.size()> places_{};
  config::Csv::Fields lacking_;
  std::vector<std::string> ignored_;
  std::vector<std::string> unknown_;
  std::vector<std::size_t> unnamed_;
};

}  // namespace ranpool::rig
