#pragma once

#include <vector>

#include "protocol/settings.h"
#include "protocol/tenure_messages.h"

namespace ranpool::server {

/// Which upper node has each site, by the latest word of those nodes themselves. No store is needed to know
/// it, and a wrong guess costs only time.
class Tenures {
 public:
  explicit Tenures(const protocol::Settings& settings) { grow(settings); }
  void grow(const protocol::Settings& settings) {
    sites_.reserve(settings.sites);
    for (auto site = static_cast<int>(sites_.size()); site < settings.sites; ++site) {
      const auto upper = static_cast<std::uint16_t>(settings.upper_of_site(site));
      sites_.push_back({{static_cast<std::uint16_t>(site), upper}, upper});
    }
  }

  const protocol::Tenure& of(int site) const { return sites_[site].present; }
  bool may_submit(int upper, int site, Slot slot) const {
    const Site& its = sites_[site];
    return upper == its.present.upper || (upper == its.last_upper && slot < its.present.first_slot);
  }
  void follow(const protocol::Tenure& tenure) {
    Site& its = sites_[tenure.site];
    if (tenure.term != its.present.term) its.last_upper = its.present.upper;
    its.present = tenure;
  }

 private:
  struct Site {
    protocol::Tenure present;
    int last_upper = 0;
  };

  std::vector<Site> sites_;
};

}  // namespace ranpool::server
