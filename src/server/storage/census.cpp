#include "server/storage/census.h"

namespace ranpool::server {
namespace {

using protocol::Held;
using protocol::Holding;

// They fit one datagram. Only a place with blocks of thousands of users or runs could have more.
constexpr std::size_t kMostEntries = 2048;

}  // namespace

bool CensusTaker::on_permit(NodeId upper, const protocol::Permit& permit) {
  if (permit.site >= context_.settings.sites) return context_.may_be_behind();
  if (context_.settings.shard_of_site(permit.site) != context_.shard) return false;
  if (relayer_.tenures().of(permit.site).upper != upper.index()) return true;
  if (const auto known = sites_.warrants().on_permit(permit))
    to(upper).add(protocol::Warrant{permit.site, *known});
  return true;
}

bool CensusTaker::on_renewal(NodeId upper, const protocol::Renewal& renewal) {
  if (renewal.site >= context_.settings.sites) return context_.may_be_behind();
  if (relayer_.tenures().of(renewal.site).upper == upper.index()) sites_.warrants().on_renewal(renewal.site);
  return true;
}

bool CensusTaker::on_census(NodeId upper, const protocol::Census& census) {
  const protocol::Settings& settings = context_.settings;
  const auto places = static_cast<std::uint32_t>(settings.users_per_site());
  if (census.site >= settings.sites) return context_.may_be_behind();
  // "None" from another shard than the site's would pass for the server's word.
  if (settings.shard_of_site(census.site) != context_.shard || census.first > places) return false;
  // A node that has lost the site would take what its successor has had freed for a loss.
  if (relayer_.tenures().of(census.site).upper != upper.index()) {
    relayer_.correct(upper, census.site);
    return true;
  }
  sites_.warrants().raise(census.site, census.warrant);
  const HeldBlocks& blocks = store_.blocks();
  Holding holding{census.site, census.round, census.first,
                  blocks.has_served(census.site) ? census.first : places, store_.has_unread_spool()};
  holding.folder = context_.host.folder_id();
  holding.is_paired = census.is_of_pairs && census.map >= context_.host.known_map().version() &&
                      store_.has_partners_for(census.site);
  const Site* site = sites_.known(census.site);
  holding.hears_site = site != nullptr && site->heard > slot_at(context_.now - Holding::kJustHeard);
  entries_.clear();
  for (; holding.next < places && entries_.size() < Holding::kEnough; ++holding.next) {
    const UserId user = census.site * places + holding.next;
    blocks.for_each_freed(user, [&](const protocol::CopyId& id) { entries_.push_back({id, true}); });
    blocks.for_each_lowest(user, [&](HeldBlock& block) {
      relayer_.hurry(block);
      if (entries_.size() < kMostEntries) {
        entries_.push_back({block.id, false});
      } else {
        holding.unread = true;
      }
    });
  }
  holding.length = static_cast<std::uint16_t>(entries_.size() * wire_size<Held>());
  WireWriter out = to(upper).add(holding, holding.length);
  for (const Held& held : entries_) out.put(held);
  return true;
}

}  // namespace ranpool::server
