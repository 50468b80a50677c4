#include "server/sites.h"

namespace ranpool::server {
namespace {

// A server that has nothing else to say still answers every other plan.
constexpr Slot kEchoSlots = 2;
// Longer gaps between plans mean that this server was not in the site's pair.
constexpr Slot kPlanGapSlots = 4;
constexpr Slot kQuietSlots = 4;

}  // namespace

Sites::Sites(protocol::Context& context, const Peers& peers, int lanes)
    : context_(context), peers_(peers), by_index_(context.settings.sites), lanes_(lanes) {
  const protocol::Settings& settings = context.settings;
  for (int index = 0, next_lane = 0; index < settings.sites; ++index) {
    const protocol::Pair pair = map().pair(index);
    const int lane = pair.owner == context.self ? next_lane++ : index;
    if (pair.has(context.self)) add(index, lane);
  }
  listed_.reserve(settings.sites);
}

Site* Sites::add(int index, int lane) {
  if (context_.settings.shard_of_site(index) != context_.shard) return nullptr;
  sites_.push_back({index, sites_.size(), lane % lanes_, protocol::Outbox(context_, NodeId::site(index))});
  return by_index_[index] = &sites_.back();
}

bool Sites::serves(protocol::Pair pair) const {
  const NodeId partner = pair.other_than(context_.self);
  return pair.has(context_.self) && context_.is_server(partner) &&
         context_.settings.apart(context_.self, partner);
}

protocol::Outbox& Sites::to(Site& site) {
  if (!std::exchange(site.listed, true)) listed_.push_back(&site);
  return site.outbox;
}

void Sites::on_plan(Site& site, Slot slot, bool answer_follows) {
  // Every attempt that was open before this server joined is planned again within one round of HARQ.
  if (slot > site.planned + kPlanGapSlots) site.behind_until = slot + context_.timing.open_slots;
  site.planned = std::max(site.planned, slot);
  site.heard = std::max(site.heard, slot);
  if (site.heard >= site.echoed + kEchoSlots && !answer_follows) to(site);
}

void Sites::on_probe(Site& site, Slot slot) {
  site.heard = std::max(site.heard, slot);
  to(site);
}

void Sites::on_missing_soft_state(Site& site) {
  site.behind_until = std::max(site.behind_until, site.planned + kQuietSlots);
}

void Sites::flush() {
  if (listed_.empty()) return;
  const bool has_partner = peers_.any_up();
  for (Site* site : listed_) {
    site->listed = false;
    if (site->heard > site->echoed) {
      const bool caught_up =
          site->planned >= site->behind_until && site->heard <= site->planned + kPlanGapSlots;
      site->outbox.add(protocol::Presence{site->heard, has_partner, caught_up, leaving_});
      site->echoed = site->heard;
    }
    site->outbox.flush();
  }
  listed_.clear();
}

}  // namespace ranpool::server
