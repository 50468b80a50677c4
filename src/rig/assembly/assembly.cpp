#include "rig/assembly/assembly.h"

#include <algorithm>

#include "daemon/ends/owning_node.h"
#include "rig/application/application.h"
#include "rig/application/sharing_application.h"
#include "rig/cell/fapi_cell.h"
#include "ru/kept_memory.h"
#include "ru/radio_unit.h"
#include "server/server.h"
#include "upper/endpoint.h"

namespace ranpool::rig {
namespace {

/// A site's memory has the cell's, the FapiCell's if there is one, and then the radio unit's.
std::size_t kept_at(const Scenario& scenario, Bytes surviving = {}) {
  return Cell::surviving_bytes(scenario, surviving) +
         (scenario.mac == Simulation::Mac::kFapi ? FapiCell::surviving_bytes(scenario) : 0);
}

std::unique_ptr<ru::Mac> make_fapi_cell(const Scenario& scenario, int site, node::Host& host, Cell& cell,
                                        MutableBytes surviving) {
  if (scenario.mac != Simulation::Mac::kFapi) return nullptr;
  return std::make_unique<FapiCell>(
      scenario, site, host.history(), cell, surviving.subspan(Cell::surviving_bytes(scenario, surviving)),
      ru::KeptMemory::has_users(surviving.subspan(kept_at(scenario, surviving))));
}

struct SiteRig {
  SiteRig(const Scenario& scenario, const protocol::Settings& settings, int site, node::Host& host,
          MutableBytes surviving)
      : cell(scenario, site, host.history(), host.counters(), surviving),
        fapi(make_fapi_cell(scenario, site, host, cell, surviving)),
        radio(make_radio({scenario.settings.phy, scenario.settings.prbs, scenario.time_samples, scenario.seed,
                          scenario.propagation},
                         cell)),
        product(ru::make_radio_unit(settings, site, host, fapi ? *fapi : cell, *radio,
                                    surviving.subspan(kept_at(scenario, surviving)))),
        counters(host.counters()) {}

  void after_turn() {
    using node::Counter;
    cell.set_waiting(counters.get(Counter::unsafe_users) > 0 || counters.get(Counter::stray_blocks) > 0 ||
                     counters.get(Counter::joining) > counters.get(Counter::out_of_service));
  }

  Cell cell;
  std::unique_ptr<ru::Mac> fapi;
  std::unique_ptr<ru::Radio> radio;
  std::unique_ptr<node::Node> product;
  const node::Counters& counters;
};

/// An endpoint with an application that is made from the same arguments, and any `more`.
template <typename Application>
struct UpperParts {
  UpperParts(const Scenario& scenario, const protocol::Settings& settings, int index, node::Host& host,
             MutableBytes surviving, auto&&... more)
      : application(scenario, index, host.history(), surviving, more...),
        // The application knows all of the scenario's sites, so it need not be told of any.
        product(upper::make_endpoint(settings, index, host, application, [](const protocol::Edition&) {})) {}

  void after_turn() {}

  Application application;
  std::unique_ptr<node::Node> product;
};

using ReferenceUpper = daemon::OwningNode<UpperParts<ReferenceApplication>>;

void touch_pages(Bytes memory) {
  constexpr std::size_t kPage = 4096;
  const volatile std::uint8_t* bytes = memory.data();
  for (std::size_t at = 0; at < memory.size(); at += kPage) static_cast<void>(bytes[at]);
}

}  // namespace

std::size_t surviving_bytes(const Scenario& scenario, NodeId id) {
  if (id.kind() == NodeKind::kSite) return kept_at(scenario) + ru::kept_memory_bytes(scenario.settings);
  if (id.kind() == NodeKind::kUpper) return ReferenceApplication::surviving_bytes(scenario, id.index());
  return 0;
}

void after_reboot(const Scenario& scenario, NodeId id, MutableBytes surviving) {
  if (id.kind() == NodeKind::kUpper) ReferenceApplication::after_reboot(scenario, id.index(), surviving);
  if (id.kind() != NodeKind::kSite) return;
  ru::forget_kept_memory(surviving.subspan(kept_at(scenario)));
  std::ranges::fill(surviving.first(kept_at(scenario)), 0);
  Cell::after_reboot(scenario, surviving);
}

std::size_t released_site_bytes(const Scenario& scenario) {
  return kept_at(scenario) + ru::KeptMemory::released_bytes(scenario.settings);
}

bool site_describes_itself(const Scenario& scenario, Bytes surviving) {
  const std::size_t at = kept_at(scenario, surviving);
  const std::size_t room = std::max(surviving.size(), surviving_bytes(scenario, NodeId::site(0)));
  return at < surviving.size() && at + ru::kept_memory_bytes(scenario.settings) <= room &&
         ru::KeptMemory::describes_itself(scenario.settings, surviving.subspan(at));
}

std::unique_ptr<node::Node> make_node(const Scenario& scenario, NodeId id, node::Host& host,
                                      MutableBytes surviving, const protocol::Settings* so_far) {
  const protocol::Settings& settings = so_far != nullptr ? *so_far : scenario.settings;
  // The radio unit touches as much of its kept memory as it expects to use.
  if (host.prefault())
    touch_pages(id.kind() == NodeKind::kSite ? surviving.first(Cell::surviving_bytes(scenario)) : surviving);
  switch (id.kind()) {
    case NodeKind::kServer:
      return server::make_server(settings, id.index(), host);
    case NodeKind::kSite:
      return std::make_unique<daemon::OwningNode<SiteRig>>(scenario, settings, id.index(), host, surviving);
    case NodeKind::kUpper:
      return std::make_unique<ReferenceUpper>(scenario, settings, id.index(), host, surviving);
    case NodeKind::kSwitch:
      break;
  }
  throw std::logic_error("the switch belongs to the runtime");
}

std::unique_ptr<node::Node> make_upper_on_disk(const Scenario& scenario, int index, node::Host& host,
                                               MutableBytes surviving) {
  return std::make_unique<ReferenceUpper>(scenario, scenario.settings, index, host, surviving, *host.disk(),
                                          host.counters());
}

std::unique_ptr<node::Node> make_sharing_upper(const Scenario& scenario, int index, node::Host& host,
                                               MutableBytes surviving,
                                               const std::shared_ptr<upper::Application>& storage,
                                               const protocol::Settings* so_far) {
  return std::make_unique<daemon::OwningNode<UpperParts<SharingApplication>>>(
      scenario, so_far != nullptr ? *so_far : scenario.settings, index, host, surviving, storage);
}

SiteProgress site_progress(Bytes surviving) {
  const Harq::Totals& totals = Cell::totals(surviving);
  // Read first, so that it is never the greater.
  const std::uint64_t acked = totals.acked;
  const std::uint64_t created = totals.created;
  return {created + totals.leaving + totals.waiting, acked};
}

void give_up_open_blocks(const Scenario& scenario, MutableBytes surviving) {
  Cell::give_up_open_blocks(scenario, surviving);
}

std::uint64_t blocks_delivered(Bytes surviving) { return ReferenceApplication::blocks_delivered(surviving); }

}  // namespace ranpool::rig
