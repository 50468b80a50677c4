#include "rig/check/resumptions.h"

#include <algorithm>

#include "history/format.h"

namespace ranpool::rig {

Resumptions::Resumptions(const protocol::Settings& settings, const history::Stream& stream,
                         MistypedLives mistyped)
    : settings_(settings) {
  if (stream.node().kind() != NodeKind::kUpper) return;
  stream.for_each([&](const auto& event, Bytes) {
    if (!mistyped.passes_over(event)) preview(event);
  });
}

void Resumptions::call(CarrierId carrier, history::LedgerDigest ledger) {
  const auto site = sites_.find(settings_.site_of_carrier(carrier));
  if (ledger == 0 || site == sites_.end()) return;
  const std::size_t index = carrier % settings_.carriers_per_site;
  site->second.now[index] = ++site->second.standing[index];
  note(site->first, ledger);
}

void Resumptions::note(int site, history::LedgerDigest ledger) {
  const auto known = sites_.find(site);
  if (known == sites_.end()) return;
  const auto moment = known->second.found.find(ledger);
  if (moment != known->second.found.end()) moment->second = known->second.now;
}

Resumption Resumptions::resume(int site, history::LedgerDigest ledger) {
  auto& [standing, now, found, counts] = sites_.at(site);
  const bool does_count = counts.front() || counts.size() == 1;
  counts.pop_front();
  Calls& moment = found.at(ledger);
  if (moment.empty()) {
    moment = now = standing;
    return {};
  }
  now = moment;
  const Calls before = standing;
  if (does_count) standing = now;
  Resumption resumption{standing, before};
  for (std::size_t index = 0; index < before.size(); ++index) resumption.undone[index] -= standing[index];
  for (auto& [digest, calls] : found) {
    if (!std::ranges::equal(calls, standing, std::less_equal())) calls.clear();
  }
  return resumption;
}

}  // namespace ranpool::rig
