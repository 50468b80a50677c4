#include "server/storage/census.h"

#include "protocol/groups.h"

namespace ranpool::server {
namespace {

using protocol::Held;
using protocol::Holding;

// They fit one datagram. Only a place with blocks of thousands of users or runs could have more.
constexpr std::size_t kMostEntries = 2048;

}  // namespace

bool CensusTaker::on_lease_grant(NodeId upper, const protocol::LeaseGrant& grant) {
  if (grant.site >= context_.settings.sites) return context_.may_be_behind();
  if (context_.group_of(grant.site) < 0) return context_.may_be_behind();
  if (relayer_.tenures().of(grant.site).upper != upper.index()) return true;
  if (const auto known = sites_.warrants().on_lease_grant(grant))
    to(upper).add(protocol::Warrant{grant.site, *known});
  return true;
}

bool CensusTaker::on_lease_renewal(NodeId upper, const protocol::LeaseRenewal& renewal) {
  if (renewal.site >= context_.settings.sites) return context_.may_be_behind();
  if (relayer_.tenures().of(renewal.site).upper == upper.index())
    sites_.warrants().on_lease_renewal(renewal.site);
  return true;
}

std::optional<std::uint32_t> CensusTaker::end_of_page(int site, std::uint32_t first) const {
  if (site >= context_.settings.sites) return std::nullopt;
  return protocol::end_of_page(context_.settings, context_.shard, site, first);
}

bool CensusTaker::on_inquiry(NodeId upper, const protocol::AskFreed& asked) {
  const auto end = end_of_page(asked.site, asked.first);
  if (!end) return context_.may_be_behind();
  const HeldBlocks& blocks = store_.blocks();
  protocol::FreedCopies freed{asked, blocks.has_served(asked.site) ? asked.first : *end};
  std::vector<protocol::CopyId> copies;
  for (; freed.next < *end && copies.size() < protocol::FreedCopies::kEnough; ++freed.next) {
    blocks.for_each_freed(
        context_.settings.places_of(asked.site).user(freed.next),
        [&](const protocol::CopyId& copy) { copies.push_back(copy); }, asked.writer);
  }
  to(upper).add_list(freed, copies);
  return true;
}

bool CensusTaker::on_census(NodeId upper, const protocol::Census& census) {
  const auto end = end_of_page(census.site, census.first);
  if (!end) return context_.may_be_behind();
  // A node that has lost the site would take what its successor has had freed for a loss.
  if (relayer_.tenures().of(census.site).upper != upper.index()) {
    relayer_.correct(upper, census.site);
    return true;
  }
  sites_.warrants().raise(census.site, census.warrant);
  const HeldBlocks& blocks = store_.blocks();
  Holding holding{census.site, census.round, census.first,
                  blocks.has_served(census.site) ? census.first : *end, store_.has_unread_spool()};
  holding.folder = context_.host.folder_id();
  holding.is_paired = census.is_of_pairs && census.map >= context_.host.known_map().version() &&
                      store_.has_partners_for(census.site);
  const Site* site = sites_.known(census.site);
  holding.hears_site = site != nullptr && site->heard > slot_at(context_.now - Holding::kJustHeard);
  entries_.clear();
  for (; holding.next < *end && entries_.size() < Holding::kEnough; ++holding.next) {
    const UserId user = context_.settings.places_of(census.site).user(holding.next);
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
  to(upper).add_list(holding, entries_);
  return true;
}

}  // namespace ranpool::server
