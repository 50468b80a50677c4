#include "rig/check/moves.h"

#include <algorithm>

namespace ranpool::rig {

Moves::Moves(const protocol::Settings& settings, std::span<const history::Stream> streams)
    : settings_(settings) {
  for (const history::Stream& stream : streams) {
    if (stream.node().kind() != NodeKind::kUpper || settings.uppers == 1) continue;
    stream.for_each([&]<typename Event>(const Event& event, Bytes) {
      if constexpr (std::is_same_v<Event, history::Noted>) {
        if (event.site < settings.sites && settings.upper_of_site(event.site) != stream.node().index())
          sites_[event.site];
      }
    });
  }
  for (const history::Stream& stream : streams) {
    if (stream.node().kind() == NodeKind::kUpper && !sites_.empty()) gather(stream);
  }
  for (auto& [site, spells] : sites_) resume(spells);
}

void Moves::gather(const history::Stream& stream) {
  stream.for_each([&]<typename Event>(const Event& event, Bytes record) {
    if (!has(event)) return;
    if (!in_range(settings_, event)) reject_event(stream.node());
    std::vector<Spell>& spells = sites_[site_of(event)];
    if constexpr (requires { event.ledger; }) {
      bool begins = spells.empty() || spells.back().stream != &stream;
      if constexpr (std::is_same_v<Event, history::Noted>) begins |= event.is_found;
      if (begins) spells.push_back({&stream, event.t});
    }
    spells.back().records.insert(spells.back().records.end(), record.begin(), record.end());
  });
}

void Moves::resume(std::vector<Spell>& spells) const {
  std::ranges::stable_sort(spells, {}, &Spell::found);
  Resumptions resumptions(settings_);
  for (const Spell& spell : spells)
    spell.stream->visit_run(spell.records, [&](const auto& event, Bytes) { resumptions.preview(event); });
  for (Spell& spell : spells) {
    spell.stream->visit_run(spell.records, [&](const auto& event, Bytes) {
      if (const std::optional<Resumption> resumption = resumptions.follow(event))
        spell.resumption = *resumption;
    });
  }
}

const Resumption* Moves::resumption_at(const history::Stream& stream, const history::Noted& found) const {
  if (!has(found)) return nullptr;
  for (const Spell& spell : sites_.at(found.site)) {
    if (spell.stream == &stream && spell.found == found.t) return &spell.resumption;
  }
  return nullptr;
}

}  // namespace ranpool::rig
