#include "server/peers.h"

#include "server/dealing_tree.h"

namespace ranpool::server {
namespace {
// How long a wrong suspicion is remembered, which sets how often they can come. On a busy server each costs
// time that admitted blocks need, and makes its own heartbeats late in turn.
constexpr Nanos kWaryFor = micros(3200);
constexpr Nanos kWaryWhenBusyFor = millis(200);
constexpr double kBusy = 0.55;
constexpr double kMostWariness = 5;
constexpr int kAllKnowAll = 8;
// With fewer, a server looks for more: a drain needs two, and one may fail.
constexpr int kHoldersAtHand = 3;
}  // namespace

Peers::Peers(protocol::Context& context, Listener listener)
    : context_(context),
      listener_(std::move(listener)),
      map_(context.settings),
      peers_(context.settings.servers) {
  const protocol::Settings& settings = context.settings;
  const int self = context.self.index();
  const DealingTree tree(settings.servers);
  contacts_.reserve(settings.servers);
  for (int other = 0; other < settings.servers; ++other) {
    if (other != self && (settings.servers <= kAllKnowAll || tree.may_report_to(self, other) ||
                          tree.may_report_to(other, self)))
      outbox(NodeId::server(other));
  }
  for (const NodeId standby : map_.standbys_of(context.self)) outbox(standby);
  stranger_ = self;
}

protocol::Outbox& Peers::outbox(NodeId server) {
  Peer& other = peer(server);
  if (!other.outbox) {
    other.outbox = std::make_unique<protocol::Outbox>(context_, server);
    contacts_.push_back(server);
    flush_due_ = kLongAgo;
  }
  return *other.outbox;
}

// A stranger that lives answers, and so becomes a contact.
void Peers::greet_a_stranger() {
  if (context_.now < greeted_ + context_.timing.heartbeat) return;
  greeted_ = context_.now;
  if (std::ranges::count_if(contacts_, [&](NodeId server) { return can_hold(server); }) >= kHoldersAtHand)
    return;
  stranger_ = (stranger_ + 1) % context_.settings.servers;
  const NodeId server = NodeId::server(stranger_);
  if (!knows(server) || peer(server).outbox) return;
  protocol::Outbox greeting(context_, server);
  greeting.add(protocol::Hello{});
  greeting.flush();
}

NodeId Peers::holder_for(int site, NodeId preferred, NodeId avoided) const {
  if (preferred != avoided && can_hold(preferred)) return preferred;
  const auto rank = [&](NodeId server) {
    return std::tuple(server == avoided, !map_.pair(site).has(server), map_.spare_rank(site, server));
  };
  NodeId best;
  for (const NodeId server : contacts_) {
    if (can_hold(server) && (!best || rank(server) < rank(best))) best = server;
  }
  return best;
}

bool Peers::on_datagram(const node::Datagram& datagram) {
  const node::Envelope& envelope = datagram.envelope;
  if (!knows(envelope.from)) return false;
  Peer& sender = peer(envelope.from);
  if (envelope.life < sender.life) return context_.planted(protocol::PlantedBug::kTrustDeadLife);
  const bool restarted = envelope.life > sender.life;
  if (!restarted && envelope.sent <= sender.newest_sent) return true;

  if (sender.down || restarted) to(envelope.from, context_.now);
  if (sender.down || sender.suspect)
    watch_due_ = std::min(watch_due_, context_.now + context_.settings.silence);
  sender.newest_sent = envelope.sent;
  sender.heard = std::max(sender.heard, datagram.arrived);
  const bool cleared = sender.suspect && !sender.down && !restarted;
  sender.down = false;
  sender.suspect = false;
  if (cleared) {
    sender.wariness = std::min(sender.wariness + 1, kMostWariness);
    listener_(envelope.from, Change::kCleared);
  }
  if (std::exchange(sender.life, envelope.life) != 0 && restarted) {
    ++sender.epoch;
    sender.hears_me = false;
    listener_(envelope.from, Change::kRestarted);
  }
  return true;
}

void Peers::on_hello(const node::Datagram& datagram, const protocol::Hello& hello) {
  Peer& sender = peer(datagram.envelope.from);
  if (datagram.envelope.sent != sender.newest_sent) return;
  sender.hears_me = hello.hears_you;
  sender.more_follow = hello.more_follow;
  watch_due_ = std::min(watch_due_, suspect_time(sender));
}

// Heartbeats run only while blocks are in flight. Most are decoded before the first is due, and then the copy
// takes its place.
Peers::Tie Peers::assure(NodeId server) {
  Peer& partner = peer(server);
  const Nanos heartbeat = context_.timing.heartbeat;
  if (partner.assured++ == 0) to(server, std::max(context_.now + heartbeat / 2, partner.flushed + heartbeat));
  return Tie(&partner.assured);
}

Peers::Tie Peers::rely_on(NodeId server) {
  Peer& partner = peer(server);
  if (partner.relied++ == 0) {
    partner.relied_since = context_.now;
    watch_due_ = std::min(watch_due_, suspect_time(partner));
  }
  return Tie(&partner.relied);
}

Nanos Peers::patience(const Peer& other) const {
  // One wrong suspicion is only a stall.
  return static_cast<Nanos>(std::max(other.wariness - 1, 0.0) *
                            static_cast<double>(context_.timing.heartbeat));
}

void Peers::calm_down() {
  const auto elapsed = static_cast<double>(context_.now - std::exchange(calmed_, context_.now));
  const double fading = elapsed / (context_.host.load() > kBusy ? kWaryWhenBusyFor : kWaryFor);
  for (const NodeId server : contacts_) peer(server).wariness = std::max(peer(server).wariness - fading, 0.0);
}

Nanos Peers::suspect_time(const Peer& other) const {
  if (other.suspect || other.down || other.relied == 0) return kNever;
  const Nanos started = other.more_follow ? kLongAgo : other.relied_since - context_.timing.heartbeat / 2;
  return std::max(other.heard, started) + context_.settings.silence + patience(other);
}

void Peers::doubt(NodeId server, Nanos since) {
  if (!is_absent(server) && peer(server).heard < since - patience(server)) suspect(server);
}

void Peers::suspect(NodeId server) {
  peer(server).suspect = true;
  context_.count(node::Counter::suspicions);
  listener_(server, Change::kSuspect);
}

protocol::Outbox& Peers::to(NodeId server, Nanos by) {
  Peer& receiver = peer(server);
  receiver.flush_due = std::min(receiver.flush_due, by);
  flush_due_ = std::min(flush_due_, by);
  return outbox(server);
}

bool Peers::any_up() const {
  return std::ranges::any_of(contacts_, [&](NodeId server) {
    return !is_down(server) && peer(server).hears_me && context_.settings.apart(context_.self, server);
  });
}

Nanos Peers::watch() {
  const Nanos now = context_.now;
  const Nanos silence = context_.settings.silence;
  // What stalled this server may have stalled its peers too, so they get one heartbeat's grace.
  if (now > watch_due_ + silence && now > last_turn_ + silence) watch_due_ = now + context_.timing.heartbeat;
  last_turn_ = now;
  greet_a_stranger();
  if (now < watch_due_) return watch_due_;

  calm_down();
  watch_due_ = now + context_.timing.beacon;
  for (std::size_t index = 0; index < contacts_.size(); ++index) {
    const NodeId server = contacts_[index];
    Peer& other = peer(server);
    if (other.down) continue;
    const Nanos down_at = other.heard + context_.timing.down;
    if (now >= down_at) {
      other.down = true;
      ++other.epoch;
      listener_(server, Change::kDown);
      continue;
    }
    if (now - context_.host.unread_time() >= suspect_time(other)) suspect(server);
    watch_due_ = std::min({watch_due_, down_at, suspect_time(other)});
  }
  return watch_due_;
}

Nanos Peers::flush() {
  const Nanos now = context_.now;
  // A batch goes now if the next turn would be well past its time. Under load turns are far apart.
  const Nanos gap = std::min(now - std::exchange(last_flush_, now), context_.timing.heartbeat / 2);
  turn_gap_ += (gap - turn_gap_) / 4;
  const Nanos soon = now + std::max(turn_gap_ - context_.timing.heartbeat / 8, context_.timing.heartbeat / 8);
  if (soon < flush_due_) return flush_due_;
  flush_due_ = kNever;
  const protocol::Timing& timing = context_.timing;
  for (const NodeId server : contacts_) {
    Peer& other = peer(server);
    if (soon >= other.flush_due) {
      other.outbox->add(protocol::Hello{!other.down && !retiring_, other.assured > 0 && !other.down});
      other.outbox->flush();
      other.flushed = now;
      other.flush_due = now + (other.assured > 0 && !other.down ? timing.heartbeat : timing.beacon);
    }
    flush_due_ = std::min(flush_due_, other.flush_due);
  }
  return flush_due_;
}

}  // namespace ranpool::server
