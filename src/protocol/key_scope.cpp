#include "protocol/key_scope.h"

#include "node/parcels.h"
#include "node/revocations.h"
#include "protocol/boot_messages.h"
#include "protocol/downlink_messages.h"
#include "protocol/generation_limit.h"
#include "protocol/inquiry_messages.h"
#include "protocol/ledger_messages.h"
#include "protocol/outbox.h"
#include "protocol/petition_messages.h"
#include "protocol/readers.h"
#include "protocol/revocation_messages.h"
#include "protocol/roll_messages.h"

namespace ranpool::protocol {
namespace {

constexpr Nanos kBetweenQuestions = millis(5);

bool is_of_own_site(const Settings& settings, const node::Datagram& from_upper, Nanos now) {
  const int site = from_upper.envelope.from.index();
  const auto has = [&](const CopyId& block) { return settings.site_of_user(block.user) == site; };
  return read_messages(
      from_upper.messages, [&](const Submission& said) { return said.site == site; },
      [&](const SubmissionPart& part) { return part.of.site == site; },
      [&](const Confirm& said) { return has(said.block); },
      [&](const Receipt& said) { return has(said.block); },
      [&](const Lacking& said) { return has(said.block); },
      [&](const LeaseGrant& said) { return said.site == site && is_count_released(said.number, now); },
      [&](const LeaseRenewal& said) { return said.site == site; },
      [&](const Census& said) { return said.site == site && is_count_released(said.warrant, now); },
      [&](const AskFreed& said) { return said.site == site; },
      [&](const RollAnswer& answer) { return answer.asked.site == site; },
      [](std::uint8_t type, Bytes /*payload*/) {
        // Only the entries above give the first two a meaning. The others' readers know who has the master.
        constexpr std::array<std::uint8_t, 7> kOfNoSite = {
            node::ParcelEntry::kType, SubmittedBytes::kType, Hello::kType,
            Petition::kType,          Ping::kType,           Pong::kType,
            Superseded::kType};
        return std::ranges::count(kOfNoSite, type) > 0;
      });
}

void tell(Context& context, const node::Envelope& asker, const node::Revocations::BySite& revoked) {
  std::vector<RevokedSite> sites;
  for (const auto& [site, times] : revoked) sites.push_back({static_cast<std::uint16_t>(site), times});
  Outbox outbox(context, asker.from);
  outbox.set_shard(asker.shard);
  outbox.add_list(Revoked{asker.boot}, sites);
  outbox.flush();
}

bool learn(Context& context, node::Revocations& revocations, Bytes sites) {
  node::Revocations::BySite revoked;
  if (!for_each_entry<RevokedSite>(sites, [&](const RevokedSite& one) { revoked[one.site] = one.times; }))
    return false;
  if (revocations.revoke(revoked)) {
    context.host.log(
        true,
        "its key file is old: a peer knows of further revocations. Copy the newest `master` to this host");
  }
  revocations.are_known = true;
  revocations.are_from_peer = true;
  return true;
}

}  // namespace

bool KeyScope::knows_revocations() const { return revocations_ == nullptr || revocations_->are_known; }

bool KeyScope::covers(Context& context, const node::Datagram& datagram) const {
  const NodeId from = datagram.envelope.from;
  if (context.settings.has_master(from)) return true;
  if (!knows_revocations()) return from.kind() == NodeKind::kSite && context.self.kind() == NodeKind::kServer;
  if (from.kind() == NodeKind::kSite || context.self.kind() == NodeKind::kSite ||
      is_of_own_site(context.settings, datagram, context.now))
    return true;
  context.count(node::Counter::bad_messages);
  return false;
}

bool KeyScope::exchange(Context& context, const node::Datagram& datagram) {
  if (revocations_ == nullptr || !context.settings.has_master(datagram.envelope.from)) return false;
  const std::uint8_t type = datagram.messages.size() > 1 ? datagram.messages[1] : 0;
  if (type == AskRevoked::kType) {
    if (revocations_->are_known) tell(context, datagram.envelope, revocations_->revoked());
    return true;
  }
  if (revocations_->are_from_peer) return type == Revoked::kType;
  if (type == Revoked::kType) {
    fronthaul::for_each_message(datagram.messages, [&](std::uint8_t /*type*/, Bytes payload) {
      return for_each_entry<Revoked>(payload, [&](const Revoked& said, Bytes sites) {
        return said.asker == context.boot && learn(context, *revocations_, sites);
      });
    });
    return true;
  }
  // Each peer has a pace of its own, since the one that speaks most may not know.
  Nanos& asked = asked_.try_emplace(datagram.envelope.from, kLongAgo).first->second;
  if (context.now >= asked + kBetweenQuestions) {
    asked = context.now;
    send_one(context, datagram.envelope.from, AskRevoked{context.boot}, datagram.envelope.shard);
  }
  // Its downlink would leave under a key that may be revoked.
  return datagram.envelope.from.kind() == NodeKind::kUpper && !revocations_->are_known;
}

}  // namespace ranpool::protocol
