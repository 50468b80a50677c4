#include "protocol/edition.h"

namespace ranpool::protocol {
namespace {

// In wall time. Nodes look at the store at least once a second.
constexpr Nanos kForAllToRead = millis(1500);

Settings widest_of(Settings next, const Settings& last) {
  next.each_carrier.resize(next.carriers(), next.carrier(0));
  for (CarrierId id = 0; std::cmp_less(id, last.carriers()); ++id) {
    if (last.prbs_of(id) > next.prbs_of(id)) next.each_carrier.at(id) = last.carrier(id);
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
  for (int id = first_site * one.carriers_per_site; id < end_site * one.carriers_per_site; ++id) {
    if (one.carrier(id) != other.carrier(id)) return false;
  }
  return true;
}

void HeldEdition::hold(const Edition& edition, bool changes_carriers) {
  edition_ = &edition;
  slots_left_ =
      changes_carriers ? 1 + slot_at(static_cast<Nanos>(kForAllToRead / edition.exact.time_scale)) : 0;
}

}  // namespace ranpool::protocol
