#include "rig/check/resumptions.h"

#include "history/format.h"

namespace ranpool::rig {

Resumptions::Resumptions(const protocol::Settings& settings, const history::Stream& stream)
    : settings_(settings) {
  if (stream.node().kind() != NodeKind::kUpper) return;
  stream.for_each([&]<typename Event>(const Event& event, Bytes) {
    if constexpr (std::is_same_v<Event, history::Noted>) {
      if (!event.is_found) return;
      Site& site = sites_[event.site];
      site.now.calls.resize(settings_.carriers_per_site);
      site.found[event.ledger];
    }
  });
}

void Resumptions::call(CarrierId carrier, history::LedgerDigest ledger) {
  const auto site = sites_.find(static_cast<int>(carrier) / settings_.carriers_per_site);
  if (ledger == 0 || site == sites_.end()) return;
  ++site->second.now.calls[carrier % settings_.carriers_per_site];
  note(site->first, ledger);
}

void Resumptions::note(int site, history::LedgerDigest ledger) {
  const auto known = sites_.find(site);
  if (known == sites_.end()) return;
  auto& [now, found] = known->second;
  ++now.changes;
  if (const auto moment = found.find(ledger); moment != found.end()) moment->second = now;
}

Resumption Resumptions::resume(int site, history::LedgerDigest ledger) {
  auto& [now, found] = sites_.at(site);
  const Moment& moment = found.at(ledger);
  if (moment.calls.empty()) {
    note(site, ledger);
    return {};
  }
  Resumption resumption{moment.calls, now.calls};
  for (std::size_t index = 0; index < now.calls.size(); ++index)
    resumption.undone[index] -= moment.calls[index];
  now = moment;
  for (auto& [digest, other] : found) {
    if (other.changes > now.changes) other = {};
  }
  return resumption;
}

}  // namespace ranpool::rig
