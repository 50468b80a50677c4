#include "server/peers.h"

#include "server/dealing_tree.h"

namespace ranpool::server {

Peers::Peers(protocol::Context& context, Listener listener)
    : context_(context), listener_(std::move(listener)), places_(context.settings.servers, -1) {
  const int servers = context.settings.servers;
  const int self = context.self.index();
  const DealingTree tree(servers);
  for (int other = 0; other < servers; ++other) {
    const int distance = std::min((other - self + servers) % servers, (self - other + servers) % servers);
    const bool shares_sites = distance < protocol::PoolMap::kMaxCandidates;
    if (other == self ||
        !(shares_sites || tree.may_report_to(self, other) || tree.may_report_to(other, self)))
      continue;
    places_[other] = static_cast<int>(peers_.size());
    peers_.emplace_back();
    outboxes_.emplace_back(context, NodeId::server(other));
  }
}

bool Peers::on_datagram(const node::Datagram& datagram) {
  const node::Envelope& envelope = datagram.envelope;
  if (!knows(envelope.from)) return false;
  Peer& sender = peer(envelope.from);
  if (envelope.life < sender.life) return context_.planted(protocol::PlantedBug::kTrustDeadLife);
  const bool restarted = envelope.life > sender.life;
  if (!restarted && envelope.sent <= sender.newest_sent) return true;

  if (sender.down || restarted) to(envelope.from, true);
  if (sender.down || sender.suspect)
    watch_due_ = std::min(watch_due_, context_.now + context_.settings.silence);
  sender.newest_sent = envelope.sent;
  sender.heard = std::max(sender.heard, datagram.arrived);
  sender.down = false;
  sender.suspect = false;
  if (std::exchange(sender.life, envelope.life) != 0 && restarted) {
    ++sender.epoch;
    sender.hears_me = false;
    listener_(envelope.from, Change::kRestarted);
  }
  return true;
}

void Peers::on_hello(const node::Datagram& datagram, const protocol::Hello& hello) {
  Peer& sender = peer(datagram.envelope.from);
  if (datagram.envelope.sent == sender.newest_sent) sender.hears_me = hello.hears_you;
}

void Peers::engage(NodeId server, Nanos until) {
  Peer& partner = peer(server);
  if (partner.engaged_until <= context_.now) {
    partner.engaged_since = context_.now;
    watch_due_ = std::min(watch_due_, context_.now + context_.settings.silence);
    flush_due_ = kLongAgo;
  }
  partner.engaged_until = std::max(partner.engaged_until, until);
}

protocol::Outbox& Peers::to(NodeId server, bool urgent) {
  Peer& receiver = peer(server);
  receiver.waiting = true;
  receiver.urgent |= urgent;
  flush_due_ = std::min(flush_due_, urgent ? kLongAgo : receiver.flushed + context_.timing.heartbeat);
  return outboxes_[place(server)];
}

bool Peers::any_up() const {
  return std::ranges::any_of(peers_, [](const Peer& other) { return !other.down && other.hears_me; });
}

Nanos Peers::watch() {
  const Nanos now = context_.now;
  const Nanos silence = context_.settings.silence;
  // What stalled this server may have stalled its peers too, so they get one heartbeat's grace.
  if (now > watch_due_ + silence && now > last_turn_ + silence) watch_due_ = now + context_.timing.heartbeat;
  last_turn_ = now;
  if (now < watch_due_) return watch_due_;

  watch_due_ = now + context_.timing.beacon;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    Peer& other = peers_[index];
    if (other.down) continue;
    const Nanos down_at = other.heard + context_.timing.down;
    Nanos suspect_at = std::max(other.heard, other.engaged_since) + silence;
    if (other.suspect || suspect_at > other.engaged_until)
      suspect_at = other.suspect ? kNever : now + silence;
    if (now >= down_at) {
      other.down = true;
      ++other.epoch;
      listener_(outboxes_[index].to(), Change::kDown);
    } else if (now >= suspect_at) {
      other.suspect = true;
      context_.count(node::Counter::suspicions);
      listener_(outboxes_[index].to(), Change::kSuspect);
    } else {
      watch_due_ = std::min({watch_due_, down_at, other.engaged_until > now ? suspect_at : kNever});
    }
  }
  return watch_due_;
}

Nanos Peers::flush() {
  const Nanos now = context_.now;
  if (now < flush_due_) return flush_due_;
  flush_due_ = kNever;
  const protocol::Timing& timing = context_.timing;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    Peer& other = peers_[index];
    const auto period = [&] {
      return other.waiting || (other.engaged_until > now && !other.down) ? timing.heartbeat : timing.beacon;
    };
    // One that is nearly due goes too, so that the peers share a turn.
    if (other.urgent || now >= other.flushed + period() - timing.heartbeat / 8) {
      outboxes_[index].add(protocol::Hello{!other.down});
      outboxes_[index].flush();
      other.flushed = now;
      other.waiting = false;
      other.urgent = false;
    }
    flush_due_ = std::min(flush_due_, other.flushed + period());
  }
  return flush_due_;
}

}  // namespace ranpool::server
