#include "api/ends/own_site.h"

#include "api/ends/fapi_downlink.h"
#include "api/ends/fapi_mac.h"
#include "api/ends/owning_node.h"
#include "base/error.h"
#include "nr/modulation/aligned_vector.h"
#include "site/kept_memory.h"
#include "site/radio_unit.h"
#include "site/signal/radios.h"

namespace ranpool::daemon {
namespace {

class FrontEnd final : public site::SubcarrierFrontEnd {
 public:
  FrontEnd(const protocol::Settings& settings, const FapiMac& mac, fapi::Site& site)
      : mac_(mac),
        site_(site),
        samples_(settings.phy.antennas * nr::grid_elements(settings.prbs) + nr::kPadding),
        downlink_(site.maps_downlink()) {}

  std::span<const nr::Iq> receive(const phy::Pusch& pusch) override {
    const std::size_t count = pusch.antennas * nr::grid_elements(pusch.pdu.rb_size);
    // For a new cell that is wider, or has more antennas, than any had at this process's start.
    if (samples_.size() < count + nr::kPadding) samples_.resize(count + nr::kPadding);
    const auto samples = std::span(samples_).first(count);
    const fapi::PuschPdu pdu = mac_.pdu_at(pusch);
    if (const auto lent = mac_.is_open(pdu) ? site_.lend(pusch.slot, pdu) : std::span<const nr::Iq>();
        lent.size() == samples.size())
      return lent;
    // Nobody sends for a UE that has been ended since it was scheduled.
    std::ranges::fill(samples, nr::Iq{});
    if (mac_.is_open(pdu)) site_.receive(pusch.slot, pdu, samples);
    return samples;
  }

  Bytes compressed(const phy::Pusch& pusch, int width) override {
    const fapi::PuschPdu pdu = mac_.pdu_at(pusch);
    return mac_.is_open(pdu) ? site_.compressed(pusch.slot, pdu, width) : Bytes();
  }

  std::optional<phy::OwnLayers> equalised(const phy::Pusch& pusch) override {
    const fapi::PuschPdu pdu = mac_.pdu_at(pusch);
    const std::optional<fapi::Layers> layers =
        mac_.is_open(pdu) ? site_.layers(pusch.slot, pdu) : std::nullopt;
    if (layers && !layers->fits(pusch.pdu)) {
      throw InputError(
          "Site::layers must give 14 symbols of each layer, and as many of sinr_db for each, which divide "
          "its subcarriers evenly");
    }
    return layers;
  }

  bool has_samples(const phy::Pusch& pusch, int symbols) override {
    return site_.has_samples(pusch.slot, pusch.user, symbols);
  }

  bool prepare(std::span<const site::DownlinkSection> sections) override {
    return downlink_.prepare(sections);
  }

  bool transmit(CarrierId carrier, Slot slot, std::span<const site::DownlinkSection> /*sections*/) override {
    return site_.transmit(carrier, slot, downlink_.pdus());
  }

 private:
  const FapiMac& mac_;
  fapi::Site& site_;
  nr::AlignedVector<nr::Iq> samples_;
  FapiDownlink downlink_;
};

struct SiteParts {
  SiteParts(const config::Deployment& deployment, int index, node::Host& host, MutableBytes surviving,
            fapi::Site& site, SiteStop& its_stop, const protocol::TellProgram& tell)
      : stop(its_stop),
        state(deployment.settings.places_of(index).size(), SurvivingLayout(surviving)),
        log(state.log.front(), host.history()) {
    mac = std::make_unique<FapiMac>(deployment, index, state, log, host.counters(), site,
                                    site::KeptMemory::has_users(surviving.subspan(state.size)), &host);
    radio = site::make_subcarrier_radio(deployment.settings.phy,
                                        std::make_unique<FrontEnd>(deployment.settings, *mac, site));
    const protocol::TellProgram tell_both = [this, tell](const protocol::Edition& later) {
      mac->follow(later.exact);
      tell(later);
    };
    product = site::make_radio_unit(deployment.settings, index, host, *mac, *radio,
                                    surviving.subspan(state.size), tell ? tell_both : nullptr);
  }

  SiteParts(const SiteParts&) = delete;
  SiteParts& operator=(const SiteParts&) = delete;
  // Here, while the Ues that the MAC may hold on to is still there. A MAC that has thrown is not called
  // again.
  ~SiteParts() {
    try {
      if (std::uncaught_exceptions() == 0) stop.unsafe_ues = mac->finish();
    } catch (...) {
      stop.thrown = std::current_exception();
    }
  }

  void after_turn() {}

  SiteStop& stop;
  FapiMac::State state;
  UndoLog log;
  std::unique_ptr<FapiMac> mac;
  std::unique_ptr<site::Radio> radio;
  std::unique_ptr<node::Node> product;
};

/// For how many places it was laid out: as many as the site has, or has had.
std::optional<std::uint32_t> places_in(const protocol::Settings& settings, int site, Bytes surviving) {
  std::vector<std::uint32_t> counts = {settings.numbering().first_places()};
  for (const protocol::Lot& lot : settings.numbering().lots_of(site)) counts.push_back(lot.end);
  for (const std::uint32_t places : counts) {
    const std::size_t own = FapiMac::State(places, {}).size;
    if (site::KeptMemory::is_for(places, surviving.subspan(std::min(own, surviving.size())))) return places;
  }
  return std::nullopt;
}

}  // namespace

std::size_t own_site_bytes(const protocol::Settings& settings, int site) {
  return FapiMac::State(settings.places_of(site).size(), {}).size + site::kept_memory_bytes(settings, site);
}

std::size_t released_own_site_bytes(const protocol::Settings& settings) {
  return FapiMac::State(settings, {}).size + site::KeptMemory::released_bytes(settings);
}

bool own_site_describes_itself(const protocol::Settings& settings, int site, Bytes surviving) {
  return places_in(settings, site, surviving).has_value();
}

std::vector<std::uint8_t> grown_own_site(const protocol::Settings& settings, int site, Bytes surviving) {
  const std::uint32_t places = settings.places_of(site).size();
  const std::uint32_t before = places_in(settings, site, surviving).value_or(places);
  if (before == places) return {};
  const std::size_t own = FapiMac::State(before, {}).size;
  std::vector<std::uint8_t> grown(FapiMac::State(places, {}).size);
  std::ranges::copy(surviving.first(own), grown.begin());
  // Only the ledger knows which generations are unused, so a new place is as one whose user has left.
  for (UeWindow& window : FapiMac::State(places, SurvivingLayout(grown)).windows.subspan(before))
    window = {0, 0, 0, UeWindow::Stage::kLeft, 0, 0};
  site::KeptMemory::append_grown(surviving.subspan(own), before, places, grown);
  return grown;
}

std::unique_ptr<node::Node> make_own_site(const config::Deployment& deployment, int index, node::Host& host,
                                          MutableBytes surviving, fapi::Site& site, SiteStop& stop,
                                          const protocol::TellProgram& tell) {
  return std::make_unique<OwningNode<SiteParts>>(deployment, index, host, surviving, site, stop, tell);
}

}  // namespace ranpool::daemon
