#include "server/sites.h"

namespace ranpool::server {
namespace {

// A server that has nothing else to say still answers every other plan.
constexpr Slot kEchoSlots = 2;
// Longer gaps between plans mean that this server was not in the site's pair.
constexpr Slot kPlanGapSlots = 4;
constexpr Slot kQuietSlots = 4;
constexpr Slot kBetweenShowings = slot_at(millis(10));
// A site that has asked within this time is running.
constexpr Slot kLately = slot_at(millis(1000));
constexpr std::size_t kEchoBytes = wire_size<protocol::Presence>() + fronthaul::kEcpriOverheadBytes;

void hear(Site& site, Slot slot, NodeId partner) {
  if (slot <= site.heard) return;
  site.heard = slot;
  if (std::exchange(site.partner, partner) != partner) site.partner_since = slot;
}

}  // namespace

Sites::Sites(protocol::Context& context, const Peers& peers, Relayer& relayer, int lanes,
             std::atomic<int>& shards_with_a_lease)
    : context_(context),
      peers_(peers),
      relayer_(relayer),
      shards_with_a_lease_(shards_with_a_lease),
      by_index_(context.settings.sites),
      lanes_(lanes) {
  const protocol::Settings& settings = context.settings;
  for (int index = 0, next_lane = 0; index < settings.sites; ++index) {
    const protocol::Pair pair = placement().pair(index);
    const int lane = pair.owner == context.self ? next_lane++ : index;
    if (pair.has(context.self)) add(index, lane);
  }
  listed_.reserve(settings.sites);
  if (context.shard == 0) context.counters.set(node::Counter::lacks_servers, 1);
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

protocol::Outbox& Sites::to(Site& site, Nanos by) {
  if (!std::exchange(site.listed, true)) listed_.push_back(&site);
  site.due = std::min(site.due, by);
  due_ = std::min(due_, by);
  return site.outbox;
}

void Sites::send(Site& site, MutableBytes datagram, const Buffer& memory) {
  const Bytes messages = datagram.subspan(node::kEnvelopeBytes);
  if (site.due != kNever && site.outbox.fits(messages.size() + kEchoBytes)) {
    echo(site);
    site.outbox.flush_with(messages);
    site.due = kNever;
    return;
  }
  node::write_envelope(context_.envelope(site.outbox.to()), datagram);
  context_.host.send_in_place(datagram, memory);
}

void Sites::on_plan(Site& site, Slot slot, NodeId partner) {
  // Every attempt that was open before this server joined is planned again within one round of HARQ.
  if (slot > site.planned + kPlanGapSlots) site.behind_until = slot + context_.timing.open_slots;
  site.planned = std::max(site.planned, slot);
  hear(site, slot, partner);
  if (site.heard >= site.echoed + kEchoSlots) to(site, context_.now + kSlotTime / 2);
}

void Sites::on_probe(Site& site, Slot slot, NodeId partner) {
  hear(site, slot, partner);
  to(site);
}

void Sites::on_missing_soft_state(Site& site) {
  site.behind_until = std::max(site.behind_until, site.planned + kQuietSlots);
}

void Sites::echo(Site& site) const {
  if (site.heard <= site.echoed) return;
  const bool caught_up = site.planned >= site.behind_until && site.heard <= site.planned + kPlanGapSlots;
  protocol::Presence presence{site.heard, peers_.any_up() && warrants_.knows(site.index) && !is_disk_sick_,
                              caught_up, leaving_};
  if (relayer_.misses_upper_of(site.index)) presence.signs |= protocol::Presence::kUpper;
  if (peers_.is_cut_from(site.partner)) presence.signs |= protocol::Presence::kPartner;
  presence.signs |= peers_.host().signs();
  if (site.has_handed_on) presence.signs |= protocol::Presence::kHasHandedOn;
  site.outbox.add(presence);
  site.echoed = site.heard;
  relayer_.keep_in_touch(site.index);
}

// A site that is down holds nothing up, unless the server could serve no other either.
void Sites::show_readiness() {
  if (ticks_++ % kBetweenShowings != 0) return;
  if (context_.shard == 0) context_.counters.set(node::Counter::lacks_servers, peers_.any_up() ? 0 : 1);
  bool knows_any = false;
  int unknown = 0;
  int asking = 0;
  for (int index = 0; index < context_.settings.sites; ++index) {
    if (context_.settings.shard_of_site(index) != context_.shard) continue;
    if (warrants_.knows(index)) {
      knows_any = true;
    } else if (warrants_.is_expected(index)) {
      ++unknown;
      const Site* site = known(index);
      asking += site != nullptr && site->heard > slot_at(context_.now) - kLately ? 1 : 0;
    }
  }
  if (std::exchange(has_lease_, knows_any) != knows_any) shards_with_a_lease_ += knows_any ? 1 : -1;
  context_.counters.set(node::Counter::sites_unleased, shards_with_a_lease_ > 0 ? asking : unknown);
}

bool Sites::wants_to_go(const Site& site) const {
  using protocol::Presence;
  return leaving_ ||
         (!site.is_owned && Presence{.signs = peers_.host().signs()}.load() > Presence::weight(true));
}

void Sites::weigh() {
  const Slot now = slot_at(context_.now);
  if (std::exchange(weighed_, now) == now) return;
  int load = 0;
  if (context_.settings.sites < context_.settings.servers) {
    for (const Site& site : sites_)
      load += site.planned + kPlanGapSlots > now ? protocol::Presence::weight(site.is_owned) : 0;
  }
  if (load != load_) peers_.host().add_load(load - std::exchange(load_, load));
}

Nanos Sites::flush() {
  weigh();
  const Nanos soon = context_.now + Peers::kSoon;
  if (soon < due_) return due_;
  due_ = kNever;
  std::erase_if(listed_, [&](Site* site) {
    if (site->due <= soon) {
      echo(*site);
      site->outbox.flush();
      site->due = kNever;
    }
    due_ = std::min(due_, site->due);
    site->listed = site->due != kNever;
    return !site->listed;
  });
  return due_;
}

}  // namespace ranpool::server
