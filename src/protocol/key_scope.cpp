#include "protocol/key_scope.h"

#include "node/parcels.h"
#include "node/revocations.h"
#include "protocol/downlink_messages.h"
#include "protocol/generation_limit.h"
#include "protocol/incarnation_messages.h"
#include "protocol/inquiry_messages.h"
#include "protocol/ledger_messages.h"
#include "protocol/outbox.h"
#include "protocol/petition_messages.h"
#include "protocol/revocation_messages.h"
#include "protocol/roll_messages.h"

namespace ranpool::protocol {
namespace {

constexpr Nanos kBetweenQuestions = millis(5);

template <typename Entry>
bool are_all_of(int site, const Settings& settings, Bytes payload) {
  return for_each_entry<Entry>(payload, [&](const Entry& entry, auto... /*bytes*/) {
    if constexpr (requires { entry.site; }) {
      return entry.site == site;
    } else {
      return settings.site_of_user(entry.block.user) == site;
    }
  });
}

template <typename Entry>
bool are_released(Warrant::Number Entry::*warrant, Bytes payload, Nanos now) {
  return for_each_entry<Entry>(payload,
                               [&](const Entry& entry) { return is_count_released(entry.*warrant, now); });
}

bool is_of_own_site(const Settings& settings, const node::Datagram& from_upper, Nanos now) {
  const int site = from_upper.envelope.from.index();
  return fronthaul::for_each_message(from_upper.messages, [&](std::uint8_t type, Bytes payload) {
    switch (type) {
      case Submission::kType:
        return are_all_of<Submission>(site, settings, payload);
      case SubmissionPart::kType:
        return for_each_entry<SubmissionPart>(payload,
                                              [&](const auto& part) { return part.of.site == site; });
      // Only those entries give them a meaning.
      case node::ParcelEntry::kType:
      case SubmittedBytes::kType:
        return true;
      case Confirm::kType:
        return are_all_of<Confirm>(site, settings, payload);
      case Receipt::kType:
        return are_all_of<Receipt>(site, settings, payload);
      case Lacking::kType:
        return are_all_of<Lacking>(site, settings, payload);
      case Permit::kType:
        return are_all_of<Permit>(site, settings, payload) && are_released(&Permit::number, payload, now);
      case Renewal::kType:
        return are_all_of<Renewal>(site, settings, payload);
      case Census::kType:
        return are_all_of<Census>(site, settings, payload) && are_released(&Census::warrant, payload, now);
      case AskFreed::kType:
        return are_all_of<AskFreed>(site, settings, payload);
      case RollAnswer::kType:
        return for_each_entry<RollAnswer>(payload,
                                          [&](const auto& answer) { return answer.asked.site == site; });
      // Their readers know who has the master.
      case Hello::kType:
      case Petition::kType:
      case Ping::kType:
      case Pong::kType:
      case Superseded::kType:
        return true;
      default:
        return false;
    }
  });
}

template <typename Write>
void reply(Context& context, const node::Envelope& to, Write&& write) {
  Outbox outbox(context, to.from);
  outbox.set_shard(to.shard);
  write(outbox);
  outbox.flush();
}

void tell(Context& context, const node::Envelope& asker, const node::Revocations::BySite& revoked) {
  reply(context, asker, [&](Outbox& outbox) {
    const Revoked head{asker.boot, static_cast<std::uint32_t>(revoked.size() * wire_size<RevokedSite>())};
    WireWriter out = outbox.add(head, head.length);
    for (const auto& [site, times] : revoked) out.put(RevokedSite{static_cast<std::uint16_t>(site), times});
  });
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
    reply(context, datagram.envelope, [&](Outbox& outbox) { outbox.add(AskRevoked{context.boot}); });
  }
  // Its downlink would leave under a key that may be revoked.
  return datagram.envelope.from.kind() == NodeKind::kUpper && !revocations_->are_known;
}

}  // namespace ranpool::protocol
