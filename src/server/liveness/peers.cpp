#include "server/liveness/peers.h"

namespace ranpool::server {

Peers::Peers(protocol::Context& context, Liveness& liveness, Listener listener)
    : context_(context),
      liveness_(liveness),
      listener_(std::move(listener)),
      peers_(context.settings.most_servers()) {
  waiting_.reserve(peers_.size());
  follow_map();
}

void Peers::follow_map() {
  const node::KnownMap& known = context_.host.known_map();
  if (const std::uint64_t changes = known.changes(); std::exchange(map_changes_, changes) == changes) return;
  const node::Members members = known.members();
  for (int index = 0; index < context_.settings.servers; ++index)
    peers_[index].is_idle = members.of(NodeId::server(index)).is_idle();
}

bool Peers::on_datagram(const node::Datagram& datagram) {
  const bool is_current = liveness_.hear(datagram, context_.now);
  liveness_.note_read(datagram, context_.now);
  look();
  // Another shard may have met a newer life meanwhile, whose epoch this datagram must not be given.
  return (is_current && liveness_.life(datagram.envelope.from) == datagram.envelope.life) ||
         context_.planted(protocol::PlantedBug::kTrustDeadLife);
}

void Peers::look() {
  if (const std::uint64_t version = liveness_.version(); std::exchange(version_, version) == version) return;
  for (const NodeId server : contacts()) {
    Liveness::State now = liveness_.state(server);
    now.suspect |= (now.stalled >> context_.shard & 1) != 0;
    const Liveness::State was = std::exchange(peer(server).state, now);
    if (now.epoch != was.epoch) {
      listener_(server, now.restarts != was.restarts ? Change::kRestarted : Change::kDown);
    } else if (now.suspect != was.suspect && !was.down) {
      listener_(server, now.suspect ? Change::kSuspect : Change::kCleared);
    }
  }
}

bool Peers::any_up() const {
  return std::ranges::any_of(contacts(), [&](NodeId server) {
    return !is_down(server) && peer(server).state.hears_me && context_.settings.apart(context_.self, server);
  });
}

NodeId Peers::holder_for(int site, NodeId preferred, NodeId avoided) const {
  if (preferred != avoided && can_hold(preferred)) return preferred;
  // One that is idle comes last, and is not ruled out, since this map may lack its return.
  const auto rank = [&](NodeId server) {
    return std::tuple(!is_in_service(server), server == avoided, !placement().pair(site).has(server),
                      placement().spare_rank(site, server));
  };
  NodeId best;
  for (const NodeId server : contacts()) {
    if (can_hold(server) && (!best || rank(server) < rank(best))) best = server;
  }
  if (best || !preferred) return best;
  // A suspect is usually only slow, and repair would be too late for an ACK.
  const auto is_suspect = [&](NodeId server) { return is_absent(server) && !is_down(server); };
  if (is_suspect(preferred)) return preferred;
  for (const NodeId server : contacts()) {
    if (is_suspect(server) && context_.settings.apart(context_.self, server)) return server;
  }
  return {};
}

protocol::Outbox& Peers::to(NodeId server, Nanos by) {
  Peer& receiver = peer(server);
  if (!receiver.outbox) receiver.outbox = std::make_unique<protocol::Outbox>(context_, server);
  if (receiver.flush_due == kNever) waiting_.push_back(&receiver);
  receiver.flush_due = std::min({receiver.flush_due, by, context_.now + context_.timing.beacon});
  return *receiver.outbox;
}

Nanos Peers::flush() {
  liveness_.note_read_until(context_.shard, context_.now - context_.host.unread_time());
  const Nanos soon = context_.now + kSoon;
  Nanos due = kNever;
  std::erase_if(waiting_, [&](Peer* other) {
    if (other->flush_due > soon) {
      due = std::min(due, other->flush_due);
      return false;
    }
    if (other->outbox->empty()) other->outbox->add(protocol::Hello{});
    other->outbox->flush();
    liveness_.note_sent(other->outbox->to(), context_.now);
    other->flushed = context_.now;
    other->flush_due = kNever;
    return true;
  });
  return due;
}

}  // namespace ranpool::server
