#include "protocol/edition.h"

namespace ranpool::protocol {
namespace {

// In wall time. Nodes look at the store at least once a second.
constexpr Nanos kForAllToRead = millis(1500);

Settings widest_of(Settings next, const Settings& last) {
  next.each_carrier.resize(next.carrier_rows(), next.carrier(0));
  for (int site = 0; site < last.sites; ++site) {
    for (int cell = 0; cell < last.cells_of(site); ++cell) {
      const CarrierId id = last.carrier_id(site, cell);
      if (last.prbs_of(id) > next.prbs_of(id)) next.each_carrier.at(next.row_of(id)) = last.carrier(id);
    }
  }
  next.prbs = std::max(next.prbs, last.prbs);
  return next;
}

}  // namespace

Edition::Edition(Settings applied, const Settings& last, std::vector<std::string> names)
    : exact(std::move(applied)),
      widest(widest_of(exact, last)),
      placement(exact),
      site_names(std::move(names)) {}

bool have_same_carriers(const Settings& one, const Settings& other, int first_site, int end_site) {
  for (int site = first_site; site < end_site; ++site) {
    if (one.places_of(site).size() != other.places_of(site).size()) return false;
    for (int cell = 0; cell < one.cells_of(site); ++cell) {
      if (one.carrier(site, cell) != other.carrier(site, cell)) return false;
    }
  }
  return true;
}

void HeldEdition::hold(const Edition& edition, bool changes_carriers) {
  edition_ = &edition;
  slots_left_ =
      changes_carriers ? 1 + slot_at(static_cast<Nanos>(kForAllToRead / edition.exact.time_scale)) : 0;
}

}  // namespace ranpool::protocol
