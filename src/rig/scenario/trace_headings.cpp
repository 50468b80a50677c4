#include "rig/scenario/trace_headings.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/headings.h"
#include "config/text.h"

namespace ranpool::rig {
namespace {

using config::folded;
namespace text = config::text;

constexpr std::string_view kRnti = "rnti";

std::string listed(const std::vector<std::string>& headings, const auto& form) {
  std::vector<std::string> formed;
  std::ranges::transform(headings, std::back_inserter(formed), form);
  return fmt::format("{}", fmt::join(formed, ", "));
}

}  // namespace

TraceHeadings::TraceHeadings(const config::Csv::Fields& fields, const TraceGuide& guide) {
  std::vector<std::string> keys;
  for (const std::string_view field : fields)
    keys.push_back(folded(headings_.emplace_back(text::one_line(field))));
  const auto is_ignored = [&](const std::string& key) {
    return std::ranges::any_of(guide.ignored,
                               [&](const std::string& heading) { return folded(heading) == key; });
  };
  const auto is_read = [&](std::size_t place) { return std::ranges::count(places_, place) > 0; };
  // Of two, neither is read.
  const auto take = [&](std::size_t column, const std::string& key) {
    const auto place = static_cast<std::size_t>(std::ranges::find(keys, key) - keys.begin());
    if (std::ranges::count(keys, key) == 1 && !is_read(place)) places_[column] = place;
  };

  places_.fill(kNowhere);
  for (std::size_t column = 0; column < places_.size(); ++column) {
    if (!guide.headings[column].empty()) take(column, folded(guide.headings[column]));
  }
  for (std::size_t column = 0; column < places_.size(); ++column) {
    const bool is_mapped = !guide.headings[column].empty();
    std::string key = folded(kTraceColumns[column]);
    if (column == kUser && (std::ranges::count(keys, key) == 0 || is_ignored(key))) key = kRnti;
    if (!is_mapped && !is_ignored(key)) take(column, key);
    if (places_[column] == kNowhere && (is_mapped || column < kNeeded))
      lacking_.push_back(kTraceColumns[column]);
  }
  for (std::size_t place = 0; place < keys.size(); ++place) {
    if (is_read(place)) continue;
    if (is_ignored(keys[place])) {
      ignored_.push_back(headings_[place]);
    } else if (headings_[place].empty()) {
      unnamed_.push_back(place);
    } else {
      unknown_.push_back(headings_[place]);
    }
  }
}

bool TraceHeadings::names_users_by_rnti() const {
  return folded(headings_[places_[kUser]]).find(kRnti) != std::string::npos;
}

std::string TraceHeadings::fault(const TraceGuide& guide) const {
  if (unknown_.empty() && lacking_.empty()) return "";
  std::vector<std::string> causes;
  if (!lacking_.empty())
    causes.push_back(fmt::format("the header needs exactly one of: {}", fmt::join(lacking_, ", ")));
  if (!unknown_.empty())
    causes.push_back(fmt::format("nothing says what to do with {}", listed(unknown_, text::quote)));
  std::string lines;
  for (std::size_t column = 0; column < places_.size(); ++column) {
    if (const std::string& heading = guide.headings[column]; !heading.empty()) {
      lines += fmt::format("  {}: {}\n", kTraceColumns[column], text::yaml_string(heading));
    } else if (places_[column] == kNowhere) {
      lines += fmt::format("  # {}: HEADING\n", kTraceColumns[column]);
    }
  }
  std::vector<std::string> ignored = guide.ignored;
  ignored.insert(ignored.end(), unknown_.begin(), unknown_.end());
  return fmt::format(
      "{}. Put these lines in the scenario, and move each heading that is one of the columns from "
      "trace_ignore to trace_columns. Without them, each row is played as a new uplink block of one layer, "
      "by "
      "the 256QAM table.\n\ntrace_columns:\n{}trace_ignore: [{}]",
      fmt::join(causes, ", and "), lines, listed(ignored, text::yaml_string));
}

std::string TraceHeadings::reading() const {
  std::vector<std::string> read;
  for (std::size_t column = 0; column < places_.size(); ++column) {
    if (places_[column] != kNowhere)
      read.push_back(config::read_as(headings_[places_[column]], kTraceColumns[column]));
  }
  const std::string ignored =
      ignored_.empty() ? "" : fmt::format(" Ignored: {}.", listed(ignored_, text::quote));
  return fmt::format("Read: {}.{}", fmt::join(read, ", "), ignored);
}

}  // namespace ranpool::rig
