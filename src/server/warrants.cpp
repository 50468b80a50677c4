#include "server/warrants.h"

namespace ranpool::server {

void Warrants::grow() {
  sites_.resize(context_.settings.sites);
  lease_.grow();
  map_changes_ = UINT64_MAX;
  read_map();
}

void Warrants::follow_map() {
  // First, so that it rests on no later read than the one below.
  lease_.tick();
  read_map();
}

void Warrants::read_map() {
  const node::KnownMap& known = context_.host.known_map();
  if (const std::uint64_t changes = known.changes(); std::exchange(map_changes_, changes) == changes) return;
  const node::Members members = known.members();
  const std::optional<node::KnownMap::Warrants> stored = known.warrants();
  if (stored) lease_.on_stored(*stored);
  for (int index = 0; index < std::ssize(sites_); ++index) {
    OfSite& site = sites_[index];
    // A spare has had no users, and may have joined by a map that this server has yet to read.
    const node::Members::Term term = members.of(NodeId::site(index));
    site.removed_in = term.is_out ? term.since : 0;
    if (stored && stored->by_site.contains(index)) raise(index, stored->by_site.at(index));
  }
}

std::optional<Warrants::Number> Warrants::on_permit(const protocol::Permit& permit) {
  OfSite& its = sites_[permit.site];
  raise(permit.site, permit.number);
  if (permit.number == its.least && protocol::Warrant::is_held(permit.number))
    its.held_in = std::max(its.held_in, permit.map);
  return lease_.on_permit(permit) ? std::optional(its.least) : std::nullopt;
}

}  // namespace ranpool::server
